package gf64

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
)

var portableKernel = kernel{
	name:   "portable",
	mul:    mulPortable,
	mulAdd: mulAddPortable,
	dot:    dotPortable,
	sum:    sumPortable,
	apply:  applyPortable,
}

// multiplyCarrylessLow returns the low 64 bits of the carry-less product, in constant time.
// Each integer product has operands with every fourth bit set at most, so a carry reaches
// the next bit of the same residue class only above bit 63.
func multiplyCarrylessLow(a, b uint64) uint64 {
	const m0, m1, m2, m3 = 0x1111111111111111, 0x2222222222222222, 0x4444444444444444, 0x8888888888888888
	a0, a1, a2, a3 := a&m0, a&m1, a&m2, a&m3
	b0, b1, b2, b3 := b&m0, b&m1, b&m2, b&m3
	return (a0*b0^a1*b3^a2*b2^a3*b1)&m0 |
		(a0*b1^a1*b0^a2*b3^a3*b2)&m1 |
		(a0*b2^a1*b1^a2*b0^a3*b3)&m2 |
		(a0*b3^a1*b2^a2*b1^a3*b0)&m3
}

func mulPortable(a, b uint64) uint64 {
	low := multiplyCarrylessLow(a, b)
	high := bits.Reverse64(multiplyCarrylessLow(bits.Reverse64(a), bits.Reverse64(b))) >> 1
	// x^64 = x^4 + x^3 + x + 1. Bit 63 of high is always 0.
	high ^= high>>61 ^ high>>60
	return low ^ high ^ high<<1 ^ high<<3 ^ high<<4
}

func mulAddPortable(destination, source []uint64, factor uint64) {
	for i, symbol := range source {
		destination[i] ^= mulPortable(symbol, factor)
	}
}

func dotPortable(weights []uint64, data []byte) uint64 {
	var sum uint64
	for i, weight := range weights {
		sum ^= mulPortable(weight, binary.LittleEndian.Uint64(data[i*SymbolSize:]))
	}
	return sum
}

func sumPortable(output []byte, inputs [][]byte, start, end int) {
	// The sum is built in a separate buffer because output may be one of the inputs.
	var sum [512]byte
	for ; start < end; start += len(sum) {
		length := copy(sum[:], inputs[0][start:end])
		for _, input := range inputs[1:] {
			subtle.XORBytes(sum[:length], sum[:length], input[start:end])
		}
		copy(output[start:], sum[:length])
	}
}

func applyPortable(packedRows []uint64, outputs, addends, inputs [][]byte, start, end int) {
	var column [maxKernelColumns]uint64
	stride := getPackedRowLength(len(inputs))
	for offset := start; offset < end; offset += SymbolSize {
		for i, input := range inputs {
			column[i] = binary.LittleEndian.Uint64(input[offset:])
		}
		var columnTerm uint64
		for i := 0; i < len(inputs); i += 2 {
			columnTerm ^= mulPortable(column[i], column[i+1])
		}
		for r, output := range outputs {
			row := packedRows[r*stride : (r+1)*stride]
			sum := row[0] ^ columnTerm
			for i := 0; i < len(inputs); i += 2 {
				sum ^= mulPortable(row[i+1]^column[i+1], row[i+2]^column[i])
			}
			if len(addends) > 0 {
				sum ^= binary.LittleEndian.Uint64(addends[r][offset:])
			}
			binary.LittleEndian.PutUint64(output[offset:], sum)
		}
	}
}
