package mount

import (
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset"
)

// releaseTimeout bounds the wait for the RELEASE that follows a close, if that may have been the last one.
const releaseTimeout = time.Second

// file is what the inodes of one key share. It follows a rename on this mount.
type file struct {
	system *fileSystem
	// number is the inode number that programs see.
	number uint64

	// The mutex of system guards these fields. A change of key or isUnlinked needs the mutex below too.
	key string
	// isUnlinked means that this mount has deleted the file, or has renamed another one to its key.
	isUnlinked     bool
	referenceCount int
	// versionInode and writerInode may be nil.
	versionInode, writerInode *inode
	// hasWriter, like the drafts of system, lets a lookup proceed during a transfer.
	hasWriter bool
	locks     lockTable

	// mutex is held during each change of the key, and acquired before that of system.
	mutex   sync.Mutex
	writers []*writer
	// base is the version that the writers have opened or last published, or nil.
	base *coset.ObjectInfo
	// draft is nil while every written byte is published.
	draft *draft
}

// getFile requires that the caller holds mutex, and adds a reference to the result.
func (s *fileSystem) getFile(key string) *file {
	f := s.files[key]
	if f == nil {
		f = &file{system: s, key: key, number: s.allocateNumber(key)}
		s.files[key] = f
	}
	return f
}

// dropFileReference requires that the caller holds mutex.
func (s *fileSystem) dropFileReference(f *file) {
	f.referenceCount--
	if f.referenceCount > 0 {
		return
	}
	delete(s.usedNumbers, f.number)
	if s.files[f.key] == f {
		delete(s.files, f.key)
	}
}

// lockFile returns the file that has key, with its mutex and a reference. unlockFile returns both.
func (s *fileSystem) lockFile(key string) *file {
	for {
		s.mutex.Lock()
		f := s.getFile(key)
		f.referenceCount++
		s.mutex.Unlock()
		f.lockWhenClosed()
		if f.key == key && !f.isUnlinked {
			return f
		}
		s.unlockFile(f)
	}
}

func (s *fileSystem) unlockFile(f *file) {
	f.mutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropFileReference(f)
}

// lockWhenClosed acquires mutex. It first lets RELEASE end a draft that may be closed, because the kernel sends that after the close has returned.
func (f *file) lockWhenClosed() {
	f.mutex.Lock()
	d := f.draft
	if d == nil || !d.mayBeClosed() || !slices.ContainsFunc(d.authors, func(author *writer) bool { return !author.isReleaseOverdue }) {
		return
	}
	awaited := slices.Clone(d.authors)
	f.waitForDraft(releaseTimeout)
	// A job that keeps its log open for days must not delay each append of the others.
	for _, author := range awaited {
		author.isReleaseOverdue = d.canSeparateJobs()
	}
}

// waitForDraft releases mutex until the draft has ended, or for timeout.
func (f *file) waitForDraft(timeout time.Duration) {
	ended := f.draft.ended
	f.mutex.Unlock()
	defer f.mutex.Lock()
	select {
	case <-ended:
	case <-time.After(timeout):
	}
}

func (f *file) getKey() string {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	return f.key
}

// showChanges makes the state under mutex visible to lookups and to stat.
func (f *file) showChanges() {
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	f.system.drafts[f] = true
	if f.draft == nil {
		delete(f.system.drafts, f)
	}
	f.hasWriter = len(f.writers) > 0
	switch {
	case f.writerInode == nil:
	case f.draft != nil:
		f.writerInode.info = coset.ObjectInfo{Size: f.getSize(), ModifiedAt: f.draft.changedAt, FileTime: f.draft.fileTime}
	case f.base != nil:
		f.writerInode.info = *f.base
	}
}

// markUnlinked follows the deletion or replacement of the key. As on a disk, the writers keep a draft that nothing will publish.
func (f *file) markUnlinked() {
	if f.draft != nil && f.draft.upload != nil {
		f.endDraft(errReplaced)
	}
	f.system.mutex.Lock()
	defer f.system.mutex.Unlock()
	f.isUnlinked = true
	delete(f.system.files, f.key)
	delete(f.system.outdatedVersions, f.key)
}

// setFileTime applies to the draft, or else to the current version.
func (f *file) setFileTime(fileTime time.Time) error {
	s := f.system
	f.lockWhenClosed()
	defer f.mutex.Unlock()
	defer f.showChanges()
	if f.draft != nil {
		f.draft.fileTime = fileTime
		return nil
	} else if f.isUnlinked {
		return nil
	}
	if hasFileTimes, err := s.Client.HasFileTimes(s.ctx); !hasFileTimes {
		return err
	}
	return s.repeatOnConflict(func() error {
		stored, err := s.statKey(f.key)
		if err != nil {
			return err
		} else if stored == nil {
			return errReplaced
		} else if err := s.checkUpToDate(*stored); err != nil {
			return err
		} else if err := s.Client.SetFileTime(s.ctx, s.Bucket, f.key, stored.Version, fileTime); err != nil {
			return err
		}
		if f.base != nil && f.base.IsSameWrite(*stored) {
			stored.FileTime = fileTime
			f.base = stored
		}
		return nil
	})
}
