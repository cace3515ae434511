package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
	"github.com/tinmoor/coset/internal/share/store/staging"
	"github.com/tinmoor/coset/internal/wait"
)

// The store indexes one generation of a segment's rows. Any other is in a row file, which is written in ranges, committed, and then
// either promoted to the stored share or erased.

const (
	// maxPartialCount limits the row files that are being written, and maxPartialRangeCount the disjoint ranges of each.
	maxPartialCount      = 1 << 16
	maxPartialRangeCount = 1024
)

// PartialKey names a row file that is being written. Ranges with different attempts never combine.
type PartialKey struct {
	ID      segment.ID
	Attempt [32]byte
}

// partialRows is such a file. Its mutex guards the fields below number, and precedes maintenanceMutex.
type partialRows struct {
	wait.Mutex
	descriptor segment.Descriptor
	length     int64
	number     uint64

	ranges                 []byterange.Range
	isUnverified, isClosed bool
	writeTime              time.Time
}

func (p *partialRows) getFileKey() fileKey {
	return fileKey{name: fmt.Sprintf(rowfile.PartialNameFormat, p.number)}
}

type partialTable struct {
	mutex sync.Mutex
	files map[PartialKey]*partialRows
}

func (t *partialTable) selectFiles(isSelected func(PartialKey) bool) map[PartialKey]*partialRows {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	selected := map[PartialKey]*partialRows{}
	for key, partial := range t.files {
		if isSelected(key) {
			selected[key] = partial
		}
	}
	return selected
}

func (t *partialTable) findFile(key PartialKey) *partialRows {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.files[key]
}

// ensureFile returns nil at the limit.
func (t *partialTable) ensureFile(key PartialKey, descriptor *segment.Descriptor, length int64) *partialRows {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[key] == nil && len(t.files) < maxPartialCount {
		t.files[key] = &partialRows{descriptor: *descriptor, length: length, number: drawNumber(), writeTime: time.Now()}
	}
	return t.files[key]
}

func (t *partialTable) removeFile(key PartialKey, removed *partialRows) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.files[key] == removed {
		delete(t.files, key)
	}
}

// GetRowFiles returns the committed row files, for reading.
func (s *Store) GetRowFiles() *rowfile.List { return &s.rowFiles }

// WritePartialRows verifies and writes the ranges of added, as background work, and reports whether the file has all its bytes.
// It ignores the results in added. order is that of ReadBatch.
func (s *Store) WritePartialRows(ctx context.Context, order int64, key PartialKey, added *RepairedRange) (isComplete bool, err error) {
	ranges := []ReadRange{{0, added.KeyBlock}, {added.Offset, added.Data}}
	if err := cmp.Or(s.CheckHealth(), checkRanges(ranges, added.ShareLength), s.raiseFormat(),
		s.verifyAllBlocks(key.ID, added.Descriptor.Dimension, 0, added.KeyBlock),
		s.verifyAllBlocks(key.ID, added.Descriptor.Dimension, added.Offset, added.Data)); err != nil {
		return false, classifyDiskError(err)
	}
	partial := s.partials.ensureFile(key, &added.Descriptor, added.ShareLength)
	if partial == nil {
		return false, errcode.New(errcode.Overloaded, "the server is writing %d row files, which is the limit", maxPartialCount)
	}
	partial.Lock()
	defer partial.Unlock()
	switch err = s.checkNotDead(key.ID); {
	case partial.isClosed:
		return false, cmp.Or(err, newChangedShareError(key.ID))
	case partial.length != added.ShareLength || len(partial.ranges) >= maxPartialRangeCount:
		err = errcode.New(errcode.Invalid, "share length %d differs from the earlier %d, or the file has too many gaps", added.ShareLength, partial.length)
	case err == nil:
		err = s.writePartialRanges(ctx, order, partial, ranges)
	}
	if err != nil {
		s.discardPartial(key, partial)
		return false, classifyDiskError(err)
	}
	partial.isUnverified = partial.isUnverified || added.Mode == Unverified || added.Mode == UnverifiedReplacement
	return byterange.GetPrefixLength(partial.ranges) == partial.length, nil
}

func (s *Store) writePartialRanges(ctx context.Context, order int64, partial *partialRows, ranges []ReadRange) (err error) {
	rows, shareOffset := ranges[len(ranges)-1], getFileShareOffset(partial.descriptor.IsExtent)
	reservation, err := s.monitor.Reserve(disk.ForShares, int64(len(rows.Destination)))
	if err != nil {
		return err
	}
	defer reservation.Release()
	open := s.reopenForWriting
	if len(partial.ranges) == 0 {
		open = s.createPartialFile
	}
	file, err := open(partial.getFileKey())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, part := range ranges {
		if len(part.Destination) > 0 {
			if _, err := file.WriteAt(part.Destination, shareOffset+part.Offset); err != nil {
				return err
			}
			partial.ranges, partial.writeTime = byterange.Add(partial.ranges, byterange.New(part.Offset, part.getEnd())), time.Now()
		}
	}
	if len(rows.Destination) < minHoleLength {
		return nil
	}
	releaseTurn, err := s.queue.AcquireTurn(ctx, order)
	if err != nil {
		return err
	}
	defer releaseTurn()
	return s.writeBack(file, byterange.New(shareOffset+rows.Offset, shareOffset+rows.getEnd()))
}

