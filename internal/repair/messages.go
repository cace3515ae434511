package repair

import (
	"errors"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Kind is the protocol step to which a Delivery belongs.
type Kind uint8

// The kinds of Delivery. The messages of the first lane start with the key blocks.
const (
	// KindKeyPad is a random word for the key blocks, or a relay's sum of those, at the receiver's share index.
	KindKeyPad Kind = iota
	// KindDataPad is a dealer's random word for the data blocks, at the receiver's share index.
	KindDataPad
	// KindBlindedShare is one lane of a helper's share plus its pad, sent to its group's processing node of that lane.
	KindBlindedShare
	// KindPartialSum is one group's masked values of a lane, target by target, sent to the lane's collector.
	KindPartialSum
	// KindAggregate is a blinded lane at a target's index, sent by its collector or, in a local job, its processing node.
	KindAggregate
	// KindKeyMask and KindDataMask are like the pads, for the projections of a codeword check. A dealer that sends the
	// receiver a pad appends the mask to that message instead.
	KindKeyMask
	KindDataMask
	// KindProjection is a holder's masked projections, sent to each verifier.
	KindProjection

	kindCount = iota
)

// Delivery is the header of a message whose body is symbols.
type Delivery struct {
	_    struct{} `cbor:",toarray"`
	Job  JobID
	Run  RunID
	Kind Kind
	// Position is part of the encoding of the header, and must be 0.
	Position int
	// A message may be sent in consecutive fragments. Offset is the position of this body in it, and
	// RemainingBytes the length of the fragments that follow.
	Offset, RemainingBytes int
}

// JobReference names a prepared job.
type JobReference struct {
	_   struct{} `cbor:",toarray"`
	Job JobID
}

// Preparation is the reply to Prepare.
type Preparation struct {
	_ struct{} `cbor:",toarray"`
	// Commitment is that to a fresh nonce of a member of a check, and otherwise zero.
	Commitment Commitment
}

// RunRequest starts a prepared job.
type RunRequest struct {
	_   struct{} `cbor:",toarray"`
	Job JobID
	// Commitments holds one for each of Plan.ListMembers, or none in a local job.
	Commitments []Commitment
}

// CheckRequest discloses the challenge of a job's codeword check.
type CheckRequest struct {
	_   struct{} `cbor:",toarray"`
	Job JobID
	// Nonces opens RunRequest.Commitments.
	Nonces []Nonce
}

// Outcome is a participant's reply when it has performed its roles in a phase, or another participant kept it from doing so.
type Outcome struct {
	// Culprit is the participant that did not accept or send a message, for the reason in Failure.
	Culprit *topology.ServerID `cbor:",omitempty"`
	// Code is the category of that reason, or errcode.Precondition if a target refuses a replacement.
	Code errcode.Code `cbor:",omitempty"`
	// Failure without Culprit says why a target or verifier did not act on every range.
	Failure string `cbor:",omitempty"`
	// HasMismatch means that the codeword check or a fingerprint failed.
	HasMismatch bool `cbor:",omitempty"`
	// Nonce is a member's, in the reply to Run.
	Nonce *Nonce `cbor:",omitempty"`
	// Wait is the participant's longest so far.
	Wait *Wait `cbor:",omitempty"`
	// SlowestStep is in the reply to Run.
	SlowestStep *Step `cbor:"1,keyasint,omitempty"`
	// Projections is the body of a reply to Check: the member's message of KindProjection and then, if it is a verifier that
	// found a mismatch, those that it got from the holders.
	Projections []byte `cbor:"-"`
}

// setStoreFailure records err, which may be nil. It is no error of the job, because it must not abort the other targets.
func (o *Outcome) setStoreFailure(err error) {
	if err != nil {
		o.Failure, o.HasMismatch = err.Error(), errors.Is(err, errcode.ErrCorrupt)
	}
	if errors.Is(err, errcode.ErrPrecondition) {
		o.Code = errcode.Precondition
	}
}

type empty struct{}

// The repair methods. Only servers may call them.
var (
	// PrepareEndpoint validates a job and reserves memory for it.
	PrepareEndpoint = transport.Endpoint[Job, Preparation]{Method: transport.RepairMethods, Priority: transport.Background}
	// RunEndpoint performs the receiver's roles in a job that the caller prepared, up to its check. Cancellation aborts the job.
	RunEndpoint = transport.Endpoint[RunRequest, Outcome]{Method: transport.RepairMethods + 1, Priority: transport.Background}
	// CheckEndpoint performs a member's part of the codeword check, and ends the job.
	CheckEndpoint = transport.Endpoint[CheckRequest, Outcome]{Method: transport.RepairMethods + 8, Priority: transport.Background}
	// AbortEndpoint ends a job that the caller prepared.
	AbortEndpoint = transport.Endpoint[JobReference, empty]{Method: transport.RepairMethods + 2, Priority: transport.Background}
	// DeliverEndpoint carries symbols from one participant to another.
	DeliverEndpoint = transport.Endpoint[Delivery, empty]{Method: transport.RepairMethods + 3, Priority: transport.Background}
	// ConnectEndpoint opens the connections on which the receiver would deal under a plan.
	ConnectEndpoint = transport.Endpoint[Plan, empty]{Method: transport.RepairMethods + 6, Priority: transport.Background}
)
