//go:build !linux

package store

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func punchHole(vfs.File, int64, int64) bool { return false }

func getAllocatedSize(info fs.FileInfo) int64 { return info.Size() }
