package catalog_test

import (
	"testing"
	"time"

	"github.com/tinmoor/coset/internal/clustertest"
)

// stopInSequence stops one server after another, g04 last.
func stopInSequence(cluster *clustertest.Cluster) {
	for _, server := range cluster.GetConfig().ListServers() {
		cluster.Stop(server.String())
		time.Sleep(time.Second)
	}
}

func TestCatalogSurvivesTheLossOfTheGroupThatStoppedLast(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		stopInSequence(cluster)
		cluster.Wipe("g04")
		cluster.Start("g00", "g01", "g02", "g03")
		requireKey(t, cluster, "old")
	})
}
