package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func fetchStatus(t *testing.T, cluster *clustertest.Cluster) *catalog.Status {
	status, err := cluster.Session.Catalog.GetStatus(t.Context())
	require.NoError(t, err)
	return status
}

func TestScrubStartsAlthoughItsCoordinatorsKeepRestarting(t *testing.T) {
	t.Parallel()
	const scrubInterval = 20 * time.Second // This is also the delay of a server's first pass.
	clustertest.Run(t, clustertest.Options{Timing: topology.Timing{ScrubInterval: scrubInterval}}, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", []byte("data"))
		coordinators := []string{"g00s00", "g01s00", "g02s00", "g03s00", "g04s00"}
		for range 3 {
			cluster.Kill(coordinators...)
			cluster.Start(coordinators...)
			time.Sleep(scrubInterval * 3 / 4)
		}
		require.True(t, slices.ContainsFunc(fetchStatus(t, cluster).Groups, func(group catalog.GroupStatus) bool { return len(group.Repair.Scrub.Passes) > 0 }))
	})
}

func hasLeftGroup(clusterMap *topology.Map, group topology.GroupID) bool {
	return !slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.Successor == 0 && placement.HasGroup(group) })
}

func TestGracePeriodSurvivesElectionsAndOutagesOfTheReceiver(t *testing.T) {
	const gracePeriod = 20 * time.Second
	for name, selectServers := range map[string]func(*clustertest.Cluster) []string{
		"leader":   func(cluster *clustertest.Cluster) []string { return []string{cluster.WaitForLeader().String()} },
		"receiver": func(*clustertest.Cluster) []string { return []string{"g05s03", "g05s04"} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := clustertest.Options{GroupCount: 6, Timing: topology.Timing{GracePeriod: gracePeriod}}
			clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
				cluster.Kill("g00")
				for round := range 3 {
					time.Sleep(gracePeriod / 2)
					if round == 0 {
						require.False(t, hasLeftGroup(fetchStatus(t, cluster).Map, 0))
					}
					servers := selectServers(cluster)
					cluster.Kill(servers...)
					time.Sleep(3 * time.Second)
					cluster.Launch(servers...)
				}
				require.True(t, hasLeftGroup(fetchStatus(t, cluster).Map, 0))
			})
		})
	}
}

func TestRebuildDeadlineSurvivesARestartOfAllServers(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 2, 5000)
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		cluster.Kill("g01s03")
		cluster.Wipe("g01s03")
		cluster.Start("g01s03")
		fetchRebuild := func() *catalog.Rebuild {
			time.Sleep(8 * time.Second)
			return fetchStatus(t, cluster).Groups[1].Repair.Rebuild
		}
		expected := fetchRebuild()
		require.Positive(t, expected.TotalBytes)
		cluster.Kill("all")
		cluster.Start("all")
		require.Equal(t, expected, fetchRebuild())
	})
}
