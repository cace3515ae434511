package mount

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/wait"
)

// requestConcurrency is the number of keys that one request moves or lists at a time.
const requestConcurrency = 16

// maxUndoDelay bounds the backoff between the attempts to undo a failed rename.
const maxUndoDelay = 2 * time.Second

// errDirectory tells Rename to start again, as the rename of a directory.
var errDirectory = errors.New("the source is a directory")

func (s *fileSystem) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	s.beginChange(in.NodeId, in.Newdir)
	source, err := s.renameEntry(in, oldName, newName, func(string, string) error { return errDirectory })
	s.endChange()
	if errors.Is(err, errDirectory) {
		s.directoryRenameMutex.Lock()
		defer s.directoryRenameMutex.Unlock()
		source, err = s.renameEntry(in, oldName, newName, s.moveDirectory)
	}
	return s.reportError("rename", source, err)
}

func (s *fileSystem) renameEntry(in *fuse.RenameIn, oldName, newName string, moveDirectory func(source, destination string) error) (source string, err error) {
	source, sourceErr := s.getChildKey(in.NodeId, oldName)
	destination, destinationErr := s.getNewKey(in.Newdir, newName)
	if err := cmp.Or(sourceErr, destinationErr); err != nil {
		return source, err
	} else if in.Flags&^unix.RENAME_NOREPLACE != 0 {
		return source, refusal{syscall.EINVAL, "only the flag RENAME_NOREPLACE is supported"}
	}
	rename := func() error { return s.moveFile(source, destination, in.Flags != 0) }
	s.mutex.Lock()
	// The kernel has just looked up the name, and holds its inode. Only a change of its type leaves both kinds.
	hasFile, hasDirectory := s.files[source] != nil, s.directories[source+"/"] != nil
	s.mutex.Unlock()
	if hasFile && hasDirectory {
		stored, err := s.statKey(source)
		if err != nil {
			return source, err
		}
		hasDirectory = stored == nil && !slices.Contains(s.listDrafts(source), source)
	}
	if hasDirectory {
		rename = func() error { return moveDirectory(source+"/", destination+"/") }
	}
	if in.NodeId == in.Newdir {
		return source, rename()
	}
	return source, s.removeEntry(in.NodeId, rename)
}

// moveFile renames a key and its draft. With isExclusive, it replaces no other file.
func (s *fileSystem) moveFile(source, destination string, isExclusive bool) error {
	// Every rename locks in the order of the keys.
	first := s.lockFile(min(source, destination))
	defer s.unlockFile(first)
	second := s.lockFile(max(source, destination))
	defer s.unlockFile(second)
	moved, replaced := first, second
	if source > destination {
		moved, replaced = second, first
	}
	var err error
	switch d := moved.draft; {
	case isExclusive && replaced.draft != nil:
		err = errExists
	case d != nil && !moved.canMoveDraft():
		err = errUploading
	case d != nil && moved.base == nil:
		err = moved.redirectDraft(destination, isExclusive)
	default:
		err = s.repeatOnConflict(func() error { return moved.moveVersion(destination, isExclusive) })
	}
	if err != nil {
		return err
	}
	replaced.markUnlinked()
	moved.showChanges()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.files, source)
	moved.key = destination
	s.files[destination] = moved
	return nil
}

// canMoveDraft is false for an upload, whose shares are bound to its key, and for an overwrite, whose rename would publish the
// overwritten contents under the new name.
func (f *file) canMoveDraft() bool {
	return f.draft.upload == nil && (f.base == nil || f.draft.isContinued)
}

// redirectDraft prepares a file that is not stored yet for its new key, whose version stays until the draft is published.
func (f *file) redirectDraft(key string, isExclusive bool) error {
	s := f.system
	if err := s.Client.CheckWriteGrant(s.ctx, s.Bucket, key); err != nil {
		return err
	}
	stored, err := s.statKey(key)
	switch {
	case err != nil:
		return err
	case stored == nil:
		// The draft still creates its key, so an append remains one.
		f.draft.isConditional = f.draft.isConditional || isExclusive
		return nil
	case isExclusive:
		return errExists
	case s.isWriteOnce:
		return errWriteOnce
	case f.draft.isAppendOnly && f.draft.isContinued:
		// As an overwrite, the draft would replace what other jobs append to key before it is published.
		return errUploading
	}
	f.base = stored
	f.draft.isConditional = false
	f.draft.isContinued = false
	f.draft.isAppendOnly = false
	return nil
}

