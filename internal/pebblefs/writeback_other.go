//go:build !linux

package pebblefs

// startWriteback leaves the writeback to the next fsync.
func startWriteback(uintptr, int64) {}
