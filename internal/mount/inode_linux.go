package mount

import (
	"errors"
	"hash/fnv"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
)

const (
	// blockBytes is the request size that stat recommends.
	blockBytes = 128 << 10
	// directoryTimeout is how long the kernel resolves paths through a directory without a lookup. It caches no attributes,
	// no file name and no listing.
	directoryTimeout = time.Second
	// reservationTimeout frees the reservation of a thread that is killed before it repeats its open.
	reservationTimeout = 2 * time.Second
)

// errRetry is the result of an open that has arrived at the wrong inode. The kernel gets ESTALE, and repeats the lookup and the open.
var errRetry = refusal{syscall.ESTALE, "the file was replaced during the open"}

// inode is what the kernel knows by a node ID: a directory, one version of a file, or the inode of a file's writers.
// The kernel keeps one size and one page cache for each. The mutex of fileSystem guards all fields that change.
type inode struct {
	id uint64
	// referenceCount counts the lookups that the kernel has not forgotten, and the reservations.
	referenceCount uint64
	// Exactly one of directory and file is set.
	directory *directory
	file      *file

	// info keeps its version and size, unless isWriter is set. That happens only while the inode has no reader, and for good.
	info     coset.ObjectInfo
	isWriter bool
	// pinned is shared by all readers, and nil if readerCount is 0.
	pinned      *coset.PinnedVersion
	readerCount int
}

// inodeState is a consistent copy of what can change in the inode of a file.
type inodeState struct {
	key                            string
	info                           coset.ObjectInfo
	isWriter, isUnlinked, hasDraft bool
}

func (s *fileSystem) getState(node *inode) inodeState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return inodeState{node.file.key, node.info, node.isWriter, node.file.isUnlinked, s.drafts[node.file]}
}

func (s *fileSystem) getInode(id uint64) *inode {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.inodes[id]
}

// addInode registers node without a reference. The caller holds mutex.
func (s *fileSystem) addInode(node *inode) *inode {
	s.lastID++
	node.id = s.lastID
	s.inodes[node.id] = node
	if node.file != nil {
		node.file.referenceCount++
	}
	return node
}

func (s *fileSystem) Forget(id, count uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if node := s.inodes[id]; node != nil && id != fuse.FUSE_ROOT_ID {
		s.dropReferences(node, count)
	}
}

// dropReferences requires that the caller holds mutex.
func (s *fileSystem) dropReferences(node *inode, count uint64) {
	node.referenceCount -= count
	if node.referenceCount > 0 {
		return
	}
	delete(s.inodes, node.id)
	if d := node.directory; d != nil {
		delete(s.usedNumbers, d.number)
		if s.directories[d.prefix] == node {
			delete(s.directories, d.prefix)
		}
		return
	}
	if node.file.versionInode == node {
		node.file.versionInode = nil
	}
	if node.file.writerInode == node {
		node.file.writerInode = nil
	}
	s.dropFileReference(node.file)
}

// hashKey gives a key the same inode number after the kernel has forgotten it, because cp skips a file whose number changes between
// stat and open.
func hashKey(key string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(key))
	return hash.Sum64()>>2 + 1
}

// allocateNumber avoids the number of a file that had this key before its rename or deletion. The caller holds mutex.
func (s *fileSystem) allocateNumber(key string) uint64 {
	number := hashKey(key)
	for s.usedNumbers[number] {
		number++
	}
	s.usedNumbers[number] = true
	return number
}

// getKey requires that the caller holds the mutex of fileSystem.
func (n *inode) getKey() string {
	if n.directory != nil {
		return n.directory.prefix
	}
	return n.file.key
}

// fillAttributes requires that the caller holds the mutex of fileSystem.
func (n *inode) fillAttributes(out *fuse.Attr) {
	*out = fuse.Attr{Nlink: 1, Blksize: blockBytes, Owner: fuse.Owner{Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}}
	if d := n.directory; d != nil {
		modifiedAt := d.getTime()
		out.Ino = d.number
		out.Mode = fuse.S_IFDIR | 0o755
		out.SetTimes(&modifiedAt, &modifiedAt, &modifiedAt)
		return
	}
	fileTime := n.info.GetFileTime()
	out.Ino = n.file.number
	out.Mode = fuse.S_IFREG | 0o644
	out.Size = uint64(n.info.Size)
	out.Blocks = uint64(n.info.Size+511) / 512
	out.SetTimes(&fileTime, &fileTime, &n.info.ModifiedAt)
}

// fillEntry gives the kernel a reference. The caller holds the mutex of fileSystem.
func (n *inode) fillEntry(out *fuse.EntryOut) {
	n.referenceCount++
	out.NodeId = n.id
	n.fillAttributes(&out.Attr)
	if n.directory != nil {
		out.SetEntryTimeout(directoryTimeout)
	}
}

