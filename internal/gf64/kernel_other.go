package gf64

func listAssemblyKernels() []kernel { return nil }
