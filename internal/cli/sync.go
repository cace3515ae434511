package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// resumeSize is the unit in which an interrupted transfer is continued. Tests lower it.
var resumeSize int64 = 32 << 20

type syncCommand struct {
	isDryRun, comparesChecksums, skipsNewer bool
	excluded                                excludePatterns
	minAge                                  minAge
	client                                  *coset.Client

	mutex        sync.Mutex
	output       io.Writer
	actionCounts [actionSkip + 1]int
	// deferredRecords write download records once no upload reads a file, perhaps through a link.
	deferredRecords []func()
}

func newSyncCommand(flags *sharedFlags) *cobra.Command {
	s := new(syncCommand)
	command := &cobra.Command{
		Use:   "sync [--dry-run] [--checksum] [--update] [--exclude PATTERN] [--min-age DURATION] SOURCE DESTINATION",
		Short: "Copy the new and changed files between a directory and BUCKET/PREFIX, in either direction",
		Long: "Copy each file that has changed, with its modification time and mode, and continue an interrupted large file.\n" +
			"No file or key is deleted. A path that starts with / or . is always the directory. A file that is open for writing,\n" +
			"or whose key was purged, is named and not stored, and the exit code is 1.",
		Args: cobra.ExactArgs(2),
		RunE: flags.runWithClient(s.run),
	}
	set := command.Flags()
	set.BoolVar(&s.isDryRun, "dry-run", false, "print what would be copied, and copy nothing")
	set.BoolVarP(&s.comparesChecksums, "checksum", "c", false, "compare sizes and checksums, not modification times")
	set.BoolVarP(&s.skipsNewer, "update", "u", false, "skip the files that are newer at the destination")
	set.Var(&s.excluded, "exclude", "ignore the files that match `PATTERN`, in the syntax of rclone; may be repeated")
	set.Var(&s.minAge, "min-age", "skip the files that were modified within `DURATION`, such as 15m or 2d, or after a date")
	return command
}

func (s *syncCommand) run(command *cobra.Command, client *coset.Client, arguments []string) error {
	s.client, s.output = client, command.OutOrStdout()
	isUpload, err := isLocalSource(arguments[0], arguments[1])
	if err != nil {
		return err
	}
	if isUpload {
		err = s.uploadTree(command, arguments[0], parseRemotePath(arguments[1]))
	} else {
		err = s.downloadTree(command, parseRemotePath(arguments[0]), arguments[1])
	}
	if err != nil {
		return err
	}
	format := "%d copied, %d unchanged"
	if s.isDryRun {
		format = "%d to copy, %d unchanged"
	}
	summary := fmt.Sprintf(format, s.actionCounts[actionCopy], s.actionCounts[actionUnchanged])
	if count := s.actionCounts[actionSkip]; count > 0 {
		summary += fmt.Sprintf(", %d skipped", count)
	}
	_, err = fmt.Fprintln(s.output, summary)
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

// recordAction counts action, and prints path for actionCopy.
func (s *syncCommand) recordAction(action syncAction, verb string, path remotePath) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.actionCounts[action]++; action == actionCopy {
		_, err = fmt.Fprintln(s.output, verb, path)
	}
	return err
}
