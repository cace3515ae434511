package maintenance

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

func TestSegmentThatDiesDuringSweepIsNoLostCommit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		afterDeath := &script{state: catalog.ShareUnknown, deadLog: []catalog.Statement{{ID: shareID, State: catalog.ShareDead}}}
		f.stop()
		f.Catalog = &placementlessCatalog{f}
		f.script.Store(&script{state: catalog.ShareUnknown, whileInTransit: func() { f.script.Store(afterDeath) }})
		f.restartCollector()
		_, _ = f.ListProtectedBuckets(BarrierID{})
		time.Sleep(time.Minute)
		buckets, err := f.ListProtectedBuckets(BarrierID{})
		require.NoError(f, err)
		require.Empty(f, buckets)
		require.False(f, f.isStored(shareID))
	})
}

// placementlessCatalog omits the placement from each statement, as the catalog does for a segment without a record.
type placementlessCatalog struct{ Catalog }

func (c *placementlessCatalog) ClassifyShares(ctx context.Context, group topology.GroupID, shares []catalog.ShareReference) ([]catalog.Statement, error) {
	statements, err := c.Catalog.ClassifyShares(ctx, group, shares)
	for index := range statements {
		statements[index].Placement = 0
	}
	return statements, err
}
