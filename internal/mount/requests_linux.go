package mount

import (
	"errors"
	"os"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tinmoor/coset"
)

// fileHandle is a *reader or a *writer.
type fileHandle interface {
	getFile() *file
	readAt(destination []byte, offset int64) ([]byte, error)
	release()
}

func (s *fileSystem) addHandle(handle any) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastID++
	s.handles[s.lastID] = handle
	return s.lastID
}

// getHandle returns nil for a handle of another type.
func getHandle[Handle any](s *fileSystem, id uint64) Handle {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	handle, _ := s.handles[id].(Handle)
	return handle
}

func (s *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	node := s.getInode(in.NodeId)
	s.mutex.Lock()
	reserved := s.reservations[in.Pid]
	isReopened := reserved != nil && !reserved.isLookedUp && in.Pid != 0
	s.mutex.Unlock()
	var handle fileHandle
	err := error(errReopened)
	if !isReopened {
		handle, err = s.openFile(node, in.Pid, in.Flags, reserved != nil)
	}
	// The kernel does not repeat a repetition.
	if errors.Is(err, errRetry) && (reserved == nil || in.Pid == 0) {
		return fuse.Status(syscall.ESTALE)
	}
	s.mutex.Lock()
	s.cancelReservation(in.Pid)
	s.mutex.Unlock()
	if err != nil {
		return s.reportError("open", node.file.getKey(), err)
	}
	*out = fuse.OpenOut{Fh: s.addHandle(handle), OpenFlags: fuse.FOPEN_DIRECT_IO}
	return fuse.OK
}

func (s *fileSystem) openFile(node *inode, threadID, flags uint32, isRetry bool) (fileHandle, error) {
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY {
		return s.openWriter(node, threadID, flags, isRetry)
	}
	opened, err := s.openReader(node, threadID)
	if err != nil {
		return nil, err
	}
	if err := s.checkUpToDate(opened.version.GetInfo()); err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

func (s *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	s.beginChange(in.NodeId)
	defer s.endChange()
	key, err := s.getNewKey(in.NodeId, name)
	if err == nil {
		err = s.Client.CheckWriteGrant(s.ctx, s.Bucket, key)
	}
	if err != nil {
		return s.reportError("create", key, err)
	}
	createFile := s.createWriter
	if in.Flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		createFile = s.createReader
	}
	handle, err := createFile(key, in, &out.EntryOut)
	if err != nil {
		return s.reportError("create", key, err)
	}
	s.recordCreation(in.NodeId)
	out.OpenOut = fuse.OpenOut{Fh: s.addHandle(handle), OpenFlags: fuse.FOPEN_DIRECT_IO}
	return fuse.OK
}

func (s *fileSystem) createWriter(key string, in *fuse.CreateIn, out *fuse.EntryOut) (fileHandle, error) {
	f := s.lockFile(key)
	defer s.unlockFile(f)
	if f.draft != nil && in.Flags&syscall.O_EXCL != 0 {
		return nil, errExists
	} else if f.draft == nil && len(f.writers) > 0 {
		// Another client has deleted the file that they have open.
		f.markUnlinked()
		return s.createWriter(key, in, out)
	} else if f.draft == nil {
		f.base = nil
	}
	s.mutex.Lock()
	node := f.getWriterInode()
	node.referenceCount++
	s.mutex.Unlock()
	opened, err := f.addWriter(node, in.Pid, in.Flags)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.dropReferences(node, 1)
	if err != nil {
		return nil, err
	}
	node.fillEntry(out)
	return opened, nil
}

// createReader publishes the empty file at once, because nothing can write to it. flock(1) opens its file so.
func (s *fileSystem) createReader(key string, in *fuse.CreateIn, out *fuse.EntryOut) (fileHandle, error) {
	_, err := s.Client.PutFile(s.ctx, s.Bucket, key, strings.NewReader(""), coset.FileOptions{IfNoneMatch: true})
	if errors.Is(err, coset.ErrPrecondition) && in.Flags&syscall.O_EXCL != 0 {
		return nil, errExists
	} else if err != nil && !errors.Is(err, coset.ErrPrecondition) {
		return nil, err
	}
	pinned, err := s.pinKey(key)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	node := s.getVersionInode(pinned.GetInfo())
	node.fillEntry(out)
	return node.addReader(pinned), nil
}

