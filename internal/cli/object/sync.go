package object

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/filesync"
	"github.com/tinmoor/coset/internal/objectpath"
)

func NewSyncCommand(flags *base.Flags) *cobra.Command {
	s := new(filesync.Syncer)
	command := &cobra.Command{
		Use:   "sync [--dry-run] [--checksum] [--update] [--exclude PATTERN] [--min-age DURATION] SOURCE DESTINATION",
		Short: "Copy the new and changed files between a directory and BUCKET/PREFIX, in either direction",
		Long: "Copy each file that has changed, with its modification time and mode, and continue an interrupted large file.\n" +
			"No file or key is deleted. A path that starts with / or . is always the directory. A file that is open for writing,\n" +
			"or whose key or prefix was purged, is named and not stored, and the exit code is 1.",
		Args: cobra.ExactArgs(2),
		RunE: flags.RunWithClient(func(command *cobra.Command, client *coset.Client, arguments []string) error {
			s.Client, s.Output, s.ErrorOutput = client, command.OutOrStdout(), command.ErrOrStderr()
			return runSync(command.Context(), s, arguments)
		}),
	}
	set := command.Flags()
	set.BoolVar(&s.IsDryRun, "dry-run", false, "print what would be copied, and copy nothing")
	set.BoolVarP(&s.ComparesChecksums, "checksum", "c", false, "compare sizes and checksums, not modification times")
	set.BoolVarP(&s.SkipsNewer, "update", "u", false, "skip the files that are newer at the destination")
	set.StringVar(&s.JournalDirectory, "journal", "", "`DIRECTORY` in which a client without the read grant remembers its uploads (default: coset/sync in your configuration directory)")
	set.Var(&s.Excluded, "exclude", "ignore the files that match `PATTERN`, in the syntax of rclone; may be repeated")
	set.Var((*minAgeFlag)(&s.MinAge), "min-age", "skip the files that were modified within `DURATION`, such as 15m or 2d, or after a date")
	set.Var((*purgeLimitFlag)(&s.IgnoresPurgesUntil), "ignore-purges-until", "also upload the files whose key or prefix was last purged before `TIME`, a past date or timestamp")
	return command
}

func runSync(ctx context.Context, s *filesync.Syncer, arguments []string) error {
	isUpload, err := isLocalSource(arguments[0], arguments[1])
	if err != nil {
		return err
	}
	if isUpload {
		err = s.UploadTree(ctx, arguments[0], objectpath.Parse(arguments[1]))
	} else {
		err = s.DownloadTree(ctx, objectpath.Parse(arguments[0]), arguments[1])
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(s.Output, s.FormatSummary())
	return err
}

// isLocalSource decides the direction. It refuses arguments of which either could be the directory.
func isLocalSource(source, destination string) (bool, error) {
	isPath := func(text string) bool { return filepath.IsAbs(text) || strings.HasPrefix(text, ".") }
	exists := func(path string) bool { _, err := os.Stat(path); return err == nil }
	switch {
	case source == "" || destination == "" || isPath(source) && isPath(destination):
		return false, errcode.New(errcode.Invalid, "one of %q and %q must be a directory, and the other BUCKET/PREFIX", source, destination)
	case isPath(source) || isPath(destination):
		return isPath(source), nil
	case exists(source) && exists(destination):
		return false, errcode.New(errcode.Invalid, "both %q and %q exist here; start the local one with ./", source, destination)
	}
	return exists(source), nil
}
