package store

import (
	"context"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// BatchReader reads many shares in turn. It defers the drop of the damaged ones to DropDamaged, which its user must call, because
// a drop waits for other maintenance and for several syncs, however many shares it covers. It is not safe for concurrent use.
type BatchReader struct {
	store   *Store
	damaged map[segment.ID]damagedEntry
}

type damagedEntry struct {
	entry entry
	cause error
}

// NewBatchReader returns a BatchReader of the store.
func (s *Store) NewBatchReader() *BatchReader { return &BatchReader{store: s} }

func (r *BatchReader) addDamage(id segment.ID, damaged entry, cause error) {
	if r.damaged == nil {
		r.damaged = map[segment.ID]damagedEntry{}
	}
	r.damaged[id] = damagedEntry{damaged, cause}
}

// DropDamaged erases the shares that the reader has found damaged, unless they have changed since.
func (r *BatchReader) DropDamaged() {
	if len(r.damaged) == 0 {
		return
	}
	s := r.store
	for id, damaged := range r.damaged {
		if !damaged.entry.hasRecord() {
			s.Abort(id, fromAppend)
		}
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var records []record
	var lastCause error
	for id, damaged := range r.damaged {
		if s.isCurrent(id, &damaged.entry) {
			s.absent.observeError(damaged.entry.getFileKey(), damaged.cause) // The file may have returned, and been adopted, since.
			records, lastCause = append(records, record{id, damaged.entry}), damaged.cause
		}
	}
	clear(r.damaged)
	s.dropRecords(records, lastCause)
}

// classifyFailure returns the error for a failed read of an entry that was still current afterwards.
func (r *BatchReader) classifyFailure(id segment.ID, failed entry, cause error) error {
	if !r.store.isDamage(cause) {
		return classifyDiskError(cause)
	}
	if errcode.GetCode(cause) != errcode.Corrupt {
		_ = r.store.checkLogLength(failed.log) // This drops all that a truncation has taken.
	}
	r.addDamage(id, failed, cause)
	return errcode.New(errcode.Corrupt, "share of segment %s is corrupt: %v", id, cause)
}

// BatchRead holds the arguments and the results of the read of one share's part in a repair job or a check.
type BatchRead struct {
	ID segment.ID
	// KeyBlock is empty or receives the key block. Data, which may be empty, receives the blocks from Offset on.
	KeyBlock, Data []byte
	Offset         int64

	// Info describes the share whose bytes were read. Err is that of ReadRanges, or of the context.
	Info Info
	Err  error
}

// ReadBatch reads and verifies all of reads in the order of the disk, in large runs and behind the clients' operations. It drops
// the damaged shares. Among waiting batches, the lowest order goes first.
func (s *Store) ReadBatch(ctx context.Context, order int64, reads []BatchRead) {
	reader := s.NewBatchReader()
	defer reader.DropDamaged()
	for index := range reads {
		read := &reads[index]
		for read.Err = ctx.Err(); read.Err == nil; {
			read.Info, _ = s.Stat(read.ID)
			read.Err = reader.readRanges(read.ID, []ReadRange{{0, read.KeyBlock}, {read.Offset, read.Data}})
			if after, _ := s.Stat(read.ID); after.Generation == read.Info.Generation {
				break
			}
		}
	}
}

// Verify is BatchReader.Verify with an immediate drop.
func (s *Store) Verify(id segment.ID, waitForRate func(length int) error) error {
	reader := s.NewBatchReader()
	defer reader.DropDamaged()
	return reader.Verify(id, waitForRate)
}

// Verify reads a whole share as ReadAt does, and then its record header. If that is corrupt, a small share is damaged, and
// the record of a large one is written again. So is a missing or corrupt label. It calls waitForRate with the length of each read first.
func (r *BatchReader) Verify(id segment.ID, waitForRate func(length int) error) error {
	s := r.store
	entry, err := s.requireEntry(id)
	if err != nil {
		return err
	}
	if err := visitChunks(entry.shareLength, func(chunk []byte, offset int64) error {
		if err := waitForRate(len(chunk)); err != nil {
			return err
		}
		return r.ReadAt(id, chunk, offset)
	}); err != nil {
		return err
	}
	if !entry.hasRecord() {
		return nil
	}
	if entry.fileNumber != 0 {
		s.restoreLabel(id, entry)
	}
	header := make([]byte, entry.getHeaderLength())
	if err = s.readFile(fileKey{log: entry.log}, header, int64(entry.recordOffset)); err == nil {
		if _, isValid := decodeRecord(header, entry.log.salt); !isValid {
			err = errcode.New(errcode.Corrupt, "the record header is invalid")
		}
	}
	if err == nil || !s.isCurrent(id, &entry) {
		return nil
	}
	if entry.fileNumber != 0 && s.isDamage(err) {
		s.requestRewrite(entry.log)
		return nil
	}
	return r.classifyFailure(id, entry, err)
}
