package health_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

const reservedBytes = 10_000_000

func runWithReserve(t *testing.T, test func(t *testing.T, cluster *clustertest.Cluster)) {
	t.Parallel()
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.ReservedSpace = reservedBytes
	}}
	clustertest.Run(t, options, test)
}

func TestStatusIsCriticalWhileOrdinaryFilesDoNotFit(t *testing.T) {
	runWithReserve(t, func(t *testing.T, cluster *clustertest.Cluster) {
		for _, group := range []string{"g01", "g02"} {
			cluster.SetFreeBytes(reservedBytes+150_000, clustertest.FormatTargets(cluster.ResolveTargets(group)[:12]...)...)
		}
		time.Sleep(3 * time.Second)
		_, err := clienttest.Open(t, cluster, coset.Options{}).Put(t.Context(), clustertest.Bucket, "key", bytes.NewReader(make([]byte, 10_000_000)), coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrNoSpace)
		time.Sleep(15 * time.Second)
		verdict := cluster.FetchReport().GetVerdict()
		require.Equal(t, health.Critical, verdict.Level)
		require.Contains(t, verdict.Cause, "only small files fit")
		cluster.SetFreeBytes(1e9, "g01", "g02")
		cluster.WaitUntil(time.Minute, "the status is healthy", func() bool { return cluster.FetchReport().Healthy })
	})
}

func TestStatusNamesFullDisksAndTheSizeThatFits(t *testing.T) {
	runWithReserve(t, func(t *testing.T, cluster *clustertest.Cluster) {
		fetchReport := func(availableBytes int64, target string) *health.Report {
			cluster.SetFreeBytes(reservedBytes+availableBytes, target)
			time.Sleep(15 * time.Second)
			return cluster.FetchReport()
		}
		verdict := fetchReport(-1, "g01").GetVerdict()
		require.Equal(t, health.Degraded, verdict.Level)
		require.Contains(t, verdict.Cause, "15 disks are full or nearly full: g01s00, g01s01")

		report := fetchReport(10_000_000, clustertest.AllServers)
		require.Equal(t, health.Degraded, report.GetVerdict().Level)
		require.Regexp(t, "files of up to about 4[0-2][0-9] MB still fit", report.GetVerdict().Cause)
		require.InEpsilon(t, 75*10_000_000, report.FreeBytes, 0.02)
		clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", make([]byte, 1000))

		report = fetchReport(-1, clustertest.AllServers)
		require.Equal(t, health.Critical, report.GetVerdict().Level)
		require.Zero(t, report.FreeBytes)
		for server := range report.AllServers() {
			require.True(t, server.IsNearlyFull, "%s", server.ID)
		}
	})
}

func TestFullFileSystemsAreNotCalledALostQuorum(t *testing.T) {
	runWithReserve(t, func(t *testing.T, cluster *clustertest.Cluster) {
		// Other programs also take the space that the catalog frees from its reserve.
		for range 120 {
			cluster.SetFreeBytes(0, clustertest.AllServers)
			time.Sleep(500 * time.Millisecond)
		}
		report := cluster.FetchReport()
		require.Contains(t, report.GetVerdict().Cause, "the catalog has stopped, because its disks are full")
		require.Contains(t, report.AdviseOnQuorum(), "free space")
		cluster.SetFreeBytes(1e9, clustertest.AllServers)
		cluster.WaitUntil(2*time.Minute, "the status is healthy", func() bool { return cluster.FetchReport().Healthy })
	})
}