func (s *fileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, destination []byte) (fuse.ReadResult, fuse.Status) {
	handle := getHandle[fileHandle](s, in.Fh)
	// Only a read that fills the page cache has no lock owner. The cache of a draft would become stale, and a mapping could write after the close.
	if _, isWriter := handle.(*writer); isWriter && in.ReadFlags&fuse.READ_LOCKOWNER == 0 {
		return nil, s.reportError("read", handle.getFile().getKey(), refusal{syscall.ENOTSUP, "a file that is open for writing cannot be mapped or spliced"})
	}
	data, err := handle.readAt(destination[:in.Size], int64(in.Offset))
	if err != nil {
		return nil, s.reportError("read", handle.getFile().getKey(), err)
	}
	return fuse.ReadResultData(data), fuse.OK
}

func (s *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	w := getHandle[*writer](s, in.Fh)
	if err := w.writeAt(data, int64(in.Offset), in.Pid, in.Flags); err != nil {
		return 0, s.reportError("write", w.getFile().getKey(), err)
	}
	return uint32(len(data)), fuse.OK
}

func (s *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	w := getHandle[*writer](s, in.Fh)
	if w == nil {
		return fuse.OK
	}
	return s.reportError("close", w.getFile().getKey(), w.flush(in.Pid))
}

// Fsync of a reader succeeds, because its version is acknowledged.
func (s *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	w := getHandle[*writer](s, in.Fh)
	if w == nil {
		return fuse.OK
	}
	return s.reportError("fsync", w.getFile().getKey(), w.sync())
}

func (s *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	handle := getHandle[fileHandle](s, in.Fh)
	handle.release()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	handle.getFile().locks.unlock(in.Fh)
	delete(s.handles, in.Fh)
}

func (s *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	node := s.getInode(in.NodeId)
	if node.directory != nil {
		prefix := s.waitForPrefix(node.directory)
		if err := s.refreshDirectory(node.directory, prefix); err != nil {
			return s.reportError("stat", prefix, err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	node.fillAttributes(&out.Attr)
	return fuse.OK
}

// SetAttr ignores the mode and the access time, without which rsync and tar fail.
func (s *fileSystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	node := s.getInode(in.NodeId)
	err := s.setAttributes(node, in)
	s.mutex.Lock()
	node.fillAttributes(&out.Attr)
	key := node.getKey()
	s.mutex.Unlock()
	return s.reportError("change of attributes", key, err)
}

func (s *fileSystem) setAttributes(node *inode, in *fuse.SetAttrIn) error {
	user, hasUser := in.GetUID()
	group, hasGroup := in.GetGID()
	if hasUser && int(user) != os.Getuid() || hasGroup && int(group) != os.Getgid() {
		return refusal{syscall.EPERM, "all files belong to the user and group of coset mount"}
	}
	if size, isSet := in.GetSize(); isSet {
		handleID, _ := in.GetFh()
		w := getHandle[*writer](s, handleID)
		if w == nil {
			return refusal{syscall.ENOTSUP, "only an open file can be truncated"}
		}
		return w.truncate(int64(size), in.Pid)
	}
	fileTime, isSet := in.GetMTime()
	switch {
	case !isSet:
		return nil
	case node.directory != nil:
		s.beginChange(node.id)
		defer s.endChange()
		prefix := s.waitForPrefix(node.directory)
		if err := s.updateParentTime(prefix); err != nil {
			return err
		}
		return s.setDirectoryTime(prefix, fileTime)
	}
	return node.file.setFileTime(fileTime)
}

func (s *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	s.beginChange(header.NodeId)
	defer s.endChange()
	key, err := s.getChildKey(header.NodeId, name)
	if err != nil {
		return s.reportError("delete", key, err)
	}
	return s.reportError("delete", key, s.removeEntry(header.NodeId, func() error {
		f := s.lockFile(key)
		defer s.unlockFile(f)
		// What another client has stored under the name of a new draft was not shown.
		if f.draft == nil || f.base != nil {
			err := s.Client.Delete(s.ctx, s.Bucket, key)
			if err != nil && (f.draft == nil || !errors.Is(err, coset.ErrNotFound)) {
				return err
			}
		}
		f.markUnlinked()
		return nil
	}))
}

func (s *fileSystem) Symlink(<-chan struct{}, *fuse.InHeader, string, string, *fuse.EntryOut) fuse.Status {
	return fuse.ENOTSUP
}

func (s *fileSystem) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.ENOTSUP
}

func (s *fileSystem) Mknod(<-chan struct{}, *fuse.MknodIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.ENOTSUP
}
