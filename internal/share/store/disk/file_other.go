//go:build !linux

package disk

import "io/fs"

// ReadCached returns false, because this platform has no read that fails instead of waiting for the disk.
func ReadCached(uintptr, []byte, int64) bool { return false }

// IsUncached returns false for the same reason.
func IsUncached(uintptr, int64) bool { return false }

// PunchHole returns false on this platform.
func PunchHole(uintptr, int64, int64) bool { return false }

// GetAllocatedSize returns the file's length on this platform.
func GetAllocatedSize(info fs.FileInfo) int64 { return info.Size() }

// EvictCached does nothing on this platform.
func EvictCached(uintptr) {}

// DisableReadahead does nothing on this platform.
func DisableReadahead(uintptr) {}
