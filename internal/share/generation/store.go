// Package generation presents a share store by generation. A server has a generation if it has both its key block and its rows.
// The original key block is inside the stored share, and the others are in the key table. One generation of rows is the stored share's,
// and the others are in row files, which count only beside a stored share. internal/renewal/README.md states the rules.
package generation

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/keytable"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
)

// Store has no state of its own.
type Store struct {
	shares   *store.Store
	table    *keytable.Table
	rowFiles *rowfile.List
}

// NewStore returns the view of shares.
func NewStore(shares *store.Store) Store {
	return Store{shares, shares.GetKeyTable(), shares.GetRowFiles()}
}

// findRows describes the rows with rowHash, given the result of the store's Stat. The Info is zero if there are none. file is nil
// unless they are in a row file, whose number is then the Info's Generation.
func (s Store) findRows(id segment.ID, stored *store.Info, rowHash segment.RunHash) (_ store.Info, file *rowfile.File) {
	if stored.Length == 0 || stored.RowHash == rowHash {
		return *stored, nil
	}
	if file = s.rowFiles.FindFile(id, rowHash); file == nil {
		// A promotion may have followed that Stat.
		if current, _ := s.shares.Stat(id); current.RowHash == rowHash {
			return current, nil
		}
		return store.Info{}, nil
	}
	info := store.Info{Descriptor: stored.Descriptor, Length: file.Length, VerifiedLength: file.Length, Generation: file.Number, RowHash: rowHash}
	if file.UnverifiedSince != 0 {
		info.UnverifiedSince, info.VerifiedLength = time.Unix(file.UnverifiedSince, 0), 0
	}
	return info, file
}

// Share describes a share in one generation.
type Share struct {
	// Info is zero without the generation's rows. It has the mark of an unverified key block too.
	store.Info
	// LacksKey means that the rows are stored, but not the generation's key block.
	LacksKey bool
	// OtherDecision is zero unless Stat has described its generation in place of the requested one.
	OtherDecision segment.Decision
}

func (s Store) describeShare(id segment.ID, stored *store.Info, state *keytable.State, generation segment.Generation) Share {
	info, _ := s.findRows(id, stored, generation.RowHash)
	if info.Length == 0 {
		return Share{}
	}
	if block := state.FindBlock(generation); block != nil && block.UnverifiedSince != 0 {
		info.UnverifiedSince, info.VerifiedLength = cmp.Or(info.UnverifiedSince, time.Unix(block.UnverifiedSince, 0)), 0
	}
	return Share{Info: info, LacksKey: !state.HasGeneration(generation)}
}

// Stat describes the share in the generation of decision or, if its number is higher, of this server's own decision.
func (s Store) Stat(id segment.ID, decision segment.Decision) Share {
	stored, _ := s.shares.Stat(id)
	state := s.table.GetState(id)
	defer state.Clear()
	state.RaiseDecision(decision)
	share := s.describeShare(id, &stored, &state, state.Decision.Generation)
	if state.Decision.Generation != decision.Generation {
		share.OtherDecision = state.Decision
	}
	return share
}

// GetDecision returns the highest decision that this server has accepted.
func (s Store) GetDecision(id segment.ID) segment.Decision {
	state := s.table.GetState(id)
	defer state.Clear()
	return state.Decision
}

// ListGenerations describes all that this server has of a segment.
func (s Store) ListGenerations(id segment.ID) (answer shareapi.Generations) {
	stored, isStored := s.shares.Stat(id)
	if !isStored {
		return answer
	}
	state := s.table.GetState(id)
	defer state.Clear()
	answer.IsOpen, answer.DecisionNumber = stored.IsOpen, state.Decision.Number
	for _, held := range state.ListGenerations() {
		share := s.describeShare(id, &stored, &state, held)
		answer.Held = append(answer.Held, shareapi.HeldGeneration{Generation: held, Length: share.Length, VerifiedLength: share.VerifiedLength})
	}
	return answer
}

func newMissingError(id segment.ID, generation segment.Generation) error {
	return errcode.New(errcode.NotFound, "no share of segment %s in generation %s", id, generation)
}

// Selection is the generation of a client's read.
type Selection struct {
	Generation segment.Generation
	// Others are the further generations that the server has.
	Others []segment.Generation
	// RowFile is nil if the rows are the stored share's.
	RowFile *rowfile.File
	// IsUnverified covers the row file and, after FinishRead, the key block.
	IsUnverified bool
}

