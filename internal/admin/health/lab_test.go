package health_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

func TestLabCheckMeasuresLinkAndNamesBlockedZone(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Grants: "genomes:write",
			Link: memnet.Link{BitsPerSecond: 80e6, Delay: 10 * time.Millisecond}})
		report, err := health.CheckLab(t.Context(), lab.OpenSession(), time.Minute)
		require.NoError(t, err)
		require.Empty(t, report.Findings)
		require.InEpsilon(t, 10e6, report.UploadBytesPerSecond, 0.1)
		require.InEpsilon(t, 10e6, report.DownloadBytesPerSecond, 0.1)
		require.Len(t, report.Zones, 5)
		for _, zone := range report.Zones {
			require.Equal(t, 15, zone.ReachableCount)
			require.InDelta(t, 0.021, zone.RoundTripSeconds, 0.002)
		}

		cluster.Kill("g04s03")
		cluster.DropTraffic([]string{lab.Name}, []string{"g02"})
		time.Sleep(5 * time.Second)
		report, err = health.CheckLab(t.Context(), lab.OpenSession(), time.Minute)
		require.NoError(t, err)
		require.Zero(t, report.Zones[2].ReachableCount)
		require.Equal(t, 14, report.Zones[4].ReachableCount)
		require.Len(t, report.Findings, 1, "a server that the cluster lists as down is not the lab's problem")
		require.Contains(t, report.Findings[0].Problem, "15 servers of zone 2")
		require.Contains(t, report.Findings[0].Action, "allow TCP connections")
	})
}
