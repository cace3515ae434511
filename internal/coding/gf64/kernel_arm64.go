//go:build !purego

package gf64

import "github.com/klauspost/cpuid/v2"

func listAssemblyKernels() []kernel {
	if !cpuid.CPU.Supports(cpuid.PMULL) {
		return nil
	}
	// The portable sum already runs on the standard library's NEON XOR.
	return []kernel{{"pmull", mulPMULL, mulAddPMULL, dotPMULL, sumPortable, applyPMULL, nil}}
}

func mulPMULL(a, b uint64) uint64

//go:noescape
func mulAddPMULL(destination, source []uint64, factor uint64)

//go:noescape
func dotPMULL(weights []uint64, data []byte) uint64

//go:noescape
func applyPMULL(packedRows []uint64, outputs, addends, inputs [][]byte, start, end int)
