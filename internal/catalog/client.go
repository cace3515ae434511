package catalog

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// maxMapAge is how long GetMap trusts a map that no reply has confirmed.
	maxMapAge = 10 * time.Second
	// mapRevalidationTimeout bounds how long GetMap waits before it returns an older map.
	mapRevalidationTimeout = time.Second
)

// Client calls the catalog. It is safe for concurrent use. It has no goroutine or timer while idle,
// and needs no Close.
type Client struct {
	transport   *transport.Client
	credentials *identity.Credentials
	// voterOffset rotates the order of preference, so that clients spread over the voters.
	voterOffset int

	leader     atomic.Pointer[topology.ServerID]
	clusterMap atomic.Pointer[topology.Map]
	// mapConfirmedAt is when, after createdAt, a reply last showed that clusterMap is current.
	mapConfirmedAt atomic.Int64
	createdAt      time.Time

	// mutex serializes changes of clusterMap and refresh.
	mutex   sync.Mutex
	refresh *mapRefresh // the background refresh in progress, or nil
	// certificateEpoch is the last epoch in which the process looked for its renewal. certificateCheck is closed when the
	// check in progress ends, and is nil if there is none.
	certificateEpoch uint64
	certificateCheck chan struct{}
	// hasReply is set once the catalog has answered.
	hasReply atomic.Bool
}

// mapRefresh is one fetch of the map that several callers may wait for.
type mapRefresh struct {
	done chan struct{}
	err  error
}

// NewClient returns a client that sends its requests through transportClient. It does no I/O.
func NewClient(transportClient *transport.Client, credentials *identity.Credentials) *Client {
	return &Client{transport: transportClient, credentials: credentials, voterOffset: rand.IntN(1 << 20), createdAt: time.Now()}
}

// GetCachedMap returns the newest map that the client has fetched, or nil. It never blocks.
func (c *Client) GetCachedMap() *topology.Map { return c.clusterMap.Load() }

// GetMap returns the cached map. It fetches one on first use and after a period without calls. Every
// reply names the current version, and the client fetches a newer map in the background.
func (c *Client) GetMap(ctx context.Context) (*topology.Map, error) {
	if c.GetCachedMap() == nil {
		return c.waitForFirstMap(ctx)
	}
	if time.Since(c.createdAt)-time.Duration(c.mapConfirmedAt.Load()) > maxMapAge {
		select {
		case <-c.startRefresh(0).done:
		case <-time.After(mapRevalidationTimeout):
		case <-ctx.Done():
		}
	}
	return c.GetCachedMap(), nil
}

// PrefetchMap starts to fetch the map if none is cached, so that this overlaps the caller's first request.
func (c *Client) PrefetchMap() {
	if c.GetCachedMap() == nil {
		c.startRefresh(0)
	}
}

func (c *Client) waitForFirstMap(ctx context.Context) (*topology.Map, error) {
	err := newUnreachableError(nil)
	for c.GetCachedMap() == nil {
		refresh := c.startRefresh(0)
		select {
		case <-refresh.done:
			if err = refresh.err; err != nil && !errcode.IsRetryable(err) {
				return nil, err
			}
		case <-ctx.Done():
			return nil, addContextError(ctx, err)
		}
	}
	return c.GetCachedMap(), nil
}

// RefreshMap fetches the map if it has changed, and applies a newer signed configuration.
func (c *Client) RefreshMap(ctx context.Context) (*topology.Map, error) {
	return c.fetchMap(ctx, 0)
}

// FetchMapVersion returns a map whose version is at least version, without I/O if one is cached.
func (c *Client) FetchMapVersion(ctx context.Context, version uint64) (*topology.Map, error) {
	if cached := c.GetCachedMap(); cached != nil && cached.Version >= version {
		return cached, nil
	}
	return c.fetchMap(ctx, version)
}

