//go:build unix

package cli

import (
	"os"
	"syscall"
)

// copyOwner gives file the group of previous, and its owner if the caller may.
func copyOwner(file *os.File, previous os.FileInfo) error {
	owner := previous.Sys().(*syscall.Stat_t)
	if file.Chown(int(owner.Uid), int(owner.Gid)) == nil {
		return nil
	}
	return file.Chown(-1, int(owner.Gid))
}
