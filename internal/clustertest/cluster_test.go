package clustertest_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

func TestObjectsSurvivePowerLossAndWipe(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 4, 100_000)
		cluster.CutPower(clustertest.AllServers)
		cluster.Wipe("g01", "g02s03")
		cluster.Start(clustertest.AllServers)
		cluster.WaitUntilHealthy()
		cluster.Stop("g00", "g03s00", "g03s01")
		clienttest.RequireObjects(t, client, objects)
	})
}

func TestPlacementsMoveAfterProductionGracePeriod(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 90 servers for 16 virtual minutes")
	}
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 8, 5000)
		cluster.Kill("g05")
		time.Sleep(14 * time.Minute)
		require.Positive(t, cluster.FetchReport().Groups[5].PlacementCount)
		time.Sleep(2 * time.Minute)
		require.Zero(t, cluster.FetchReport().Groups[5].PlacementCount)
		cluster.Kill("g01")
		clienttest.RequireObjects(t, client, objects)
	})
}

func TestLabLinkLimitsTransfer(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{BitsPerSecond: 100e6, Delay: 10 * time.Millisecond}})
		client, startTime := clienttest.OpenOnLab(t, lab, coset.Options{}), time.Now()
		clienttest.PutObjects(t, client, "key", 1, 2_000_000)
		require.Greater(t, time.Since(startTime), 250*time.Millisecond, "2 MB are 3.3 MB of shares")
		cluster.Partition(lab.Name)
		_, err := clienttest.ReadData(t.Context(), client, "key0")
		require.ErrorIs(t, err, coset.ErrUnavailable)
	})
}

func TestServerThatCannotStartIsRestarted(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{RestartDelay: 2 * time.Second}, func(t *testing.T, cluster *clustertest.Cluster) {
		id := cluster.ResolveTargets("g02s03")[0]
		cluster.Stop("g02s03")
		cluster.SetDiskFault(memdisk.Fault{Err: syscall.EIO}, "g02s03")
		cluster.Launch("g02s03")
		time.Sleep(5 * time.Second)
		require.Nil(t, cluster.GetServer(id))
		require.ErrorIs(t, cluster.GetFailure(id), syscall.EIO)
		cluster.SetDiskFault(memdisk.Fault{}, "g02s03")
		cluster.WaitUntil(3*time.Second, "the server runs", func() bool { return cluster.GetServer(id) != nil })
	})
}
