//go:build !linux

package cli

func (preallocatingFile) preallocate(int64) {}
