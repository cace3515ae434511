// Package renewal replaces the sharing of each segment's key, or of all its bytes, by a fresh one, without a client and without revealing anything.
// README.md describes the protocol, and journal/reviews/renewal-proof.md numbers the rules that the comments cite.
//
// A Driver on one coordinator per placement selects the batches. Every server runs a Holder, which trusts the signed
// configuration, the certificates, its own store and what two voters state, and nothing that a Driver says.
package renewal

import (
	"crypto/sha256"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Hash is a job ID, a run ID, a commitment or a nonce.
type Hash = [sha256.Size]byte

func computeHash(label string, values ...any) Hash {
	return sha256.Sum256(append([]byte(label), codec.Marshal(values)...))
}

// Plan names the participants of one run for a placement's batch. A retry needs a new Plan.
type Plan struct {
	Placement   topology.PlacementID
	BatchNumber uint64
	// Members are share indexes that satisfy the write rule. Each is a holder and a verifier.
	Members mrlrc.ShareSet
	// Dealers are any servers for rows. For key blocks they are k members of rank k, in the order that the secrecy proof uses.
	Dealers []topology.ServerID
	// The run renews RowLength bytes of the batch's rows from RowOffset on or, if that is 0, the key blocks.
	RowOffset, RowLength int64 `cbor:",omitempty"`
	// RowHash is the ID of the run that has renewed the rows just before RowOffset.
	RowHash segment.RunHash `cbor:",omitzero"`
	Nonce   [16]byte
}

// Phase is a step of a run. Each member performs each once, in order, and the driver starts one only when all have ended the previous one.
type Phase uint8

// The phases after the preparation.
const (
	// Bind passes all commitments, which fix the run ID.
	Bind Phase = iota
	// Deal makes each dealer send the members their symbols.
	Deal
	// Reveal returns the member's nonce, once it has all dealers' symbols.
	Reveal
	// Project passes all nonces, and makes the member send its masked projections to all others.
	Project
	// Commit checks the projections, and stores the child generation.
	Commit

	phaseCount
)

// StepRequest performs a phase of the caller's run.
type StepRequest struct {
	Placement topology.PlacementID
	Job       Hash
	Phase     Phase
	// Values has each member's commitment in Bind, and its nonce in Project, in ascending order of share index.
	Values []Hash `cbor:",omitempty"`
}

// StepResponse answers a Plan or a StepRequest.
type StepResponse struct {
	// Value is the member's commitment after the preparation, and its nonce after Reveal.
	Value Hash `cbor:",omitzero"`
	// Unreached holds the members that have not accepted this one's message.
	Unreached mrlrc.ShareSet `cbor:",omitzero"`
}

// Delivery is the header of a dealer's symbols or of a member's projections.
type Delivery struct {
	_         struct{} `cbor:",toarray"`
	Placement topology.PlacementID
	Run       Hash
	// Phase is Deal or Project.
	Phase Phase
	// Offset is that of the body in a message that is sent in fragments.
	Offset int
}

// AcknowledgeRequest asks which of up to keyrenewal.MaxBatchLength decisions are the receiver's latest, with their generation stored.
type AcknowledgeRequest struct {
	Statements []keyrenewal.Statement `cbor:",omitempty"`
	// Digest replaces Statements that the receiver has recently been sent. It answers errcode.ErrNotFound to an unknown one.
	Digest Hash `cbor:",omitzero"`
}

// firstMethod is in the range whose requests need an origin check.
const firstMethod = transport.RepairMethods + 0x80

// The methods of renewal. Only servers may call them.
var (
	// PrepareEndpoint replaces the receiver's run of the placement. The caller is the coordinator of the batch.
	PrepareEndpoint = transport.Endpoint[Plan, StepResponse]{Method: firstMethod, Priority: transport.Background}
	// StepEndpoint ends the run if it fails.
	StepEndpoint = transport.Endpoint[StepRequest, StepResponse]{Method: firstMethod + 1, Priority: transport.Background}
	// DeliverEndpoint carries symbols from one member to another.
	DeliverEndpoint = transport.Endpoint[Delivery, struct{}]{Method: firstMethod + 2, Priority: transport.Background}
	// AcknowledgeEndpoint first makes the receiver fetch the decisions that are above its own.
	AcknowledgeEndpoint = transport.Endpoint[AcknowledgeRequest, []bool]{Method: firstMethod + 3, Priority: transport.Background}
	// EraseEndpoint makes the receiver erase the rejected generations of those segments for which it gets a quorum's acknowledgements.
	// It returns, for each segment, whether one remains.
	EraseEndpoint = transport.Endpoint[[]segment.ID, []bool]{Method: firstMethod + 4, Priority: transport.Background}
)
