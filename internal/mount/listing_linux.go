package mount

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset"
)

// maxEntryCount bounds the memory of one listing.
const maxEntryCount = 1_000_000

var errTooManyEntries = refusal{syscall.EOVERFLOW, fmt.Sprintf("the directory has more than %d entries; use coset ls or coset mv -r", maxEntryCount)}

// listing is an open directory.
type listing struct {
	mutex sync.Mutex
	// entries is nil until a listing has succeeded.
	entries []fuse.DirEntry
	// hiddenKey, unless empty, is one of the keys or prefixes that entries cannot show.
	hiddenKey string
}

func (s *fileSystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = s.addHandle(&listing{})
	return fuse.OK
}

func (s *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.handles, in.Fh)
}

// ReadDir lists the directory again at the offset 0, as after rewinddir. An incomplete listing has an error in place of its end.
func (s *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	l := getHandle[*listing](s, in.Fh)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if in.Offset == 0 || l.entries == nil {
		prefix := s.waitForPrefix(s.getInode(in.NodeId).directory)
		if err := s.loadListing(l, prefix); err != nil {
			l.entries = nil
			return s.reportError("list", prefix, err)
		}
	}
	remaining := l.entries[min(in.Offset, uint64(len(l.entries))):]
	if len(remaining) == 0 && l.hiddenKey != "" {
		return s.reportError("list", l.hiddenKey, refusal{syscall.EIO, "the key is not a valid path, or a file has its name; rename it with coset mv"})
	}
	for _, entry := range remaining {
		if !out.AddDirEntry(entry) {
			break
		}
	}
	return fuse.OK
}

// visitPages calls visit for each page of the entries of a directory.
func (s *fileSystem) visitPages(prefix string, visit func(coset.ListPage)) error {
	options := coset.ListOptions{Prefix: prefix, Delimiter: "/", Limit: s.pageLimit}
	for entryCount := 0; entryCount <= maxEntryCount; {
		page, err := s.Client.List(s.ctx, s.Bucket, options)
		if err != nil {
			return err
		}
		visit(page)
		if !page.Truncated {
			return nil
		}
		entryCount += len(page.Objects) + len(page.Prefixes)
		options.StartAfter = page.NextStartAfter
	}
	return errTooManyEntries
}

// visitPagesAndWrites is visitPages that misses no renamed entry. The new name of one may be in a page that has been read, so the keys that
// were written during a listing of several pages follow as a last page, which has nothing but their names and sizes.
func (s *fileSystem) visitPagesAndWrites(prefix string, visit func(coset.ListPage)) error {
	firstPage, err := s.Client.List(s.ctx, s.Bucket, coset.ListOptions{Prefix: prefix, Delimiter: "/", Limit: s.pageLimit})
	if err != nil {
		return err
	}
	if !firstPage.Truncated {
		visit(firstPage)
		return nil
	}
	start, err := s.Client.ListChanges(s.ctx, s.Bucket, prefix, "")
	if err != nil {
		return err
	}
	if err := s.visitPages(prefix, visit); err != nil {
		return err
	}
	sizes, err := s.listWrittenKeys(prefix, start.Next)
	if err != nil {
		return err
	}
	var page coset.ListPage
	for key, size := range sizes {
		if name, _, isNested := strings.Cut(key[len(prefix):], "/"); isNested {
			page.Prefixes = append(page.Prefixes, prefix+name+"/")
		} else {
			page.Objects = append(page.Objects, coset.ObjectInfo{Key: key, Size: size})
		}
	}
	visit(page)
	return nil
}

// listWrittenKeys returns the size of each key under prefix that was written after cursor, and still exists.
func (s *fileSystem) listWrittenKeys(prefix string, cursor coset.Cursor) (map[string]int64, error) {
	sizes := map[string]int64{}
	for isTruncated := true; isTruncated; {
		page, err := s.Client.ListChanges(s.ctx, s.Bucket, prefix, cursor)
		if err != nil {
			return nil, err
		}
		if page.HasGap {
			return nil, refusal{syscall.EAGAIN, "the changes during the listing are unknown, so renamed files may be omitted; list the directory again"}
		}
		for _, change := range page.Changes {
			switch change.Kind {
			case coset.ChangeWrite:
				sizes[change.Key] = change.Size
			case coset.ChangeDelete:
				delete(sizes, change.Key)
			}
		}
		cursor = page.Next
		isTruncated = page.Truncated
	}
	return sizes, nil
}

func (s *fileSystem) loadListing(l *listing, prefix string) error {
	l.entries = nil
	l.hiddenKey = ""
	// A draft that is published meanwhile is then in the catalog's listing.
	for _, key := range s.listDrafts(prefix) {
		name, _, isNested := strings.Cut(key[len(prefix):], "/")
		if isNested {
			name += "/"
		}
		s.addEntry(l, prefix, prefix+name)
	}
	exists := s.isKeptLocally(prefix)
	err := s.visitPagesAndWrites(prefix, func(page coset.ListPage) {
		exists = exists || len(page.Objects)+len(page.Prefixes) > 0
		for _, object := range page.Objects {
			if object.Key != prefix || object.Size > 0 {
				s.addEntry(l, prefix, object.Key)
			}
		}
		for _, child := range page.Prefixes {
			s.addEntry(l, prefix, child)
		}
	})
	if err != nil {
		return err
	} else if !exists && !s.isKeptLocally(prefix) {
		return errRemoved
	}
	l.entries = append(l.entries, fuse.DirEntry{Name: ".", Mode: fuse.S_IFDIR}, fuse.DirEntry{Name: "..", Mode: fuse.S_IFDIR})
	// A file precedes the prefix of the same name, so the file remains.
	slices.SortStableFunc(l.entries, func(a, b fuse.DirEntry) int { return strings.Compare(a.Name, b.Name) })
	l.entries = slices.CompactFunc(l.entries, func(a, b fuse.DirEntry) bool {
		if a.Name == b.Name && a.Mode != b.Mode {
			l.hiddenKey = prefix + a.Name + "/"
		}
		return a.Name == b.Name
	})
	return nil
}

// addEntry takes the key of a file, or the prefix of a directory.
func (s *fileSystem) addEntry(l *listing, prefix, key string) {
	name, isDirectory := strings.CutSuffix(key[len(prefix):], "/")
	if name == "" || name == "." || name == ".." || len(name) > unix.NAME_MAX || strings.Contains(name, "\x00") {
		l.hiddenKey = key
		return
	}
	entry := fuse.DirEntry{Name: strings.Clone(name), Mode: fuse.S_IFREG, Ino: hashKey(key)}
	if isDirectory {
		entry.Mode = fuse.S_IFDIR
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f := s.files[key]; f != nil {
		entry.Ino = f.number
	} else if node := s.directories[key]; node != nil {
		entry.Ino = node.directory.number
	}
	l.entries = append(l.entries, entry)
}
