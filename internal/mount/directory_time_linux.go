package mount

import (
	"errors"
	"iter"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
)

const (
	// maxChangePageCount bounds the work of one stat. After more changes, each directory is listed again.
	maxChangePageCount = 8
	// maxListedChildCount bounds it too. A directory with more subdirectories gets the time of its first stat.
	maxListedChildCount = 1000
	// firstKeyCount is the number of keys that represent a subdirectory, of which the first may be markers whose time was set.
	firstKeyCount = 16
)

// changeReader follows the bucket's change log, so that a stat of a directory needs no listing after the first.
type changeReader struct {
	// startCount counts the reads that have started.
	startCount atomic.Uint64

	mutex  sync.Mutex
	cursor coset.Cursor
	// lastRead is the startCount of the last read that has succeeded.
	lastRead uint64
}

func getLater(first, second time.Time) time.Time {
	if second.After(first) {
		return second
	}
	return first
}

// getTime returns the time of the latest change below the directory. Only the reply to a lookup, which no stat uses, can precede the listing.
func (d *directory) getTime() time.Time {
	if d.listedTime.IsZero() {
		return time.Now()
	}
	if d.hasSetTime {
		return getLater(d.listedTime, d.changedAt)
	}
	return getLater(d.listedTime, getLater(d.changedAt, d.nestedChangedAt))
}

func (d *directory) resetTime() {
	d.listedTime = time.Time{}
	d.resetCount++
}

// timeEstimate computes the time of a directory from the keys below it, which it takes in the order of a listing.
type timeEstimate struct {
	time time.Time
	// setAt is when the time was last set, by a rename or by a program, or zero. Earlier commits do not count.
	setAt time.Time
	// skippedPrefix, unless empty, is a subdirectory whose time was set too. Its keys do not count, because rsync copies them later.
	skippedPrefix string
}

func (e *timeEstimate) addObject(prefix string, object coset.ObjectInfo) {
	// Setting the time of a directory does not change its parent.
	isSetTime := strings.HasSuffix(object.Key, "/") && !object.FileTime.IsZero()
	switch {
	case isSetTime && object.Key == prefix:
		if e.setAt.IsZero() {
			e.time = object.FileTime
			e.setAt = object.ModifiedAt
		}
	case e.skippedPrefix != "" && strings.HasPrefix(object.Key, e.skippedPrefix):
	case isSetTime && !e.setAt.IsZero():
		e.skippedPrefix = object.Key
	case !isSetTime && object.ModifiedAt.After(e.setAt):
		e.time = getLater(e.time, object.ModifiedAt)
	}
}

// getTime takes the commit time of the directory's first key, for one that has only directories whose times were set.
func (e *timeEstimate) getTime(fallback time.Time) time.Time {
	if e.time.IsZero() {
		return fallback
	}
	return e.time
}

// listAncestors yields the prefix of each directory that contains key, from the outermost one to key itself if that is a marker.
func listAncestors(key string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for end := range len(key) + 1 {
			if (end == 0 || key[end-1] == '/') && !yield(key[:end]) {
				return
			}
		}
	}
}

// recordCreation takes the node ID of a directory in which a file has been opened that the catalog does not have yet.
func (s *fileSystem) recordCreation(parentID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d := s.inodes[parentID].directory
	d.changedAt = getLater(d.changedAt, time.Now())
}

// readChanges applies every change that was acknowledged before the call. Concurrent calls share one read.
func (s *fileSystem) readChanges() error {
	r := &s.changes
	arrival := r.startCount.Load()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lastRead > arrival {
		return nil
	}
	thisRead := r.startCount.Add(1)
	for pageCount, isTruncated := 0, true; isTruncated; pageCount++ {
		if pageCount == maxChangePageCount {
			r.cursor = ""
		}
		page, err := s.Client.ListChanges(s.ctx, s.Bucket, s.Prefix, r.cursor)
		if err != nil {
			return err
		}
		s.applyChanges(page.Changes, page.HasGap || r.cursor == "")
		r.cursor = page.Next
		isTruncated = page.Truncated
	}
	r.lastRead = thisRead
	return nil
}

func (s *fileSystem) applyChanges(changes []coset.Change, hasGap bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasGap {
		for _, node := range s.directories {
			node.directory.resetTime()
		}
	}
	for _, change := range changes {
		if change.Kind != coset.ChangeWrite && change.Kind != coset.ChangeDelete {
			continue
		}
		for prefix := range listAncestors(change.Key) {
			node := s.directories[prefix]
			if node == nil {
				continue
			}
			d := node.directory
			d.hasDeletion = d.hasDeletion || change.Kind == coset.ChangeDelete
			isNested := strings.Contains(change.Key[len(prefix):], "/")
			switch {
			case prefix == change.Key && change.Kind == coset.ChangeWrite:
				d.changedAt = time.Time{}
				d.nestedChangedAt = time.Time{}
				d.resetTime()
			case isNested:
				d.nestedChangedAt = getLater(d.nestedChangedAt, change.Time)
				// Only a listing tells whether the subdirectory counts.
				if d.hasSetTime && change.Kind == coset.ChangeWrite {
					d.resetTime()
				}
			default:
				d.changedAt = getLater(d.changedAt, change.Time)
			}
		}
	}
}

