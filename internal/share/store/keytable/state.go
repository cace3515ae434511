package keytable

import (
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// Block is the key block of one generation.
type Block struct {
	Generation segment.Generation
	Bytes      segment.KeyBlock
	// UnverifiedSince is the Unix time at which repair stored the block without a sufficient check, or 0.
	UnverifiedSince int64
}

// State is what the table holds for one segment. The zero value is that of a share that no renewal has reached.
type State struct {
	// Decision is the highest that the server has accepted.
	Decision segment.Decision
	// IsOriginalErased means that the key block inside the share is blank.
	IsOriginalErased bool
	// Blocks has at most one element for each generation.
	Blocks []Block
}

// IsZero reports whether the state needs no slot.
func (s *State) IsZero() bool {
	return s.Decision.Number == 0 && !s.IsOriginalErased && len(s.Blocks) == 0
}

// FindBlock returns the element of Blocks for generation, or nil.
func (s *State) FindBlock(generation segment.Generation) *Block {
	if index := slices.IndexFunc(s.Blocks, func(block Block) bool { return block.Generation == generation }); index >= 0 {
		return &s.Blocks[index]
	}
	return nil
}

// ListGenerations returns those of Blocks, and the original one unless that is erased.
func (s *State) ListGenerations() (generations []segment.Generation) {
	if !s.IsOriginalErased && s.FindBlock(segment.Generation{}) == nil {
		generations = append(generations, segment.Generation{})
	}
	for _, block := range s.Blocks {
		generations = append(generations, block.Generation)
	}
	return generations
}

// HasGeneration reports whether ListGenerations includes generation.
func (s *State) HasGeneration(generation segment.Generation) bool {
	return s.FindBlock(generation) != nil || generation.IsOriginal() && !s.IsOriginalErased
}

// RaiseDecision replaces Decision if decision has a higher number.
func (s *State) RaiseDecision(decision segment.Decision) {
	if decision.Number > s.Decision.Number {
		s.Decision = decision
	}
}

// Clear overwrites the key blocks in a result of Table.GetState.
func (s *State) Clear() { clear(s.Blocks) }
