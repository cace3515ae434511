//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

func startWriteback(file vfs.File, length int64) (isFullSync bool, err error) {
	return file.SyncTo(length)
}
