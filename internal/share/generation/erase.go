package generation

import (
	"errors"
	"slices"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/keytable"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
)

// maxShareChangeCount bounds the seeks for which an erasure delays the store's other maintenance.
const maxShareChangeCount = 32

// isSuperseded reports whether decision rejects generation. A renewal that began after it is still undecided.
func isSuperseded(generation segment.Generation, decision segment.Decision) bool {
	return generation != decision.Generation && generation.Number < decision.Number
}

// rejection is what a decision rejects of one segment.
type rejection struct {
	hasBlocks, hasOriginalKey, hasStoredRows bool
	rowFiles                                 []rowfile.File
	// isErasable means that the server has the decided generation. replacement then has its rows, if hasStoredRows.
	isErasable bool
	// hasDecidedRows is isErasable without the need for the decided key block.
	hasDecidedRows bool
	replacement    *rowfile.File
}

func (r *rejection) changesShare() bool {
	return r.hasOriginalKey || r.hasStoredRows || len(r.rowFiles) > 0
}

func (s Store) findRejection(id segment.ID, state *keytable.State, decision segment.Decision) (r rejection) {
	stored, isStored := s.shares.Stat(id)
	rows, file := s.findRows(id, &stored, decision.Generation.RowHash)
	r.isErasable, r.replacement = rows.Length > 0 && state.HasGeneration(decision.Generation), file
	r.hasDecidedRows = rows.Length > 0
	r.hasBlocks = slices.ContainsFunc(state.Blocks, func(block keytable.Block) bool { return isSuperseded(block.Generation, decision) })
	r.hasOriginalKey = (isStored || s.shares.IsQuarantined(id)) && !state.IsOriginalErased && isSuperseded(segment.Generation{}, decision)
	r.hasStoredRows = isStored && stored.RowHash != decision.Generation.RowHash
	for _, other := range s.rowFiles.ListFiles(id) {
		isPending := slices.ContainsFunc(state.Blocks, func(block keytable.Block) bool {
			return block.Generation.RowHash == other.RowHash && other.RowHash != decision.Generation.RowHash && !isSuperseded(block.Generation, decision)
		})
		if !isPending && (file == nil || other != *file) {
			r.rowFiles = append(r.rowFiles, other)
		}
	}
	return r
}

func (s Store) getRejection(id segment.ID, decision segment.Decision) rejection {
	state := s.table.GetState(id)
	defer state.Clear()
	return s.findRejection(id, &state, decision)
}

// HasSuperseded reports whether this server has a key block or rows that decision rejects.
func (s Store) HasSuperseded(id segment.ID, decision segment.Decision) bool {
	r := s.getRejection(id, decision)
	return r.hasBlocks || r.changesShare()
}

// HasLeftover reports whether this server has both the generation of its decision and something that this rejects.
// It reads no index entry of a share that has one key block and no row file.
func (s Store) HasLeftover(id segment.ID) bool {
	state := s.table.GetState(id)
	defer state.Clear()
	if len(state.ListGenerations()) < 2 && len(s.rowFiles.ListFiles(id)) == 0 {
		return false
	}
	r := s.findRejection(id, &state, state.Decision)
	return r.isErasable && (r.hasBlocks || r.changesShare())
}

// EraseSuperseded erases the generations that the statements reject. This server has itself received a quorum's acknowledgements of
// each. It skips a segment whose decision has changed since, or of which it lacks the decided generation.
func (s Store) EraseSuperseded(statements []keyrenewal.Statement) error {
	for len(statements) > 0 {
		count := 0
		for changeCount := 0; count < len(statements) && changeCount < maxShareChangeCount; count++ {
			if r := s.getRejection(statements[count].ID, statements[count].Decision); r.changesShare() {
				changeCount++
			}
		}
		if err := s.eraseChunk(statements[:count], func(r *rejection) bool { return r.isErasable }); err != nil {
			return err
		}
		statements = statements[count:]
	}
	return nil
}

// EraseObsoleteKeys is EraseSuperseded for a few shares that have the decided rows, but lack the decided key block.
func (s Store) EraseObsoleteKeys(statements []keyrenewal.Statement) error {
	return s.eraseChunk(statements, func(r *rejection) bool { return r.hasDecidedRows })
}

// SelectObsoleteRows returns the stored shares that lack the rows of their statement's decision, which is still this server's latest,
// and that have no generation of a later batch.
func (s Store) SelectObsoleteRows(statements []keyrenewal.Statement) (ids []segment.ID) {
	for _, statement := range statements {
		decision := statement.Decision
		state := s.table.GetState(statement.ID)
		r := s.findRejection(statement.ID, &state, decision)
		hasLaterBlock := slices.ContainsFunc(state.Blocks, func(block keytable.Block) bool { return block.Generation.Number > decision.Number })
		if decision.Number != 0 && state.Decision == decision && r.hasStoredRows && !r.hasDecidedRows && !hasLaterBlock {
			ids = append(ids, statement.ID)
		}
		state.Clear()
	}
	return ids
}

// eraseChunk tests and erases under the table's lock, so that no decision is accepted in between.
func (s Store) eraseChunk(statements []keyrenewal.Statement, isSelected func(*rejection) bool) error {
	return s.updateTable(keyrenewal.ListIDs(statements), func(states []*keytable.State) error {
		var blankedIDs []segment.ID
		var promoted, erased []rowfile.File
		for index, state := range states {
			id, decision := statements[index].ID, statements[index].Decision
			r := s.findRejection(id, state, decision)
			if state.Decision != decision || !isSelected(&r) || slices.Contains(states[:index], state) {
				continue
			}
			state.Blocks = slices.DeleteFunc(state.Blocks, func(block keytable.Block) bool { return isSuperseded(block.Generation, decision) })
			state.IsOriginalErased, erased = state.IsOriginalErased || r.hasOriginalKey, append(erased, r.rowFiles...)
			if r.replacement != nil {
				promoted = append(promoted, *r.replacement)
			}
			if r.hasOriginalKey {
				blankedIDs = append(blankedIDs, id)
			}
		}
		// A promotion removes the replaced share's file without overwriting it.
		return errors.Join(s.shares.BlankKeyBlocks(blankedIDs), s.shares.PromoteRowFiles(promoted), s.shares.EraseRowFiles(erased...))
	})
}

// EraseOrphans erases the state and the row files of each of candidates that has no stored or quarantined share, and returns the other
// such segments. Repair stores a key block before its rows, so candidates is the result of a call long before.
func (s Store) EraseOrphans(candidates map[segment.ID]bool) (orphans map[segment.ID]bool, err error) {
	orphans = map[segment.ID]bool{}
	var ids []segment.ID
	for _, id := range append(s.table.ListIDs(), s.rowFiles.ListIDs()...) {
		if isAbsent := s.shares.IsAbsent(id); isAbsent && candidates[id] {
			ids = append(ids, id)
		} else if isAbsent {
			orphans[id] = true
		}
	}
	return orphans, s.updateTable(ids, func(states []*keytable.State) error {
		var erased []rowfile.File
		for index, state := range states {
			if s.shares.IsAbsent(ids[index]) {
				state.Clear()
				*state, erased = keytable.State{}, append(erased, s.rowFiles.ListFiles(ids[index])...)
			}
		}
		return s.shares.EraseRowFiles(erased...)
	})
}
