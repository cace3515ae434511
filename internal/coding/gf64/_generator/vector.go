package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// vectorSet emits instructions for one vector size: 64 bytes (AVX-512 and VPCLMULQDQ), 32 bytes
// (AVX2 and VPCLMULQDQ) or 16 bytes (AVX2 and PCLMULQDQ).
type vectorSet struct {
	name      string
	size      int
	tailMasks Mem
}

// products holds unreduced 128-bit products: one per lane for the even symbols of a vector, and
// one per lane for the odd symbols.
type products struct{ even, odd VecVirtual }

func (v vectorSet) isAVX512() bool { return v.size == 64 }

func (v vectorSet) newVector() VecVirtual {
	return map[int]func() VecVirtual{16: XMM, 32: YMM, 64: ZMM}[v.size]()
}

func (v vectorSet) newZeroVector() VecVirtual {
	vector := v.newVector()
	v.xor(vector, vector)
	return vector
}

func (v vectorSet) newZeroProducts() products { return products{v.newZeroVector(), v.newZeroVector()} }

func (v vectorSet) move(source, destination Op) {
	if v.isAVX512() {
		VMOVDQU64(source, destination)
	} else {
		VMOVDQU(source, destination)
	}
}

func (v vectorSet) loadVector(source Op) VecVirtual {
	vector := v.newVector()
	v.move(source, vector)
	return vector
}

func (v vectorSet) broadcast(source Op) VecVirtual {
	vector := v.newVector()
	VPBROADCASTQ(source, vector)
	return vector
}

// xor adds the operands to destination.
func (v vectorSet) xor(destination VecVirtual, operands ...Op) {
	for ; v.isAVX512() && len(operands) >= 2; operands = operands[2:] {
		VPTERNLOGQ(U8(0x96), operands[0], operands[1], destination)
	}
	for _, operand := range operands {
		if v.isAVX512() {
			VPXORQ(operand, destination, destination)
		} else {
			VPXOR(operand, destination, destination)
		}
	}
}

func (v vectorSet) multiply(a Op, b VecVirtual) products {
	result := products{v.newVector(), v.newVector()}
	VPCLMULQDQ(U8(0x00), a, b, result.even)
	VPCLMULQDQ(U8(0x11), a, b, result.odd)
	return result
}

// addProducts adds the products of count pairs of factors to sum.
func (v vectorSet) addProducts(sum products, count int, getFactors func(i int) (Op, VecVirtual)) {
	var even, odd []Op
	for i := range count {
		term := v.multiply(getFactors(i))
		even, odd = append(even, term.even), append(odd, term.odd)
		// AVX-512 adds two terms in one instruction.
		if i%2 == 1 || i == count-1 {
			v.xor(sum.even, even...)
			v.xor(sum.odd, odd...)
			even, odd = nil, nil
		}
	}
}

// reduce returns the products modulo x^64 + x^4 + x^3 + x + 1, in symbol order. It uses shifts,
// because the carry-less multiplier is the bottleneck.
func (v vectorSet) reduce(p products) VecVirtual {
	low, high := v.newVector(), v.newVector()
	VPUNPCKLQDQ(p.odd, p.even, low)
	VPUNPCKHQDQ(p.odd, p.even, high)
	shiftHigh := func(instruction func(...Op), count uint8) Op {
		shifted := v.newVector()
		instruction(U8(count), high, shifted)
		return shifted
	}
	v.xor(high, shiftHigh(VPSRLQ, 61), shiftHigh(VPSRLQ, 60))
	v.xor(low, high, shiftHigh(VPSLLQ, 1), shiftHigh(VPSLLQ, 3), shiftHigh(VPSLLQ, 4))
	return low
}

// sumLanes returns the sum of the 128-bit lanes of vector.
func (v vectorSet) sumLanes(vector VecVirtual) VecVirtual {
	if v.size == 16 {
		return vector
	}
	half := vectorSet{size: v.size / 2}
	upper := half.newVector()
	if v.isAVX512() {
		VEXTRACTI64X4(U8(1), vector, upper)
		half.xor(upper, vector.AsY())
	} else {
		VEXTRACTI128(U8(1), vector, upper)
		half.xor(upper, vector.AsX())
	}
	return half.sumLanes(upper)
}

// step is one iteration over the buffers: a whole vector or, if mask is set, the final symbols.
type step struct {
	vectorSet
	mask Register
}

// iterateVectors emits body twice: in a loop over the whole vectors from offset to end, and once
// for a remainder of whole symbols.
func (v vectorSet) iterateVectors(offset, end Register, body func(step)) {
	remaining := GP64()
	Label("loop")
	MOVQ(end, remaining)
	SUBQ(offset, remaining)
	CMPQ(remaining, U8(v.size))
	JB(LabelRef("tail"))
	body(step{vectorSet: v})
	ADDQ(U8(v.size), offset)
	JMP(LabelRef("loop"))
	Label("tail")
	TESTQ(remaining, remaining)
	JZ(LabelRef("done"))
	body(step{v, v.buildMask(remaining)})
	Label("done")
}

// iterateVectorGroups emits a loop that advances offset by count vectors while that many remain.
func (v vectorSet) iterateVectorGroups(offset, end Register, count int, body func()) {
	groupsEnd := GP64()
	LEAQ(Mem{Base: end, Disp: -count * v.size}, groupsEnd)
	Label("group")
	CMPQ(offset, groupsEnd)
	JG(LabelRef("groupDone"))
	body()
	ADDQ(U32(count*v.size), offset)
	JMP(LabelRef("group"))
	Label("groupDone")
}

// buildMask returns the mask that selects the first byteCount bytes. It overwrites byteCount.
func (v vectorSet) buildMask(byteCount Register) Register {
	bits := GP64()
	if v.isAVX512() {
		mask := K()
		SHRQ(U8(3), byteCount)
		XORQ(bits, bits)
		BTSQ(byteCount, bits)
		DECQ(bits)
		KMOVW(bits.As32(), mask)
		return mask
	}
	LEAQ(v.tailMasks.Offset(32), bits)
	SUBQ(byteCount, bits)
	return v.loadVector(Mem{Base: bits})
}

func (s step) label(name string) string {
	if s.mask != nil {
		return name + "Tail"
	}
	return name
}

// load returns the symbols at address, and zeros beyond the mask.
func (s step) load(address Mem) VecVirtual {
	if s.mask == nil {
		return s.loadVector(address)
	}
	vector := s.newVector()
	if s.isAVX512() {
		VMOVDQU64_Z(address, s.mask, vector)
	} else {
		VPMASKMOVQ(address, s.mask, vector)
	}
	return vector
}

// getOperand is load for an instruction that accepts a memory operand.
func (s step) getOperand(address Mem) Op {
	if s.mask == nil {
		return address
	}
	return s.load(address)
}

func (s step) store(vector VecVirtual, address Mem) {
	switch {
	case s.mask == nil:
		s.move(vector, address)
	case s.isAVX512():
		VMOVDQU64(vector, s.mask, address)
	default:
		VPMASKMOVQ(vector, s.mask, address)
	}
}