// FetchMapFrom is RefreshMap in one attempt at one server, which need not be a voter.
func (c *Client) FetchMapFrom(ctx context.Context, server topology.ServerID) (*topology.Map, error) {
	reply, err := MapEndpoint.Call(ctx, c.transport, server, c.newMapRequest())
	if err != nil {
		return nil, err
	}
	if err := c.storeMapReply(reply, 0); err != nil {
		return nil, err
	}
	return c.GetCachedMap(), nil
}

// GetPlacement returns a validated placement. It fails with errcode.ErrStale if the placement has been
// removed; GetSegments then tells where its segments are.
func (c *Client) GetPlacement(ctx context.Context, id topology.PlacementID) (*topology.Placement, error) {
	clusterMap, err := c.GetMap(ctx)
	for err == nil && clusterMap.LastPlacementID < id {
		clusterMap, err = c.fetchMap(ctx, clusterMap.Version+1)
	}
	if err != nil {
		return nil, err
	}
	placement := clusterMap.FindPlacement(id)
	if placement == nil {
		return nil, errcode.New(errcode.Stale, "placement %d is not in map %d", id, clusterMap.Version)
	}
	if err := placement.Validate(c.credentials.GetConfig()); err != nil {
		return nil, err
	}
	return placement, nil
}

func (c *Client) fetchMap(ctx context.Context, minimumVersion uint64) (*topology.Map, error) {
	call := newCall(c, MapEndpoint, c.newMapRequest(), toAnyServer)
	call.checkReply = func(reply *Reply[MapResponse]) error { return c.storeMapReply(reply, minimumVersion) }
	if _, err := call.run(ctx); err != nil {
		return nil, err
	}
	return c.GetCachedMap(), nil
}

func (c *Client) newMapRequest() *MapRequest {
	return &MapRequest{KnownVersion: c.getMapVersion(), KnownConfigSerial: c.credentials.GetConfig().Serial}
}

func (c *Client) getMapVersion() uint64 {
	if cached := c.GetCachedMap(); cached != nil {
		return cached.Version
	}
	return 0
}

// storeMapReply keeps what is newer in reply. It fails unless a map of minimumVersion is then cached.
func (c *Client) storeMapReply(reply *Reply[MapResponse], minimumVersion uint64) error {
	if reply.Value == nil {
		return errcode.New(errcode.Unavailable, "the server has no map yet")
	}
	if signed := reply.Value.SignedConfig; signed != nil {
		if err := c.credentials.ApplySignedConfig(signed); err != nil && errcode.GetCode(err) != errcode.Stale {
			return errcode.New(errcode.Unavailable, "apply the signed configuration: %v", err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fetched := reply.Value.Map; fetched != nil && fetched.Version > c.getMapVersion() {
		c.clusterMap.Store(fetched)
	}
	if expected := max(minimumVersion, 1); c.getMapVersion() < expected {
		return errcode.New(errcode.Unavailable, "the server has map %d; expected at least %d", reply.MapVersion, expected)
	}
	c.confirmMap()
	c.startCertificateCheckLocked(c.GetCachedMap().CertificateEpoch)
	return nil
}

func (c *Client) confirmMap() { c.mapConfirmedAt.Store(int64(time.Since(c.createdAt))) }

// observeMapVersion handles the map version in a reply.
func (c *Client) observeMapVersion(version uint64) {
	if c.GetCachedMap() == nil {
		c.hasReply.Store(true)
	}
	switch cachedVersion := c.getMapVersion(); {
	case version > cachedVersion:
		c.startRefresh(0)
	case version == cachedVersion:
		c.confirmMap()
	}
}

// startRefresh returns the background refresh, and starts one if none is in progress.
func (c *Client) startRefresh(minimumVersion uint64) *mapRefresh {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refresh != nil {
		return c.refresh
	}
	refresh := &mapRefresh{done: make(chan struct{})}
	c.refresh = refresh
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), backgroundRefreshTimeout)
		defer cancel()
		_, refresh.err = c.fetchMap(ctx, minimumVersion)
		c.mutex.Lock()
		c.refresh = nil
		c.mutex.Unlock()
		close(refresh.done)
	}()
	return refresh
}
