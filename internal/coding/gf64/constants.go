package gf64

import (
	"crypto/sha3"
	"encoding/binary"
)

// DeriveConstants returns the first count symbols of SHAKE128(label). They are public
// constants without algebraic structure, and must never serve as random symbols or pads.
func DeriveConstants(label string, count int) []uint64 {
	stream := sha3.SumSHAKE128([]byte(label), count*SymbolSize)
	constants := make([]uint64, count)
	for i := range constants {
		constants[i] = binary.LittleEndian.Uint64(stream[i*SymbolSize:])
	}
	return constants
}
