package maintenance

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// scriptedCatalog answers every classification with statement, after it has called whileInTransit.
type scriptedCatalog struct {
	statement      catalog.Statement
	err            error
	deadLog        []catalog.Statement
	whileInTransit func()
}

func (c *scriptedCatalog) ListDeadSegments(context.Context, topology.GroupID, uint64) (*catalog.DeadLogPage, error) {
	return &catalog.DeadLogPage{Statements: c.deadLog}, nil
}

func (c *scriptedCatalog) ClassifyShares(context.Context, topology.GroupID, []catalog.ShareReference) ([]catalog.Statement, error) {
	c.whileInTransit()
	return []catalog.Statement{c.statement}, c.err
}

func (c *scriptedCatalog) GetCachedMap() *topology.Map {
	return &topology.Map{Placements: []topology.Placement{{ID: 7, Groups: []topology.GroupID{5, 1, 2, 3, 4}}}}
}

func (c *scriptedCatalog) AbandonSegments(context.Context, catalog.AbandonRequest) error {
	return errors.ErrUnsupported
}

var descriptor = segment.Descriptor{Writer: "lab", Bucket: "genomes", Dimension: 54}

// openStoreWithShare returns a new store that holds a share of descriptor.
func openStoreWithShare(t *testing.T, fs vfs.FS, directory string) *store.Store {
	shares, err := store.Open(store.Options{FS: fs, Directory: directory, Logger: slog.New(slog.DiscardHandler),
		VerifyBlocks: func(segment.ID, int, int64, []byte) error { return nil }})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, shares.Close()) })
	_, err = shares.Write(descriptor, store.FromClient, 0, make([]byte, segment.KeyBlockSize), segment.KeyBlockSize)
	require.NoError(t, err)
	return shares
}

func TestCollectorDeletesOnlyOnACurrentStatement(t *testing.T) {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(6)).NewServerCredentials(topology.ServerID{})
	id, logger := descriptor.ComputeID(), slog.New(slog.DiscardHandler)
	movedAway := catalog.Statement{ID: id, State: catalog.ShareMovedAway, Placement: 7}
	var verified, unverified shareapi.ProbeResponse
	verified.AddShare(0, false)
	unverified.AddShare(0, true)
	for name, example := range map[string]struct {
		catalog         scriptedCatalog
		probedPlacement topology.PlacementID
		successor       shareapi.ProbeResponse
		isDeleted       bool
	}{
		"live":                  {catalog: scriptedCatalog{statement: catalog.Statement{ID: id, State: catalog.ShareLive}}},
		"unknown":               {catalog: scriptedCatalog{statement: catalog.Statement{ID: id, State: catalog.ShareUnknown}}},
		"no answer":             {catalog: scriptedCatalog{statement: movedAway, err: errors.New("no quorum")}},
		"dead":                  {catalog: scriptedCatalog{statement: catalog.Statement{ID: id, State: catalog.ShareDead}}, isDeleted: true},
		"moved away":            {catalog: scriptedCatalog{statement: movedAway}, probedPlacement: 6, successor: verified, isDeleted: true},
		"moved back in transit": {catalog: scriptedCatalog{statement: movedAway}, probedPlacement: 8, successor: verified},
		"successor missing":     {catalog: scriptedCatalog{statement: movedAway}},
		"successor unverified":  {catalog: scriptedCatalog{statement: movedAway}, successor: unverified},
	} {
		t.Run(name, func(t *testing.T) {
			shares := openStoreWithShare(t, vfs.NewMem(), "/data/shares")
			collector := NewCollector(credentials, shares, &example.catalog,
				func(_ context.Context, server topology.ServerID, _ *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
					require.Equal(t, topology.ServerID{Group: 5}, server)
					return &example.successor, nil
				}, logger)
			example.catalog.whileInTransit = func() { collector.ClaimShares(example.probedPlacement, []segment.ID{id}) }
			// The dead log's entry may be arbitrarily old, so it only makes the collector ask.
			example.catalog.deadLog = []catalog.Statement{movedAway}

			_, err := collector.applyDeadLogPage(t.Context(), 0)
			require.Equal(t, example.catalog.err, err)
			_, isStored := shares.Stat(id)
			require.Equal(t, example.isDeleted, !isStored)
		})
	}
}

func TestProbeDoesNotWaitForTheDeletionOfDeadShares(t *testing.T) {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	synctest.Test(t, func(t *testing.T) {
		device, ids := memdisk.New(), []segment.ID{descriptor.ComputeID()}
		shares := openStoreWithShare(t, device.GetFS(), "/data/shares")
		scripted := &scriptedCatalog{statement: catalog.Statement{ID: ids[0], State: catalog.ShareDead}, whileInTransit: func() {}}
		collector := NewCollector(credentials, shares, scripted, nil, slog.New(slog.DiscardHandler))
		device.SetFault(memdisk.Fault{Operations: memdisk.Syncs, Delay: time.Minute})
		start, done := time.Now(), make(chan error)
		go func() {
			_, err := collector.collectShares(t.Context(), ids)
			done <- err
		}()
		synctest.Wait()
		collector.ClaimShares(1, ids)
		require.Zero(t, time.Since(start))
		require.NoError(t, <-done)
		require.Equal(t, time.Minute, time.Since(start))
	})
}
