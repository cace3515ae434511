//go:build !purego

package gf64

import "github.com/klauspost/cpuid/v2"

func listAssemblyKernels() []kernel {
	if !cpuid.CPU.Supports(cpuid.AVX2, cpuid.CLMUL) {
		return nil
	}
	var kernels []kernel
	if cpuid.CPU.Supports(cpuid.VPCLMULQDQ, cpuid.AVX512F, cpuid.AVX512VL) {
		kernels = append(kernels, kernel{"avx512", mulPCLMUL, mulAddAVX512, dotAVX512, sumAVX512, applyAVX512})
	}
	if cpuid.CPU.Supports(cpuid.VPCLMULQDQ) {
		kernels = append(kernels, kernel{"avx2", mulPCLMUL, mulAddAVX2, dotAVX2, sumAVX2, applyAVX2})
	}
	return append(kernels, kernel{"pclmul", mulPCLMUL, mulAddPCLMUL, dotPCLMUL, sumPCLMUL, applyPCLMUL})
}
