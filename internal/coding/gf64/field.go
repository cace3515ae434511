// Package gf64 implements GF(2^64) modulo x^64 + x^4 + x^3 + x + 1 and the
// matrix-times-buffers kernel behind encoding, decoding, pad extraction and repair.
//
// A symbol is a uint64 whose bit i is the coefficient of x^i, stored as 8 little-endian
// bytes. Addition is XOR. No kernel branches on, or indexes memory by, a buffer's contents.
package gf64

import (
	"crypto/subtle"
	"fmt"
)

// SymbolSize is the size of a symbol in bytes.
const SymbolSize = 8

// Mul returns the product of a and b.
func Mul(a, b uint64) uint64 { return activeKernel.mul(a, b) }

// SquareRepeatedly returns a^(2^count).
func SquareRepeatedly(a uint64, count int) uint64 {
	for range count {
		a = Mul(a, a)
	}
	return a
}

// Inv returns the multiplicative inverse of a. It panics if a is 0.
func Inv(a uint64) uint64 {
	if a == 0 {
		panic("gf64: inverse of 0")
	}
	// This is the binary extended Euclidean algorithm without branches. f starts as the modulus and
	// stays odd, so fHigh holds f/x. The invariants are f = a*fFactor and g = a*gFactor, and delta is
	// the difference of their degree bounds. Each step lowers the sum of those bounds by 1, so f ends as 1.
	const modulusHigh = 1<<63 | 0x1b>>1
	fHigh, g, fFactor, gFactor, delta := uint64(modulusHigh), a, uint64(0), uint64(1), int64(1)
	for range 128 {
		oddMask := -(g & 1)
		swapMask := oddMask & uint64(-delta>>63)
		delta = delta ^ int64(swapMask) - int64(swapMask) + 1
		g = g>>1 ^ fHigh&oddMask
		fHigh ^= g & swapMask
		gFactor ^= fFactor & oddMask
		fFactor ^= gFactor & swapMask
		gFactor = gFactor>>1 ^ modulusHigh&-(gFactor&1)
	}
	return fFactor
}

// Add adds source to destination. The lengths must be equal.
func Add(destination, source []byte) {
	checkLength(len(source), len(destination))
	subtle.XORBytes(destination, destination, source)
}

// Sum sets output to the sum of inputs. All lengths must be equal and a multiple of
// SymbolSize. The output may be one of the inputs, but must not overlap one partially.
func Sum(output []byte, inputs [][]byte) {
	checkBuffers(inputs, len(output))
	if len(inputs) == 0 {
		clear(output)
		return
	}
	for start := 0; start < len(output); start += maxKernelLength {
		activeKernel.sum(output, inputs, start, min(start+maxKernelLength, len(output)))
	}
}

// MulAdd adds factor * source[i] to destination[i] for every i. The lengths must be equal.
// The slices may be identical, but must not overlap partially.
func MulAdd(destination, source []uint64, factor uint64) {
	checkLength(len(source), len(destination))
	activeKernel.mulAdd(destination, source, factor)
}

// Dot returns the sum of weights[i] * (symbol i of data). The length of data must be
// len(weights) * SymbolSize.
func Dot(weights []uint64, data []byte) uint64 {
	checkLength(len(data), len(weights)*SymbolSize)
	return activeKernel.dot(weights, data)
}

func checkLength(actual, expected int) {
	if actual != expected {
		panic(fmt.Sprintf("gf64: length is %d, expected %d", actual, expected))
	}
}

// checkBuffers is the bounds check for the assembly kernels.
func checkBuffers(buffers [][]byte, length int) {
	checkLength(length, length&^(SymbolSize-1))
	for _, buffer := range buffers {
		if len(buffer) != length {
			checkLength(len(buffer), length)
		}
	}
}
