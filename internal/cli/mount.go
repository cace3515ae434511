package cli

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/mount"
	"github.com/tinmoor/coset/internal/objectpath"
)

func newMountCommand(flags *base.Flags) *cobra.Command {
	return &cobra.Command{
		Use:   "mount BUCKET[/PREFIX] DIRECTORY",
		Short: "Serve a bucket or a prefix as a directory, on Linux",
		Long: `Serve a bucket or a prefix as a directory until SIGINT, SIGTERM or fusermount3 -u.

An open file reads one version, and a new open reads the latest. A file is stored once fsync, a write with
O_SYNC or the last close succeeds. A child that has inherited the descriptor delays that until it closes it.
Until then, the mount refuses to open the file for reading. If /proc hides a process that may have the
descriptor, the file is stored just after the last close has returned.

A shell ignores the error of its own close. After a failed close, the mount therefore refuses to open the
file until it is written again, and exits with an error. The cause of each failure is printed here.

Writes since the last fsync are discarded if the job is killed: if a signal other than SIGPIPE ends the
process that opened the file, or a command that wrote last and is no worker of that process. An exit code
of 128 plus the signal counts too. The mount sees no kill of a process that /proc hides.
If SIGTERM ends a forked worker that has its own file open without O_APPEND, that counts as a failed close.
If two jobs append to a file on one mount, the close of one stores only its own bytes, and that of the other
puts all in the order of their writes. An fsync, or a close after 8 MiB, stores what both have written.

A file above 8 MiB, or one that is stored already, is written in sequence. While a large file is being
written, it cannot be renamed, and fails if another client's append comes first. An append uploads the
whole file again. Modes and owners are not stored, and links fail. Locks apply to this mount only.
A new file with O_APPEND cannot be renamed onto another one until it is stored.
If two mounts create a file with O_EXCL, only the second close fails; use mkdir as a lock.

A directory is renamed key by key. After a crash, the next mount completes that from a journal in coset/renames
in your configuration directory. A directory's time also changes with the keys below its subdirectories.
A listing ends with an error if it omits a key that is no valid path, or a directory with a file's name.`,
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			path := objectpath.Parse(arguments[0])
			// Without a home directory, the mount warns at the rename of a directory.
			var journalDirectory string
			if parent, err := os.UserConfigDir(); err == nil {
				journalDirectory = filepath.Join(parent, "coset", "renames")
			}
			return mount.Serve(command.Context(), mount.Options{
				JournalDirectory: journalDirectory,
				Client:           client, Bucket: path.Bucket, Prefix: path.GetDirectoryPrefix(), Directory: arguments[1],
				Logger:    slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
				OnMounted: func() { fmt.Fprintf(command.OutOrStdout(), "mounted %s on %s\n", path, arguments[1]) },
			})
		}),
	}
}
