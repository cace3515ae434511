package throttle

import (
	"time"

	"github.com/tinmoor/coset/internal/transport"
)

// resourceID names a resource: the link from the sender's zone to the zone of that number, or machineResource.
type resourceID int

// machineResource is the cores and the network interface of the sender's machine.
const machineResource resourceID = -1

// acquireRequest asks an arbiter for a part of a window.
type acquireRequest struct {
	_        struct{} `cbor:",toarray"`
	Resource resourceID
	// ByteCount is the most that the sender could use. For the cores of a shared host it counts nanoseconds, as does that of the grant.
	ByteCount int
	// OrderNanoseconds is the request's position in the queue; see GetOrderTime.
	OrderNanoseconds     int64
	IsUrgent, HasClients bool
}

// grant answers an acquireRequest. ByteCount is 0 if the request has waited for maxAcquireWait.
type grant struct {
	_         struct{} `cbor:",toarray"`
	ByteCount int
	Lease     uint64
	// NeedsProbe asks the sender to measure the resource's round trip.
	NeedsProbe bool
	// transitTime is set by the requester: the round trip without the wait in the arbiter's queue.
	transitTime time.Duration
}

// releaseRequest ends the lease of a grant.
type releaseRequest struct {
	_        struct{} `cbor:",toarray"`
	Resource resourceID
	Lease    uint64
	// IsDelivered means that the lease has lasted until a fragment's acknowledgement.
	IsDelivered bool
	// RoundTrip is 0, or the result of a probe that started ProbeAge ago. They are at most probeTimeout and maxProbeAge.
	RoundTrip, ProbeAge time.Duration
	HasClients          bool
}

type probeResponse struct {
	_          struct{} `cbor:",toarray"`
	HasClients bool
}

// The throttle's methods. Only servers may call them. The first two numbers of the range are retired.
var (
	probeEndpoint   = transport.Endpoint[struct{}, probeResponse]{Method: transport.ThrottleMethods + 2, Priority: transport.Background}
	acquireEndpoint = transport.Endpoint[acquireRequest, grant]{Method: transport.ThrottleMethods + 3, Priority: transport.Interactive}
	releaseEndpoint = transport.Endpoint[releaseRequest, struct{}]{Method: transport.ThrottleMethods + 4, Priority: transport.Interactive}
)
