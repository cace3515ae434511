// Package rowfile names and lists the row files of a store. A row file is a share whose rows are of another generation than the stored
// share's. It lasts until a decision lets it replace that share, or rejects it. The package does no I/O.
package rowfile

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	// nameFormat holds all that a listing needs: segment ID, row hash, share length, the mark and the file number.
	nameFormat = "rows-%x-%x-%d-%d-%016x"
	// PartialNameFormat, with the file number, is the name until all bytes are durable.
	PartialNameFormat = "partial-rows-%016x"
)

// File has the layout and the label of a share file with its Number, and a blank key block.
type File struct {
	ID      segment.ID
	RowHash segment.RunHash
	Length  int64
	// UnverifiedSince is in Unix seconds, or 0.
	UnverifiedSince int64
	Number          uint64
}

// GetName returns the name of the file.
func (f *File) GetName() string {
	return fmt.Sprintf(nameFormat, f.ID[:], f.RowHash[:], f.Length, f.UnverifiedSince, f.Number)
}

// ParseName is the inverse of GetName.
func ParseName(name string) (file File, isValid bool) {
	var id, rowHash []byte
	_, err := fmt.Sscanf(name, nameFormat, &id, &rowHash, &file.Length, &file.UnverifiedSince, &file.Number)
	copy(file.ID[:], id)
	copy(file.RowHash[:], rowHash)
	return file, err == nil && file.GetName() == name
}

// List is safe for concurrent use. The zero value is empty.
type List struct {
	mutex sync.RWMutex
	// files has slices that are replaced, and never modified.
	files map[segment.ID][]File
}

// ListFiles returns the files of a segment. The caller must not modify them.
func (l *List) ListFiles(id segment.ID) []File {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.files[id]
}

// FindFile returns the segment's file with rowHash, or nil. Of several, it prefers a verified one, and then the newest.
func (l *List) FindFile(id segment.ID, rowHash segment.RunHash) (found *File) {
	for _, file := range l.ListFiles(id) {
		if file.RowHash == rowHash && (found == nil || found.UnverifiedSince != 0 && (file.UnverifiedSince == 0 || file.UnverifiedSince >= found.UnverifiedSince)) {
			found = &file
		}
	}
	return found
}

// ListIDs returns the segments that have a file.
func (l *List) ListIDs() []segment.ID {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return slices.Collect(maps.Keys(l.files))
}

// AddFile takes a file that is durable.
func (l *List) AddFile(file File) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.files == nil {
		l.files = map[segment.ID][]File{}
	}
	l.files[file.ID] = append(slices.Clip(l.files[file.ID]), file)
}

// RemoveFile has no effect if the list lacks file.
func (l *List) RemoveFile(file File) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if remaining := slices.DeleteFunc(slices.Clone(l.files[file.ID]), func(other File) bool { return other == file }); len(remaining) > 0 {
		l.files[file.ID] = remaining
	} else {
		delete(l.files, file.ID)
	}
}
