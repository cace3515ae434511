//go:build !linux

package storage

// startWriteback leaves the writeback to the next fsync.
func startWriteback(uintptr, int64) {}
