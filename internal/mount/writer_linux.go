package mount

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/mount/holders"
)

const (
	// execTimeout is how long the opener's close waits for a child that has the descriptor only until its execve. If another thread has
	// just forked, the close then still returns the result of the commit.
	execTimeout = 250 * time.Millisecond
	// distinctFlags are the flags of an open that /proc shows for each of its descriptors.
	distinctFlags = syscall.O_ACCMODE | syscall.O_APPEND | syscall.O_SYNC
)

// writer is one open of a file for writing. The mutex of the file guards it.
type writer struct {
	inode *inode
	flags uint32
	job   *holders.Job
	// isNested means that the opener had the file open for writing already, as for /dev/stdout. Both opens belong to one job.
	isNested bool
	// outermost is the open in which this one is nested, or else itself.
	outermost *writer
	// closeCount counts the closes that have arrived and have not got the mutex.
	closeCount atomic.Int32

	// hasWritten applies to the present draft.
	hasWritten bool
	// mayBeClosed means that a close has followed the last write, and was not found to leave a descriptor of this open.
	mayBeClosed bool
	// isReleaseOverdue means that a wait for the RELEASE of that close has timed out.
	isReleaseOverdue bool
	// err is the first failure. Every later write, fsync and close returns it.
	err error
}

func (w *writer) getFile() *file { return w.inode.file }

// openWriter returns errRetry unless node is, or can become, the inode of the writers. isRetry means that the thread has reserved node.
func (s *fileSystem) openWriter(node *inode, threadID, flags uint32, isRetry bool) (*writer, error) {
	state := s.getState(node)
	if err := s.Client.CheckWriteGrant(s.ctx, s.Bucket, state.key); err != nil {
		return nil, err
	}
	f := s.lockFile(state.key)
	defer s.unlockFile(f)
	if !s.claimInode(f, node, threadID) {
		return nil, errRetry
	}
	switch {
	case f.draft != nil:
	case !state.isWriter && len(f.writers) == 0:
		// The lookup of this open has found the version.
		f.base = &state.info
	default:
		stored, err := s.statKey(f.key)
		if err != nil {
			return nil, err
		}
		// An open of /proc/PID/fd/N must not overwrite another client's change. Only an open by name makes a lookup when it is repeated.
		if !isRetry && len(f.writers) > 0 && !isSameWrite(stored, f.base) {
			s.mutex.Lock()
			s.reserveInode(threadID, &reservation{inode: node})
			s.mutex.Unlock()
			return nil, errRetry
		}
		f.base = stored
	}
	return f.addWriter(node, threadID, flags)
}

// claimInode reports whether node is the inode of the writers of f. Otherwise it reserves that one.
func (s *fileSystem) claimInode(f *file, node *inode, threadID uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f.writerInode == nil && node.file == f && node.readerCount == 0 {
		node.isWriter = true
		f.writerInode = node
		if f.versionInode == node {
			f.versionInode = nil
		}
	}
	if f.writerInode == node {
		return true
	}
	reserved := f.getWriterInode()
	if len(f.writers) == 0 {
		// With a size of 0, sendfile would report the end of the file instead of the refusal to read.
		reserved.info = node.info
	}
	s.reserveInode(threadID, &reservation{inode: reserved})
	return false
}

// getWriterInode requires that the caller holds the mutex of fileSystem, and adds a reference to the result.
func (f *file) getWriterInode() *inode {
	if f.writerInode == nil {
		f.writerInode = f.system.addInode(&inode{file: f, isWriter: true})
	}
	return f.writerInode
}

// addWriter completes an open, once base is set. The caller holds mutex.
func (f *file) addWriter(node *inode, threadID, flags uint32) (*writer, error) {
	isTruncation := flags&syscall.O_TRUNC != 0
	switch {
	case f.draft != nil && isTruncation && f.getSize() > 0:
		return nil, errUploading
	case f.base != nil && f.system.isWriteOnce:
		return nil, errWriteOnce
	case f.base != nil && f.draft == nil && !isTruncation:
		if err := f.system.checkUpToDate(*f.base); err != nil {
			return nil, err
		}
	}
	w := &writer{inode: node, flags: flags, job: holders.NewJob(holders.Identity{Device: f.system.device.Load(), InodeNumber: f.number}, threadID)}
	w.isNested = len(f.writers) > 0 && w.job.IsOpenerHolding()
	w.outermost = f.findOutermostOpen(w)
	if f.draft == nil && (isTruncation || f.base == nil) {
		// Without O_TRUNC, the caller does not intend to replace what another client stores meanwhile.
		isExclusive := flags&syscall.O_EXCL != 0
		f.startDraft(&draft{isConditional: isExclusive || !isTruncation, isContinued: !isTruncation, isAppendOnly: !isExclusive && flags&syscall.O_APPEND != 0})
		w.joinDraft()
	} else if isTruncation {
		w.joinDraft()
	}
	f.writers = append(f.writers, w)
	f.showChanges()
	return w, nil
}

