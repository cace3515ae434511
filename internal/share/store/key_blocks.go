package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/keytable"
	"github.com/tinmoor/coset/internal/share/store/readcache"
)

// A renewed share has its key blocks in the key table, and a blank one in its own bytes. Package share/generation combines the two.

// loadKeyTable also makes the store accept a share whose own key block is invalid, if that is no longer the decided one. A power loss can tear its erasure.
func (s *Store) loadKeyTable() error {
	table, damageCount, err := keytable.Load(keytable.Options{
		FS: s.fs, Path: s.getPath(keyTableName), Directory: s.directory, IsDamage: s.isDamage,
		PrepareGrowth: func(byteCount int64) (func(), error) {
			reservation, err := s.monitor.Reserve(disk.ForReclamation, byteCount)
			return reservation.Release, err
		},
	})
	if table == nil {
		return fmt.Errorf("load the key table: %w", err)
	}
	if damageCount > 0 {
		s.options.Logger.Warn("the key table has torn or damaged slots; repair rebuilds any lost key blocks", "count", damageCount, "erase_error", err)
	}
	s.keyTable, s.verifyAllBlocks = table, s.options.VerifyBlocks
	s.options.VerifyBlocks = func(id segment.ID, dimension int, offset int64, data []byte) error {
		err := s.verifyAllBlocks(id, dimension, offset, data)
		if err == nil || offset != 0 || len(data) < segment.KeyBlockSize {
			return err
		}
		state := table.GetState(id)
		defer state.Clear()
		if !state.IsOriginalErased && state.Decision.Generation.IsOriginal() {
			return err
		}
		return s.verifyAllBlocks(id, dimension, segment.KeyBlockSize, data[segment.KeyBlockSize:])
	}
	return nil
}

// GetKeyTable returns the key table for reading. Changes go through UpdateKeyTable.
func (s *Store) GetKeyTable() *keytable.Table { return s.keyTable }

// UpdateKeyTable is keytable.Table.Update. It fails as CheckHealth does.
func (s *Store) UpdateKeyTable(ids []segment.ID, change func([]*keytable.State) error) error {
	if err := s.CheckHealth(); err != nil {
		return err
	}
	if err := s.raiseFormat(); err != nil {
		return classifyDiskError(err)
	}
	return classifyDiskError(s.keyTable.Update(ids, change))
}

// VerifyKeyBlock checks the fingerprint of a key block of any generation.
func (s *Store) VerifyKeyBlock(id segment.ID, dimension int, keyBlock *segment.KeyBlock) error {
	return s.verifyAllBlocks(id, dimension, 0, keyBlock[:])
}

// CountMissingKeys raises Usage.MissingKeyCount, which makes the group's coordinator survey this server.
func (s *Store) CountMissingKeys(count int) { s.missingKeyCount.Add(uint64(count)) }

// IsAbsent reports whether the store certainly has no stored, incomplete or quarantined share of id.
func (s *Store) IsAbsent(id segment.ID) bool {
	for origin := range originCount {
		if s.stagings.FindShare(makeStagingKey(id, origin)) != nil {
			return false
		}
	}
	_, isStored, err := s.findEntry(id)
	return err == nil && !isStored && !s.IsQuarantined(id)
}

// HasRenewedData reports whether the segment has a state in the key table, or a complete or partial row file.
func (s *Store) HasRenewedData(id segment.ID) bool {
	return s.keyTable.HasState(id) || len(s.rowFiles.ListFiles(id)) > 0 || len(s.partials.selectFiles(func(key PartialKey) bool { return key.ID == id })) > 0
}

// eraseKeyStates waits for a change of the table that began before the tombstones of ids.
func (s *Store) eraseKeyStates(ids []segment.ID) error {
	return s.keyTable.Update(ids, func(states []*keytable.State) error {
		for _, state := range states {
			state.Clear()
			*state = keytable.State{}
		}
		return nil
	})
}

