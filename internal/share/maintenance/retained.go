package maintenance

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxRetainedCount limits the shares that are classified again without a sweep.
	maxRetainedCount = 1 << 20
	// maxRetainedDelay is the longest time between two classifications of a retained share.
	maxRetainedDelay = time.Minute
)

// ProbeFunc asks another server which shares it holds.
type ProbeFunc func(context.Context, topology.ServerID, *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error)

// retainedShares holds the shares that have moved away, but whose successors are missing or unverified. Such a share may be
// the only right one of its index, and lets the scrub verify or correct its successor.
type retainedShares struct {
	mutex  sync.Mutex
	ids    map[segment.ID]struct{}
	signal chan struct{}
	// additionCount changes whenever a share is retained. The set itself does not survive a restart.
	additionCount atomic.Uint64
}

func (r *retainedShares) addShares(ids []segment.ID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range ids[:min(len(ids), maxRetainedCount-len(r.ids))] {
		r.ids[id] = struct{}{}
	}
	if len(ids) > 0 {
		r.additionCount.Add(1)
		wait.SendSignal(r.signal)
	}
}

func (r *retainedShares) takeShares() []segment.ID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer clear(r.ids)
	return slices.Collect(maps.Keys(r.ids))
}

// findVerifiedSuccessors returns the segments of the moved-away statements for which the server of this share index at the
// new placement says that it holds a verified share. If it lies, only the share of its own index is lost.
func (c *Collector) findVerifiedSuccessors(ctx context.Context, statements []catalog.Statement) map[segment.ID]bool {
	moved := map[topology.PlacementID][]segment.ID{}
	for _, statement := range statements {
		if statement.State == catalog.ShareMovedAway {
			moved[statement.Placement] = append(moved[statement.Placement], statement.ID)
		}
	}
	config, self, clusterMap := c.credentials.GetConfig(), c.credentials.GetSelf(), c.catalog.GetCachedMap()
	isVerified := map[segment.ID]bool{}
	for id, segments := range moved {
		if clusterMap == nil || clusterMap.FindPlacement(id) == nil || clusterMap.FindPlacement(id).Validate(config) != nil {
			continue
		}
		successor := topology.ServerID{Group: clusterMap.FindPlacement(id).Groups[self.Zone], Slot: self.Server.Slot}
		response, err := c.probeServer(ctx, successor, &shareapi.ProbeRequest{Segments: segments})
		for position, segmentID := range segments {
			isVerified[segmentID] = err == nil && successor != self.Server && response.IsStored(position) && !response.IsUnverified(position)
		}
	}
	return isVerified
}

// runRetainedChecks classifies the retained shares again, at growing intervals, until ctx ends.
func (c *Collector) runRetainedChecks(ctx context.Context) {
	for delay := retryInterval; ; delay = min(2*delay, maxRetainedDelay) {
		select {
		case <-ctx.Done():
			return
		case <-c.retained.signal:
		default:
			delay = retryInterval
			if wait.SleepUntilSignal(ctx, time.Hour, c.retained.signal) != nil {
				return
			}
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
		for ids := range slices.Chunk(c.retained.takeShares(), classifyBatchSize) {
			if _, err := c.collectShares(ctx, ids); err != nil {
				c.retained.addShares(ids)
			}
		}
	}
}
