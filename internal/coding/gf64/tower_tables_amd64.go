//go:build !purego

package gf64

import (
	"bytes"
	"math/bits"
	"sync"
)

// subfieldGenerator is a root in GF(2^64) of t^8 + t^4 + t^3 + t + 1, the modulus of GFNI.
const subfieldGenerator = 0x033ce8beddc8a656

// towerTables holds the constants of the tower kernel.
//
// A symbol u is u(x) for one polynomial of degree below 8 over GF(256). Its values are u(p) at 15
// points p of GF(256), which determine a product of two such polynomials. Let L[p] be the Lagrange
// basis of the 15 points, l[k] that of the first 8, and f(u) = u(point 0). For any coefficient a,
//
//	f(a * u * l[k](x)) = sum over p of l[k](p) * f(a * L[p](x)) * u(p).
//
// The left sides, for k from 0 to 7, are coordinates of a * u. The weight of a at p is f(a * L[p](x)).
type towerTables struct {
	// points[i] repeats the sum of the Cantor basis elements that the bits of i select. That makes
	// the twiddle factors of the additive FFT points themselves.
	points [16][64]byte
	// inputBlocks maps a symbol to its first 8 values, and outputBlocks maps coordinates to a symbol.
	inputBlocks, outputBlocks [64]uint64
	// weightMaps map a coefficient to its weights at points 0 to 7 and 8 to 14.
	weightMaps [2]byteTables
}

var getTowerTables = sync.OnceValue(buildTowerTables)

func buildTowerTables() *towerTables {
	t := new(towerTables)
	powers := bitMatrix{1}
	for i := range 7 {
		powers[i+1] = mulPCLMUL(powers[i], subfieldGenerator)
	}
	subfield := powers.buildByteTables()[0]
	points := [16]uint64{0, 1}
	for i := 2; i < len(points); i++ {
		// A Cantor basis element b satisfies b^2 + b = the previous one.
		lowBit := i & -i
		for candidate, b := range subfield {
			if i == lowBit && mulPCLMUL(b, b)^b == points[i/2] || i != lowBit && b == points[lowBit]^points[i-lowBit] {
				points[i], t.points[i] = b, [64]byte(bytes.Repeat([]byte{byte(candidate)}, 64))
			}
		}
	}
	narrowBasis, wideBasis := evaluateLagrangeBasis(points[:8]), evaluateLagrangeBasis(points[:pointCount])
	var valuesToSymbol bitMatrix
	for i := range valuesToSymbol {
		valuesToSymbol[i] = mulPCLMUL(narrowBasis[i/8], powers[i%8])
	}
	symbolToValues := valuesToSymbol.invert()
	valueTables := symbolToValues.buildByteTables()
	// buildForms returns the map from u to the bytes f(u * factors[k]).
	buildForms := func(factors []uint64) *bitMatrix {
		var forms bitMatrix
		for i := range forms {
			for k, factor := range factors {
				forms[i] |= valueTables.apply(mulPCLMUL(1<<i, factor)) & 0xff << (8 * k)
			}
		}
		return &forms
	}
	t.inputBlocks, t.outputBlocks = symbolToValues.buildAffineBlocks(), buildForms(narrowBasis).invert().buildAffineBlocks()
	t.weightMaps = [2]byteTables{*buildForms(wideBasis[:8]).buildByteTables(), *buildForms(wideBasis[8:]).buildByteTables()}
	return t
}

// evaluateLagrangeBasis returns the values at x of the Lagrange basis polynomials of points.
func evaluateLagrangeBasis(points []uint64) []uint64 {
	const x = 2
	values := make([]uint64, len(points))
	for i, point := range points {
		numerator, denominator := uint64(1), uint64(1)
		for _, other := range points {
			if other != point {
				numerator, denominator = mulPCLMUL(numerator, x^other), mulPCLMUL(denominator, point^other)
			}
		}
		values[i] = mulPCLMUL(numerator, Inv(denominator))
	}
	return values
}

// bitMatrix is a GF(2)-linear map of 64-bit words. Entry i is the image of bit i.
type bitMatrix [64]uint64

// invert returns the inverse map. It panics if there is none.
func (m *bitMatrix) invert() *bitMatrix {
	images, preimages := *m, new(bitMatrix)
	for i := range preimages {
		preimages[i] = 1 << i
	}
	for bit := range images {
		pivot := bit
		for images[pivot]>>bit&1 == 0 {
			pivot++
		}
		images[bit], images[pivot] = images[pivot], images[bit]
		preimages[bit], preimages[pivot] = preimages[pivot], preimages[bit]
		for i := range images {
			if i != bit && images[i]>>bit&1 != 0 {
				images[i] ^= images[bit]
				preimages[i] ^= preimages[bit]
			}
		}
	}
	return preimages
}

// buildAffineBlocks returns the map as operands of GF2P8AFFINEQB, indexed by 8 * output byte + input
// byte. Byte 7-i of an operand selects the input bits that sum to output bit i.
func (m *bitMatrix) buildAffineBlocks() (blocks [64]uint64) {
	for input, image := range m {
		for output := range 64 {
			blocks[output/8*8+input/8] |= image >> output & 1 << (8*(7-output%8) + input%8)
		}
	}
	return blocks
}

// byteTables is a bitMatrix as one lookup table per input byte. It is only for public values.
type byteTables [8][256]uint64

func (m *bitMatrix) buildByteTables() *byteTables {
	tables := new(byteTables)
	for i := range tables {
		for value := uint(1); value < 256; value++ {
			tables[i][value] = tables[i][value&(value-1)] ^ m[8*i+bits.TrailingZeros(value)]
		}
	}
	return tables
}

func (t *byteTables) apply(word uint64) (image uint64) {
	for i := range t {
		image ^= t[i][byte(word)]
		word >>= 8
	}
	return image
}
