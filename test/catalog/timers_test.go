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