// moveVersion uses the library's move, which keeps the tags, the metadata, the file time and the former names.
func (f *file) moveVersion(key string, isExclusive bool) error {
	s := f.system
	source, err := s.Client.OpenObject(s.ctx, s.Bucket, f.key)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := s.checkUpToDate(source.GetInfo()); err != nil {
		return err
	}
	options := coset.CopyOptions{Move: true, Conditions: coset.Conditions{IfNoneMatch: isExclusive}}
	info, err := s.Client.Copy(s.ctx, source, s.Bucket, key, options)
	if errors.Is(err, coset.ErrPrecondition) && isExclusive {
		if _, statErr := s.Client.Stat(s.ctx, s.Bucket, key); statErr == nil {
			return errExists
		}
	}
	isBase := f.base != nil && f.base.IsSameWrite(source.GetInfo())
	if err == nil && (isBase || f.base != nil && f.draft != nil && f.draft.isAppendOnly) {
		f.continueVersion(&info, isBase)
	}
	return err
}

// findRename returns the prefix of d. If a rename is moving its keys, it also returns a channel that is closed at the end.
func (s *fileSystem) findRename(d *directory) (prefix string, renamed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return d.prefix, s.getRenameChannel(d.prefix)
}

// getRenameChannel returns renamed if key is under the source or the destination of that rename, and otherwise nil. The caller holds mutex.
func (s *fileSystem) getRenameChannel(key string) <-chan struct{} {
	if strings.HasPrefix(key, s.renameSource) || strings.HasPrefix(key, s.renameDestination) {
		return s.renamed
	}
	return nil
}

// lockAfterRename acquires mutex once no rename is moving a directory of the file. A write could start an upload, which cannot be moved.
func (f *file) lockAfterRename() {
	for {
		f.mutex.Lock()
		f.system.mutex.Lock()
		renamed := f.system.getRenameChannel(f.key)
		f.system.mutex.Unlock()
		if renamed == nil {
			return
		}
		f.mutex.Unlock()
		<-renamed
	}
}

// waitForPrefix returns the prefix of d once no rename is moving its keys.
func (s *fileSystem) waitForPrefix(d *directory) string {
	for {
		prefix, renamed := s.findRename(d)
		if renamed == nil {
			return prefix
		}
		<-renamed
	}
}

// beginChange takes the node IDs of directories whose entries a request changes. Until endChange, no rename moves them.
func (s *fileSystem) beginChange(ids ...uint64) {
	for {
		var renamed <-chan struct{}
		s.changeMutex.RLock()
		for _, id := range ids {
			if _, found := s.findRename(s.getInode(id).directory); found != nil {
				renamed = found
			}
		}
		if renamed == nil {
			return
		}
		s.changeMutex.RUnlock()
		<-renamed
	}
}

func (s *fileSystem) endChange() { s.changeMutex.RUnlock() }

// directoryMove is the rename of a directory. Each key is moved atomically. One that another client stores meanwhile keeps its name.
type directoryMove struct {
	system              *fileSystem
	source, destination string
	// names has the keys to move, without source.
	names []string
	// storedFiles has, by name, the keys that the listing has shown.
	storedFiles map[string]fileIdentity
	// times has an entry for each directory that is moved, without source.
	times map[string]*timeEstimate
}

func (s *fileSystem) newDirectoryMove(source, destination string) *directoryMove {
	return &directoryMove{system: s, source: source, destination: destination, times: map[string]*timeEstimate{}, storedFiles: map[string]fileIdentity{}}
}

func (s *fileSystem) moveDirectory(source, destination string) error {
	done := make(chan struct{})
	// The changes that have begun must be in the listing.
	s.changeMutex.Lock()
	s.mutex.Lock()
	s.renameSource = source
	s.renameDestination = destination
	s.renamed = done
	s.mutex.Unlock()
	s.changeMutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.renamed = nil
		close(done)
	}()
	marker, err := s.checkEmpty(destination)
	if err != nil {
		return err
	}
	move := s.newDirectoryMove(source, destination)
	if err := move.listNames(); err != nil {
		return err
	}
	if marker != nil {
		if err := s.deleteMarker(marker); err != nil {
			return err
		}
	}
	journal := move.writeJournal()
	if movedNames, err := s.moveKeys(move.names, source, destination); err != nil {
		return move.undoMoves(movedNames, journal, err)
	}
	journal.remove()
	move.renameInodes()
	move.restoreTimes()
	return nil
}

