// Command generator writes the amd64 kernels of package gf64. It is a separate module, so that
// avo is not a dependency of Coset. kernel.go in gf64 specifies the generated functions.
package main

import (
	"fmt"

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

// groupVectorCount is the number of vectors per iteration of sum and dot. The 127 symbols of a block
// are three such groups of 64-byte vectors, and a tail.
const groupVectorCount = 5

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

// prefetchBuffer is getBufferAddress, and requests the same part of the next block, as prefetchNextTile does.
func (v vectorSet) prefetchBuffer(header, offset Register) Mem {
	address := getBufferAddress(header, offset)
	PREFETCHT1(address.Offset(tileSize))
	return address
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
			v.addProducts(columnTerm, 1, func(int) (Op, VecVirtual) { return Mem{Base: pair}, v.loadVector(Mem{Base: pair, Disp: v.size}) })
			ADDQ(U32(2*v.size), pair)
		})

		row, output, addend, rowCount := loadPointer("packedRows"), loadPointer("outputs"), loadPointer("addends"), loadLength("outputs")
		addendCount := loadLength("addends")
		Label(s.label("row"))
		result := s.multiplyRow(row, column, columnEnd, columnTerm)
		TESTQ(addendCount, addendCount)
		JZ(LabelRef(s.label("store")))
		v.xor(result, s.getOperand(s.prefetchBuffer(addend, offset)))
		ADDQ(U8(sliceHeaderSize), addend)
		Label(s.label("store"))
		s.store(result, s.prefetchBuffer(output, offset))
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
	s.move(s.load(s.prefetchBuffer(input, offset)), Mem{Base: end})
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
		s.addProducts(sum, count, func(i int) (Op, VecVirtual) {
			first, second := s.broadcast(Mem{Base: row, Disp: 16 * i}), s.broadcast(Mem{Base: row, Disp: 16*i + 8})
			s.xor(first, Mem{Base: pair, Disp: (2*i + 1) * s.size})
			s.xor(second, Mem{Base: pair, Disp: 2 * i * s.size})
			return first, second
		})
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
	output, offset, end := loadPointer("output"), Load(Param("start"), GP64()), Load(Param("end"), GP64())
	sumVectors := func(s step, count int) {
		sums, label := make([]VecVirtual, count), s.label(fmt.Sprintf("input%d", count))
		for i := range sums {
			sums[i] = v.newZeroVector()
		}
		input, inputCount := loadPointer("inputs"), loadLength("inputs")
		Label(label)
		address := getBufferAddress(input, offset)
		for i, sum := range sums {
			v.xor(sum, s.getOperand(address.Offset(i*v.size)))
		}
		ADDQ(U8(sliceHeaderSize), input)
		DECQ(inputCount)
		JNZ(LabelRef(label))
		for i, sum := range sums {
			s.store(sum, Mem{Base: output, Index: offset, Scale: 1, Disp: i * v.size})
		}
	}
	v.iterateVectorGroups(offset, end, groupVectorCount, func() { sumVectors(step{vectorSet: v}, groupVectorCount) })
	v.iterateVectors(offset, end, func(s step) { sumVectors(s, 1) })
	VZEROUPPER()
	RET()
}

// loadSymbolRange returns the start and end, in bytes, of the []uint64 parameter name.
func loadSymbolRange(name string) (offset, end Register) {
	offset, end = GP64(), loadLength(name)
	XORQ(offset, offset)
	SHLQ(U8(3), end)
	return offset, end
}

func (v vectorSet) generateMulAdd() {
	TEXT("mulAdd"+v.name, NOSPLIT, "func(destination, source []uint64, factor uint64)")
	Pragma("noescape")
	destination, source, scalar := loadPointer("destination"), loadPointer("source"), XMM()
	VMOVQ(Load(Param("factor"), GP64()), scalar)
	factor := v.broadcast(scalar)
	offset, end := loadSymbolRange("source")
	v.iterateVectors(offset, end, func(s step) {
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
	offset, end := loadSymbolRange("weights")
	addVectors := func(s step, count int) {
		v.addProducts(sum, count, func(i int) (Op, VecVirtual) {
			return s.getOperand(Mem{Base: weights, Index: offset, Scale: 1, Disp: i * v.size}), s.load(Mem{Base: data, Index: offset, Scale: 1, Disp: i * v.size})
		})
	}
	v.iterateVectorGroups(offset, end, groupVectorCount, func() { addVectors(step{vectorSet: v}, groupVectorCount) })
	v.iterateVectors(offset, end, func(s step) { addVectors(s, 1) })
	v.xor(sum.even, sum.odd)
	total := v.sumLanes(sum.even)
	VZEROUPPER()
	returnReduced(total)
}