// reservation is the inode that a thread gets when it repeats its open. The kernel repeats it only once, so that must not depend
// on other threads or clients.
type reservation struct {
	inode *inode
	// hasReader means that the reservation counts as a reader of inode, which keeps its version pinned.
	hasReader bool
	// isLookedUp stays false for an open of /proc/PID/fd/N, which makes no lookup.
	isLookedUp bool
	timer      *time.Timer
}

// reserveInode requires that the caller holds mutex.
func (s *fileSystem) reserveInode(threadID uint32, reserved *reservation) {
	reserved.inode.referenceCount++
	s.cancelReservation(threadID)
	s.reservations[threadID] = reserved
	reserved.timer = time.AfterFunc(reservationTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.reservations[threadID] == reserved {
			s.cancelReservation(threadID)
		}
	})
	// All threads outside the PID namespace have the ID 0, so one could get the version that another has pinned before.
	if threadID == 0 && reserved.hasReader {
		s.cancelReservation(threadID)
	}
}

// cancelReservation requires that the caller holds mutex.
func (s *fileSystem) cancelReservation(threadID uint32) {
	reserved := s.reservations[threadID]
	if reserved == nil {
		return
	}
	delete(s.reservations, threadID)
	reserved.timer.Stop()
	if reserved.hasReader {
		reserved.inode.removeReader()
	}
	s.dropReferences(reserved.inode, 1)
}

// reserveVersion takes over pinned.
func (s *fileSystem) reserveVersion(threadID uint32, pinned *coset.PinnedVersion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	node := s.getVersionInode(pinned.GetInfo())
	node.addReader(pinned)
	s.reserveInode(threadID, &reservation{inode: node, hasReader: true})
}

// getVersionInode requires that the caller holds mutex, and adds a reference to the result.
func (s *fileSystem) getVersionInode(info coset.ObjectInfo) *inode {
	f := s.getFile(info.Key)
	if f.versionInode == nil || f.versionInode.info.Version != info.Version {
		f.versionInode = s.addInode(&inode{file: f})
	}
	f.versionInode.info = info
	return f.versionInode
}

// getChildKey waits while the directory with the node ID parentID is being renamed.
func (s *fileSystem) getChildKey(parentID uint64, name string) (string, error) {
	key := s.waitForPrefix(s.getInode(parentID).directory) + name
	if len(name) > unix.NAME_MAX || len(key) > coset.MaxKeyLength {
		return key, errLongName
	}
	return key, nil
}

// statKey returns nil for a key that a listing omits.
func (s *fileSystem) statKey(key string) (*coset.ObjectInfo, error) {
	info, err := s.Client.Stat(s.ctx, s.Bucket, key)
	if errors.Is(err, coset.ErrNotFound) || err == nil && !info.Lock.IsUsable() {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &info, nil
}

// Lookup prefers a file to a directory of the same name.
func (s *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	key, err := s.getChildKey(header.NodeId, name)
	if err != nil {
		return s.reportError("lookup", key, err)
	}
	if s.lookUpReservation(header.Pid, key, out) || s.lookUpFile(key, nil, out) {
		return fuse.OK
	}
	info, err := s.statKey(key)
	if err != nil || s.lookUpFile(key, info, out) {
		return s.reportError("lookup", key, err)
	}
	exists, err := s.hasDirectory(key + "/")
	if err != nil {
		return s.reportError("lookup", key, err)
	} else if !exists {
		return fuse.ENOENT
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	node := s.directories[key+"/"]
	if node == nil {
		node = s.addDirectory(key + "/")
	}
	node.fillEntry(out)
	return fuse.OK
}

func (s *fileSystem) lookUpReservation(threadID uint32, key string, out *fuse.EntryOut) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reserved := s.reservations[threadID]
	if reserved == nil {
		return false
	}
	if reserved.inode.file.key == key {
		reserved.isLookedUp = true
		reserved.inode.fillEntry(out)
		return true
	}
	// The repeated open looks up the file's directories, but nothing else.
	if !strings.HasPrefix(reserved.inode.file.key, key+"/") {
		s.cancelReservation(threadID)
	}
	return false
}

// lookUpFile fills out if key has a draft, or if stored is not nil.
func (s *fileSystem) lookUpFile(key string, stored *coset.ObjectInfo, out *fuse.EntryOut) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch f := s.files[key]; {
	case s.drafts[f]:
		f.writerInode.fillEntry(out)
	case stored == nil:
		return false
	case f != nil && f.hasWriter && f.writerInode.info.IsSameWrite(*stored):
		f.writerInode.info = *stored
		f.writerInode.fillEntry(out)
	default:
		s.getVersionInode(*stored).fillEntry(out)
	}
	return true
}
