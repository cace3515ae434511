// Package mount serves a bucket or a prefix as a FUSE file system, on Linux.
//
// No kernel cache can mix versions: all file I/O is direct, the kernel repeats the lookup of a file at each open, and an inode does not
// change its version while it has a reader. See journal/decisions/mount.md.
package mount

import (
	"log/slog"

	"github.com/tinmoor/coset"
)

// Options configures Serve.
type Options struct {
	Client *coset.Client
	Bucket string
	// Prefix is empty or ends with a slash.
	Prefix    string
	Directory string
	// Logger receives the cause of each failure, because a program gets only an error number.
	Logger *slog.Logger
	// OnMounted is called once the directory is usable.
	OnMounted func()
}