func (s *Store) createPartialFile(key fileKey) (vfs.File, error) {
	return admitFile(s.createFile(s.getFilePath(key)))
}

// discardPartial needs the lock of partial. Compact repeats a failed removal.
func (s *Store) discardPartial(key PartialKey, partial *partialRows) {
	partial.isClosed = true
	_ = s.removeFile(partial.getFileKey())
	s.partials.removeFile(key, partial)
}

// DiscardPartialRows removes the selected files that have had no range for minIdleTime.
func (s *Store) DiscardPartialRows(minIdleTime time.Duration, isSelected func(PartialKey) bool) {
	discardedCount := 0
	for key, partial := range s.partials.selectFiles(isSelected) {
		if partial.Lock(); time.Since(partial.writeTime) >= minIdleTime {
			s.discardPartial(key, partial)
			discardedCount++
		}
		partial.Unlock()
	}
	if discardedCount > 0 {
		_ = s.directory.Sync() // A failure makes the disk count as failed.
	}
}

// CommitRowFiles makes the complete files of keys durable as rows with rowHash. It skips dead segments, and those that have such rows verified.
func (s *Store) CommitRowFiles(keys []PartialKey, rowHash segment.RunHash) (err error) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key PartialKey) bool { return s.IsDead(key.ID) })
	defer s.DiscardPartialRows(0, func(key PartialKey) bool { return slices.Contains(keys, key) })
	files := make([]rowfile.File, len(keys))
	for index, key := range keys {
		if files[index], err = s.sealPartial(key, rowHash); err != nil {
			return classifyDiskError(err)
		}
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var renamed []rowfile.File
	for _, file := range files {
		// A replacement may have started before the stored file was verified, or lost and rebuilt.
		stored := s.rowFiles.FindFile(file.ID, rowHash)
		isVerified := stored != nil && stored.UnverifiedSince == 0 && stored.Length >= file.Length
		if err == nil && !s.IsDead(file.ID) && !isVerified {
			renamed, err = append(renamed, file), s.fs.Rename(s.getPath(rowfile.PartialNameFormat, file.Number), s.getFilePath(fileKey{name: file.GetName()}))
		}
	}
	if err = cmp.Or(err, s.directory.Sync()); err != nil {
		return classifyDiskError(errors.Join(err, s.eraseData(s.unlistRowFiles(erasedData{}, renamed))))
	}
	for _, file := range renamed {
		s.rowFiles.AddFile(file)
	}
	return nil
}

// sealPartial gives a complete file its label, and syncs it.
func (s *Store) sealPartial(key PartialKey, rowHash segment.RunHash) (sealed rowfile.File, err error) {
	partial := s.partials.findFile(key)
	if partial != nil {
		partial.Lock()
		defer partial.Unlock()
	}
	if partial == nil || partial.isClosed || byterange.GetPrefixLength(partial.ranges) != partial.length {
		return sealed, errcode.New(errcode.Stale, "the renewed rows of segment %s are incomplete", key.ID)
	}
	partial.isClosed = true
	label := newShareRecord(key.ID, &partial.descriptor, partial.length, partial.number, partial.isUnverified, rowHash)
	s.queue.Yield()
	file, err := s.reopenForWriting(partial.getFileKey())
	if err != nil {
		return sealed, err
	}
	sealed = rowfile.File{ID: key.ID, RowHash: rowHash, Length: partial.length, UnverifiedSince: label.entry.unverifiedSince, Number: partial.number}
	return sealed, errors.Join(writeLabel(file, label.entry, partial.number), file.SyncData(), file.Close())
}

// ReadRowFile is ReadRanges for a row file of the segment with descriptor. It returns errcode.ErrNotFound if the file has been promoted
// or erased, and erases a damaged one.
func (s *Store) ReadRowFile(file *rowfile.File, descriptor *segment.Descriptor, ranges ...ReadRange) error {
	if err := checkRanges(ranges, file.Length); err != nil {
		return err
	}
	err := s.readRowRanges(file, descriptor, ranges)
	if err == nil {
		return nil
	}
	if !slices.Contains(s.rowFiles.ListFiles(file.ID), *file) {
		return errcode.New(errcode.NotFound, "the row file of segment %s has been promoted or erased", file.ID)
	}
	if !s.isDamage(err) {
		return classifyDiskError(err)
	}
	s.damageCount.Add(1)
	return errcode.New(errcode.Corrupt, "the renewed rows of segment %s are corrupt: %v", file.ID, errors.Join(err, s.EraseRowFiles(*file)))
}

