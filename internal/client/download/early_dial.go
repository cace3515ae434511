package download

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// maxGuessMissCount is the number of wrong guesses in a row after which a client dials none. Files that were written in a group, or
// before the cluster has grown, are not on the placement of their key.
const maxGuessMissCount = 2

// EarlyDialer connects to the servers of a version during its lookup, which saves a read up to two round trips.
type EarlyDialer struct {
	cluster *session.Session
	// getShares returns the shares that a read requests first.
	getShares func() mrlrc.ShareSet
	missCount atomic.Int64
}

// NewEarlyDialer takes the arguments of NewDownloader.
func NewEarlyDialer(cluster *session.Session, zone int) *EarlyDialer {
	return &EarlyDialer{cluster: cluster, getShares: sync.OnceValue(func() mrlrc.ShareSet {
		config := cluster.Credentials.GetConfig()
		code, err := config.GetCode(config.Dimension)
		if err != nil {
			return mrlrc.ShareSet{}
		}
		return (&fetchPlan{code: code, zone: zone, usesSpares: true}).selectRequests()
	})}
}

// StartDials returns the context for a lookup of key. It dials the placement that the first voter names, before the quorum has
// answered. If no voter is near enough for that to save time, it dials the placement of the key at once.
// observe is that of catalogclient.WithVersionObserver.
func (d *EarlyDialer) StartDials(ctx context.Context, bucket, key string, observe func(*catalog.Version)) context.Context {
	var guess *topology.Placement
	if !d.cluster.Catalog.HasNearbyVoter() {
		if guess = d.cluster.GuessPlacement(bucket, key); d.missCount.Load() < maxGuessMissCount {
			d.cluster.Catalog.DialLookupVoters()
			d.cluster.DialPlacement(guess, d.getShares())
		}
	}
	return catalogclient.WithVersionObserver(ctx, func(record *catalog.Version) {
		observe(record)
		id := record.Head.Placement
		if guess != nil && guess.ID == id {
			d.missCount.Store(0)
		} else if guess != nil {
			d.missCount.Add(1)
		}
		if clusterMap := d.cluster.Catalog.GetCachedMap(); clusterMap != nil {
			d.cluster.DialPlacement(clusterMap.FindPlacement(id), d.getShares())
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if placement, err := d.cluster.Catalog.GetPlacement(ctx, id); err == nil {
				d.cluster.DialPlacement(placement, d.getShares())
			}
		}()
	})
}
