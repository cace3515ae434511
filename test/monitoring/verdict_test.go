package monitoring

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestVerdictIsCriticalExactlyWhileWritesAreRefused(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{Timeout: 2 * time.Second})
		requireLevel := func(expected health.Level, cause string) {
			t.Helper()
			time.Sleep(10 * time.Second)
			report := cluster.FetchReport()
			require.Equal(t, expected, report.GetVerdict().Level)
			require.Contains(t, report.GetVerdict().Cause, cause)
			require.Equal(t, expected == health.Healthy, report.Healthy)
			_, err := client.Put(t.Context(), clustertest.Bucket, "key", bytes.NewReader(make([]byte, 1000)), coset.PutOptions{})
			require.Equal(t, expected == health.Critical, err != nil, "the write ended with %v", err)
		}
		requireLevel(health.Healthy, "")
		cluster.SetFreeBytes(1<<20, "g00", "g01", "g02")
		requireLevel(health.Critical, "writes are refused: too many servers are full")
		cluster.SetFreeBytes(1<<40, "g00", "g01", "g02")
		requireLevel(health.Healthy, "")
		cluster.Kill("g01")
		requireLevel(health.Degraded, "15 of 75 servers are down")
		cluster.Kill("g02s05", "g02s06", "g03s05", "g03s06")
		requireLevel(health.Critical, "writes are refused: too few servers accept shares")
	})
}

func TestVerdictIsCriticalFromTheLossOfTwoZones(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 2, 5000)
		cluster.WaitUntilHealthy()
		leaderZone := int(cluster.WaitForLeader().Group)
		cluster.Kill(fmt.Sprint("z", (leaderZone+1)%5), fmt.Sprint("z", (leaderZone+2)%5))
		require.Contains(t, cluster.FetchReport().GetVerdict().Cause, "the safety margin is unknown")
		for range 40 {
			require.Equal(t, health.Critical, cluster.FetchReport().GetVerdict().Level)
			time.Sleep(200 * time.Millisecond)
		}
		require.Equal(t, "some files are unreadable", cluster.FetchReport().GetVerdict().Cause)
	})
}

func TestCutOffCallerIsNotAdvisedToRecover(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		caller := cluster.NewLab(clustertest.LabOptions{Name: "on-call", Grants: "operate"})
		connection := caller.OpenSession()
		requireCutOff := func(isCatalogLost bool) {
			t.Helper()
			time.Sleep(10 * time.Second)
			for range 5 {
				report, err := health.FetchReport(t.Context(), connection)
				require.NoError(t, err)
				require.Equal(t, isCatalogLost, report.IsCallerCutOff)
				require.Contains(t, report.GetVerdict().Cause, "cannot be reached from here")
				findings := fmt.Sprint(health.Diagnose(report, connection.Credentials, time.Now()))
				require.NotRegexp(t, "recover-catalog|restore|replace the servers|quorum", findings)
			}
		}
		leader := cluster.WaitForLeader()
		otherZone := fmt.Sprint("z", (int(leader.Group)+1)%5)
		cluster.DropTraffic([]string{otherZone}, []string{"on-call"})
		requireCutOff(false)
		cluster.Heal()
		cluster.DropTraffic([]string{leader.String()}, []string{"on-call"})
		requireCutOff(true)
		cluster.Partition(otherZone, "on-call")
		requireCutOff(true)
	})
}
