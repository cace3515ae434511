// Package disks tests how a cluster handles failed, slow and full disks and abandoned writes, and what it reports then.
package disks

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

const sharePath = "/" + config.ShareDirectoryName

func formatFindings(cluster *clustertest.Cluster) string {
	return fmt.Sprint(health.Diagnose(cluster.FetchReport(), cluster.Session.Credentials, time.Now()))
}

func isUpInMap(t *testing.T, cluster *clustertest.Cluster, target string) bool {
	clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
	require.NoError(t, err)
	return clusterMap.GetServer(cluster.ResolveTargets(target)[0]).Up
}

func TestFaultyDiskCountsAsLostAndReturns(t *testing.T) {
	for name, example := range map[string]struct {
		fault   memdisk.Fault
		finding string
	}{
		"failed":        {memdisk.Fault{Err: syscall.EIO}, "disk failed: g01s00"},
		"read-only":     {memdisk.Fault{Operations: memdisk.Writes, Err: syscall.EROFS}, "disk failed: g01s00"},
		"no permission": {memdisk.Fault{Err: syscall.EACCES}, "disk failed: g01s00"},
		"blocked sync":  {memdisk.Fault{Operations: memdisk.Syncs, IsBlocked: true}, "slow disk or process: g01s00"},
		"slow":          {memdisk.Fault{Delay: 300 * time.Millisecond}, "slow disk or process: g01s00"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
				client := clienttest.Open(t, cluster, coset.Options{})
				before := clienttest.PutObjects(t, client, "before", 3, 50_000)
				example.fault.PathContains = sharePath
				cluster.SetDiskFault(example.fault, "g01s00")
				time.Sleep(14 * time.Second)
				require.False(t, isUpInMap(t, cluster, "g01s00"))
				require.True(t, cluster.GetServer(cluster.ResolveTargets("g01s01")[0]).Monitor.GetView().IsCoordinator)
				require.False(t, cluster.GetServer(cluster.ResolveTargets("g01s00")[0]).Monitor.GetView().IsCoordinator)
				require.Contains(t, formatFindings(cluster), example.finding)
				report := cluster.FetchReport()
				require.False(t, report.Healthy)
				require.Equal(t, 17, report.FileSurvivableLosses)
				during := clienttest.PutObjects(t, client, "during", 3, 50_000)

				cluster.SetDiskFault(memdisk.Fault{}, "g01s00")
				cluster.WaitUntilHealthy()
				require.Equal(t, "[]", formatFindings(cluster), "no share was dropped")
				cluster.Kill("g00", "g01s03", "g01s04")
				clienttest.RequireObjects(t, client, before)
				clienttest.RequireObjects(t, client, during)
			})
		})
	}
}

func TestDisksAreSlowOnlyRelativeToOthers(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: sharePath, Delay: time.Second}, clustertest.AllServers)
		for round := range 10 {
			clienttest.PutObjects(t, client, fmt.Sprint(round), 1, 5000)
			time.Sleep(2 * time.Second)
			require.NotContains(t, formatFindings(cluster), "g0")
		}
		cluster.SetDiskFault(memdisk.Fault{}, "g00", "g01", "g02", "g03")
		time.Sleep(25 * time.Second)
		require.Contains(t, formatFindings(cluster), "slow disk or process: g04s00")
		require.False(t, isUpInMap(t, cluster, "g04s00"))
		require.True(t, isUpInMap(t, cluster, "g04s07"), "a second exclusion in the group would lower k")
		clienttest.PutObjects(t, client, "last", 1, 5000)
		require.Zero(t, cluster.FetchReport().ReducedDimensionSegmentCount)
	})
}

// A write needs several disk operations in a row, so it times out long before a single one does.
func TestWritesSucceedBesideAGroupOfVerySlowDisks(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{Timeout: 10 * time.Second})
		cluster.SetDiskFault(memdisk.Fault{Delay: 4500 * time.Millisecond}, "g00")
		time.Sleep(40 * time.Second)
		objects := clienttest.PutObjects(t, client, "key", 3, 5000)
		require.False(t, isUpInMap(t, cluster, "g00s07"))

		cluster.SetDiskFault(memdisk.Fault{}, "g00")
		cluster.WaitUntilHealthy()
		clienttest.RequireObjects(t, client, objects)
	})
}

func TestFullClusterServesReadsAndDeletesAndRecovers(t *testing.T) {
	t.Parallel()
	const reservedBytes = 64 << 20
	options := clustertest.Options{
		Timing: topology.Timing{Retention: 2 * time.Second},
		ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
			settings.ReservedSpace = reservedBytes
		},
	}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		kept := clienttest.PutObjects(t, client, "kept", 2, 100_000)
		deleted := clienttest.PutObjects(t, client, "deleted", 30, 4_000_000)
		cluster.Wipe("g02s07")
		cluster.SetFreeBytes(reservedBytes+1<<20, "g02s07")
		cluster.Start("g02s07")
		time.Sleep(20 * time.Second)
		require.InDelta(t, reservedBytes+1<<19, cluster.FetchReport().Groups[2].Servers[7].FreeBytes, 1<<19, "repair stops at the reserve")

		cluster.SetFreeBytes(reservedBytes-1, "g00", "g01", "g03", "g04")
		time.Sleep(3 * time.Second)
		_, err := client.Put(t.Context(), clustertest.Bucket, "refused", bytes.NewReader(make([]byte, 1000)), coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrNoSpace)
		require.Contains(t, formatFindings(cluster), "disk full")
		clienttest.RequireObjects(t, client, kept)
		for key := range deleted {
			require.NoError(t, client.Delete(t.Context(), clustertest.Bucket, key))
		}
		time.Sleep(10 * time.Second)
		require.NotContains(t, formatFindings(cluster), "disk full")
		clienttest.PutObjects(t, client, "later", 1, 100_000)
		cluster.WaitUntilHealthy()
	})
}

func TestGroupRestartsWithoutAFreeByte(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{Timing: topology.Timing{Retention: 2 * time.Second}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		kept := clienttest.PutObjects(t, client, "kept", 2, 100_000)
		deleted := clienttest.PutObjects(t, client, "deleted", 2, 100_000)
		cluster.WaitUntilHealthy()
		cluster.Kill("g01")
		cluster.SetFreeBytes(0, "g01")
		cluster.Start("g01")
		time.Sleep(5 * time.Second)
		for key := range deleted {
			require.NoError(t, client.Delete(t.Context(), clustertest.Bucket, key))
		}
		time.Sleep(20 * time.Second)
		for _, id := range cluster.ResolveTargets("g01") {
			require.EqualValues(t, len(kept), cluster.GetServer(id).Store.GetUsage().ShareCount, "server %s", id)
		}
		cluster.Kill("g00")
		clienttest.RequireObjects(t, client, kept)
	})
}
