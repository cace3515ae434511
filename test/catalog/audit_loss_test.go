package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

func TestKnownBugCrashLosesNewestReadRecords(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		reader := cluster.NewLab(clustertest.LabOptions{Name: "reader"}).OpenSession()
		_, err := reader.Catalog.Lookup(t.Context(), clustertest.Bucket, "key")
		require.NoError(t, err)
		cluster.Kill(voters...)
		cluster.Start("all")
		time.Sleep(10 * time.Second)
		page, err := cluster.Session.Catalog.ListAuditRecords(t.Context(), catalog.AuditQuery{})
		require.NoError(t, err)
		require.NotEmpty(t, page.Records)
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, "reader", page.Records[len(page.Records)-1].Caller) })
	})
}
