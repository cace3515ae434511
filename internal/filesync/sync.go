// Package filesync transfers files and directory trees to and from a bucket, and compares them for sync.
package filesync

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/objectpath"
)

// Syncer copies the changed files of one tree, in one direction.
type Syncer struct {
	IsDryRun, ComparesChecksums, SkipsNewer bool
	Excluded                                excludePatterns
	MinAge                                  MinAge
	Client                                  *coset.Client
	// IgnoresPurgesUntil is that of coset.Conditions.
	IgnoresPurgesUntil time.Time
	// JournalDirectory holds what a client without the read grant remembers of its uploads. It has a default.
	JournalDirectory string
	// Output gets a line for each copied file, and ErrorOutput one for each failure.
	Output, ErrorOutput io.Writer

	// isReadDenied is set once the lookup of a key was refused.
	isReadDenied atomic.Bool

	mutex        sync.Mutex
	actionCounts [actionSkip + 1]int
	// unchangedVersions holds the versions that stand in for an upload, until confirmUnchanged.
	unchangedVersions []coset.KeyVersion
	// deferredRecords write download records once no upload reads a file, perhaps through a link.
	deferredRecords []func()
}

// FormatSummary counts the files by their actions.
func (s *Syncer) FormatSummary() string {
	format := "%d copied, %d unchanged"
	if s.IsDryRun {
		format = "%d to copy, %d unchanged"
	}
	summary := fmt.Sprintf(format, s.actionCounts[actionCopy], s.actionCounts[actionUnchanged])
	if count := s.actionCounts[actionSkip]; count > 0 {
		summary += fmt.Sprintf(", %d skipped", count)
	}
	return summary
}

// recordAction counts action, and prints path for actionCopy.
func (s *Syncer) recordAction(action syncAction, verb string, path objectpath.Path) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.actionCounts[action]++; action == actionCopy {
		_, err = fmt.Fprintln(s.Output, verb, path)
	}
	return err
}
