package generation

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
	"github.com/tinmoor/coset/internal/share/store/keytable"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
)

// CheckDecided returns errcode.ErrStale unless the decision of this server names generation.
func CheckDecided(id segment.ID, own segment.Decision, generation segment.Generation) error {
	if own.Generation != generation {
		return errcode.New(errcode.Stale, "decision %d keeps generation %s of segment %s, not %s", own.Number, own.Generation, id, generation)
	}
	return nil
}

// ReadBatch is that of store.Store for the generations of decisions, which must still be the decided ones afterwards.
// An Info has the mark of a read only if that covers an unverified key block or unverified rows. Its VerifiedLength is that of the rows.
func (s Store) ReadBatch(ctx context.Context, order int64, reads []store.BatchRead, decisions []segment.Decision) {
	defer s.shares.GetQueue().SetDeadline(diskqueue.MaxTurnDuration)() // This also covers readOtherRows.
	s.shares.ReadBatch(ctx, order, reads)
	var blankIDs []segment.ID
	for index := range reads {
		read := &reads[index]
		if rowHash := decisions[index].Generation.RowHash; read.Info.Length > 0 && read.Info.RowHash != rowHash && ctx.Err() == nil {
			s.readOtherRows(read, rowHash)
		}
		if read.Err = cmp.Or(read.Err, ctx.Err()); read.Err != nil {
			continue
		}
		if read.Offset+int64(len(read.Data)) <= read.Info.VerifiedLength {
			read.Info.UnverifiedSince = time.Time{}
		}
		state := s.table.GetState(read.ID)
		if read.Err = CheckDecided(read.ID, state.Decision, decisions[index].Generation); read.Err == nil && len(read.KeyBlock) > 0 {
			var unverifiedSince int64
			keyBlock := (*segment.KeyBlock)(read.KeyBlock)
			unverifiedSince, read.Err = s.replaceKeyBlock(read.ID, read.Info.Descriptor.Dimension, &state, decisions[index].Generation, keyBlock)
			if read.Err != nil && keyBlock.IsBlank() && !state.IsOriginalErased {
				blankIDs = append(blankIDs, read.ID)
			} else if unverifiedSince != 0 && read.Info.UnverifiedSince.IsZero() {
				read.Info.UnverifiedSince = time.Unix(unverifiedSince, 0)
			}
		}
		state.Clear()
	}
	// The table has lost these states. Probes would claim the original key blocks, and nothing would repair them. The next read repeats a failure.
	_ = s.updateTable(blankIDs, func(states []*keytable.State) error {
		for _, state := range states {
			state.IsOriginalErased = true
		}
		s.shares.CountMissingKeys(len(states))
		return nil
	})
}

// readOtherRows repeats a read of the stored share in the row file with rowHash.
func (s Store) readOtherRows(read *store.BatchRead, rowHash segment.RunHash) {
	var file *rowfile.File
	if read.Info, file = s.findRows(read.ID, &read.Info, rowHash); file == nil {
		read.Err = errcode.New(errcode.NotFound, "the share of segment %s has rows of another generation", read.ID)
		return
	}
	s.shares.GetQueue().Yield()
	read.Err = s.shares.ReadRowFile(file, &read.Info.Descriptor, store.ReadRange{Destination: read.KeyBlock}, store.ReadRange{Offset: read.Offset, Destination: read.Data})
}

// RaiseVerifiedLength is that of store.Store for the Info of a ReadBatch.
func (s Store) RaiseVerifiedLength(id segment.ID, info *store.Info, length int64) error {
	if file := s.rowFiles.FindFile(id, info.RowHash); file != nil && file.Number == info.Generation && length >= file.Length {
		return s.shares.MarkRowFileVerified(id, file.Number)
	}
	return s.shares.RaiseVerifiedLength(id, info.Generation, length)
}

// MarkVerified clears the mark of each key block that has passed a check, unless it was replaced since it was read.
func (s Store) MarkVerified(ids []segment.ID, keyBlocks []*segment.KeyBlock) error {
	if !slices.ContainsFunc(ids, s.table.HasState) {
		return nil
	}
	return s.updateTable(ids, func(states []*keytable.State) error {
		for index, state := range states {
			for position := range state.Blocks {
				if block := &state.Blocks[position]; block.Bytes == *keyBlocks[index] {
					block.UnverifiedSince = 0
				}
			}
		}
		return nil
	})
}

// MarkUnverified lets repair replace a key block that an administrator has reported, as the quarantine does for the rows.
func (s Store) MarkUnverified(id segment.ID, generation segment.Generation) error {
	if !s.table.HasState(id) {
		return nil
	}
	return s.updateTable([]segment.ID{id}, func(states []*keytable.State) error {
		if block := states[0].FindBlock(generation); block != nil && block.UnverifiedSince == 0 {
			block.UnverifiedSince = time.Now().Unix()
		}
		return nil
	})
}

