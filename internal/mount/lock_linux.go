package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// unlockTimeout is how long flock with LOCK_NB waits, because the RELEASE that ends a lock can arrive after its holder has exited.
const unlockTimeout = 50 * time.Millisecond

// lockTable has the flock locks of a file on this mount. The kernel's own would apply to one inode, of which a file has several.
// The mutex of fileSystem guards it.
type lockTable struct {
	// types has F_RDLCK or F_WRLCK for each handle with a lock.
	types map[uint64]uint32
	// unlocked, unless nil, is closed at the next unlock.
	unlocked chan struct{}
}

func (t *lockTable) unlock(handleID uint64) {
	if _, isLocked := t.types[handleID]; !isLocked {
		return
	}
	delete(t.types, handleID)
	if t.unlocked != nil {
		close(t.unlocked)
		t.unlocked = nil
	}
}

// tryLock returns nil after a success, and otherwise the channel to wait for. As in flock(2), a conversion first unlocks.
func (t *lockTable) tryLock(handleID uint64, lockType uint32) <-chan struct{} {
	if held, isLocked := t.types[handleID]; isLocked && held == lockType {
		return nil
	}
	t.unlock(handleID)
	if lockType == syscall.F_UNLCK {
		return nil
	}
	for _, held := range t.types {
		if held == syscall.F_WRLCK || lockType == syscall.F_WRLCK {
			if t.unlocked == nil {
				t.unlocked = make(chan struct{})
			}
			return t.unlocked
		}
	}
	if t.types == nil {
		t.types = map[uint64]uint32{}
	}
	t.types[handleID] = lockType
	return nil
}

func (s *fileSystem) SetLk(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return s.setLock(cancel, in, time.After(unlockTimeout))
}

func (s *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return s.setLock(cancel, in, nil)
}

func (s *fileSystem) setLock(cancel <-chan struct{}, in *fuse.LkIn, timeout <-chan time.Time) fuse.Status {
	f := getHandle[fileHandle](s, in.Fh).getFile()
	for {
		s.mutex.Lock()
		unlocked := f.locks.tryLock(in.Fh, in.Lk.Typ)
		s.mutex.Unlock()
		if unlocked == nil {
			return fuse.OK
		}
		select {
		case <-unlocked:
		case <-timeout:
			return fuse.EAGAIN
		case <-cancel:
			return fuse.EINTR
		}
	}
}
