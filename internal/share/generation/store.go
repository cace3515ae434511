// Package generation presents a share store by generation. A share is its rows and the key block of one generation: the original
// one is inside the share, and the others are in the store's key table. internal/renewal/README.md states the rules.
package generation

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/keytable"
)

// Store has no state of its own.
type Store struct {
	shares *store.Store
	table  *keytable.Table
}

// NewStore returns the view of shares.
func NewStore(shares *store.Store) Store { return Store{shares, shares.GetKeyTable()} }

// Share describes a stored share in one generation.
type Share struct {
	// Info is zero without a share. It has the mark of an unverified key block too.
	store.Info
	// LacksKey means that the rows are stored, but not the generation's key block.
	LacksKey bool
}

// Stat describes the share in the generation of decision or, if its number is higher, of this server's own decision.
func (s Store) Stat(id segment.ID, decision segment.Decision) Share {
	info, isStored := s.shares.Stat(id)
	if !isStored {
		return Share{}
	}
	state := s.table.GetState(id)
	defer state.Clear()
	state.RaiseDecision(decision)
	if block := state.FindBlock(state.Decision.Generation); block != nil && block.UnverifiedSince != 0 {
		info.UnverifiedSince, info.VerifiedLength = cmp.Or(info.UnverifiedSince, time.Unix(block.UnverifiedSince, 0)), 0
	}
	return Share{Info: info, LacksKey: !state.HasGeneration(state.Decision.Generation)}
}

// GetDecision returns the highest decision that this server has accepted.
func (s Store) GetDecision(id segment.ID) segment.Decision {
	state := s.table.GetState(id)
	defer state.Clear()
	return state.Decision
}

// ListGenerations returns those in which this server has the stored share that info describes. It does not wait for the disk.
func (s Store) ListGenerations(id segment.ID, info *store.Info) (verified, unverified []segment.Generation) {
	state := s.table.GetState(id)
	defer state.Clear()
	for _, held := range state.ListGenerations() {
		if block := state.FindBlock(held); block != nil && block.UnverifiedSince == 0 || block == nil && info.VerifiedLength > 0 {
			verified = append(verified, held)
		} else {
			unverified = append(unverified, held)
		}
	}
	return verified, unverified
}

// Selection labels the bytes of a read.
type Selection struct {
	Generation segment.Generation
	// Others are the further generations that the server has.
	Others       []segment.Generation
	IsUnverified bool
}

func newMissingError(id segment.ID, generation segment.Generation) error {
	return errcode.New(errcode.NotFound, "no share of segment %s in generation %s", id, generation)
}

// SelectForClient follows a read of a share. keyBlocks holds each copy of the share's own key block that the read has returned, and gets
// that of requested. If that is nil, it selects the decided generation, or else the newest. It does not wait for the disk.
func (s Store) SelectForClient(id segment.ID, dimension int, requested *segment.Generation, keyBlocks ...*segment.KeyBlock) (Selection, error) {
	state := s.table.GetState(id)
	defer state.Clear()
	selection := Selection{Generation: state.Decision.Generation}
	if requested != nil {
		selection.Generation = *requested
	}
	if !state.IsZero() {
		held := state.ListGenerations()
		if requested == nil && len(held) > 0 && !state.HasGeneration(selection.Generation) {
			selection.Generation = slices.MaxFunc(held, func(a, b segment.Generation) int { return cmp.Compare(a.Number, b.Number) })
		}
		selection.Others = slices.DeleteFunc(held, func(other segment.Generation) bool { return other == selection.Generation })
	}
	if !state.HasGeneration(selection.Generation) {
		return Selection{}, newMissingError(id, selection.Generation)
	}
	for _, keyBlock := range keyBlocks {
		unverifiedSince, err := s.replaceKeyBlock(id, dimension, &state, selection.Generation, keyBlock)
		if selection.IsUnverified = unverifiedSince != 0; err != nil {
			return Selection{}, err
		}
	}
	return selection, nil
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

// ReadKeyBlock returns the key block of generation, and whether it is verified.
func (s Store) ReadKeyBlock(id segment.ID, generation segment.Generation) (keyBlock segment.KeyBlock, isVerified bool, err error) {
	info, isStored := s.shares.Stat(id)
	if !isStored {
		return keyBlock, false, newMissingError(id, generation)
	}
	state := s.table.GetState(id)
	defer state.Clear()
	if block := state.FindBlock(generation); block != nil {
		return block.Bytes, block.UnverifiedSince == 0, nil
	}
	if !state.HasGeneration(generation) {
		return keyBlock, false, newMissingError(id, generation)
	}
	if err := s.shares.ReadAt(id, keyBlock[:], 0); err != nil {
		return keyBlock, false, err
	}
	if keyBlock.IsBlank() || s.shares.VerifyKeyBlock(id, info.Descriptor.Dimension, &keyBlock) != nil {
		return segment.KeyBlock{}, false, newMissingError(id, generation)
	}
	// A replacement may have overlapped the read.
	current, _ := s.shares.Stat(id)
	return keyBlock, info.VerifiedLength > 0 && current.Generation == info.Generation, nil
}

// updateTable is keytable.Table.Update on a working disk.
func (s Store) updateTable(ids []segment.ID, change func([]*keytable.State) error) error {
	if len(ids) == 0 {
		return nil
	}
	return s.shares.UpdateKeyTable(ids, change)
}
