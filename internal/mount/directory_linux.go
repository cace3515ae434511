package mount

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
)

// directory is a prefix. It exists while it has a key, which may be its marker: an empty object under the prefix itself.
// The mutex of fileSystem guards it.
type directory struct {
	// number is the inode number that programs see.
	number uint64
	prefix string
	// removalCount counts the removals of entries that are in progress, during which the directory may have no key.
	removalCount int

	// listedTime is what a listing has shown, or zero. changedAt and nestedChangedAt are the times of the latest changes
	// that are known otherwise: of its own files, and of the keys in its subdirectories.
	listedTime, changedAt, nestedChangedAt time.Time
	// hasSetTime means that the listing has found a marker with a file time.
	hasSetTime bool
	// resetCount tells a listing that its time has become invalid meanwhile.
	resetCount int
	// hasDeletion means that a key has been deleted since the directory was found to exist.
	hasDeletion bool
}

// addDirectory replaces any earlier inode of prefix. The caller holds mutex, and adds a reference to the result.
func (s *fileSystem) addDirectory(prefix string) *inode {
	node := s.addInode(&inode{directory: &directory{number: s.allocateNumber(prefix), prefix: prefix}})
	s.directories[prefix] = node
	return node
}

// listDrafts returns the keys under prefix that are being written, which the catalog may not have yet.
func (s *fileSystem) listDrafts(prefix string) (keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for f := range s.drafts {
		if !f.isUnlinked && strings.HasPrefix(f.key, prefix) {
			keys = append(keys, f.key)
		}
	}
	return keys
}