// undoMoves follows cause, the failure of the rename. If the cluster refuses the undo too, it continues in the background.
func (m *directoryMove) undoMoves(names []string, journal *renameJournal, cause error) error {
	s := m.system
	moveBack := func() error {
		if _, err := s.moveKeys(names, m.destination, m.source); !errors.Is(err, coset.ErrNotFound) {
			return err
		}
		return nil
	}
	err := moveBack()
	if err == nil {
		journal.remove()
		return cause
	}
	s.countSplit(+1)
	go func(err error) {
		var backoff wait.Backoff
		for isTemporary(err) && wait.Sleep(s.ctx, backoff.GetNextDelay(maxUndoDelay)) == nil {
			s.directoryRenameMutex.Lock()
			err = moveBack()
			s.directoryRenameMutex.Unlock()
		}
		if err != nil {
			journal.unlock()
			return
		}
		journal.remove()
		s.countSplit(-1)
	}(err)
	return fmt.Errorf("%w; some keys are still under %q, because moving them back failed: %s", cause, m.destination, err.Error())
}

func (s *fileSystem) countSplit(change int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.splitCount += change
}

// isTemporary reports whether err results from an outage or an overload.
func isTemporary(err error) bool {
	return errors.Is(err, coset.ErrUnavailable) || errors.Is(err, coset.ErrOverloaded) || errors.Is(err, coset.ErrOutcomeUnknown)
}

// listNames refuses what the move of any key is known to refuse.
func (m *directoryMove) listNames() error {
	s := m.system
	for _, key := range s.listDrafts(m.source) {
		f := s.lockFile(key)
		isBusy := f.draft != nil && !f.canMoveDraft()
		s.unlockFile(f)
		if isBusy {
			return errUploading
		}
		m.names = append(m.names, key[len(m.source):])
	}
	for object, err := range s.Client.ListAll(s.ctx, s.Bucket, m.source) {
		if err = cmp.Or(err, s.checkUpToDate(object)); err != nil {
			return err
		} else if len(m.names) == maxEntryCount {
			return errTooManyEntries
		}
		name := object.Key[len(m.source):]
		m.names = append(m.names, name)
		m.storedFiles[name] = identifyFile(object)
		for prefix := range listAncestors(name) {
			m.times[prefix] = cmp.Or(m.times[prefix], &timeEstimate{})
			m.times[prefix].addObject(m.source+prefix, object)
		}
	}
	slices.Sort(m.names)
	m.names = slices.Compact(m.names)
	if len(m.names) == 0 {
		return coset.ErrNotFound
	}
	if slices.ContainsFunc(m.names, func(name string) bool { return len(m.destination)+len(name) > coset.MaxKeyLength }) {
		return errLongName
	}
	return nil
}

// moveKeys replaces no key, and skips one that has been deleted since the listing. movedNames includes those with an unknown outcome.
func (s *fileSystem) moveKeys(names []string, source, destination string) (movedNames []string, err error) {
	var mutex sync.Mutex
	moves, ctx := errgroup.WithContext(s.ctx)
	moves.SetLimit(requestConcurrency)
	for _, name := range names {
		moves.Go(func() error {
			err := ctx.Err()
			if err == nil {
				err = s.moveFile(source+name, destination+name, true)
			}
			if errors.Is(err, coset.ErrNotFound) {
				return nil
			} else if err != nil && !errors.Is(err, coset.ErrOutcomeUnknown) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			movedNames = append(movedNames, name)
			return err
		})
	}
	if err = moves.Wait(); err == nil && len(movedNames) == 0 && len(names) > 0 {
		err = coset.ErrNotFound
	}
	return movedNames, err
}

func (m *directoryMove) renameInodes() {
	s := m.system
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for prefix, node := range maps.Clone(s.directories) {
		name, isMoved := strings.CutPrefix(prefix, m.source)
		if !isMoved {
			continue
		}
		d := node.directory
		if estimate := m.times[name]; estimate != nil {
			estimate.time = getLater(estimate.time, d.changedAt)
			if estimate.setAt.IsZero() {
				estimate.time = getLater(estimate.time, d.nestedChangedAt)
			}
		}
		delete(s.directories, prefix)
		d.prefix = m.destination + name
		d.resetTime()
		s.directories[d.prefix] = node
	}
}

// restoreTimes only logs a failure, because the keys are moved.
func (m *directoryMove) restoreTimes() {
	m.system.reportError("changing the time of the parent", m.destination, m.system.updateParentTime(m.destination))
	changes, ctx := errgroup.WithContext(m.system.ctx)
	changes.SetLimit(requestConcurrency)
	for name, estimate := range m.times {
		if ctx.Err() == nil {
			changes.Go(func() error { return m.system.setDirectoryTime(m.destination+name, estimate.getTime(time.Now())) })
		}
	}
	m.system.reportError("keeping the times of a renamed directory", m.destination, changes.Wait())
}
