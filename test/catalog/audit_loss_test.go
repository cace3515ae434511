package catalog_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// countReadRecordsAfter looks a key up, calls stopVoters, restarts them, and counts the audit records of that lookup.
func countReadRecordsAfter(t *testing.T, cluster *clustertest.Cluster, stopVoters func()) int {
	name := fmt.Sprint("reader-", time.Now().Unix())
	_, err := cluster.NewLab(clustertest.LabOptions{Name: name}).OpenSession().Catalog.Lookup(t.Context(), clustertest.Bucket, "key")
	require.NoError(t, err)
	stopVoters()
	cluster.Start("all")
	time.Sleep(10 * time.Second)
	page, err := cluster.Session.Catalog.ListAuditRecords(t.Context(), catalog.AuditQuery{Caller: name})
	require.NoError(t, err)
	return len(page.Records)
}

func TestKilledVoterKeepsItsReadRecords(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		require.NotZero(t, countReadRecordsAfter(t, cluster, func() { cluster.Kill(voters...) }))
		listReads := func() []catalog.AuditRecord {
			page, err := cluster.Session.Catalog.ListAuditRecords(t.Context(), catalog.AuditQuery{Action: catalog.AuditRead})
			require.NoError(t, err)
			return page.Records
		}
		committed := listReads()
		cluster.Kill(voters...)
		cluster.Start("all")
		time.Sleep(3 * time.Second)
		require.Equal(t, committed, listReads())
	})
}

func TestKnownBugPowerLossLosesNewestReadRecords(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		count := countReadRecordsAfter(t, cluster, func() { cluster.CutPowerAndDropWrites(voters...) })
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotZero(t, count) })
	})
}
