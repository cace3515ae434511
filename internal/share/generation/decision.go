package generation

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/keytable"
)

// Catalog is the part of *catalogclient.Client that states decisions. Two voters agree on each.
type Catalog interface {
	GetDecisions(ctx context.Context, ids []segment.ID) ([]keyrenewal.Statement, error)
}

// AcceptDecisions makes each decision durable that is above this server's, if it stores the share. Two voters have stated them.
func (s Store) AcceptDecisions(statements []keyrenewal.Statement) error {
	statements = slices.DeleteFunc(slices.Clone(statements), func(statement keyrenewal.Statement) bool {
		if statement.Decision.Number <= s.GetDecision(statement.ID).Number {
			return true
		}
		_, isStored := s.shares.Stat(statement.ID)
		return !isStored
	})
	missingCount := 0
	err := s.updateTable(keyrenewal.ListIDs(statements), func(states []*keytable.State) error {
		for index, state := range states {
			if s.shares.IsDead(statements[index].ID) {
				continue
			}
			if state.RaiseDecision(statements[index].Decision); !state.HasGeneration(state.Decision.Generation) {
				missingCount++
			}
		}
		return nil
	})
	s.shares.CountMissingKeys(missingCount)
	return err
}

// CanAcknowledge reports whether the statement's decision is this server's latest, and it has that generation complete and verified.
func (s Store) CanAcknowledge(statement *keyrenewal.Statement) bool {
	if s.shares.CheckHealth() != nil || s.GetDecision(statement.ID) != statement.Decision {
		return false
	}
	keyBlock, isVerified, err := s.ReadKeyBlock(statement.ID, statement.Decision.Generation)
	clear(keyBlock[:])
	info, _ := s.shares.Stat(statement.ID)
	// The decision only rises, so it has been the same throughout, and no erasure has taken the block.
	return err == nil && isVerified && info.Length >= statement.ShareLength && s.GetDecision(statement.ID) == statement.Decision
}

// isSuperseded reports whether decision rejects generation. A renewal that began after it is still undecided.
func isSuperseded(generation segment.Generation, decision segment.Decision) bool {
	return generation != decision.Generation && generation.Number < decision.Number
}

// HasSuperseded reports whether this server has a generation that decision rejects.
func (s Store) HasSuperseded(id segment.ID, decision segment.Decision) bool {
	state := s.table.GetState(id)
	defer state.Clear()
	return (!state.IsZero() || !s.shares.IsAbsent(id)) && slices.ContainsFunc(state.ListGenerations(), func(held segment.Generation) bool { return isSuperseded(held, decision) })
}

// HasLeftover reports whether this server has both the generation of its decision and one that this rejects.
func (s Store) HasLeftover(id segment.ID) bool {
	state := s.table.GetState(id)
	defer state.Clear()
	return state.HasGeneration(state.Decision.Generation) && s.HasSuperseded(id, state.Decision)
}

// EraseSuperseded erases the generations that the statements reject. This server has itself received a quorum's acknowledgements of
// each. It skips a segment whose decision has changed since, or of which it lacks the decided generation.
func (s Store) EraseSuperseded(statements []keyrenewal.Statement) error {
	for len(statements) > 0 {
		count := 0
		for blankCount := 0; count < len(statements) && blankCount < maxBlankCount; count++ {
			state := s.table.GetState(statements[count].ID)
			if state.Clear(); !state.IsOriginalErased {
				blankCount++
			}
		}
		if err := s.eraseChunk(statements[:count]); err != nil {
			return err
		}
		statements = statements[count:]
	}
	return nil
}

// maxBlankCount bounds the seeks for which the erasure of original key blocks delays the store's other maintenance.
const maxBlankCount = 32

func (s Store) eraseChunk(statements []keyrenewal.Statement) error {
	return s.updateTable(keyrenewal.ListIDs(statements), func(states []*keytable.State) error {
		var blankedIDs []segment.ID
		for index, state := range states {
			id, decision := statements[index].ID, statements[index].Decision
			if state.Decision != decision || !state.HasGeneration(decision.Generation) {
				continue
			}
			state.Blocks = slices.DeleteFunc(state.Blocks, func(block keytable.Block) bool { return isSuperseded(block.Generation, decision) })
			if !state.IsOriginalErased && isSuperseded(segment.Generation{}, decision) {
				state.IsOriginalErased, blankedIDs = true, append(blankedIDs, id)
			}
		}
		return s.shares.BlankKeyBlocks(blankedIDs)
	})
}

// CheckParent fails unless this server may renew the statement's generation: it has accepted the decision, and has no other generation.
func (s Store) CheckParent(statement *keyrenewal.Statement) error {
	state := s.table.GetState(statement.ID)
	defer state.Clear()
	return checkParent(statement, &state)
}

func checkParent(statement *keyrenewal.Statement, state *keytable.State) error {
	if held := state.ListGenerations(); state.Decision != statement.Decision || len(held) != 1 || held[0] != statement.Decision.Generation {
		return errcode.New(errcode.Precondition, "segment %s has decision %d and the generations %v; expected decision %d and only generation %s",
			statement.ID, state.Decision.Number, held, statement.Decision.Number, statement.Decision.Generation)
	}
	return nil
}

// StoreChildren stores the verified key block that a run has derived from each of parents. It stores none unless all still pass CheckParent.
func (s Store) StoreChildren(parents []keyrenewal.Statement, children []keytable.Block) error {
	return s.updateTable(keyrenewal.ListIDs(parents), func(states []*keytable.State) error {
		for index, state := range states {
			if s.shares.IsDead(parents[index].ID) {
				continue
			}
			if err := checkParent(&parents[index], state); err != nil {
				return err
			}
			state.Blocks = append(state.Blocks, children[index])
		}
		return nil
	})
}

// EraseOrphans erases the state of each of candidates that has no stored or quarantined share, and returns the other such segments.
// Repair stores a key block before its rows, so candidates is the result of a call long before.
func (s Store) EraseOrphans(candidates map[segment.ID]bool) (orphans map[segment.ID]bool, err error) {
	orphans = map[segment.ID]bool{}
	var ids []segment.ID
	for _, id := range s.table.ListIDs() {
		if isAbsent := s.shares.IsAbsent(id); isAbsent && candidates[id] {
			ids = append(ids, id)
		} else if isAbsent {
			orphans[id] = true
		}
	}
	return orphans, s.updateTable(ids, func(states []*keytable.State) error {
		for index, state := range states {
			if s.shares.IsAbsent(ids[index]) {
				state.Clear()
				*state = keytable.State{}
			}
		}
		return nil
	})
}
