package throttle

import (
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// gateID names a resource: the link from the sender's zone to the zone of that number, or coreGate. A server
// arbitrates the link to its own zone, which is its network interface, for itself alone.
type gateID int

// coreGate is the cores of the sender's machine.
const coreGate gateID = -1

// acquireRequest asks an arbiter for a part of a resource.
type acquireRequest struct {
	_    struct{} `cbor:",toarray"`
	Gate gateID
	// ByteCount is the most that the sender could use of a link.
	ByteCount int
	// Level and OrderNanoseconds are the request's precedence.
	Level            int
	OrderNanoseconds int64
	HasClients       bool
}

// grant answers an acquireRequest. Amount is in bytes or microseconds, and is 0 if the sender must ask again.
type grant struct {
	_      struct{} `cbor:",toarray"`
	Amount int
	Lease  uint64
	// NeedsProbe asks the sender to measure the link's round trip.
	NeedsProbe bool
}

// releaseRequest ends the lease of a link's grant.
type releaseRequest struct {
	_         struct{} `cbor:",toarray"`
	Gate      gateID
	Lease     uint64
	SentBytes int
	// RoundTripMicroseconds is the result of the probe, or 0.
	RoundTripMicroseconds    int32
	SenderGroup, ProbedGroup topology.GroupID
	HasClients               bool
}

type probeResponse struct {
	_          struct{} `cbor:",toarray"`
	HasClients bool
}

// The throttle's methods. Only servers may call them.
var (
	acquireEndpoint = transport.Endpoint[acquireRequest, grant]{Method: transport.ThrottleMethods, Priority: transport.Interactive}
	releaseEndpoint = transport.Endpoint[releaseRequest, struct{}]{Method: transport.ThrottleMethods + 1, Priority: transport.Interactive}
	probeEndpoint   = transport.Endpoint[struct{}, probeResponse]{Method: transport.ThrottleMethods + 2, Priority: transport.Background}
)
