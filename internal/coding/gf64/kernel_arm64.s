//go:build !purego

#include "textflag.h"

// kernel.go specifies these functions. A vector holds two symbols. V0 and V1 accumulate the
// unreduced products of the first and second symbols.

// ADD_PRODUCTS adds the products of the symbols of V2 and V3 to V0 and V1.
#define ADD_PRODUCTS \
	VPMULL  V2.D1, V3.D1, V4.Q1    \
	VPMULL2 V2.D2, V3.D2, V5.Q1    \
	VEOR    V4.B16, V0.B16, V0.B16 \
	VEOR    V5.B16, V1.B16, V1.B16

// REDUCE sets V2 to the symbols V0 and V1 modulo x^64 + x^4 + x^3 + x + 1. It overwrites V3 to V6.
#define REDUCE \
	VZIP1 V1.D2, V0.D2, V2.D2    \
	VZIP2 V1.D2, V0.D2, V3.D2    \
	VUSHR $61, V3.D2, V4.D2      \
	VUSHR $60, V3.D2, V5.D2      \
	VEOR  V4.B16, V3.B16, V3.B16 \
	VEOR  V5.B16, V3.B16, V3.B16 \
	VSHL  $1, V3.D2, V4.D2       \
	VSHL  $3, V3.D2, V5.D2       \
	VSHL  $4, V3.D2, V6.D2       \
	VEOR  V3.B16, V2.B16, V2.B16 \
	VEOR  V5.B16, V4.B16, V4.B16 \
	VEOR  V6.B16, V2.B16, V2.B16 \
	VEOR  V4.B16, V2.B16, V2.B16

#define CLEAR_PRODUCTS \
	VEOR V0.B16, V0.B16, V0.B16 \
	VEOR V1.B16, V1.B16, V1.B16

// func mulPMULL(a, b uint64) uint64
TEXT ·mulPMULL(SB), NOSPLIT, $0-24
	FMOVD  a+0(FP), F2
	FMOVD  b+8(FP), F3
	VPMULL V2.D1, V3.D1, V0.Q1
	REDUCE
	FMOVD  F2, ret+16(FP)
	RET

// func mulAddPMULL(destination, source []uint64, factor uint64)
TEXT ·mulAddPMULL(SB), NOSPLIT, $0-56
	MOVD destination_base+0(FP), R0
	MOVD source_base+24(FP), R1
	MOVD source_len+32(FP), R2
	MOVD factor+48(FP), R3
	VDUP R3, V7.D2

loop:
	CMP     $2, R2
	BLT     tail
	VLD1.P  16(R1), [V2.D2]
	VPMULL  V2.D1, V7.D1, V0.Q1
	VPMULL2 V2.D2, V7.D2, V1.Q1
	REDUCE
	VLD1    (R0), [V3.D2]
	VEOR    V3.B16, V2.B16, V2.B16
	VST1.P  [V2.D2], 16(R0)
	SUB     $2, R2
	B       loop

tail:
	CBZ    R2, done
	FMOVD  (R1), F2
	VPMULL V2.D1, V7.D1, V0.Q1
	REDUCE
	FMOVD  (R0), F3
	VEOR   V3.B16, V2.B16, V2.B16
	FMOVD  F2, (R0)

done:
	RET

// func dotPMULL(weights []uint64, data []byte) uint64
TEXT ·dotPMULL(SB), NOSPLIT, $0-56
	MOVD weights_base+0(FP), R0
	MOVD weights_len+8(FP), R2
	MOVD data_base+24(FP), R1
	CLEAR_PRODUCTS

loop:
	CMP    $2, R2
	BLT    tail
	VLD1.P 16(R0), [V2.D2]
	VLD1.P 16(R1), [V3.D2]
	ADD_PRODUCTS
	SUB    $2, R2
	B      loop

tail:
	CBZ   R2, done
	FMOVD (R0), F2
	FMOVD (R1), F3
	ADD_PRODUCTS

done:
	VEOR  V1.B16, V0.B16, V0.B16
	REDUCE
	FMOVD F2, ret+48(FP)
	RET

// APPLY_COLUMN computes every output at byte offset R0. MOVE is FMOVQ for two symbols, or FMOVD
// for one. The column, at R2, holds one vector of each input and then a zero vector.
#define APPLY_COLUMN(MOVE, gather, columnTerm, row, pair, store) \
	MOVD    R9, R10                  \
	MOVD    R3, R11                  \
	MOVD    R2, R12                  \
gather:                              \
	MOVD.P  24(R10), R13             \
	ADD     R0, R13                  \
	MOVE    (R13), F2                \
	VST1.P  [V2.D2], 16(R12)         \
	SUB     $1, R11                  \
	CBNZ    R11, gather              \
	STP     (ZR, ZR), (R12)          \
	CLEAR_PRODUCTS                   \
	MOVD    R2, R13                  \
columnTerm:                          \
	VLD1.P  32(R13), [V2.D2, V3.D2]  \
	ADD_PRODUCTS                     \
	CMP     R12, R13                 \
	BLO     columnTerm               \
	VMOV    V0.B16, V16.B16          \
	VMOV    V1.B16, V17.B16          \
	MOVD    R4, R10                  \
	MOVD    R6, R11                  \
	MOVD    R5, R14                  \
	MOVD    R7, R15                  \
row:                                 \
	VMOV    V16.B16, V0.B16          \
	VMOV    V17.B16, V1.B16          \
	VLD1R.P 8(R10), [V7.D2]          \
	MOVD    R2, R13                  \
pair:                                \
	VLD2R.P 16(R10), [V2.D2, V3.D2]  \
	VLD1.P  32(R13), [V4.D2, V5.D2]  \
	VEOR    V5.B16, V2.B16, V2.B16   \
	VEOR    V4.B16, V3.B16, V3.B16   \
	ADD_PRODUCTS                     \
	CMP     R12, R13                 \
	BLO     pair                     \
	REDUCE                           \
	VEOR    V7.B16, V2.B16, V2.B16   \
	CBZ     R8, store                \
	MOVD.P  24(R15), R13             \
	ADD     R0, R13                  \
	MOVE    (R13), F3                \
	VEOR    V3.B16, V2.B16, V2.B16   \
store:                               \
	MOVD.P  24(R14), R13             \
	ADD     R0, R13                  \
	MOVE    F2, (R13)                \
	SUB     $1, R11                  \
	CBNZ    R11, row

// func applyPMULL(packedRows []uint64, outputs, addends, inputs [][]byte, start, end int)
// The frame holds maxKernelColumns + 1 vectors.
TEXT ·applyPMULL(SB), 0, $1040-112
	MOVD packedRows_base+0(FP), R4
	MOVD outputs_base+24(FP), R5
	MOVD outputs_len+32(FP), R6
	MOVD addends_base+48(FP), R7
	MOVD addends_len+56(FP), R8
	MOVD inputs_base+72(FP), R9
	MOVD inputs_len+80(FP), R3
	MOVD start+96(FP), R0
	MOVD end+104(FP), R1
	MOVD $column-1040(SP), R2

loop:
	SUB R0, R1, R10
	CMP $16, R10
	BLT tail
	APPLY_COLUMN(FMOVQ, gather, columnTerm, row, pair, store)
	ADD $16, R0
	B   loop

tail:
	CBZ R10, done
	APPLY_COLUMN(FMOVD, gatherTail, columnTermTail, rowTail, pairTail, storeTail)

done:
	RET
