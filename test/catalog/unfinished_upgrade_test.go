package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/topology"
)

func TestKnownBugUncommittedShareBlocksPurgeAfterUpgrade(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{
		Timing:           topology.Timing{Retention: time.Second},
		ConfigureCluster: func(config *topology.Config) { config.CatalogFormat = 0 },
	}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{t, cluster, clienttest.OpenOnLab(t, cluster.Administrator, coset.Options{Timeout: 5 * time.Second}), map[string][]byte{}}
		f.putObjects("patient")
		f.writeUnregisteredShare("g01s01")
		f.Stop("g01s01")
		f.Start("g01s01")
		require.NoError(t, f.Session.Catalog.ApplyConfig(t.Context(), f.Identity.UpdateConfig(func(config *topology.Config) {
			config.CatalogFormat = topology.LatestCatalogFormat
		})))
		time.Sleep(5 * time.Second)
		_, err := f.client.Purge(t.Context(), bucket, "patient", coset.PurgeOptions{})
		if err != nil {
			require.ErrorContains(t, err, "upload epoch closes")
		}
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}