// BlankKeyBlocks durably erases the key symbols inside the stored and quarantined shares of ids. Only the change function of
// UpdateKeyTable may call it, for segments whose durable decision names another generation.
func (s *Store) BlankKeyBlocks(ids []segment.ID) error {
	if len(ids) == 0 {
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	records, err := s.findRecords(ids)
	errs, offsets := []error{err}, map[*logFile][]int64{}
	for _, stored := range records {
		if share := &stored.entry; share.fileNumber == 0 {
			offsets[share.log] = append(offsets[share.log], share.getShareOffset())
		} else {
			errs = append(errs, s.blankInFile(share.getFileKey(), share.getShareOffset()))
			s.keyBlocks.Evict(share.fileNumber)
		}
	}
	for log := range offsets {
		errs = append(errs, s.blankInLog(log, offsets[log]))
	}
	if slices.ContainsFunc(ids, s.IsQuarantined) {
		errs = append(errs, s.blankQuarantined(ids))
	}
	return errors.Join(errs...)
}

func (s *Store) blankQuarantined(ids []segment.ID) (err error) {
	for _, share := range s.quarantined.ListShares() {
		key := fileKey{name: share.GetFileName()}
		if !slices.Contains(ids, share.ID) {
			continue
		}
		// A copy without a label is never restored, and ends with its quarantine.
		if label, labelErr := s.readLabel(key, share.FileNumber); labelErr == nil {
			err = errors.Join(err, s.blankInFile(key, getFileShareOffset(label.entry.isExtent())))
		}
	}
	return err
}

func (s *Store) blankInLog(log *logFile, offsets []int64) error {
	slices.Sort(offsets)
	err := s.modifyLog(log, func(file vfs.File, _ int64) error {
		if err := s.blankAtOffsets(file, offsets...); err != nil {
			return err
		}
		return file.Sync() // SyncData omits the modification time.
	})
	return errors.Join(err, s.updateSealedLogs(pebble.NoSync, []*logFile{log}, indexBatch.setStamp))
}

func (s *Store) blankInFile(key fileKey, offset int64) error {
	s.queue.YieldBriefly()
	file, err := s.reopenForWriting(key)
	if err != nil {
		_, err = s.checkRead(err)
		return err
	}
	return errors.Join(s.blankAtOffsets(file, offset), file.SyncData(), file.Close())
}

// blankAtOffsets skips a block that cannot be read. The next read of its share drops that.
func (s *Store) blankAtOffsets(file vfs.File, offsets ...int64) error {
	for _, offset := range offsets {
		var keyBlock segment.KeyBlock
		isIntact, err := s.checkRead(readFull(file, keyBlock[:], offset))
		if keyBlock.Blank(); isIntact {
			_, err = file.WriteAt(keyBlock[:], offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ListIndexedFileIDs returns the shares that have a file and are in the index on disk, but no more than CacheKeyBlocks can keep.
func (s *Store) ListIndexedFileIDs() (ids []segment.ID) {
	// A failure only leaves key blocks uncached.
	_ = s.index.Load().VisitFiles(0, func(_ uint64, id segment.ID) bool {
		ids = append(ids, id)
		return len(ids) < readcache.MaxKeyBlockCount
	})
	return ids
}

// CacheKeyBlocks reads the key blocks of the extents among ids, as background work, until ctx ends. A client's first range of
// such an extent then costs one read of the disk, and not two. It leaves each failure to the next read or the scrub.
func (s *Store) CacheKeyBlocks(ctx context.Context, ids []segment.ID) {
	const blocksPerTurn = 16
	for chunk := range slices.Chunk(ids, blocksPerTurn) {
		// This is the order of a scrub that starts now, so a rebuild goes first.
		releaseTurn, err := s.queue.AcquireTurn(ctx, time.Now().UnixNano())
		if err != nil {
			return
		}
		for _, id := range chunk {
			if ctx.Err() == nil && s.CheckHealth() == nil && s.lacksKeyBlock(id) {
				s.queue.YieldForBytes(segment.KeyBlockSize)
				s.cacheKeyBlock(id)
			}
		}
		releaseTurn()
	}
}

// lacksKeyBlock reports whether id is a stored extent whose key block is not cached.
func (s *Store) lacksKeyBlock(id segment.ID) bool {
	stored, isStored, _ := s.findEntry(id)
	return isStored && stored.isExtent() && !s.keyBlocks.HasBlock(stored.fileNumber)
}

// cacheKeyBlock holds maintenanceMutex, so that no erasure of the block comes between its read and its entry in the cache.
func (s *Store) cacheKeyBlock(id segment.ID) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	stored, isStored, _ := s.findEntry(id)
	if !isStored {
		return
	}
	// The cache of descriptors is left to the files that clients read.
	file, err := admitFile(s.fs.Open(s.getFilePath(stored.getFileKey())))
	if err != nil {
		return
	}
	defer file.Close()
	disk.DisableReadahead(file.Fd())
	var keyBlock [segment.KeyBlockSize]byte
	defer clear(keyBlock[:])
	if readFull(file, keyBlock[:], stored.getShareOffset()) == nil && s.verifyRanges(id, &stored, []ReadRange{{0, keyBlock[:]}}) == nil {
		s.keyBlocks.Add(stored.fileNumber, keyBlock)
	}
}
