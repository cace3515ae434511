// Command generator writes the amd64 kernels of package gf64. It is a separate module, so that
// avo is not a dependency of Coset. kernel.go in gf64 specifies the generated functions.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// maxKernelColumns must equal the constant of the same name in package gf64.
const maxKernelColumns = 64

const sliceHeaderSize = 24

// unrollCount is the number of pairs per iteration of the inner loop. The default code's coset
// matrix has 6 pairs per row.
const unrollCount = 6

func main() {
	ConstraintExpr("!purego")
	generateMul()
	// An unaligned load from the middle of tailMasks gives a mask of 1 to 4 symbols.
	tailMasks := GLOBL("tailMasks", RODATA|NOPTR)
	for i := range 8 {
		DATA(8*i, I64(int64(i/4-1)))
	}
	for _, v := range []vectorSet{{"AVX512", 64, tailMasks}, {"AVX2", 32, tailMasks}, {"PCLMUL", 16, tailMasks}} {
		v.generateApply()
		v.generateSum()
		v.generateMulAdd()
		v.generateDot()
		if v.isAVX512() {
			v.generateEvaluate()
			v.generateMultiply()
			v.generateInterpolate()
		}
	}
	Generate()
}

func loadPointer(name string) Register { return Load(Param(name).Base(), GP64()) }

func loadLength(name string) Register { return Load(Param(name).Len(), GP64()) }

func copyRegister(source Op) Register {
	result := GP64()
	MOVQ(source, result)
	return result
}

// getBufferAddress returns the address of byte offset of the slice whose header is at header.
func getBufferAddress(header, offset Register) Mem {
	return Mem{Base: copyRegister(Mem{Base: header}), Index: offset, Scale: 1}
}

// generateWhileBelow emits a loop that runs body while address is below end.
func generateWhileBelow(label string, address, end Register, body func()) {
	CMPQ(address, end)
	JAE(LabelRef(label + "Done"))
	Label(label)
	body()
	CMPQ(address, end)
	JB(LabelRef(label))
	Label(label + "Done")
}

func generateMul() {
	TEXT("mulPCLMUL", NOSPLIT, "func(a, b uint64) uint64")
	product, modulus := XMM(), XMM()
	VMOVQ(Load(Param("a"), GP64()), product)
	VMOVQ(Load(Param("b"), GP64()), modulus)
	VPCLMULQDQ(U8(0x00), modulus, product, product)
	returnReduced(product)
}

// returnReduced returns the 128-bit product modulo the field polynomial.
func returnReduced(product VecVirtual) {
	modulus, firstFold, secondFold, result := XMM(), XMM(), XMM(), GP64()
	MOVQ(U32(0x1b), result)
	VMOVQ(result, modulus)
	VPCLMULQDQ(U8(0x01), modulus, product, firstFold)
	VPCLMULQDQ(U8(0x01), modulus, firstFold, secondFold)
	VPXOR(firstFold, product, product)
	VPXOR(secondFold, product, product)
	VMOVQ(product, result)
	Store(result, ReturnIndex(0))
	RET()
}

func (v vectorSet) generateApply() {
	TEXT("apply"+v.name, 0, "func(packedRows []uint64, outputs, addends, inputs [][]byte, start, end int)")
	Pragma("noescape")
	// The stack holds one vector of every input, aligned and contiguous, then a zero vector.
	column := GP64()
	LEAQ(AllocLocal((maxKernelColumns+2)*v.size).Offset(v.size-1), column)
	ANDQ(I8(-v.size), column)
	offset := Load(Param("start"), GP64())
	v.iterateVectors(offset, Load(Param("end"), GP64()), func(s step) {
		columnEnd := s.gatherColumn(column, offset)

		Comment("Sum x0*x1 over the pairs of inputs.")
		columnTerm, pair := v.newZeroProducts(), copyRegister(column)
		generateWhileBelow(s.label("columnTerm"), pair, columnEnd, func() {
			v.addProducts(columnTerm, v.loadVector(Mem{Base: pair}), v.loadVector(Mem{Base: pair, Disp: v.size}))
			ADDQ(U32(2*v.size), pair)
		})

		row, output, addend, rowCount := loadPointer("packedRows"), loadPointer("outputs"), loadPointer("addends"), loadLength("outputs")
		addendCount := loadLength("addends")
		Label(s.label("row"))
		result := s.multiplyRow(row, column, columnEnd, columnTerm)
		TESTQ(addendCount, addendCount)
		JZ(LabelRef(s.label("store")))
		v.xor(result, s.load(getBufferAddress(addend, offset)))
		ADDQ(U8(sliceHeaderSize), addend)
		Label(s.label("store"))
		s.store(result, getBufferAddress(output, offset))
		ADDQ(U8(sliceHeaderSize), output)
		DECQ(rowCount)
		JNZ(LabelRef(s.label("row")))
	})
	VZEROUPPER()
	RET()
}

