package maintenance

import (
	"context"
	"encoding/binary"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// recordingCatalog has closed the epochs below 5, and says that every share but movedID is live.
type recordingCatalog struct {
	scriptedCatalog
	asked   map[segment.ID]bool
	movedID segment.ID
}

func (c *recordingCatalog) GetCachedMap() *topology.Map { return &topology.Map{FirstOpenEpoch: 5} }

func (c *recordingCatalog) ClassifyShares(_ context.Context, _ topology.GroupID, shares []catalog.ShareReference) (
	statements []catalog.Statement, err error) {
	for _, share := range shares {
		c.asked[share.ID] = true
		statement := catalog.Statement{ID: share.ID, State: catalog.ShareLive}
		if share.ID == c.movedID {
			statement.State = catalog.ShareMovedAway
		}
		statements = append(statements, statement)
	}
	return statements, nil
}

func writeShares(t *testing.T, shares *store.Store, count int, uploadEpoch uint64) {
	writes := make([]store.WholeShare, count)
	for index := range writes {
		written := descriptor
		written.UploadEpoch = uploadEpoch
		binary.LittleEndian.PutUint64(written.Nonce[:], uint64(index))
		writes[index] = store.WholeShare{Descriptor: &written, Data: make([]byte, segment.KeyBlockSize)}
	}
	shares.WriteWholeShares(writes)
	require.True(t, writes[0].IsStored)
}

func TestSweepYieldsToASlowCatalog(t *testing.T) {
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	synctest.Test(t, func(t *testing.T) {
		slow := &scriptedCatalog{whileInTransit: func() { time.Sleep(500 * time.Millisecond) }}
		collector := NewCollector(credentials, openStoreWithShare(t, vfs.NewMem(), "/data/shares"), slow, nil, slog.New(slog.DiscardHandler))
		startTime := time.Now()
		_, err := collector.sweepShares(t.Context(), sweepState{}, 1)
		require.NoError(t, err)
		require.Equal(t, 5500*time.Millisecond, time.Since(startTime))
	})
}

func TestSweepClassifiesNewSharesAndAQuotaOfOldOnes(t *testing.T) {
	const oldCount, newCount, quota = 1 << 16, 100, 30_000
	credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewServerCredentials(topology.ServerID{})
	synctest.Test(t, func(t *testing.T) {
		shares, recorder := openStoreWithShare(t, vfs.NewMem(), "/data/shares"), new(recordingCatalog)
		writeShares(t, shares, oldCount-1, 1)
		writeShares(t, shares, newCount, 5)
		require.NoError(t, shares.Checkpoint())
		collector, state := NewCollector(credentials, shares, recorder, nil, slog.New(slog.DiscardHandler)), sweepState{}
		runSweep := func() (askedCount int) {
			var err error
			recorder.asked = map[segment.ID]bool{}
			state, err = collector.sweepShares(t.Context(), state, quota)
			require.NoError(t, err)
			return len(recorder.asked)
		}
		require.Equal(t, oldCount+newCount, runSweep(), "first sweep")
		for _, expectedCount := range []int{quota, quota, oldCount - 2*quota, quota} {
			require.Equal(t, expectedCount+newCount, runSweep())
		}
		collector.trimCount.Add(1)
		require.Equal(t, oldCount+newCount, runSweep(), "after a gap in the dead log")

		// Only memory holds a moved-away share that waits for its successor, so a restart must find it by a sweep.
		recorder.deadLog = []catalog.Statement{{ID: descriptor.ComputeID(), State: catalog.ShareMovedAway}}
		recorder.movedID = descriptor.ComputeID()
		_, err := collector.applyDeadLogPage(t.Context(), 0)
		require.NoError(t, err)
		for range 2 {
			require.Equal(t, oldCount+newCount, runSweep(), "with a retained share")
		}
	})
}
