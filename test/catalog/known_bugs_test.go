package catalog_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// The administrator states that machines are off which are only cut off. Each catalog then accepts the same new bucket.
func TestKnownBugFalseFenceMakesASecondCatalog(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Partition("g04")
		time.Sleep(10 * time.Second)
		lab := cluster.NewLab(clustertest.LabOptions{})
		cluster.Partition("g00", "g01", "g02", "g03", lab.Name)
		startReplacements(t, cluster, cluster.ResolveTargets("g00", "g01", "g02s00"))
		f := &fixture{T: t, Cluster: cluster}
		f.runCommand(0, "admin", "recover-catalog", "--confirm", "--fenced", "g00,g01,g02s00")

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		oldCatalogErr := lab.OpenSession().Catalog.CreateBucket(ctx, "other", false)
		newCatalogErr := cluster.Session.Catalog.CreateBucket(ctx, "other", false)
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, errors.Join(oldCatalogErr, newCatalogErr)) })
	})
}
