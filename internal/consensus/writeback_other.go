//go:build !linux

package consensus

// startWriteback leaves the writeback to the next fsync.
func startWriteback(uintptr, int64) {}
