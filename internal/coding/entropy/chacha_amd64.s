//go:build !purego

#include "textflag.h"

// RFC 8439, section 2.1, on word a, b, c and d of 16 blocks.
#define QUARTER_ROUND(a, b, c, d) \
	VPADDD b, a, a; VPXORD a, d, d; VPROLD $16, d, d; \
	VPADDD d, c, c; VPXORD c, b, b; VPROLD $12, b, b; \
	VPADDD b, a, a; VPXORD a, d, d; VPROLD $8, d, d;  \
	VPADDD d, c, c; VPXORD c, b, b; VPROLD $7, b, b

// Register Z(i) holds word i of each block, and Z(16+i) its initial value.
#define FOR_EACH_WORD(STEP) \
	STEP(0, Z0, Z16); STEP(1, Z1, Z17); STEP(2, Z2, Z18); STEP(3, Z3, Z19);     \
	STEP(4, Z4, Z20); STEP(5, Z5, Z21); STEP(6, Z6, Z22); STEP(7, Z7, Z23);     \
	STEP(8, Z8, Z24); STEP(9, Z9, Z25); STEP(10, Z10, Z26); STEP(11, Z11, Z27); \
	STEP(12, Z12, Z28); STEP(13, Z13, Z29); STEP(14, Z14, Z30); STEP(15, Z15, Z31)

#define LOAD_WORD(i, word, initial) VPBROADCASTD (4*i)(SI), initial
#define START_WORD(i, word, initial) VMOVDQA32 initial, word
#define STORE_WORD(i, word, initial) VPADDD initial, word, word; VMOVDQU32 word, (64*i)(DI)
#define ERASE_WORD(i, word, initial) VPXORD word, word, word; VPXORD initial, initial, initial

// The offsets 0 to 15 of a group's block counters, and the step to the next group.
DATA counters<>+0(SB)/8, $0x0000000100000000
DATA counters<>+8(SB)/8, $0x0000000300000002
DATA counters<>+16(SB)/8, $0x0000000500000004
DATA counters<>+24(SB)/8, $0x0000000700000006
DATA counters<>+32(SB)/8, $0x0000000900000008
DATA counters<>+40(SB)/8, $0x0000000b0000000a
DATA counters<>+48(SB)/8, $0x0000000d0000000c
DATA counters<>+56(SB)/8, $0x0000000f0000000e
DATA counters<>+64(SB)/4, $16
GLOBL counters<>(SB), RODATA|NOPTR, $68

// func generateGroupsAVX512(output []byte, state *[64]byte)
TEXT ·generateGroupsAVX512(SB), NOSPLIT, $0-32
	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), CX
	MOVQ state+24(FP), SI
	FOR_EACH_WORD(LOAD_WORD)
	VPADDD counters<>(SB), Z28, Z28
	JMP    checkLength

nextGroup:
	FOR_EACH_WORD(START_WORD)
	MOVQ $10, AX

doubleRound:
	QUARTER_ROUND(Z0, Z4, Z8, Z12)
	QUARTER_ROUND(Z1, Z5, Z9, Z13)
	QUARTER_ROUND(Z2, Z6, Z10, Z14)
	QUARTER_ROUND(Z3, Z7, Z11, Z15)
	QUARTER_ROUND(Z0, Z5, Z10, Z15)
	QUARTER_ROUND(Z1, Z6, Z11, Z12)
	QUARTER_ROUND(Z2, Z7, Z8, Z13)
	QUARTER_ROUND(Z3, Z4, Z9, Z14)
	DECQ AX
	JNZ  doubleRound

	FOR_EACH_WORD(STORE_WORD)
	VPADDD.BCST counters<>+64(SB), Z28, Z28
	ADDQ        $1024, DI

checkLength:
	SUBQ $1024, CX
	JGE  nextGroup

	FOR_EACH_WORD(ERASE_WORD)
	VZEROUPPER
	RET
