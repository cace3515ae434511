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
			if state.RaiseDecision(statements[index].Decision); s.lacksDecided(statements[index].ID, state) {
				missingCount++
			}
		}
		return nil
	})
	s.shares.CountMissingKeys(missingCount)
	return err
}

func (s Store) lacksDecided(id segment.ID, state *keytable.State) bool {
	stored, _ := s.shares.Stat(id)
	share := s.describeShare(id, &stored, state, state.Decision.Generation)
	return share.Length == 0 || share.LacksKey
}

// CanAcknowledge reports whether the statement's decision is this server's latest, and it has that generation complete and verified.
func (s Store) CanAcknowledge(statement *keyrenewal.Statement) bool {
	if s.shares.CheckHealth() != nil || s.GetDecision(statement.ID) != statement.Decision {
		return false
	}
	keyBlock, share, err := s.ReadKeyBlock(statement.ID, statement.Decision.Generation)
	clear(keyBlock[:])
	// The decision only rises, so it has been the same throughout, and no erasure has taken the block.
	return err == nil && share.VerifiedLength >= max(statement.ShareLength, 1) && s.GetDecision(statement.ID) == statement.Decision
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
