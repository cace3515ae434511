package renewal

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

func (f *fixture) copyObject(from, to string, isMove bool) {
	source, err := f.client.OpenVersion(f.t.Context(), clustertest.Bucket, from, coset.LookupOptions{})
	require.NoError(f.t, err)
	defer source.Close()
	_, err = f.client.Copy(f.t.Context(), source, clustertest.Bucket, to, coset.CopyOptions{Move: isMove, ShareOnly: true})
	require.NoError(f.t, err)
	if f.objects[to] = f.objects[from]; isMove {
		delete(f.objects, from)
	}
}

// A copy shares the segments of its source, whichever generation they have.
func TestCopiesAndMovesOutlastRenewals(t *testing.T) {
	skipUnlessLong(t)
	runBothKinds(t, clustertest.Options{}, func(f *fixture) {
		f.copyObject("extent", "copy-before", false)
		f.renewAll()
		f.copyObject("small0", "moved-after", true)
		f.renewUntil(commitStep)
		f.copyObject("extent", "moved-during", true)
		f.copyObject("small1", "copy-during", false)
		f.setTap(nil)
		for _, key := range []string{"small1", "moved-during"} {
			require.NoError(f.t, f.client.Delete(f.t.Context(), clustertest.Bucket, key))
			delete(f.objects, key)
		}
		time.Sleep(2 * f.config.Timing.Retention)
		f.requireCleanRound()
		f.Wipe("g03")
		f.Start("g03")
		f.WaitUntilHealthy()
		f.requireToleranceOfLosses("g04", "g00s02", "g01s03")

		current := f.readShares()
		_, err := f.client.Purge(f.t.Context(), clustertest.Bucket, "", coset.PurgeOptions{Recursive: true})
		require.NoError(f.t, err)
		require.Zero(f.t, f.countCopies(current, f.config.ListServers()...))
	})
}

// The primary dies with an undecided child, and returns after the spare has taken part in a further round.
func TestSpareAndReturningPrimaryGetTheDecidedGeneration(t *testing.T) {
	skipUnlessLong(t)
	// The small code's groups have too few servers to sign a takeover.
	runBothKinds(t, clustertest.Options{SpareCount: 1, ConfigureCluster: func(*topology.Config) {}}, func(f *fixture) {
		primary, spare := topology.ServerID{Group: 2, Slot: 1}, topology.NewSpareID(2, 0)
		waitForHolder := func(holder topology.ServerID) {
			f.WaitUntil(waitTimeout, holder.String()+" has the slot", func() bool { return f.fetchMap().GetHolder(primary) == holder })
			f.WaitUntilHealthy()
			f.requireCleanScrub()
			f.requireToleranceOfLosses("g04", "g02s02", "g01s03")
			f.WaitUntilHealthy()
		}
		old := f.readShares()
		f.renewUntil(acceptStep)
		f.setTap(nil)
		f.CutPower(primary.String())
		waitForHolder(spare)
		f.renewAll()
		for _, id := range f.ids {
			verified, unverified := listGenerations(f.GetServer(spare).Store, id)
			require.Len(f.t, slices.Concat(verified, unverified), 1)
			require.Greater(f.t, verified[0].Number, f.fetchMap().RenewalRound)
		}

		f.Launch(primary.String())
		waitForHolder(primary)
		time.Sleep(4 * time.Minute)
		f.requireOneGeneration()
		require.Zero(f.t, f.countCopies(old, f.config.ListServers()...))
		f.requireCleanRound()
	})
}

func TestScheduledRenewalRunsBeforeTheUpgradeHasEnded(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	t.Parallel()
	options := clustertest.Options{Timing: topology.Timing{RenewalInterval: time.Minute}, ConfigureCluster: func(config *topology.Config) {
		repairtest.SelectSmallCode(config)
		clustertest.UsePreviousFormat(config)
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{Cluster: cluster, t: t, config: cluster.GetConfig(), client: clienttest.Open(t, cluster, coset.Options{})}
		f.objects = clienttest.PutObjects(t, f.client, "small", 3, 3000)
		f.putParts("parts", 2, 50_000)
		f.WaitUntilHealthy()
		old := f.readShares()
		f.WaitUntil(waitTimeout, "the schedule has started a round", func() bool { return f.fetchMap().RenewalRound != 0 })
		f.waitForRound()
		f.requireOneGeneration()
		require.Zero(t, f.countCopies(old, f.config.ListServers()...))
		f.requireToleranceOfLosses("g04", "g00s02", "g01s03")
	})
}
