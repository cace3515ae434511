package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
)

func TestNewClusterHasFormat6(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		require.True(t, cluster.Session.Catalog.GetCachedMap().HasFormat6())
	})
}

func TestFormat5RemainsUntilTheUpgradeEnds(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{ConfigureCluster: clustertest.UsePreviousFormat}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Kill(cluster.WaitForLeader().String())
		time.Sleep(10 * time.Second)
		clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
		require.NoError(t, err)
		require.ErrorContains(t, clusterMap.RequireFormat6("a test"), "a test needs catalog format 6; end the upgrade first")
		cluster.EndUpgrade()
		require.NoError(t, cluster.Session.Catalog.GetCachedMap().RequireFormat6("a test"))
	})
}