// SelectForRead selects requested or, if that is nil, the decided generation or else the newest. stored is the result of the store's Stat.
func (s Store) SelectForRead(id segment.ID, stored *store.Info, requested *segment.Generation) (Selection, error) {
	state := s.table.GetState(id)
	defer state.Clear()
	selection := Selection{Generation: *cmp.Or(requested, &state.Decision.Generation)}
	if state.IsZero() && selection.Generation.IsOriginal() && stored.RowHash == (segment.RunHash{}) {
		return selection, nil
	}
	held := slices.DeleteFunc(state.ListGenerations(), func(generation segment.Generation) bool {
		return generation.RowHash != stored.RowHash && s.rowFiles.FindFile(id, generation.RowHash) == nil
	})
	if !slices.Contains(held, selection.Generation) {
		if requested != nil || len(held) == 0 {
			return Selection{}, newMissingError(id, selection.Generation)
		}
		selection.Generation = slices.MaxFunc(held, func(a, b segment.Generation) int { return cmp.Compare(a.Number, b.Number) })
	}
	selection.Others = slices.DeleteFunc(held, func(other segment.Generation) bool { return other == selection.Generation })
	if selection.Generation.RowHash != stored.RowHash {
		if selection.RowFile = s.rowFiles.FindFile(id, selection.Generation.RowHash); selection.RowFile == nil {
			return Selection{}, newMissingError(id, selection.Generation)
		}
		selection.IsUnverified = selection.RowFile.UnverifiedSince != 0
	}
	return selection, nil
}

// FinishRead follows the read of the selected rows. keyBlocks holds each copy of the share's first block that it has returned, and gets
// the selected key block. It returns errcode.ErrNotFound if an erasure has overlapped the read.
func (s Store) FinishRead(id segment.ID, dimension int, selection *Selection, keyBlocks ...*segment.KeyBlock) error {
	state := s.table.GetState(id)
	defer state.Clear()
	if selection.RowFile == nil && !state.IsZero() {
		if current, _ := s.shares.Stat(id); current.RowHash != selection.Generation.RowHash {
			return newMissingError(id, selection.Generation)
		}
	}
	for _, keyBlock := range keyBlocks {
		unverifiedSince, err := s.replaceKeyBlock(id, dimension, &state, selection.Generation, keyBlock)
		if selection.IsUnverified = selection.IsUnverified || unverifiedSince != 0; err != nil {
			return err
		}
	}
	return nil
}

// replaceKeyBlock turns the key block that was read from a share into that of generation. state is from after that read.
func (s Store) replaceKeyBlock(id segment.ID, dimension int, state *keytable.State, generation segment.Generation,
	keyBlock *segment.KeyBlock) (unverifiedSince int64, err error) {
	if block := state.FindBlock(generation); block != nil {
		*keyBlock = block.Bytes
		return block.UnverifiedSince, nil
	}
	// The store tolerates a torn block once the segment has a state, and the loss of the table leaves blank ones without a state.
	if !state.HasGeneration(generation) || keyBlock.IsBlank() || !state.IsZero() && s.shares.VerifyKeyBlock(id, dimension, keyBlock) != nil {
		return 0, newMissingError(id, generation)
	}
	return 0, nil
}

// ReadKeyBlock returns the key block of generation, and describes the share that it belongs to.
func (s Store) ReadKeyBlock(id segment.ID, generation segment.Generation) (keyBlock segment.KeyBlock, _ Share, err error) {
	stored, _ := s.shares.Stat(id)
	state := s.table.GetState(id)
	defer state.Clear()
	share := s.describeShare(id, &stored, &state, generation)
	if share.Length == 0 || share.LacksKey {
		return keyBlock, Share{}, newMissingError(id, generation)
	}
	if state.FindBlock(generation) == nil {
		err = s.shares.ReadAt(id, keyBlock[:], 0)
		// A replacement may have overlapped the read.
		if current, _ := s.shares.Stat(id); current.Generation != stored.Generation {
			share.VerifiedLength = min(share.VerifiedLength, current.VerifiedLength)
		}
		err = cmp.Or(err, s.shares.VerifyKeyBlock(id, share.Descriptor.Dimension, &keyBlock))
	}
	if err == nil {
		_, err = s.replaceKeyBlock(id, share.Descriptor.Dimension, &state, generation, &keyBlock)
	}
	return keyBlock, share, err
}

// updateTable is keytable.Table.Update on a working disk.
func (s Store) updateTable(ids []segment.ID, change func([]*keytable.State) error) error {
	if len(ids) == 0 {
		return nil
	}
	return s.shares.UpdateKeyTable(ids, change)
}