// refreshDirectory brings the time of d up to date, and fails if d no longer exists.
func (s *fileSystem) refreshDirectory(d *directory, prefix string) error {
	if err := s.readChanges(); err != nil {
		return err
	}
	s.mutex.Lock()
	before := *d
	s.mutex.Unlock()
	if before.listedTime.IsZero() {
		return s.listDirectoryTime(d, prefix, before.resetCount)
	} else if !before.hasDeletion {
		return nil
	}
	exists, err := s.hasDirectory(prefix)
	if err != nil {
		return err
	} else if !exists {
		return errRemoved
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d.hasDeletion = d.changedAt != before.changedAt || d.nestedChangedAt != before.nestedChangedAt
	return nil
}

// listDirectoryTime examines the first page of all keys below the directory, and then its entries.
func (s *fileSystem) listDirectoryTime(d *directory, prefix string, resetCount int) error {
	objects, err := s.listFirstKeys(prefix, coset.MaxPageSize)
	if err != nil {
		return err
	} else if len(objects) == 0 && !s.isKeptLocally(prefix) {
		return errRemoved
	}
	var estimate timeEstimate
	for _, object := range objects {
		estimate.addObject(prefix, object)
	}
	if len(objects) == coset.MaxPageSize {
		err = s.addLaterEntries(&estimate, prefix, objects[len(objects)-1].Key)
	}
	// A time that is too old would let a cleanup delete new files.
	listedTime := time.Now()
	if err == nil && len(objects) > 0 {
		listedTime = estimate.getTime(objects[0].ModifiedAt)
	} else if err != nil && !errors.Is(err, errTooManyEntries) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if d.resetCount == resetCount {
		d.listedTime = listedTime
		d.hasSetTime = !estimate.setAt.IsZero()
	}
	return nil
}

// addLaterEntries adds the directory's own files, and the first keys of each subdirectory after lastKey. No key is older than
// its directory, so the result is no older than the creation of any entry.
func (s *fileSystem) addLaterEntries(estimate *timeEstimate, prefix, lastKey string) error {
	var children []string
	err := s.visitPages(prefix, func(page coset.ListPage) {
		for _, object := range page.Objects {
			estimate.addObject(prefix, object)
		}
		for _, child := range page.Prefixes {
			if child > lastKey {
				children = append(children, child)
			}
		}
	})
	if err != nil {
		return err
	} else if len(children) > maxListedChildCount {
		return errTooManyEntries
	}
	firstKeys := make([][]coset.ObjectInfo, len(children))
	var listings errgroup.Group
	listings.SetLimit(requestConcurrency)
	for index, child := range children {
		listings.Go(func() (err error) {
			firstKeys[index], err = s.listFirstKeys(child, firstKeyCount)
			return err
		})
	}
	err = listings.Wait()
	for _, object := range slices.Concat(firstKeys...) {
		estimate.addObject(prefix, object)
	}
	return err
}

// updateParentTime precedes the first setting of the time of the directory prefix. A parent whose time is set ignores that directory
// from then on, so it must show its creation now.
func (s *fileSystem) updateParentTime(prefix string) error {
	parent, _ := path.Split(strings.TrimSuffix(prefix, "/"))
	if parent == "" || prefix == s.Prefix {
		return nil
	}
	parentMarker, err := s.statKey(parent)
	if err != nil || parentMarker == nil || parentMarker.FileTime.IsZero() {
		return err
	}
	marker, err := s.statKey(prefix)
	if err != nil || marker != nil && (!marker.FileTime.IsZero() || marker.ModifiedAt.Before(parentMarker.ModifiedAt)) {
		return err
	}
	return s.setDirectoryTime(parent, time.Now())
}

// setDirectoryTime stores a new version of the marker, which keeps its tags and metadata. The root of a bucket has no marker.
func (s *fileSystem) setDirectoryTime(prefix string, fileTime time.Time) error {
	if prefix == "" || len(prefix) > coset.MaxKeyLength {
		return nil
	}
	if hasFileTimes, err := s.Client.HasFileTimes(s.ctx); !hasFileTimes {
		return err
	}
	return s.repeatOnConflict(func() error {
		marker, err := s.statKey(prefix)
		if err != nil || marker != nil && (s.isWriteOnce || marker.Size > 0) {
			return err
		}
		options := coset.FileOptions{IfNoneMatch: true, Base: marker, GetFileTime: func() time.Time { return fileTime }}
		options.IsAppend = marker != nil && s.Client.CanRead(s.Bucket)
		_, err = s.Client.PutFile(s.ctx, s.Bucket, prefix, strings.NewReader(""), options)
		return err
	})
}
