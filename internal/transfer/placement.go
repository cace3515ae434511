package transfer

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// Before a write settles for a lower dimension, it takes up to recheckTimeout to learn whether
	// servers have returned. A client does so at most once per recheckInterval.
	recheckTimeout  = 200 * time.Millisecond
	recheckInterval = 500 * time.Millisecond
	// maxPendingBytes is the backlog above which a server gets no share of a new segment.
	maxPendingBytes = 64 << 20
)

// target is where and how a segment is written.
type target struct {
	config     *topology.Config
	clusterMap *topology.Map
	placement  topology.PlacementID
	servers    []topology.ServerID
	dimension  int
	// recipients are the shares to send. They include servers that are believed down but would fail at
	// once, since a share that arrives after all saves a repair.
	recipients mrlrc.ShareSet
}

// selectTarget returns a random placement among those that can carry the highest dimension.
func (e *Engine) selectTarget(ctx context.Context) (target, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, e.Timeout, ErrTimeout)
	defer cancel()
	clusterMap, err := e.Catalog.GetMap(ctx)
	if err != nil {
		return target{}, err
	}
	best, err := e.findBestTarget(clusterMap)
	if err == nil && best.dimension == best.config.Dimension {
		return best, nil
	}
	now := wait.GetMonotonicTime()
	if last := e.mapRefreshTime.Load(); last != 0 && now-time.Duration(last) < recheckInterval {
		return best, err
	}
	defer func() { e.mapRefreshTime.Store(int64(wait.GetMonotonicTime())) }()
	return e.findBestTarget(e.recheckServers(ctx))
}

// recheckServers refreshes the map, and dials the servers that it shows as up but that were unreachable.
func (e *Engine) recheckServers(ctx context.Context) *topology.Map {
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	// After a failure, the cached map is the best knowledge.
	_, _ = e.Catalog.RefreshMap(ctx)
	clusterMap := e.Catalog.GetCachedMap()
	for _, server := range e.Credentials.GetConfig().ListServers() {
		if clusterMap.GetServer(server).Up && e.Transport.GetLoad(server).IsDown {
			_ = e.Transport.Connect(ctx, server, transport.Interactive)
		}
	}
	return clusterMap
}

func (e *Engine) findBestTarget(clusterMap *topology.Map) (target, error) {
	config, now := e.Credentials.GetConfig(), wait.GetMonotonicTime()
	var best target
	isSpaceTheCause, mostUsable := false, 0
	for _, position := range rand.Perm(len(clusterMap.Placements)) {
		placement := &clusterMap.Placements[position]
		if placement.Successor != 0 || placement.Validate(config) != nil {
			continue
		}
		candidate := target{config: config, clusterMap: clusterMap, placement: placement.ID, servers: placement.ListServers(config)}
		var usable, full mrlrc.ShareSet
		for index, server := range candidate.servers {
			load, status := e.getLoad(server), clusterMap.GetServer(server)
			if load.Silence > frozenSilence || load.PendingBytes > maxPendingBytes {
				continue
			}
			candidate.recipients.Add(index)
			if status.Up && status.Full {
				full.Add(index)
			} else if status.Up && !load.IsDown && !e.health.writePenalties.has(server, now) {
				usable.Add(index)
			}
		}
		candidate.dimension = config.SelectDimension(usable)
		if candidate.dimension == config.Dimension {
			return candidate, nil
		}
		if candidate.dimension > best.dimension {
			best = candidate
		}
		mostUsable = max(mostUsable, usable.Count())
		isSpaceTheCause = isSpaceTheCause || config.SelectDimension(usable.Union(full)) != 0
	}
	switch {
	case best.dimension != 0:
		return best, nil
	case isSpaceTheCause:
		return best, errcode.New(errcode.NoSpace, "too many servers are full; delete objects or add a group")
	}
	return best, errcode.New(errcode.Unavailable,
		"too few servers accept shares for a write that survives the loss of a group plus %d servers: at most %d of a placement's %d",
		topology.ExtraLossCount, mostUsable, config.CountShares())
}
