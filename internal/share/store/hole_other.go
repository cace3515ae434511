//go:build !linux

package store

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (*logFile) punchHole(vfs.File, extent) bool { return false }

func getAllocatedSize(info fs.FileInfo) int64 { return info.Size() }
