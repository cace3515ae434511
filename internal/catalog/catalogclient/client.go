package catalogclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/backlog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Client calls the catalog. It is safe for concurrent use. It has no goroutine or timer while idle,
// and needs no Close.
type Client struct {
	transport   *transport.Client
	credentials *identity.Credentials
	lineage     *lineage.Tracker
	// voterOffset rotates the order of preference, so that clients spread over the voters.
	voterOffset int
	// zone is where the client runs, or negative.
	zone int

	// leader is the last hint of any voter.
	leader          atomic.Pointer[topology.ServerID]
	confirmedLeader atomic.Pointer[leaderConfirmation]

	// requiredOrigin is the argument of RequireOrigin.
	requiredOrigin atomic.Uint64

	clusterMap atomic.Pointer[topology.Map]
	// mapConfirmedAt is when, after createdAt, a reply last showed that clusterMap is current.
	mapConfirmedAt atomic.Int64
	createdAt      time.Time

	// mutex serializes changes of clusterMap, refresh and ticket.
	mutex   sync.Mutex
	refresh *mapRefresh // the background refresh in progress, or nil
	// lineageSearch is the result of startLineageSearch, or nil unless that runs.
	lineageSearch chan struct{}
	// hasRefreshTimedOut describes the last refresh.
	hasRefreshTimedOut bool
	ticket             catalog.Ticket
	// ticketTime is when a ticket last arrived or was requested. ticketFetch is closed when that request ends, and is nil if there is none.
	ticketTime  time.Time
	ticketFetch chan struct{}
	// mapCatalogID names the catalog whose voters confirmed clusterMap. It is 0 if the cluster had no lineage.
	mapCatalogID uint64
	// certificateEpoch is the last epoch in which the process looked for its renewal. certificateCheck is closed when the
	// check in progress ends, and is nil if there is none.
	certificateEpoch uint64
	certificateCheck chan struct{}
	// hasReply is set once the catalog has answered.
	hasReply atomic.Bool
	// hasQueriedResult is set once the client has asked voters to confirm a mutation.
	hasQueriedResult atomic.Bool

	gate           *backlog.Gate
	versionRefusal atomic.Pointer[versionRefusal]
	latencies      latencyTable
	// disputedMethods has, as keys, the methods whose last query needed a third answer.
	disputedMethods sync.Map
}

// NewClient returns a client that sends its requests through transportClient. It does no I/O.
func NewClient(transportClient *transport.Client, credentials *identity.Credentials) *Client {
	return NewClientInZone(transportClient, credentials, -1)
}

// NewClientInZone is NewClient for a process that runs in zone, which is negative if that is unknown.
func NewClientInZone(transportClient *transport.Client, credentials *identity.Credentials, zone int) *Client {
	c := &Client{
		zone:      zone,
		transport: transportClient, credentials: credentials, lineage: lineage.NewTracker(credentials),
		voterOffset: rand.IntN(1 << 20), createdAt: time.Now(),
	}
	c.gate = backlog.NewGate(transportClient, c.getVoters, c.leader.Load)
	return c
}

// Admit precedes an operation whose caller prefers errcode.ErrOverloaded to a wait for voters with saturated cores.
func (c *Client) Admit(ctx context.Context) (admitted context.Context, err error) {
	return c.gate.Admit(ctx)
}

// GetConfig returns the configuration of the client's credentials.
func (c *Client) GetConfig() *topology.Config { return c.credentials.GetConfig() }

// GetLineage returns the tracker from which the client takes the voters.
func (c *Client) GetLineage() *lineage.Tracker { return c.lineage }

// getVoters returns the servers whose answers count in a confirmed query.
func (c *Client) getVoters() []topology.ServerID {
	if current := c.lineage.GetState().Current; current != nil {
		return current.Voters
	}
	if clusterMap := c.GetCachedMap(); clusterMap != nil && len(clusterMap.Voters) > 0 {
		return clusterMap.Voters
	}
	return c.credentials.GetConfig().InitialVoters
}
