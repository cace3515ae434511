package membership

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/latency"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Details is what a server tells an administrator about itself.
type Details struct {
	Status
	ConfigSerial uint64
	// Certificate holds the claims of the certificate that new connections get.
	Certificate identity.Peer
	Uptime      time.Duration
	// IsVoting reports whether the server is a catalog member that has passed the restart gate.
	IsVoting bool
	// MapVersion is 0 until the server has reached the catalog, and so serves clients.
	MapVersion uint64
	// ReadLatency counts the share reads since the server started.
	ReadLatency latency.Counts
}

// Inspect asks one server for its Details. It needs an administrator's grant.
var Inspect = transport.Endpoint[struct{}, Details]{Method: transport.MembershipMethods + 1, Priority: transport.Interactive}

// Inspection is the result of Inspect on one server. Details is nil if Err is not.
type Inspection struct {
	Server  topology.ServerID
	Details *Details
	Err     error
	// SentAt and ReceivedAt are the caller's clock before the request and after the answer.
	SentAt, ReceivedAt time.Time
}

// inspectionConcurrency keeps the handshakes of a large cluster from using up the timeout.
const inspectionConcurrency = 128

// InspectServers calls Inspect on servers in parallel, with timeout for each, and returns the results in their order.
func InspectServers(ctx context.Context, client *transport.Client, servers []topology.ServerID, timeout time.Duration) []Inspection {
	inspections := make([]Inspection, len(servers))
	slots := make(chan struct{}, inspectionConcurrency)
	var tasks sync.WaitGroup
	for index, server := range servers {
		slots <- struct{}{}
		tasks.Go(func() {
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			inspection := Inspection{Server: server, SentAt: time.Now()}
			inspection.Details, inspection.Err = Inspect.Call(ctx, client, server, &struct{}{})
			inspection.ReceivedAt = time.Now()
			inspections[index] = inspection
		})
	}
	tasks.Wait()
	return inspections
}