// gatherColumn copies the vector at offset of each input to column, and returns the end of the copies.
func (s step) gatherColumn(column, offset Register) Register {
	input, inputCount, end := loadPointer("inputs"), loadLength("inputs"), copyRegister(column)
	Label(s.label("gather"))
	s.move(s.load(getBufferAddress(input, offset)), Mem{Base: end})
	ADDQ(U8(sliceHeaderSize), input)
	ADDQ(U8(s.size), end)
	DECQ(inputCount)
	JNZ(LabelRef(s.label("gather")))
	s.move(s.newZeroVector(), Mem{Base: end})
	return end
}

// multiplyRow returns the product of the packed row and the column, and advances row to the next.
func (s step) multiplyRow(row, column, columnEnd Register, columnTerm products) VecVirtual {
	sum := products{s.loadVector(columnTerm.even), s.loadVector(columnTerm.odd)}
	rowTerm, pair := s.broadcast(Mem{Base: row}), copyRegister(column)
	ADDQ(U8(8), row)
	addPairs := func(count int) {
		var even, odd []Op
		for i := range count {
			first, second := s.broadcast(Mem{Base: row, Disp: 16 * i}), s.broadcast(Mem{Base: row, Disp: 16*i + 8})
			s.xor(first, Mem{Base: pair, Disp: (2*i + 1) * s.size})
			s.xor(second, Mem{Base: pair, Disp: 2 * i * s.size})
			term := s.multiply(first, second)
			even, odd = append(even, term.even), append(odd, term.odd)
			// AVX-512 adds two terms in one instruction.
			if i%2 == 1 || i == count-1 {
				s.xor(sum.even, even...)
				s.xor(sum.odd, odd...)
				even, odd = nil, nil
			}
		}
		ADDQ(U8(16*count), row)
		ADDQ(U32(2*count*s.size), pair)
	}
	// The unrolled loop runs while at least unrollCount pairs remain.
	unrolledEnd := GP64()
	LEAQ(Mem{Base: columnEnd, Disp: -2 * (unrollCount - 1) * s.size}, unrolledEnd)
	generateWhileBelow(s.label("pairs"), pair, unrolledEnd, func() { addPairs(unrollCount) })
	generateWhileBelow(s.label("pair"), pair, columnEnd, func() { addPairs(1) })
	result := s.reduce(sum)
	s.xor(result, rowTerm)
	return result
}

func (v vectorSet) generateSum() {
	TEXT("sum"+v.name, NOSPLIT, "func(output []byte, inputs [][]byte, start, end int)")
	Pragma("noescape")
	output, offset := loadPointer("output"), Load(Param("start"), GP64())
	v.iterateVectors(offset, Load(Param("end"), GP64()), func(s step) {
		sum, input, inputCount := v.newZeroVector(), loadPointer("inputs"), loadLength("inputs")
		Label(s.label("input"))
		v.xor(sum, s.load(getBufferAddress(input, offset)))
		ADDQ(U8(sliceHeaderSize), input)
		DECQ(inputCount)
		JNZ(LabelRef(s.label("input")))
		s.store(sum, Mem{Base: output, Index: offset, Scale: 1})
	})
	VZEROUPPER()
	RET()
}

// iterateSymbols runs body for each vector of the []uint64 parameter name.
func (v vectorSet) iterateSymbols(name string, body func(s step, offset Register)) {
	offset, end := GP64(), loadLength(name)
	XORQ(offset, offset)
	SHLQ(U8(3), end)
	v.iterateVectors(offset, end, func(s step) { body(s, offset) })
}

func (v vectorSet) generateMulAdd() {
	TEXT("mulAdd"+v.name, NOSPLIT, "func(destination, source []uint64, factor uint64)")
	Pragma("noescape")
	destination, source, scalar := loadPointer("destination"), loadPointer("source"), XMM()
	VMOVQ(Load(Param("factor"), GP64()), scalar)
	factor := v.broadcast(scalar)
	v.iterateSymbols("source", func(s step, offset Register) {
		result := v.reduce(v.multiply(s.load(Mem{Base: source, Index: offset, Scale: 1}), factor))
		address := Mem{Base: destination, Index: offset, Scale: 1}
		v.xor(result, s.load(address))
		s.store(result, address)
	})
	VZEROUPPER()
	RET()
}

func (v vectorSet) generateDot() {
	TEXT("dot"+v.name, NOSPLIT, "func(weights []uint64, data []byte) uint64")
	Pragma("noescape")
	weights, data, sum := loadPointer("weights"), loadPointer("data"), v.newZeroProducts()
	v.iterateSymbols("weights", func(s step, offset Register) {
		v.addProducts(sum, s.load(Mem{Base: weights, Index: offset, Scale: 1}), s.load(Mem{Base: data, Index: offset, Scale: 1}))
	})
	v.xor(sum.even, sum.odd)
	total := v.sumLanes(sum.even)
	VZEROUPPER()
	returnReduced(total)
}
