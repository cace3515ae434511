package catalog_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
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

func TestPowerLossKeepsTheNewestReadRecords(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		count := countReadRecordsAfter(t, cluster, func() { cluster.CutPowerAndDropWrites(voters...) })
		assert.Equal(t, 1, count)
	})
}

func countReadRecords(t *testing.T, cluster *clustertest.Cluster, lab *clustertest.Lab) int {
	page, err := cluster.Session.Catalog.ListAuditRecords(t.Context(), catalog.AuditQuery{Caller: lab.Name})
	require.NoError(t, err)
	return len(page.Records)
}

func TestEachLookupHasOneRecordAfterTheLossOfFourVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		// Each session prefers another voter.
		const sessionCount = 24
		lab := cluster.NewLab(clustertest.LabOptions{Name: "reader"})
		for range sessionCount {
			_, err := lab.OpenSession().Catalog.Lookup(t.Context(), clustertest.Bucket, "key")
			require.NoError(t, err)
		}
		cluster.Kill(voters[:4]...)
		time.Sleep(10 * time.Second)
		require.Equal(t, sessionCount, countReadRecords(t, cluster, lab))
	})
}

func TestReplacedVoterCommitsItsRecordsWhenItReturns(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		time.Sleep(2 * time.Second) // Every voter serves by then.
		lab, voter := cluster.NewLab(clustertest.LabOptions{Name: "reader"}), findFollower(t, cluster)
		reply, err := catalog.ListEndpoint.Call(t.Context(), lab.OpenSession().Transport, voter, &catalog.ListRequest{Bucket: clustertest.Bucket})
		require.NoError(t, err)
		require.NotNil(t, reply.Value)
		cluster.Kill(voter.String())
		cluster.WaitUntil(30*time.Second, "the voter is replaced", func() bool { return !slices.Contains(fetchStatus(t, cluster).Map.Voters, voter) })
		require.Zero(t, countReadRecords(t, cluster, lab))
		cluster.Start(voter.String())
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, countReadRecords(t, cluster, lab))
	})
}

func TestConcurrentLookupsShareTheSyncsOfTheSpool(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		const lookupCount, syncTime = 500, 10 * time.Millisecond
		lab := cluster.NewLab(clustertest.LabOptions{Name: "reader"})
		client := lab.OpenSession().Catalog
		lookUp := func() {
			_, err := client.Lookup(t.Context(), clustertest.Bucket, "key")
			assert.NoError(t, err)
		}
		time.Sleep(2 * time.Second) // Every voter serves by then.
		lookUp()
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: "audit-spool", Delay: syncTime}, voters...)
		var lookups sync.WaitGroup
		for range lookupCount {
			time.Sleep(time.Second / 2660)
			lookups.Go(func() {
				startTime := time.Now()
				lookUp()
				// A lookup waits for the sync in progress and for its own, and the transport holds it for up to 10 ms. The round trip takes 1 ms.
				assert.LessOrEqual(t, time.Since(startTime), 2*syncTime+11*time.Millisecond)
			})
		}
		lookups.Wait()
		time.Sleep(5 * time.Second)
		require.Equal(t, 1+lookupCount, countReadRecords(t, cluster, lab))
	})
}
