//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// This platform has no read that fails instead of waiting for the disk.

func readCached(uintptr, []byte, int64) bool { return false }

func readCachedFile(vfs.File, string, []byte, int64) bool { return false }