func (w *writer) joinDraft() {
	d := w.getFile().draft
	if !slices.Contains(d.authors, w) {
		d.authors = append(d.authors, w)
	}
	w.mayBeClosed = false
}

// changeDraft calls change with a draft, and ends that if change fails, because the file would have a gap.
func (w *writer) changeDraft(threadID uint32, change func() error) error {
	f := w.getFile()
	if f.draft == nil {
		if w.err = f.checkContinuation(); w.err != nil {
			return w.err
		}
		f.startDraft(&draft{isConditional: true, isContinued: true, isAppendOnly: true})
	}
	w.joinDraft()
	w.job.RecordWrite(threadID)
	err := change()
	if err == nil {
		w.hasWritten = true
		f.showChanges()
		return nil
	}
	if f.draft.hasCompleteOpen && !f.isUnlinked {
		f.recordLoss(err)
	}
	f.endDraft(err)
	return err
}

// checkContinuation refuses early what the commit of a draft that continues the base would refuse.
func (f *file) checkContinuation() error {
	s := f.system
	switch {
	case f.isUnlinked:
		return errReplaced
	case f.base == nil:
		return nil
	case s.isWriteOnce:
		return errWriteOnce
	case !s.Client.CanRead(s.Bucket):
		// A prefix grant may still allow the read.
		pinned, err := s.pinKey(f.key)
		if err != nil {
			return err
		}
		_ = pinned.Close()
	}
	return s.checkUpToDate(*f.base)
}

// writeAt takes the flags of the write, which may differ from those of the open.
func (w *writer) writeAt(data []byte, offset int64, threadID, flags uint32) error {
	f := w.getFile()
	f.lockAfterRename()
	defer f.mutex.Unlock()
	if w.err != nil {
		return w.err
	}
	isAppend := flags&syscall.O_APPEND != 0
	if !isAppend && !w.hasWritten && f.draft != nil && offset < f.getSize() && f.draft.writtenBytes > 0 {
		// The write would mix the outputs of two programs. The other one keeps its draft.
		w.err = errUploading
		_ = w.leaveDraft()
		return errUploading
	}
	err := w.changeDraft(threadID, func() error {
		if isAppend {
			// The kernel's offset is the size that it has last seen.
			if err := f.writeDraft(data, f.getSize()); err != nil {
				return err
			}
			f.draft.recordAppend(w, int64(len(data)))
			return nil
		}
		f.draft.isAppendOnly = false
		return f.writeDraft(data, offset)
	})
	// With direct I/O, the kernel sends no FSYNC for O_SYNC, which includes O_DSYNC.
	if err == nil && flags&syscall.O_DSYNC != 0 {
		return f.syncDraft()
	}
	return err
}

func (w *writer) truncate(size int64, threadID uint32) error {
	f := w.getFile()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w.err != nil {
		return w.err
	}
	if f.draft == nil {
		stored, err := f.system.statKey(f.key)
		if err != nil {
			return err
		} else if f.isUnlinked || !isSameWrite(stored, f.base) {
			return errReplaced
		} else if size == f.getSize() {
			return nil
		}
	}
	return w.changeDraft(threadID, func() error { return f.truncateDraft(size) })
}

// readAt returns what the draft has in memory.
func (w *writer) readAt(destination []byte, offset int64) ([]byte, error) {
	f := w.getFile()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case w.err != nil:
		return nil, w.err
	case offset >= f.getSize():
		return nil, nil
	case offset < f.getBaseSize() || f.draft.upload != nil:
		return nil, refusal{syscall.ENOTSUP, "the stored part of a file that is open for writing cannot be read; open it with O_RDONLY"}
	}
	length := copy(destination, f.draft.buffer[offset-f.getBaseSize():])
	return destination[:length], nil
}

func (w *writer) sync() error {
	f := w.getFile()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w.err != nil {
		return w.err
	}
	return f.syncDraft()
}

func (f *file) syncDraft() error {
	d := f.draft
	if d == nil || f.isUnlinked {
		return nil
	}
	err := f.publishDraft()
	if err != nil && d.hasCompleteOpen {
		f.recordLoss(err)
	}
	return err
}

