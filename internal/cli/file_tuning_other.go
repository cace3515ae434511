//go:build !linux

package cli

func enlargePipe(any) {}

func (preallocatingFile) preallocate(int64) {}
