//go:build !purego

package gf64

import (
	"slices"

	"github.com/klauspost/cpuid/v2"
)

func listAssemblyKernels() []kernel {
	if !cpuid.CPU.Supports(cpuid.AVX2, cpuid.CLMUL) {
		return nil
	}
	var kernels []kernel
	if cpuid.CPU.Supports(cpuid.VPCLMULQDQ, cpuid.AVX512F, cpuid.AVX512VL) {
		kernels = append(kernels, kernel{"avx512", mulPCLMUL, mulAddAVX512, dotAVX512, sumAVX512, applyAVX512, nil})
		if cpuid.CPU.Supports(cpuid.GFNI, cpuid.AVX512BW) {
			kernels = append(kernels, kernel{"gfni", mulPCLMUL, mulAddAVX512, dotAVX512, sumAVX512, applyAVX512, applyTower})
			// The tower kernel pays off where GFNI has four times the throughput of VPCLMULQDQ. It has
			// been measured only on AMD processors.
			if cpuid.CPU.VendorID == cpuid.AMD {
				slices.Reverse(kernels)
			}
		}
	}
	if cpuid.CPU.Supports(cpuid.VPCLMULQDQ) {
		kernels = append(kernels, kernel{"avx2", mulPCLMUL, mulAddAVX2, dotAVX2, sumAVX2, applyAVX2, nil})
	}
	return append(kernels, kernel{"pclmul", mulPCLMUL, mulAddPCLMUL, dotPCLMUL, sumPCLMUL, applyPCLMUL, nil})
}