// flush is called at the close of every descriptor, also of the duplicates that a redirection or a fork makes.
func (w *writer) flush(threadID uint32) error {
	f := w.getFile()
	w.closeCount.Add(1)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	w.closeCount.Add(-1)
	d := f.draft
	if d == nil || !slices.Contains(d.authors, w) {
		w.job.RecordClose(threadID)
		// This may be the last descriptor of the file, which the close of an author has taken for its own.
		w.closeOtherOpens()
		return w.err
	}
	result := w.findHolders()
	isOpener := w.job.RecordClose(threadID)
	// With several opens, a descriptor that was found may belong to another one.
	w.mayBeClosed = result == holders.Undecided || len(f.writers) > 1
	w.isReleaseOverdue = false
	if result == holders.NoHolder || w.job.IsOpenerKilled() {
		w.closeOtherOpens()
		return w.leaveDraft()
	}
	if result == holders.HeldUntilExec && isOpener {
		f.waitForDraft(execTimeout)
	}
	return d.err
}

// closeOtherOpens does not wait for the RELEASE of the authors that have no descriptor left.
func (w *writer) closeOtherOpens() {
	f := w.getFile()
	if f.draft == nil {
		return
	}
	for _, other := range slices.Clone(f.draft.authors) {
		if other != w && other.mayBeClosed && other.findHolders() == holders.NoHolder {
			f.system.reportError("close", f.key, other.leaveDraft())
		}
	}
}

func (w *writer) findHolders() holders.Result {
	var otherFlags []uint32
	for _, other := range w.getFile().writers {
		if other.flags&distinctFlags != w.flags&distinctFlags {
			otherFlags = append(otherFlags, other.flags&distinctFlags)
		}
	}
	result := w.job.FindHolders(func(flags uint32) bool { return slices.Contains(otherFlags, flags&distinctFlags) })
	if result == holders.NoHolder && w.closeCount.Load() > 0 {
		// The close that is waiting decides. It may be that of an execve.
		return holders.HeldUntilExec
	}
	return result
}

// leaveDraft follows the last close of an open. Unless the jobs append independently, the last author to leave publishes the draft.
// It does not if a killed job has overwritten the file, or was the only one to write.
func (w *writer) leaveDraft() error {
	f := w.getFile()
	d := f.draft
	if d == nil || !slices.Contains(d.authors, w) {
		return nil
	}
	d.authors = slices.DeleteFunc(d.authors, func(author *writer) bool { return author == w })
	if w.job.IsKilled() {
		w.err = errKilled
	}
	isComplete := w.hasWritten && w.err == nil && !w.isNested
	// The program of a stopped worker runs on, and must not take the previous version for the worker's result.
	isWorkerLoss := w.hasWritten && w.job.IsStoppedWorker()
	w.hasWritten = false
	if d.canSeparateJobs() && !f.isUnlinked {
		w.leaveAppend(isComplete)
		f.showChanges()
		return w.err
	}
	d.hasKilledOpen = d.hasKilledOpen || w.job.IsKilled()
	d.hasCompleteOpen = d.hasCompleteOpen || isComplete
	// An append does not wait for the other jobs that append to the file, which may run for days.
	isIndependent := isComplete && d.isAppendOnly && d.isContinued && !f.system.isWriteOnce && !f.isUnlinked &&
		!slices.ContainsFunc(d.authors, func(author *writer) bool { return author.isNested })
	switch {
	case len(d.authors) > 0 && !isIndependent:
	case d.hasKilledOpen && (!d.hasCompleteOpen || !d.isContinued):
		if (d.hasCompleteOpen || isWorkerLoss) && !f.isUnlinked {
			f.recordLoss(errKilled)
		}
		w.err = errKilled
		f.endDraft(errKilled)
	case f.isUnlinked:
		f.endDraft(nil)
	default:
		w.reportPublication(f.publishDraft())
	}
	return w.err
}

// reportPublication takes the result of the publication at the last close of w. It records a loss under the mutex, so before any open of the file proceeds.
func (w *writer) reportPublication(err error) {
	if err == nil {
		return
	}
	f := w.getFile()
	// The program may check only the close of its other open.
	for _, other := range f.writers {
		if other == w || other.isNested || w.isNested {
			other.err = errors.Join(other.err, err)
		}
	}
	f.recordLoss(err)
}

// release publishes the draft if no close was found to be the last. No program gets the result.
func (w *writer) release() {
	f := w.getFile()
	s := f.system
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.reportError("close", f.key, w.leaveDraft())
	f.writers = slices.DeleteFunc(f.writers, func(other *writer) bool { return other == w })
	f.showChanges()
}
