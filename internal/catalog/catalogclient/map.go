package catalogclient

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// maxMapAge is how long GetMap trusts a map that no reply has confirmed.
	maxMapAge = 10 * time.Second
	// mapRevalidationTimeout bounds how long GetMap waits before it returns an older map.
	mapRevalidationTimeout = time.Second
	// firstMapSpareCount keeps a new client from waiting for voters of its configuration that have been replaced or are down.
	firstMapSpareCount = 2
)

// mapRefresh is one fetch of the map that several callers may wait for.
type mapRefresh struct {
	done chan struct{}
	err  error
}

// getError returns nil if r is nil or still in progress.
func (r *mapRefresh) getError() error {
	if r == nil {
		return nil
	}
	select {
	case <-r.done:
		return r.err
	default:
		return nil
	}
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

// IsMapOutdated reports whether the cached map is below version, or names other voters than the lineage. The map and the
// lineage record a change of the voters at slightly different times.
func (c *Client) IsMapOutdated(version uint64) bool {
	cached := c.GetCachedMap()
	return cached == nil || cached.Version < version || !slices.Equal(cached.Voters, c.getVoters())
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

// fetchMap returns a map of at least minimumVersion that two voters of the current lineage have confirmed.
func (c *Client) fetchMap(ctx context.Context, minimumVersion uint64) (*topology.Map, error) {
	for {
		catalogID, request := c.getCatalogID(), &catalog.MapRequest{Query: c.lineage.NewQuery()}
		c.mutex.Lock()
		if c.mapCatalogID == catalogID {
			request.KnownVersion = c.getMapVersion()
		}
		c.mutex.Unlock()
		call := newCall(c, catalog.MapEndpoint, request, toAnyServer)
		// The versions of two catalogs do not compare, so the request is repeated.
		callContext, cancel := context.WithCancel(ctx)
		call.checkReply = func(_ topology.ServerID, reply *catalog.Reply[catalog.MapResponse]) error {
			voters := c.getVoters()
			err := c.lineage.ApplyUpdate(&reply.Value.Update)
			if c.getCatalogID() != catalogID {
				cancel()
				return errcode.ErrStale
			} else if !slices.Equal(voters, c.getVoters()) {
				call.candidates = c.listCandidates(toAnyServer)
			}
			if err == nil && reply.Value.IsCached {
				err = errcode.New(errcode.Unavailable, "fewer than %d voters of the catalog serve its map", agreeingVoterCount)
			}
			return err
		}
		err := c.fetchConfirmedMap(callContext, call, catalogID, minimumVersion)
		cancel()
		if c.getCatalogID() == catalogID || ctx.Err() != nil && err != nil {
			if err != nil {
				return nil, err
			}
			return c.GetCachedMap(), nil
		}
	}
}

func (c *Client) fetchConfirmedMap(ctx context.Context, call *call[catalog.MapRequest, catalog.MapResponse], catalogID, minimumVersion uint64) error {
	isLegacy := false
	call.query = &confirmedQuery[catalog.MapResponse]{decide: func(responses []*catalog.MapResponse) *catalog.MapResponse {
		return findAgreedPair(responses, func(a, b *catalog.MapResponse) *catalog.MapResponse {
			if findEqualValue([]*catalog.MapResponse{{Map: a.Map}, {Map: b.Map}}) == nil {
				return nil
			}
			if isLegacy = a.Map != nil && a.Map.Origin == 0; !isLegacy && c.storeMap(a.Map, catalogID, minimumVersion) != nil {
				return nil
			}
			return a
		})
	}}
	if c.GetCachedMap() == nil && !c.credentials.GetSelf().IsServer() {
		call.query.spareCount = firstMapSpareCount
	}
	_, err := call.run(ctx)
	if isLegacy {
		return topology.NewLegacyFormatError("the cluster")
	}
	return err
}

// getCatalogID returns 0 while the client has only a configuration from before the migration of its cluster.
func (c *Client) getCatalogID() uint64 {
	if current := c.lineage.GetState().Current; current != nil {
		return current.CatalogID
	}
	return 0
}

func (c *Client) getMapVersion() uint64 {
	if cached := c.GetCachedMap(); cached != nil {
		return cached.Version
	}
	return 0
}

// storeMap keeps fetched, which may be nil, if it is newer or of another catalog. It fails unless a map of that catalog
// and of minimumVersion is then cached.
func (c *Client) storeMap(fetched *topology.Map, catalogID, minimumVersion uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if fetched != nil && catalogID == c.getCatalogID() && (catalogID != c.mapCatalogID || fetched.Version > c.getMapVersion()) {
		c.transport.SetHolders(fetched.CollectSpareHolders())
		c.clusterMap.Store(fetched)
		c.mapCatalogID = catalogID
	}
	if expected := max(minimumVersion, 1); c.getMapVersion() < expected || c.mapCatalogID != catalogID {
		return errcode.New(errcode.Unavailable, "the voters have no map of at least version %d", expected)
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
	switch {
	case version > 0 && c.IsMapOutdated(version):
		c.startRefresh(0)
	case version == c.getMapVersion():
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
	timeout := backgroundRefreshTimeout
	if c.hasRefreshTimedOut && minimumVersion == 0 { // A search for minimumVersion also times out if there is no such map.
		timeout = extendedRefreshTimeout
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		_, refresh.err = c.fetchMap(ctx, minimumVersion)
		c.mutex.Lock()
		c.refresh, c.hasRefreshTimedOut = nil, ctx.Err() != nil
		c.mutex.Unlock()
		close(refresh.done)
	}()
	return refresh
}

// startLineageSearch asks random servers for a newer lineage, unless it is doing so already. The result is closed when that has ended.
// Voters that have lost power refuse no connection, so a round over them would take seconds.
func (c *Client) startLineageSearch() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lineageSearch != nil {
		return c.lineageSearch
	}
	done := make(chan struct{})
	c.lineageSearch = done
	go func() {
		c.lineage.AskServers(context.Background(), c.transport, c.drawFallbackServers(), agreeingVoterCount)
		c.mutex.Lock()
		c.lineageSearch = nil
		c.mutex.Unlock()
		close(done)
	}()
	return done
}
