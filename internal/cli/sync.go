package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// modificationTimeName is the sealed metadata that holds a file's time, in seconds since 1970. rclone uses the same.
	modificationTimeName = "x-amz-meta-mtime"
	// temporaryPrefix starts the name of every file that a download has not finished.
	temporaryPrefix = ".coset-"
)

// resumeSize is the unit in which an interrupted transfer is continued. Tests lower it.
var resumeSize int64 = 32 << 20

type syncCommand struct {
	isDryRun bool
	client   *coset.Client

	mutex                       sync.Mutex
	output                      io.Writer
	copiedCount, unchangedCount int
}

func newSyncCommand(flags *sharedFlags) *cobra.Command {
	s := new(syncCommand)
	command := &cobra.Command{
		Use:   "sync [--dry-run] SOURCE DESTINATION",
		Short: "Copy the new and changed files between a directory and BUCKET/PREFIX, in either direction",
		Long: "Copy each file whose size or modification time differs, keep that time, and continue an interrupted large file.\n" +
			"Nothing is deleted. A path that starts with / or . is always the directory.",
		Args: cobra.ExactArgs(2),
		RunE: flags.runWithClient(s.run),
	}
	command.Flags().BoolVar(&s.isDryRun, "dry-run", false, "print what would be copied, and copy nothing")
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
	summary := "%d copied, %d unchanged\n"
	if s.isDryRun {
		summary = "%d to copy, %d unchanged\n"
	}
	_, err = fmt.Fprintf(s.output, summary, s.copiedCount, s.unchangedCount)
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

// copyIfChanged runs transfer unless the file is unchanged or this is a dry run, and prints its name.
func (s *syncCommand) copyIfChanged(isUnchanged bool, verb string, path remotePath, transfer func() error) error {
	if !isUnchanged && !s.isDryRun {
		if err := transfer(); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isUnchanged {
		s.unchangedCount++
		return nil
	}
	s.copiedCount++
	_, err := fmt.Fprintln(s.output, verb, path)
	return err
}

func formatModificationTime(value time.Time) string {
	return fmt.Sprintf("%d.%09d", value.Unix(), value.Nanosecond())
}

// parseModificationTime returns the zero time if metadata has none.
func parseModificationTime(metadata coset.Metadata) time.Time {
	secondsText, fractionText, _ := strings.Cut(metadata[modificationTimeName], ".")
	seconds, secondsErr := strconv.ParseInt(secondsText, 10, 64)
	nanoseconds, fractionErr := strconv.ParseUint((fractionText + "000000000")[:9], 10, 32)
	if secondsErr != nil || fractionErr != nil {
		return time.Time{}
	}
	return time.Unix(seconds, int64(nanoseconds))
}

// isSameTime allows for a file system that keeps only whole seconds, or units of 100 ns.
func isSameTime(local, stored time.Time) bool {
	return local.Equal(stored) || local.Equal(stored.Truncate(100*time.Nanosecond)) || local.Equal(stored.Truncate(time.Second))
}