// isKeptLocally reports whether a directory exists on this mount even without a key.
func (s *fileSystem) isKeptLocally(prefix string) bool {
	if prefix == s.Prefix || len(s.listDrafts(prefix)) > 0 {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for d := range s.changingDirectories {
		if strings.HasPrefix(d.prefix, prefix) {
			return true
		}
	}
	return false
}

// listFirstKeys returns at most limit keys under prefix, the marker first.
func (s *fileSystem) listFirstKeys(prefix string, limit int) (objects []coset.ObjectInfo, err error) {
	options := coset.ListOptions{Prefix: prefix}
	for isTruncated := len(prefix) <= coset.MaxKeyLength; isTruncated && len(objects) < limit; {
		options.Limit = limit - len(objects)
		page, err := s.Client.List(s.ctx, s.Bucket, options)
		if err != nil {
			return nil, err
		}
		objects = append(objects, page.Objects...)
		isTruncated = page.Truncated
		options.StartAfter = page.NextStartAfter
	}
	return objects, nil
}

func (s *fileSystem) hasDirectory(prefix string) (bool, error) {
	if s.isKeptLocally(prefix) {
		return true, nil
	}
	objects, err := s.listFirstKeys(prefix, 1)
	if err != nil || len(objects) > 0 || s.isKeptLocally(prefix) {
		return true, err
	}
	return false, nil
}

// getNewKey is getChildKey for an entry that will be stored. It checks the directory, which the kernel may have cached.
func (s *fileSystem) getNewKey(parentID uint64, name string) (string, error) {
	key, err := s.getChildKey(parentID, name)
	if err != nil {
		return key, err
	}
	exists, err := s.hasDirectory(strings.TrimSuffix(key, name))
	if err != nil {
		return key, err
	} else if !exists {
		return key, errRemoved
	}
	return key, nil
}

// createMarker returns coset.ErrPrecondition if the marker exists.
func (s *fileSystem) createMarker(prefix string) error {
	_, err := s.Client.PutFile(context.WithoutCancel(s.ctx), s.Bucket, prefix, strings.NewReader(""), coset.FileOptions{IfNoneMatch: true})
	return err
}

// removeEntry calls remove, which takes an entry out of the directory with the node ID parentID. If that leaves the directory
// without a key, it stores the marker, so that the directory and its ancestors stay on every machine.
func (s *fileSystem) removeEntry(parentID uint64, remove func() error) error {
	d := s.getInode(parentID).directory
	prefix := s.waitForPrefix(d)
	if prefix == s.Prefix {
		return remove()
	}
	// A marker that disappears from now on is removed by another client's rmdir, which must not be undone.
	objects, err := s.listFirstKeys(prefix, 1)
	if err != nil {
		return err
	} else if len(objects) > 0 && objects[0].Key == prefix {
		return remove()
	}
	s.countRemoval(d, +1)
	defer s.countRemoval(d, -1)
	if err := remove(); err != nil {
		return err
	}
	if objects, err = s.listFirstKeys(prefix, 1); err == nil && len(objects) == 0 {
		err = s.createMarker(prefix)
	}
	if !errors.Is(err, coset.ErrPrecondition) {
		// The entry is removed, so the call succeeds.
		s.reportError("keeping an empty directory", prefix, err)
	}
	return nil
}

func (s *fileSystem) countRemoval(d *directory, change int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d.removalCount += change
	s.changingDirectories[d] = true
	if d.removalCount == 0 {
		delete(s.changingDirectories, d)
	}
}

func (s *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	s.beginChange(in.NodeId)
	defer s.endChange()
	key, err := s.getNewKey(in.NodeId, name)
	if err == nil && len(key) == coset.MaxKeyLength {
		err = errLongName
	}
	if err == nil {
		err = s.createMarker(key + "/")
	}
	if errors.Is(err, coset.ErrPrecondition) {
		return fuse.Status(syscall.EEXIST)
	} else if err != nil {
		return s.reportError("mkdir", key, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addDirectory(key + "/").fillEntry(out)
	return fuse.OK
}

// checkEmpty returns the marker of an empty directory, or nil if it has none.
func (s *fileSystem) checkEmpty(prefix string) (*coset.ObjectInfo, error) {
	if len(s.listDrafts(prefix)) > 0 {
		return nil, errNotEmpty
	}
	objects, err := s.listFirstKeys(prefix, 2)
	switch {
	case err != nil || len(objects) == 0:
		return nil, err
	case len(objects) > 1 || objects[0].Key != prefix || objects[0].Size > 0:
		return nil, errNotEmpty
	}
	return &objects[0], nil
}

// deleteMarker deletes only the version that was found to be empty.
func (s *fileSystem) deleteMarker(marker *coset.ObjectInfo) error {
	results, err := s.Client.DeleteObjects(s.ctx, s.Bucket, []coset.Deletion{{Key: marker.Key, IfMatch: marker.Version}})
	if err != nil {
		return err
	}
	return results[0]
}

func (s *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	s.beginChange(header.NodeId)
	defer s.endChange()
	key, err := s.getChildKey(header.NodeId, name)
	if err != nil {
		return s.reportError("rmdir", key, err)
	}
	err = s.removeEntry(header.NodeId, func() error {
		marker, err := s.checkEmpty(key + "/")
		if err != nil {
			return err
		} else if marker == nil {
			return coset.ErrNotFound
		}
		return s.deleteMarker(marker)
	})
	if err == nil {
		// The kernel refuses every use of the inode from now on.
		s.mutex.Lock()
		delete(s.directories, key+"/")
		s.mutex.Unlock()
	}
	return s.reportError("rmdir", key, err)
}

// FsyncDir has nothing to do, because each change of a directory is acknowledged before it returns.
func (s *fileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

// StatFs reports a nominal 1 PiB of free space, because some programs refuse to write to a file system that has none.
func (s *fileSystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	const blockCount = 1 << 50 / blockBytes
	*out = fuse.StatfsOut{Blocks: blockCount, Bfree: blockCount, Bavail: blockCount, Bsize: blockBytes, Frsize: blockBytes, NameLen: unix.NAME_MAX}
	return fuse.OK
}
