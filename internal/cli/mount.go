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
once close or fsync succeeds. If a signal kills the writer, the version from before its unstored writes stays.
An append uploads the whole file again. Modes and times that programs set are not stored. Links, writes at
other offsets, and opening, renaming or deleting a file that is being written fail. The cause of each failure
is printed here.`,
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
