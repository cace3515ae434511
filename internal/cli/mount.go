package cli

import (
	"fmt"
	"log/slog"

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

An open file reads one version, and a new open reads the latest. Files are written in sequence, and stored
once fsync or the last close succeeds. A close is the last if no process still has the descriptor, so a
background child delays it. A shell ignores the error of its own close, which is then only printed here.

Writes since then are discarded if a signal kills, while it has the descriptor, the process that opened
the file, one that wrote, an ancestor that shared it with a writer, or the last one that has it. A process
that catches the signal and exits is not killed.

An earlier close also stores the file if it is open for writing twice, or if /proc hides the remaining
processes (other namespaces or users). Other than those just named, a process is overlooked if it is older
than the open, has only a close-on-exec descriptor, or forks or moves its descriptor during that close.

An append uploads the whole file again. Modes and times that programs set are not stored. Links, writes at
other offsets, and opening, renaming or deleting a file that is being written fail. mv copies a directory;
coset mv -r moves no data. The cause of each failure is printed here.`,
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			path := objectpath.Parse(arguments[0])
			return mount.Serve(command.Context(), mount.Options{
				Client: client, Bucket: path.Bucket, Prefix: path.GetDirectoryPrefix(), Directory: arguments[1],
				Logger:    slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
				OnMounted: func() { fmt.Fprintf(command.OutOrStdout(), "mounted %s on %s\n", path, arguments[1]) },
			})
		}),
	}
}
