//go:build purego || !(amd64 || arm64)

package gf64

func listAssemblyKernels() []kernel { return nil }
