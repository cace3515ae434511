//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// readCached returns false: this platform has no read that fails instead of waiting for the disk.
func readCached(vfs.File, []byte, int64) bool { return false }
