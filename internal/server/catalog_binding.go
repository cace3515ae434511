package server

import (
	"context"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// bindingCheckInterval is shorter than the time for which a disk counts as failed.
const bindingCheckInterval = time.Second

// catalogBinding ties a store to the catalog under which its shares were written. Any other would have them erased.
type catalogBinding struct {
	store   *store.Store
	catalog *catalogclient.Client
	// hadUnboundShares means that the store had shares and no catalog at the start.
	hadUnboundShares bool
	// ready is closed once the first map has been checked.
	ready chan struct{}

	// mutex serializes checkCatalog.
	mutex wait.Mutex
	// wasEmpty is the state at the last check, because a share of the next catalog can arrive before its map is checked.
	wasEmpty bool
}

func hasShares(shares *store.Store) bool {
	usage := shares.GetUsage()
	return usage.ShareCount+usage.QuarantinedCount > 0
}

func newCatalogBinding(shares *store.Store, client *catalogclient.Client) *catalogBinding {
	origins, isEmpty := shares.ListCatalogOrigins(), !hasShares(shares)
	// No catalog has the sum of several origins.
	var required topology.CatalogOrigin
	for _, origin := range origins {
		required += origin
	}
	client.RequireOrigin(required)
	return &catalogBinding{
		store: shares, catalog: client, hadUnboundShares: len(origins) == 0 && !isEmpty, wasEmpty: isEmpty, ready: make(chan struct{}),
	}
}

// mayHoldForeignShares is false once the upgrade has ended, because the administrator has then signed that catalog's lineage.
// A catalog that began in format 4 cannot own the shares of an unbound store.
func (b *catalogBinding) mayHoldForeignShares() bool {
	origin := b.catalog.GetRequiredOrigin()
	return origin == 0 || b.hadUnboundShares && !origin.PredatesFormat4()
}

// runChecks starts once hasMap is closed, and returns when ctx ends.
func (b *catalogBinding) runChecks(ctx context.Context, hasMap <-chan struct{}) {
	select {
	case <-hasMap:
	case <-ctx.Done():
		return
	}
	b.checkCatalog()
	close(b.ready)
	for wait.Sleep(ctx, bindingCheckInterval) == nil {
		b.checkCatalog()
	}
}

// checkCatalog binds the store to the catalog of the cached map, or makes the disk count as failed.
func (b *catalogBinding) checkCatalog() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasEmpty := b.wasEmpty
	b.wasEmpty = !hasShares(b.store)
	clusterMap := b.catalog.GetCachedMap()
	if clusterMap == nil {
		return
	}
	for _, origin := range b.store.ListCatalogOrigins() {
		if err := clusterMap.CheckOrigin(origin); err != nil && !wasEmpty && !b.isRestoredWithoutOrigin(clusterMap.Origin) {
			b.store.GetMonitor().RecordFailure(fmt.Errorf("the disk is intact, but %w; "+
				"restore the right catalog, or erase the data directory if its shares are not needed", err))
			return
		}
	}
	b.catalog.RequireOrigin(clusterMap.Origin)
	_ = b.store.BindCatalog(clusterMap.Origin) // The monitor has seen a failure, and the next check repeats it.
}

// isRestoredWithoutOrigin reports whether an administrator may have restored or recovered the catalog to a state from before its origin.
func (b *catalogBinding) isRestoredWithoutOrigin(running topology.CatalogOrigin) bool {
	current := b.catalog.GetLineage().GetState().Current
	return running.PredatesFormat4() && current != nil && current.CatalogID != topology.InitialCatalogID
}
