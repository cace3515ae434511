package textfile

import (
	"bytes"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// ReloadInterval is the longest time for which a Reloader's user sees the contents of a file that has been replaced.
const ReloadInterval = time.Second

// Reloader follows a set of files on demand, so an idle process does no work. It is safe for concurrent use.
type Reloader struct {
	paths     []string
	apply     func(contents [][]byte) error
	createdAt time.Time
	// nextReload is a time.Duration after createdAt.
	nextReload atomic.Int64

	mutex sync.Mutex
	// contents are those that apply last accepted.
	contents    [][]byte
	lastFailure string
}

// NewReloader calls apply with the contents of paths, now and after each change. apply must change nothing if it fails.
func NewReloader(apply func(contents [][]byte) error, paths ...string) (*Reloader, error) {
	r := &Reloader{paths: paths, apply: apply, createdAt: time.Now()}
	r.nextReload.Store(int64(ReloadInterval))
	return r, r.applyChanges()
}

func (r *Reloader) applyChanges() (err error) {
	contents := make([][]byte, len(r.paths))
	for index, path := range r.paths {
		if contents[index], err = Read(path, MaxSize); err != nil {
			return err
		}
	}
	if slices.EqualFunc(contents, r.contents, bytes.Equal) {
		return nil
	}
	if err := r.apply(contents); err != nil {
		return fmt.Errorf("%s: %w", strings.Join(r.paths, " and "), err)
	}
	r.contents = contents
	return nil
}

// ReloadIfDue applies changed files, at most once per ReloadInterval. Invalid files, such as a half-copied
// certificate and key, are logged and leave the previous contents in use.
func (r *Reloader) ReloadIfDue() {
	now := int64(time.Since(r.createdAt))
	if now < r.nextReload.Load() || !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	r.nextReload.Store(now + int64(ReloadInterval))
	if err := r.applyChanges(); err == nil {
		r.lastFailure = ""
	} else if err.Error() != r.lastFailure {
		r.lastFailure = err.Error()
		slog.Warn("reload failed; the previous contents stay in use", "error", err)
	}
}
