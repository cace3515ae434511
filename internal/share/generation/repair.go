package generation

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/keytable"
)

// CheckDecided returns errcode.ErrStale unless the decision of this server names generation.
func CheckDecided(id segment.ID, own segment.Decision, generation segment.Generation) error {
	if own.Generation != generation {
		return errcode.New(errcode.Stale, "decision %d keeps generation %s of segment %s, not %s", own.Number, own.Generation, id, generation)
	}
	return nil
}

// SelectForRepair follows store.Store.ReadBatch. It gives each read the key block of the generation in its element of decisions, which must still
// be the decided one. The Info of a read gets the mark of an unverified key block, but keeps the verified length of its rows.
func (s Store) SelectForRepair(reads []store.BatchRead, decisions []segment.Decision) {
	var blankIDs []segment.ID
	for index := range reads {
		read := &reads[index]
		if read.Err != nil {
			continue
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
		if decisions[position].Number != 0 || s.table.HasState(id) {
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
		if err != nil {
			isDone[position], ranges[position].Err = true, err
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
	if len(rebuilt.KeyBlock) == 0 || generation.IsOriginal() && !state.IsOriginalErased {
		return len(rebuilt.Data) == 0, nil
	}
	keyBlock := (*segment.KeyBlock)(rebuilt.KeyBlock)
	if err := s.shares.VerifyKeyBlock(id, rebuilt.Descriptor.Dimension, keyBlock); err != nil {
		return true, err
	}
	block := keytable.Block{Generation: generation, Bytes: *keyBlock}
	if rebuilt.Mode == store.Unverified || rebuilt.Mode == store.UnverifiedReplacement {
		block.UnverifiedSince = time.Now().Unix()
	}
	info, isStored := s.shares.Stat(id)
	if stored := state.FindBlock(generation); stored == nil {
		state.Blocks = append(state.Blocks, block)
	} else if stored.UnverifiedSince != 0 && (rebuilt.Mode != store.Unverified || !isStored) {
		*stored = block
	}
	keyBlock.Blank()
	state.IsOriginalErased = state.IsOriginalErased || !isStored && !s.shares.IsQuarantined(id)
	return len(rebuilt.Data) == 0 || isStored && info.UnverifiedSince.IsZero() && info.Length >= rebuilt.ShareLength, nil
}