// WriteRepairedBatch is that of store.Store for ranges in the generations of decisions. Two voters have stated each decision that is
// above this server's. A key block goes to the table, unless it is the original one of a share that can still hold that.
func (s Store) WriteRepairedBatch(ctx context.Context, order int64, ranges []store.RepairedRange, ids []segment.ID, decisions []segment.Decision) {
	var renewedIDs []segment.ID
	var positions []int
	for position, id := range ids {
		if ranges[position].RowHash = decisions[position].Generation.RowHash; decisions[position].Number != 0 || s.table.HasState(id) {
			renewedIDs, positions = append(renewedIDs, id), append(positions, position)
		}
	}
	if len(positions) == 0 {
		s.shares.WriteRepairedBatch(ctx, order, ranges)
		return
	}
	isDone := make([]bool, len(ranges))
	err := s.updateTable(renewedIDs, func(states []*keytable.State) error {
		for index, position := range positions {
			isDone[position], ranges[position].Err = s.takeRepairedKey(ids[position], states[index], &ranges[position], decisions[position])
		}
		return nil
	})
	var remaining []store.RepairedRange
	for _, position := range positions {
		rebuilt := &ranges[position]
		if err != nil {
			isDone[position], rebuilt.Err = true, err
		} else if stored, isStored := s.shares.Stat(ids[position]); !isDone[position] && isStored && stored.RowHash != rebuilt.RowHash {
			isDone[position], rebuilt.Err = true, s.writeOtherRows(ctx, order, ids[position], rebuilt)
		}
	}
	for position := range ranges {
		if !isDone[position] {
			remaining = append(remaining, ranges[position])
		}
	}
	s.shares.WriteRepairedBatch(ctx, order, remaining)
	for position := range ranges {
		if !isDone[position] {
			ranges[position], remaining = remaining[0], remaining[1:]
		}
	}
}

// writeOtherRows puts rows beside a stored share of another generation, which only a quorum's acknowledgements may erase.
func (s Store) writeOtherRows(ctx context.Context, order int64, id segment.ID, rebuilt *store.RepairedRange) error {
	if s.rowFiles.FindFile(id, rebuilt.RowHash) != nil && (rebuilt.Mode == store.Verified || rebuilt.Mode == store.Unverified) {
		return nil
	}
	key := store.PartialKey{ID: id, Attempt: rebuilt.RowHash}
	isComplete, err := s.shares.WritePartialRows(ctx, order, key, rebuilt)
	if err != nil || !isComplete {
		return err
	}
	return s.shares.CommitRowFiles([]store.PartialKey{key}, rebuilt.RowHash)
}

// takeRepairedKey moves the key block of rebuilt to state, and leaves a blank one. isDone means that nothing is left for the store.
func (s Store) takeRepairedKey(id segment.ID, state *keytable.State, rebuilt *store.RepairedRange, decision segment.Decision) (isDone bool, err error) {
	if s.shares.IsDead(id) {
		return true, errcode.New(errcode.Stale, "write a key block of segment %s: %w", id, store.ErrDead)
	}
	state.RaiseDecision(decision)
	generation := decision.Generation
	if err := CheckDecided(id, state.Decision, generation); err != nil {
		return true, err
	}
	stored, isStored := s.shares.Stat(id)
	info, _ := s.findRows(id, &stored, generation.RowHash)
	hasRows := len(rebuilt.Data) == 0 || info.UnverifiedSince.IsZero() && info.Length >= rebuilt.ShareLength
	if len(rebuilt.KeyBlock) == 0 || generation.IsOriginal() && !state.IsOriginalErased && stored.RowHash == generation.RowHash {
		return hasRows, nil
	}
	keyBlock := (*segment.KeyBlock)(rebuilt.KeyBlock)
	if err := s.shares.VerifyKeyBlock(id, rebuilt.Descriptor.Dimension, keyBlock); err != nil {
		return true, err
	}
	block := keytable.Block{Generation: generation, Bytes: *keyBlock}
	if rebuilt.Mode == store.Unverified || rebuilt.Mode == store.UnverifiedReplacement {
		block.UnverifiedSince = time.Now().Unix()
	}
	if previous := state.FindBlock(generation); previous == nil {
		state.Blocks = append(state.Blocks, block)
	} else if previous.UnverifiedSince != 0 && (rebuilt.Mode != store.Unverified || info.Length == 0) {
		*previous = block
	}
	keyBlock.Blank()
	state.IsOriginalErased = state.IsOriginalErased || !isStored && !s.shares.IsQuarantined(id)
	return hasRows, nil
}
