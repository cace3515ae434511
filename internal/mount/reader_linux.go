package mount

import (
	"io"
	"sync"
	"time"

	"github.com/tinmoor/coset"
)

// streamIdleTimeout is how long an unused file keeps its read-ahead buffers.
const streamIdleTimeout = 2 * time.Second

// reader is a file that is open for reading.
type reader struct {
	inode   *inode
	version *coset.PinnedVersion

	mutex sync.Mutex
	// stream, unless nil, is at offset and holds one of streamSlots.
	stream    *coset.Reader
	offset    int64
	idleTimer *time.Timer
}

// openReader returns errRetry unless node is the inode of the current version, or of the one that the same system call has found.
func (s *fileSystem) openReader(node *inode, threadID uint32) (*reader, error) {
	state := s.getState(node)
	if state.isWriter && !state.isUnlinked {
		node.file.lockWhenClosed()
		node.file.mutex.Unlock()
		if state = s.getState(node); state.hasDraft {
			return nil, errUploading
		}
	}
	if opened := s.addReader(node, nil); opened != nil {
		return opened, nil
	}
	pinned, err := s.pinKey(state.key)
	if err != nil {
		return nil, err
	}
	if opened := s.addReader(node, pinned); opened != nil {
		return opened, nil
	}
	s.reserveVersion(threadID, pinned)
	return nil, errRetry
}

// pinKey refuses a withdrawn version also to an administrator, because no listing shows it.
func (s *fileSystem) pinKey(key string) (*coset.PinnedVersion, error) {
	pinned, err := s.Client.PinVersion(s.ctx, s.Bucket, key, coset.PinOptions{})
	if err == nil && !pinned.GetInfo().Lock.IsUsable() {
		_ = pinned.Close()
		return nil, coset.ErrNotFound
	}
	return pinned, err
}

// addReader returns nil unless node has a pinned version, or can take pinned, which may be nil.
func (s *fileSystem) addReader(node *inode, pinned *coset.PinnedVersion) *reader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return node.addReader(pinned)
}

// addReader is that of fileSystem, whose mutex the caller holds.
func (n *inode) addReader(pinned *coset.PinnedVersion) *reader {
	switch {
	case n.isWriter, pinned == nil && n.pinned == nil, pinned != nil && pinned.GetInfo().Version != n.info.Version:
		return nil
	case n.pinned == nil:
		n.pinned = pinned
	case pinned != nil:
		_ = pinned.Close()
	}
	n.readerCount++
	return &reader{inode: n, version: n.pinned}
}

// removeReader undoes addReader. The caller holds the mutex of fileSystem.
func (n *inode) removeReader() {
	n.readerCount--
	if n.readerCount == 0 {
		_ = n.pinned.Close()
		n.pinned = nil
	}
}

func (r *reader) getFile() *file { return r.inode.file }

func (r *reader) readAt(destination []byte, offset int64) ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	destination = destination[:max(0, min(int64(len(destination)), r.version.GetInfo().Size-offset))]
	err := r.readRange(destination, offset)
	if err != nil {
		r.closeStream()
	}
	return destination, err
}

func (r *reader) readRange(destination []byte, offset int64) (err error) {
	system := r.getFile().system
	if len(destination) == 0 {
		// The end of the file is reported only once its size is authenticated.
		_, err = r.version.ReadMetadata(system.ctx)
		return err
	}
	if offset != r.offset {
		r.closeStream()
	}
	if r.stream == nil {
		select {
		case system.streamSlots <- struct{}{}:
		default:
			_, err = r.version.ReadAt(destination, offset)
			return err
		}
		if r.stream, err = r.version.NewRangeReader(system.ctx, offset, -1); err != nil {
			<-system.streamSlots
			return err
		}
		r.idleTimer = time.AfterFunc(streamIdleTimeout, r.lockAndCloseStream)
	}
	r.idleTimer.Stop()
	defer r.idleTimer.Reset(streamIdleTimeout)
	r.offset = offset + int64(len(destination))
	_, err = io.ReadFull(r.stream, destination)
	return err
}

func (r *reader) closeStream() {
	if r.stream != nil {
		r.idleTimer.Stop()
		_ = r.stream.Close()
		r.stream = nil
		<-r.getFile().system.streamSlots
	}
}

func (r *reader) lockAndCloseStream() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeStream()
}

func (r *reader) release() {
	r.lockAndCloseStream()
	system := r.getFile().system
	system.mutex.Lock()
	defer system.mutex.Unlock()
	r.inode.removeReader()
}