func (s *Store) readRowRanges(file *rowfile.File, descriptor *segment.Descriptor, ranges []ReadRange) error {
	for _, part := range ranges {
		err := s.readFile(fileKey{name: file.GetName()}, part.Destination, getFileShareOffset(descriptor.IsExtent)+part.Offset)
		if err = cmp.Or(err, s.options.VerifyBlocks(file.ID, descriptor.Dimension, part.Offset, part.Destination)); err != nil {
			return err
		}
	}
	return nil
}

// MarkRowFileVerified clears the mark of the segment's row file with number, if there is one.
func (s *Store) MarkRowFileVerified(id segment.ID, number uint64) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	for _, file := range s.rowFiles.ListFiles(id) {
		if file.Number != number || file.UnverifiedSince == 0 {
			continue
		}
		verified, key := file, fileKey{name: file.GetName()}
		verified.UnverifiedSince = 0
		if err := s.fs.Rename(s.getFilePath(key), s.getFilePath(fileKey{name: verified.GetName()})); err != nil {
			return classifyDiskError(err)
		}
		s.rowFiles.AddFile(verified)
		s.rowFiles.RemoveFile(file)
		s.files.evictFile(key)
		return classifyDiskError(s.directory.Sync())
	}
	return nil
}

// unlistRowFiles adds files to erased.
func (s *Store) unlistRowFiles(erased erasedData, files []rowfile.File) erasedData {
	for _, file := range files {
		s.rowFiles.RemoveFile(file)
		erased.files = append(erased.files, fileKey{name: file.GetName()})
	}
	return erased
}

// EraseRowFiles is for files that are damaged or redundant, or whose generation a quorum has rejected.
func (s *Store) EraseRowFiles(files ...rowfile.File) error {
	if len(files) == 0 {
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return classifyDiskError(s.eraseData(s.unlistRowFiles(erasedData{}, files)))
}

// PromoteRowFiles makes files, which are of distinct segments, the stored shares. It erases the shares that they replace, and the
// quarantined ones. Only the change function of UpdateKeyTable may call it, for generations that a quorum has acknowledged.
// A crash leaves each file's rows stored or in the file.
func (s *Store) PromoteRowFiles(files []rowfile.File) error {
	if len(files) == 0 {
		return nil
	}
	for _, file := range files {
		for origin := range originCount {
			s.Abort(file.ID, origin)
		}
	}
	for _, file := range files {
		defer s.lockCommit(file.ID)()
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var previous []record
	var promoted []rowfile.File
	var records batch
	var links erasedData
	var errs []error
	for _, file := range files {
		stored, isStored, err := s.findEntry(file.ID)
		if !isStored || s.IsDead(file.ID) || !slices.Contains(s.rowFiles.ListFiles(file.ID), file) {
			errs = append(errs, err)
			continue
		}
		added, err := s.preparePromotion(&file, &stored)
		if errs = append(errs, err); err == nil {
			records.add(added)
			previous, promoted = append(previous, record{file.ID, stored}), append(promoted, file)
			if added.entry.fileNumber != 0 {
				links.files = append(links.files, added.entry.getFileKey())
			}
		}
	}
	if len(promoted) == 0 {
		return errors.Join(errs...)
	}
	err := s.directory.Sync()
	if err == nil {
		s.appendMutex.Lock()
		err = s.writeBatch(&records, disk.ForReclamation)
		s.appendMutex.Unlock()
	}
	if err != nil {
		return errors.Join(err, s.eraseData(links))
	}
	erased := s.unlistRowFiles(listShareData(previous), promoted)
	for _, replaced := range previous {
		for _, share := range s.quarantined.RemoveShares([]segment.ID{replaced.id}, nil) {
			erased.files = append(erased.files, fileKey{name: share.GetFileName()})
		}
	}
	return errors.Join(append(errs, s.eraseData(erased))...)
}

// preparePromotion returns the record that replaces stored. It links a large file under the name of a share file, and reads a small one.
func (s *Store) preparePromotion(file *rowfile.File, stored *entry) (added inlineRecord, err error) {
	descriptor := stored.getDescriptor()
	added.record = newShareRecord(file.ID, &descriptor, file.Length, file.Number, false, file.RowHash)
	added.entry.unverifiedSince = file.UnverifiedSince
	if descriptor.IsExtent || file.Length > s.options.InlineLength {
		// An earlier process may have left the link.
		if err = s.fs.Link(s.getFilePath(fileKey{name: file.GetName()}), s.getFilePath(added.entry.getFileKey())); errors.Is(err, fs.ErrExist) {
			err = nil
		}
		return added, err
	}
	share := make([]byte, file.Length)
	added.entry.fileNumber, added.ranges = 0, []staging.Range{{Data: buffer.Wrap(share)}}
	if err = s.readRowRanges(file, &descriptor, []ReadRange{{0, share}}); err != nil && s.isDamage(err) {
		s.damageCount.Add(1)
		err = errors.Join(err, s.eraseData(s.unlistRowFiles(erasedData{}, []rowfile.File{*file})))
	}
	return added, err
}
