package membership

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/latency"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Status is what a server tells an operator about itself. Its JSON form is a part of coset status --json.
type Status struct {
	Heartbeat
	ShareCount  int64 `json:"share_count"`
	StoredBytes int64 `json:"stored_bytes"`
	// UnverifiedCount counts the rebuilt shares that no codeword check has verified yet.
	UnverifiedCount int64 `json:"unverified_share_count"`
	// FindingCount counts the segments in the server's copy of the scrub's progress store.
	FindingCount int64 `json:"-" cbor:"FindingCount,omitempty"`
	// RegisteredCount is ShareCount without the shares of unfinished and failed writes.
	RegisteredCount int64 `json:"-" cbor:"RegisteredCount,omitempty"`
	// IncompleteCount and IncompleteBytes count the shares of unfinished writes and repairs.
	IncompleteCount int64  `json:"incomplete_share_count"`
	IncompleteBytes int64  `json:"incomplete_bytes"`
	FreeBytes       int64  `json:"free_bytes"`
	TotalBytes      int64  `json:"total_bytes"`
	Version         string `json:"version,omitempty"`
	ConfigSerial    uint64 `json:"config_serial"`
	// LimitedRevocationCount is topology.LimitedRevocations.Count of that configuration.
	LimitedRevocationCount int `json:"-" cbor:"LimitedRevocationCount,omitempty"`
	// MaxCatalogFormat is the newest format of the catalog that the server reads.
	MaxCatalogFormat int `json:"max_catalog_format"`
	// ReservedBytes is the part of FreeBytes that no share may take.
	ReservedBytes int64 `json:"-" cbor:"ReservedBytes,omitempty"`
	// IsEncrypted reports whether the data directory is on dm-crypt. It is nil if the server cannot tell.
	IsEncrypted *bool `json:"disk_encrypted,omitempty"`
	// HasEntropyDevice reports whether the server mixes a hardware source into its randomness. Release 0.4.0 sends nil.
	HasEntropyDevice *bool `json:"-" cbor:"HasEntropyDevice,omitempty"`
	// ScrubbedAt is the start of the last scrub that read every share, or zero.
	ScrubbedAt time.Time `json:"scrubbed_at,omitzero"`
	// RepairBytes counts the repair bytes that the server has sent since it started.
	// CrossGroupRepairBytes is the part of them that went to other groups.
	RepairBytes           int64 `json:"repair_sent_bytes"`
	CrossGroupRepairBytes int64 `json:"repair_cross_group_bytes"`
	// IsVoting reports whether the server is a catalog member that has passed the restart gate.
	IsVoting bool `json:"voting,omitempty"`
	// Member is that member's ID. An old disk brings back an ID that has been replaced. Earlier releases send 0.
	Member quorum.MemberID `json:"-" cbor:"Member,omitempty"`
	// HasCatalogLeader reports whether the server is a catalog voter that is, or hears from, a leader. Other members start
	// no election, and so never forget a leader.
	HasCatalogLeader bool `json:"-" cbor:"HasCatalogLeader"`
	// SlowVoters and UnresponsiveVoters are the view of the catalog's leader, and empty on other servers.
	SlowVoters         []topology.ServerID `json:"-" cbor:"SlowVoters"`
	UnresponsiveVoters []topology.ServerID `json:"-" cbor:"UnresponsiveVoters"`
	// GroupReport is what the server, as its group's coordinator, would send to the catalog's leader now.
	GroupReport *catalog.GroupReport `json:"-" cbor:"GroupReport,omitempty"`

	// Clock is the server's wall clock at the time of its answer.
	Clock  time.Time     `json:"-" cbor:"Clock"`
	Uptime time.Duration `json:"-" cbor:"Uptime"`
	// Certificate holds the claims of the certificate that new connections get.
	Certificate identity.Peer `json:"-" cbor:"Certificate"`
	// TakeoverIssuers names the CAs of the servers that have signed a spare's takeover. Its handshakes need all of them.
	TakeoverIssuers []string `json:"-" cbor:"TakeoverIssuers,omitempty"`
	// MapVersion is 0 until the server has reached the catalog, and so serves clients.
	MapVersion uint64 `json:"-" cbor:"MapVersion"`
	// Voters are those of that map.
	Voters []topology.ServerID `json:"-" cbor:"Voters"`
	// SpareHolders holds the spares that serve in the server's group under that map. Release 0.5.0 sends none.
	SpareHolders []topology.SpareStatus `json:"-" cbor:"SpareHolders,omitempty"`
	// ReadLatency counts the share reads since the server started.
	ReadLatency latency.Counts `json:"-" cbor:"ReadLatency"`
}

// Inspect asks one server for its Status. It needs the operate or the audit grant.
var Inspect = transport.Endpoint[struct{}, Status]{Method: transport.MembershipMethods + 1, Priority: transport.Interactive}

// Inspection is the result of Inspect on one server. Status is nil if Err is not.
type Inspection struct {
	Server topology.ServerID
	Status *Status
	Err    error
	// SentAt and ReceivedAt are the caller's clock before the request and after the answer.
	SentAt, ReceivedAt time.Time
}

// HasTimedOut reports whether the server neither answered nor refused.
func (i Inspection) HasTimedOut() bool {
	return errors.Is(i.Err, transport.ErrNoAnswer) || errors.Is(i.Err, context.DeadlineExceeded)
}

const (
	// inspectionConcurrency keeps the handshakes of a large cluster from using up the timeout.
	inspectionConcurrency = 128
	// inspectionRetryTimeout bounds all retries of one RetryInspections together.
	inspectionRetryTimeout = 8 * time.Second
)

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
			inspection.Status, inspection.Err = Inspect.Call(ctx, client, server, &struct{}{})
			inspection.ReceivedAt = time.Now()
			inspections[index] = inspection
		})
	}
	tasks.Wait()
	return inspections
}

// RetryInspections replaces each inspection that timed out, although clusterMap lists its server as up, if a second one succeeds.
// A busy server or caller is then not taken for an outage. It uses at most half of the time until the deadline of ctx.
func RetryInspections(ctx context.Context, client *transport.Client, clusterMap *topology.Map, inspections []Inspection) {
	var servers []topology.ServerID
	var indexes []int
	for index, inspection := range inspections {
		if inspection.HasTimedOut() && clusterMap.GetServer(inspection.Server).Up {
			servers, indexes = append(servers, inspection.Server), append(indexes, index)
		}
	}
	timeout := inspectionRetryTimeout
	if deadline, exists := ctx.Deadline(); exists {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for position, retry := range InspectServers(ctx, client, servers, timeout) {
		if retry.Err == nil {
			inspections[indexes[position]] = retry
		}
	}
}

// HasLatestRelease reports whether the server reads the latest format of the catalog.
func (s *Status) HasLatestRelease() bool { return s.MaxCatalogFormat >= topology.LatestCatalogFormat }
