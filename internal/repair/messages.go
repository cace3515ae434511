package repair

import (
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Kind is the protocol step to which a Delivery belongs.
type Kind uint8

// The kinds of Delivery. A body that covers a whole job holds the items' key blocks, then their data blocks.
const (
	// KindKeyPad is a helper's random word for the key blocks, at the receiver's share index.
	KindKeyPad Kind = iota
	// KindDataPad is a dealer's random word for the data blocks, at the receiver's share index.
	KindDataPad
	// KindBlindedShare is a helper's share plus its pad, sent to its group's processing node.
	KindBlindedShare
	// KindPartialSum is the masked value of the groups so far, forwarded to the next processing node.
	KindPartialSum
	// KindAggregate is a masked value that a processing node sends to a target.
	KindAggregate

	kindCount = iota
)

// Delivery is the header of a message whose body is symbols.
type Delivery struct {
	_    struct{} `cbor:",toarray"`
	Job  JobID
	Kind Kind
	// Position is, for KindPartialSum, the target's position in ascending order of share index.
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

// Outcome is a participant's reply when it has performed its roles or could not reach another participant.
type Outcome struct {
	// Unreachable is the participant that did not accept a message, for the reason in Failure.
	Unreachable *topology.ServerID `cbor:",omitempty"`
	// Code is the category of the error that Unreachable gave.
	Code errcode.Code `cbor:",omitempty"`
	// Failure without Unreachable says why a target did not store every range.
	Failure string `cbor:",omitempty"`
	// HasMismatch means that a target's fingerprint check failed: some participant sent wrong symbols.
	HasMismatch bool `cbor:",omitempty"`
}

type empty struct{}

// The repair methods. Only servers may call them.
var (
	// PrepareEndpoint validates a job and reserves memory for it.
	PrepareEndpoint = transport.Endpoint[Job, empty]{Method: transport.RepairMethods, Priority: transport.Background}
	// RunEndpoint performs the receiver's roles in a job that the caller prepared. Cancellation aborts the job.
	RunEndpoint = transport.Endpoint[JobReference, Outcome]{Method: transport.RepairMethods + 1, Priority: transport.Background}
	// AbortEndpoint ends a job that the caller prepared.
	AbortEndpoint = transport.Endpoint[JobReference, empty]{Method: transport.RepairMethods + 2, Priority: transport.Background}
	// DeliverEndpoint carries symbols from one participant to another.
	DeliverEndpoint = transport.Endpoint[Delivery, empty]{Method: transport.RepairMethods + 3, Priority: transport.Background}
	// ConnectEndpoint opens the connections on which the receiver would deal under a plan.
	ConnectEndpoint = transport.Endpoint[Plan, empty]{Method: transport.RepairMethods + 6, Priority: transport.Background}
)
