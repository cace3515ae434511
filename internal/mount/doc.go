// Package mount serves a bucket or a prefix as a FUSE file system, on Linux.
//
// No kernel cache can mix versions: the kernel repeats the lookup of a file at each open, each version has its own inode, and the
// writers of a key have another. They share a draft, which fsync or the last close publishes. See journal/decisions/mount.md.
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
	// JournalDirectory, unless empty, holds a record of each directory's rename until it has ended. The next mount completes it after a crash.
	JournalDirectory string
	// Logger receives the cause of each failure, because a program gets only an error number.
	Logger *slog.Logger
	// OnMounted is called once the directory is usable.
	OnMounted func()
}
