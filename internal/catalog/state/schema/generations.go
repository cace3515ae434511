package schema

import (
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// The tables of renewal, which need format 5.
const (
	TableGeneration   = 'j' // like TableIndex -> GenerationRecord
	TableRenewalBatch = 'm' // placement -> keyrenewal.Batch
)

// Rounds holds the numbers of a round for key blocks and of one for rows.
type Rounds struct {
	Keys uint64 `cbor:"1,keyasint,omitzero"`
	Rows uint64 `cbor:"2,keyasint,omitzero"`
}

// GenerationRecord accompanies the index entry of a segment that has a decision, or that has moved or grown while it was due.
type GenerationRecord struct {
	Decision segment.Decision `cbor:"1,keyasint,omitzero"`
	// Due holds the rounds for which the segment was due when it got its sequence.
	Due Rounds `cbor:"2,keyasint,omitzero"`
	// RowNumber is that of the generation with which the rows last changed.
	RowNumber uint64 `cbor:"3,keyasint,omitzero"`
}

// GetDueRounds returns the rounds that have yet to renew the segment with the given sequence in the index, or 0 for each that has.
// current holds the placement's latest rounds.
func (r *GenerationRecord) GetDueRounds(sequence uint64, current Rounds) Rounds {
	getDueRound := func(number, earlierRound, round uint64) uint64 {
		if sequence > round {
			round = 0
		}
		if round = max(round, earlierRound); number < round {
			return round
		}
		return 0
	}
	return Rounds{getDueRound(r.Decision.Generation.Number, r.Due.Keys, current.Keys), getDueRound(r.RowNumber, r.Due.Rows, current.Rows)}
}

func MakeGenerationKey(record *SegmentRecord) []byte {
	return MakeKey(TableGeneration, uint64(record.Record.Placement), record.Sequence)
}

func MakeRenewalBatchKey(placement topology.PlacementID) []byte {
	return MakeKey(TableRenewalBatch, uint64(placement))
}

func (r *SegmentRecord) MakeStatement(id segment.ID, decision segment.Decision) keyrenewal.Statement {
	return keyrenewal.Statement{ID: id, Placement: r.Record.Placement, Dimension: r.Record.Descriptor.Dimension, ShareLength: r.ShareLength, Decision: decision}
}
