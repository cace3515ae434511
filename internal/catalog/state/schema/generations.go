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

// GenerationRecord accompanies the index entry of a segment that has a decision, or that has moved or grown while it was due.
type GenerationRecord struct {
	Decision segment.Decision `cbor:"1,keyasint,omitzero"`
	// DueRound is the round for which the segment was due when it got its sequence.
	DueRound uint64 `cbor:"2,keyasint,omitzero"`
}

// IsDue reports whether the segment with the given sequence in the index existed at the start of round, and has no newer generation.
func (r *GenerationRecord) IsDue(sequence, round uint64) bool {
	return r.Decision.Generation.Number < round && (sequence < round || r.DueRound == round)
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
