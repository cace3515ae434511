package disks

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestMarginCountsWhatRestartedServersHold(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutObjects(t, client, "key", 5, 5000)
		cluster.WaitUntilHealthy()
		require.Equal(t, 18, cluster.FetchReport().FileSurvivableLosses)
		require.Equal(t, 4, cluster.FetchReport().SurvivableLosses)
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))

		// Each group's own report overlooks the losses of the other.
		cluster.Wipe("g01", "g02s05", "g02s06")
		cluster.Launch("g01", "g02")
		for range 40 {
			if report := cluster.FetchReport(); report.CatalogError == "" {
				require.False(t, report.Healthy)
				require.Equal(t, 1, report.FileSurvivableLosses)
			}
			time.Sleep(200 * time.Millisecond)
		}
		cluster.Wipe("g02s07", "g02s08")
		cluster.Start("g02")
		require.Negative(t, cluster.FetchReport().SurvivableLosses)
		require.Contains(t, formatFindings(cluster), "every server is up")
	})
}

func TestMarginIsNotNegativeWhileReadsWork(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		cluster.Kill("g01", "g02s05", "g02s06", "g02s07", "g02s08")
		time.Sleep(10 * time.Second)
		require.Zero(t, cluster.FetchReport().SurvivableLosses, "an empty cluster")
		cluster.Start("g02")
		objects := clienttest.PutObjects(t, client, "reduced", 2, 5000)
		cluster.Kill("g02s05", "g02s06", "g02s07", "g02s08")
		clienttest.RequireObjects(t, client, objects)
		require.Equal(t, 14, cluster.FetchReport().FileSurvivableLosses)
	})
}

func TestStatusWithoutQuorumListsServersAndVoters(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		stopped := cluster.FetchReport().Voters[:5]
		cluster.Kill(clustertest.FormatTargets(stopped...)...)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		report, err := health.FetchReport(ctx, cluster.Session)
		require.NoError(t, err)
		require.Equal(t, 70, report.ServersUp)
		for _, voter := range stopped {
			require.Contains(t, report.AdviseOnQuorum(), voter.String())
		}
		encoded, err := json.Marshal(report)
		require.NoError(t, err)
		require.Contains(t, string(encoded), `"survivable_losses":null`)
	})
}

func TestRevokedServerIsNotToBeStarted(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		signed := cluster.Identity.RevokePeer(cluster.GetServer(cluster.ResolveTargets("g01s05")[0]).Credentials.GetSelf())
		require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), signed))
		time.Sleep(5 * time.Second)
		findings := formatFindings(cluster)
		require.Contains(t, findings, "after a revocation: g01s05")
		require.NotContains(t, findings, "start")
	})
}

func TestGroupThatIsBeingRebuiltIsNoStall(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{GroupCount: 6, Timing: topology.Timing{GracePeriod: 10 * time.Second}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 20, 5000)
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		cluster.Kill("g05")
		require.Contains(t, formatFindings(cluster), "its placements move after the grace period of 10s")
		time.Sleep(20 * time.Second)
		require.Positive(t, cluster.FetchReport().Repair.MovingPlacementCount)
		require.NotContains(t, formatFindings(cluster), "the group is down")
	})
}
