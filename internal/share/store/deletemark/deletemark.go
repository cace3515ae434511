// Package deletemark records the buckets with a delete since a backup of the catalog.
package deletemark

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

// MaxCount bounds the file, which each new mark replaces.
const MaxCount = 1024

// File holds the marks. It is safe for concurrent use.
type File struct {
	FS   vfs.FS
	Path string
	// IsDamage reports whether a failed read means that the file is lost, while the disk works.
	IsDamage func(error) bool
	// FreeSpace makes room on a full disk.
	FreeSpace func()

	// mutex serializes MarkDelete, and guards isDurable, which is set if the last write of this process has succeeded.
	mutex     wait.Mutex
	isDurable bool
}

// deleteMarks is the only trace that a delete leaves outside the catalog until its retention ends.
type deleteMarks struct {
	// Sequences holds, by bucket, the sequence of the newest catalog backup that a delete has followed.
	Sequences map[string]uint64
	// EvictedEnd is above the sequence of every evicted mark.
	EvictedEnd uint64
}

// loadMarks treats a damaged file as an empty disk: other servers have the marks too.
func (f *File) loadMarks() (marks deleteMarks, err error) {
	encoded, err := vfsfile.Read(f.FS, f.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !f.IsDamage(err) {
		return marks, err
	}
	if codec.Unmarshal(encoded, &marks) != nil || marks.Sequences == nil {
		marks = deleteMarks{Sequences: map[string]uint64{}}
	}
	return marks, nil
}

// MarkDelete durably records that a key of bucket was deleted after the catalog backup with backupSequence.
func (f *File) MarkDelete(bucket string, backupSequence uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	marks, err := f.loadMarks()
	if err != nil {
		return err
	}
	if sequence, exists := marks.Sequences[bucket]; exists && sequence >= backupSequence && f.isDurable {
		return nil
	}
	marks.Sequences[bucket] = max(marks.Sequences[bucket], backupSequence)
	if len(marks.Sequences) > MaxCount {
		marks.EvictedEnd = max(marks.EvictedEnd, slices.Min(slices.Collect(maps.Values(marks.Sequences)))+1)
		maps.DeleteFunc(marks.Sequences, func(_ string, sequence uint64) bool { return sequence < marks.EvictedEnd })
	}
	writeMarks := func() error { return vfsfile.Replace(f.FS, f.Path, codec.Marshal(marks)) }
	// A full cluster must still delete.
	if err = writeMarks(); disk.IsSpaceError(err) {
		f.FreeSpace()
		err = writeMarks()
	}
	f.isDurable = err == nil
	return err
}

// ListMarkedBuckets returns the buckets with a delete after the backup with backupSequence. It fails if it may lack one.
func (f *File) ListMarkedBuckets(backupSequence uint64) ([]string, error) {
	marks, err := f.loadMarks()
	if backupSequence < marks.EvictedEnd {
		return nil, errcode.New(errcode.Unavailable, "over %d buckets have had deletes since the backup", MaxCount)
	}
	maps.DeleteFunc(marks.Sequences, func(_ string, sequence uint64) bool { return sequence < backupSequence })
	return slices.Sorted(maps.Keys(marks.Sequences)), err
}
