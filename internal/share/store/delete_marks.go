package store

import (
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/vfsfile"
)

const (
	deleteMarksName = "delete-marks"
	// maxDeleteMarkCount bounds the file, which each new mark replaces.
	maxDeleteMarkCount = 1024
)

// deleteMarks is the only trace that a delete leaves outside the catalog until its retention ends.
type deleteMarks struct {
	// Sequences holds, by bucket, the sequence of the newest catalog backup that a delete has followed.
	Sequences map[string]uint64
	// EvictedEnd is above the sequence of every evicted mark.
	EvictedEnd uint64
}

// loadDeleteMarks treats a damaged file as an empty disk: other servers have the marks too.
func (s *Store) loadDeleteMarks() (marks deleteMarks, err error) {
	encoded, err := vfsfile.Read(s.fs, s.getPath(deleteMarksName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !s.isDamage(err) {
		return marks, classifyDiskError(err)
	}
	if codec.Unmarshal(encoded, &marks) != nil || marks.Sequences == nil {
		marks = deleteMarks{Sequences: map[string]uint64{}}
	}
	return marks, nil
}

// MarkDelete durably records that a key of bucket was deleted after the catalog backup with backupSequence.
func (s *Store) MarkDelete(bucket string, backupSequence uint64) error {
	s.deleteMarkMutex.Lock()
	defer s.deleteMarkMutex.Unlock()
	marks, err := s.loadDeleteMarks()
	if err != nil {
		return err
	}
	if sequence, exists := marks.Sequences[bucket]; exists && sequence >= backupSequence && s.areDeleteMarksDurable {
		return nil
	}
	marks.Sequences[bucket] = max(marks.Sequences[bucket], backupSequence)
	if len(marks.Sequences) > maxDeleteMarkCount {
		marks.EvictedEnd = max(marks.EvictedEnd, slices.Min(slices.Collect(maps.Values(marks.Sequences)))+1)
		maps.DeleteFunc(marks.Sequences, func(_ string, sequence uint64) bool { return sequence < marks.EvictedEnd })
	}
	writeMarks := func() error {
		return classifyDiskError(vfsfile.Replace(s.fs, s.getPath(deleteMarksName), codec.Marshal(marks)))
	}
	// A full cluster must still delete.
	if err = writeMarks(); errcode.GetCode(err) == errcode.NoSpace {
		s.ensureIndexSpace(reservedFileSize)
		err = writeMarks()
	}
	s.areDeleteMarksDurable = err == nil
	return err
}

// ListMarkedBuckets returns the buckets with a delete after the backup with backupSequence. It fails if it may lack one.
func (s *Store) ListMarkedBuckets(backupSequence uint64) ([]string, error) {
	marks, err := s.loadDeleteMarks()
	if backupSequence < marks.EvictedEnd {
		return nil, errcode.New(errcode.Unavailable, "over %d buckets have had deletes since the backup", maxDeleteMarkCount)
	}
	maps.DeleteFunc(marks.Sequences, func(_ string, sequence uint64) bool { return sequence < backupSequence })
	return slices.Sorted(maps.Keys(marks.Sequences)), err
}
