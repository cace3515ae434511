//go:build !linux

package store

// This platform has no read that fails instead of waiting for the disk.

func readCached(uintptr, []byte, int64) bool { return false }
