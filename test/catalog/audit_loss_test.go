package catalog_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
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
		var personCount atomic.Int64
		lookUp := func() {
			// With its own person, no lookup is a repetition.
			_, err := client.Lookup(catalog.WithPerson(t.Context(), fmt.Sprint("person", personCount.Add(1))), clustertest.Bucket, "key")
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

func TestOnlyARepeatedLookupWaitsForNoSync(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		const syncTime = 50 * time.Millisecond
		time.Sleep(2 * time.Second) // Every voter serves by then.
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: "audit-spool", Delay: syncTime}, voters...)
		lab := cluster.NewLab(clustertest.LabOptions{Name: "reader"})
		client, otherClient := lab.OpenSession().Catalog, cluster.NewLab(clustertest.LabOptions{}).OpenSession().Catalog
		waitsForSync := func(client *catalogclient.Client) bool {
			defer time.Sleep(time.Second)
			// The voters commit at multiples of 250 ms, which also ends the wait.
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + time.Millisecond)))
			startTime := time.Now()
			_, err := client.Lookup(t.Context(), clustertest.Bucket, "key")
			require.NoError(t, err)
			return time.Since(startTime) >= syncTime
		}
		assert.True(t, waitsForSync(client), "the first lookup")
		assert.False(t, waitsForSync(client), "a repetition")
		assert.True(t, waitsForSync(otherClient), "another lab")
		putKey(t, cluster, "new")
		assert.True(t, waitsForSync(client), "another version")
		time.Sleep(time.Minute)
		assert.True(t, waitsForSync(client), "a minute later")
		_, err := client.Lookup(t.Context(), clustertest.Bucket, "key")
		require.NoError(t, err)
		cluster.Kill(voters[:4]...)
		time.Sleep(10 * time.Second)
		require.Equal(t, 5, countReadRecords(t, cluster, lab), "repetitions are recorded too")
	})
}

func TestQueriesWithReadIndexHaveTheirRecordsOnAQuorum(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		time.Sleep(2 * time.Second) // Every voter serves by then.
		version, err := cluster.Session.Catalog.Lookup(t.Context(), clustertest.Bucket, "key")
		require.NoError(t, err)
		lab := cluster.NewLab(clustertest.LabOptions{Name: "reader"})
		// Only this voter is asked, and it loses its disk.
		voter, connections := findFollower(t, cluster), lab.OpenSession().Transport
		listing, err := catalog.ListEndpoint.CallWithBody(t.Context(), connections, voter, &catalog.ListRequest{Bucket: clustertest.Bucket}, []byte("call number1"))
		require.NoError(t, err)
		require.NotNil(t, listing.Value)
		request := &catalog.LookupRequest{Bucket: clustertest.Bucket, Key: "key", Version: &version.ID}
		lookup, err := catalog.LookupEndpoint.CallWithBody(t.Context(), connections, voter, request, []byte("call number2"))
		require.NoError(t, err)
		require.NotNil(t, lookup.Value)
		cluster.CutPowerAndDropWrites(voters...)
		cluster.Wipe(voter.String())
		for _, other := range voters[:3] {
			cluster.Wipe(other)
		}
		cluster.Start("all")
		time.Sleep(15 * time.Second)
		require.Equal(t, 2, countReadRecords(t, cluster, lab))
	})
}

func TestKnownBugPowerLossLosesTheRecordOfARepeatedRead(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		time.Sleep(2 * time.Second) // Every voter serves by then.
		lab := cluster.NewLab(clustertest.LabOptions{Name: "reader"})
		client := lab.OpenSession().Catalog
		var repeatedAt catalog.Timestamp
		for range 2 {
			// The voters commit at multiples of 250 ms.
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(2*time.Second + 100*time.Millisecond)))
			repeatedAt = catalog.NewTimestamp(time.Now())
			_, err := client.Lookup(t.Context(), clustertest.Bucket, "key")
			require.NoError(t, err)
		}
		cluster.CutPowerAndDropWrites(voters...)
		cluster.Start("all")
		time.Sleep(10 * time.Second)
		page, err := cluster.Session.Catalog.ListAuditRecords(t.Context(), catalog.AuditQuery{Caller: lab.Name})
		require.NoError(t, err)
		require.NotEmpty(t, page.Records, "the first lookup has no record")
		knownbug.ExpectFailure(t, func(t assert.TestingT) {
			assert.True(t, slices.ContainsFunc(page.Records, func(record catalog.AuditRecord) bool { return record.Time >= repeatedAt }), "the repetition has no record")
		})
	})
}
