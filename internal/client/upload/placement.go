package upload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A write accepts a lower dimension only from a map that was confirmed within maxReducingMapAge.
	maxReducingMapAge = 500 * time.Millisecond
	// A server with a backlog above maxPendingBytes or maxPendingCallCount gets no share of a new segment.
	maxPendingBytes     = 64 << 20
	maxPendingCallCount = 8192
)

// target is where and how a segment is written.
type target struct {
	config     *topology.Config
	clusterMap *topology.Map
	placement  topology.PlacementID
	servers    []topology.ServerID
	dimension  int
	// usable holds the servers that the map and this client both expect to accept a share. recipients also holds those
	// that only one of the two believes down, since a share that arrives after all saves a repair.
	usable, recipients mrlrc.ShareSet
	// needsAvoidedServers is set if the write rule depends on servers that have a penalty.
	needsAvoidedServers bool
	// sendSignal, if set, is closed when the writes that share this target send their shares; see writeGroups.
	sendSignal chan struct{}
}

// selectTarget returns a placement with the highest dimension that the cluster's map allows. What this client can reach
// selects among such placements, and can raise the dimension but never lowers it: the segment would keep it for life.
// seed, such as that of the key, decides among equally good ones.
func (u *Uploader) selectTarget(ctx context.Context, seed uint64) (target, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, u.Timeout, transfer.ErrTimeout)
	defer cancel()
	clusterMap, err := u.catalog.GetMap(ctx)
	if err != nil {
		return target{}, err
	}
	if best, err := u.findPreferredTarget(clusterMap, seed); err == nil && best.dimension == best.config.Dimension {
		return best, nil
	}
	select {
	case result := <-u.startMapRefresh():
		err = result.Err
	case <-ctx.Done():
		err = errcode.New(errcode.Unavailable, "the catalog did not confirm the map: %w", context.Cause(ctx))
	}
	if err != nil {
		return target{}, err
	}
	// A newer map may make a write possible, but only confirmedMap can lower its dimension.
	if best, err := u.findPreferredTarget(u.catalog.GetCachedMap(), seed); err != nil || best.dimension == best.config.Dimension {
		return best, err
	}
	return u.findPreferredTarget(u.confirmedMap.Load(), seed)
}

// startMapRefresh confirms or replaces the cached map unless that has just happened. Concurrent callers share one request.
func (u *Uploader) startMapRefresh() <-chan singleflight.Result {
	return u.mapRefresh.DoChan("", func() (any, error) {
		if wait.GetMonotonicTime()-time.Duration(u.mapRefreshTime.Load()) < maxReducingMapAge {
			return nil, nil
		}
		ctx, cancel := context.WithTimeoutCause(context.Background(), u.Timeout/2, transfer.ErrTimeout)
		defer cancel()
		clusterMap, err := u.catalog.RefreshMap(ctx)
		if err != nil {
			return nil, err
		}
		if best, err := u.findBestTarget(clusterMap); err == nil && best.dimension < best.config.Dimension {
			clusterMap = u.correctMap(ctx, clusterMap)
		}
		u.confirmedMap.Store(clusterMap)
		u.mapRefreshTime.Store(int64(wait.GetMonotonicTime()))
		return nil, nil
	})
}

// findBestTarget is findPreferredTarget with a random seed.
func (u *Uploader) findBestTarget(clusterMap *topology.Map) (target, error) {
	return u.findPreferredTarget(clusterMap, rand.Uint64())
}

// findPreferredTarget is selectTarget for a given map, without I/O.
func (u *Uploader) findPreferredTarget(clusterMap *topology.Map, seed uint64) (target, error) {
	config := u.credentials.GetConfig()
	var best target
	var bestListed mrlrc.ShareSet
	bestScore := 0
	for _, position := range topology.RankPlacements(clusterMap.Placements, seed) {
		placement := &clusterMap.Placements[position]
		if placement.Validate(config) != nil {
			continue
		}
		candidate := target{config: config, clusterMap: clusterMap, placement: placement.ID, servers: placement.ListServers(config)}
		listed, _ := clusterMap.ClassifyServers(candidate.servers)
		if candidate.dimension = config.SelectDimension(listed); candidate.dimension < max(best.dimension, 1) {
			continue
		}
		score := u.scoreTarget(&candidate, listed)
		if score == perfectScore && candidate.dimension == config.Dimension {
			return candidate, nil
		}
		if candidate.dimension > best.dimension || score > bestScore {
			best, bestListed, bestScore = candidate, listed, score
		}
	}
	switch {
	case bestScore > unreachableScore:
		return best, nil
	case best.dimension != 0:
		return best, newUnreachableError(config, best.servers, bestListed.Subtract(best.usable))
	}
	return best, clusterMap.CheckWritable(config)
}

// The results of scoreTarget.
const (
	unreachableScore = iota + 1
	avoidedScore
	perfectScore
)

// scoreTarget completes candidate with what this client knows about its servers.
func (u *Uploader) scoreTarget(candidate *target, listed mrlrc.ShareSet) int {
	now, frozenDelay := wait.GetMonotonicTime(), transfer.FrozenTimeout+u.Window.GetEstimate().GetLateDelay()
	var avoided mrlrc.ShareSet
	for index, server := range candidate.servers {
		load := u.GetLoad(server, listed.Has(index))
		if load.IsDown && !listed.Has(index) {
			continue
		}
		if load.UnresponsiveDuration > frozenDelay || load.PendingBytes > maxPendingBytes || load.PendingCallCount > maxPendingCallCount {
			continue
		}
		if candidate.recipients.Add(index); listed.Has(index) && !load.IsDown {
			candidate.usable.Add(index)
		}
		if u.Health.IsAvoided(server, transfer.WriteOperation, now) {
			avoided.Add(index)
		}
	}
	if candidate.config.SatisfiesWriteRule(candidate.usable.Subtract(avoided), candidate.dimension) {
		return perfectScore
	}
	if candidate.needsAvoidedServers = true; candidate.config.SatisfiesWriteRule(candidate.usable, candidate.dimension) {
		return avoidedScore
	}
	return unreachableScore
}

// newUnreachableError names the servers at the share indexes missing, zone by zone.
func newUnreachableError(config *topology.Config, servers []topology.ServerID, missing mrlrc.ShareSet) error {
	var zones []string
	for zone := range config.Shape.ZoneCount {
		if indexes := missing.Intersect(config.Shape.GetZoneShares(zone)).ListIndexes(); len(indexes) > 0 {
			address, _ := config.GetAddress(servers[indexes[0]])
			zones = append(zones, fmt.Sprintf("%d in zone %d, such as %s at %s", len(indexes), zone, servers[indexes[0]], address))
		}
	}
	return errcode.New(errcode.Unavailable,
		"this machine gets no answer from servers that the write needs and the cluster lists as up (%s)",
		strings.Join(zones, "; "))
}
