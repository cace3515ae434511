package library

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

func listChanges(t testing.TB, client *coset.Client, bucket, prefix string, after coset.Cursor) coset.ChangePage {
	t.Helper()
	page, err := client.ListChanges(t.Context(), bucket, prefix, after)
	require.NoError(t, err)
	return page
}

func formatChanges(changes []coset.Change) string {
	var texts []string
	for _, change := range changes {
		texts = append(texts, fmt.Sprint(change.Kind, " ", change.Key))
	}
	return strings.Join(texts, ", ")
}

// startWatcher sends every change after cursor to the result, until the returned function is called.
func startWatcher(t testing.TB, client *coset.Client, prefix string, cursor coset.Cursor) (_ <-chan coset.Change, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	changes := make(chan coset.Change, 100)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			page, err := client.AwaitChanges(ctx, bucket, prefix, cursor)
			if ctx.Err() != nil || !assert.NoError(t, err) || !assert.False(t, page.HasGap) {
				return
			}
			for _, change := range page.Changes {
				changes <- change
			}
			cursor = page.Next
		}
	})
	return changes, func() {
		cancel()
		watcher.Wait()
	}
}

func requireNextChange(t testing.TB, changes <-chan coset.Change, expected coset.ObjectInfo, timeout time.Duration) {
	t.Helper()
	select {
	case change := <-changes:
		require.Equal(t, []any{expected.Key, expected.Version, expected.Size}, []any{change.Key, change.Version, change.Size})
	case <-time.After(timeout):
		require.Failf(t, "no change", "the write of %s did not arrive within %s", expected.Key, timeout)
	}
}

func TestChangeLogHasEveryChangeOfCurrentVersions(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, client := t.Context(), openClient(t, cluster, coset.Options{})
		putData(t, client, "a/earlier", nil)
		start := listChanges(t, client, bucket, "", "").Next
		putData(t, client, "a/1", nil)
		_, err := client.Put(ctx, bucket, "a/1", strings.NewReader(""), coset.PutOptions{Conditions: coset.Conditions{IfNoneMatch: true}})
		require.ErrorIs(t, err, coset.ErrPrecondition)
		require.ErrorIs(t, client.Delete(ctx, bucket, "a/absent"), coset.ErrNotFound)
		_, err = client.PutTags(ctx, bucket, "a/1", coset.VersionID{}, coset.Tags{"a": "b"})
		require.NoError(t, err)
		_, _, err = client.Rewrite(ctx, bucket, "a/1", coset.RewriteOptions{})
		require.NoError(t, err)
		require.NoError(t, copyKey(t, client, "a/1", bucket, "b/1", coset.CopyOptions{Move: true}))
		require.NoError(t, client.ConfigureBucket(ctx, bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		first, second := putData(t, client, "a/2", nil), putData(t, client, "a/2", nil)
		_, err = client.DeleteVersions(ctx, bucket, []coset.Deletion{{Key: "a/2", Version: second.Version}, {Key: "a/2"}})
		require.NoError(t, err)
		_, err = client.Undelete(ctx, bucket, "a/2", first.Version, coset.Conditions{})
		require.NoError(t, err)
		_, err = client.Purge(ctx, bucket, "a/2", coset.PurgeOptions{})
		require.NoError(t, err)

		page := listChanges(t, client, bucket, "", start)
		require.Equal(t, "write a/1, tags a/1, rewrite a/1, delete a/1, write b/1, "+
			"write a/2, write a/2, delete a/2, write a/2, delete a/2, write a/2, delete a/2", formatChanges(page.Changes))
		require.Equal(t, page.Changes[5:], listChanges(t, client, bucket, "a/", page.Changes[3].Cursor).Changes)
		require.Equal(t, coset.ChangePage{Changes: []coset.Change{}, Next: page.Next}, listChanges(t, client, bucket, "", page.Next))

		require.NoError(t, client.CreateBucket(ctx, "other", coset.BucketOptions{}))
		cursor := listChanges(t, client, "other", "", "").Next
		require.True(t, listChanges(t, client, bucket, "", cursor).HasGap, "a cursor of another bucket")
		require.NoError(t, client.DeleteBucket(ctx, "other"))
		require.NoError(t, client.CreateBucket(ctx, "other", coset.BucketOptions{}))
		page, err = client.AwaitChanges(ctx, "other", "", cursor)
		require.NoError(t, err)
		require.True(t, page.HasGap, "a cursor of an earlier bucket")
		_, err = client.ListChanges(ctx, bucket, "", start+"x")
		require.ErrorIs(t, err, coset.ErrInvalid)
	})
}

func TestWatchersAddNoLogEntriesAndSurviveLostVoters(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		writer := openClient(t, cluster, coset.Options{})
		var streams []<-chan coset.Change
		for range 8 {
			client := openClient(t, cluster, coset.Options{})
			changes, stop := startWatcher(t, client, "watched/", listChanges(t, client, bucket, "", "").Next)
			defer stop()
			streams = append(streams, changes)
		}
		writeAndAwait := func(key string, timeout time.Duration) {
			putData(t, writer, "ignored/"+key, nil)
			info := putData(t, writer, "watched/"+key, []byte(key))
			for _, changes := range streams {
				requireNextChange(t, changes, info, timeout)
			}
		}
		time.Sleep(time.Second)
		for index := range 10 {
			writeAndAwait(fmt.Sprint(index), 100*time.Millisecond)
		}
		time.Sleep(25 * time.Second)
		writeAndAwait("after an idle poll", 100*time.Millisecond)
		// Each watcher has a record for its first cursor, and one for its polls, which each of its 3 voters writes at most once.
		page, err := cluster.Session.Catalog.ListAuditRecords(t.Context(), catalog.AuditQuery{Action: catalog.AuditList})
		require.NoError(t, err)
		require.GreaterOrEqual(t, len(page.Records), 2*len(streams))
		require.LessOrEqual(t, len(page.Records), 4*len(streams))

		// The voters of this group go silent, the leader among them.
		cluster.Partition(cluster.WaitForLeader().Group.String())
		for index := range 3 {
			writeAndAwait(fmt.Sprint("partitioned ", index), time.Second)
		}
		cluster.Heal()
		writeAndAwait("healed", time.Second)
		for _, changes := range streams {
			require.Empty(t, changes)
		}
	})
}

// The watches are twice as many as the request memory of their voters holds.
func TestWatchesBeyondTheMemoryOfTheVotersAreOnlyDelayed(t *testing.T) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	t.Parallel()
	const memoryLimit, clientCount, watchCount = 16 << 20, 12, 3000
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.MemoryLimit = memoryLimit
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		writer := openClient(t, cluster, coset.Options{})
		cursor := listChanges(t, writer, bucket, "", "").Next
		var streams []<-chan coset.Change
		for range clientCount {
			client := openClient(t, cluster, coset.Options{})
			for range watchCount / clientCount {
				changes, stop := startWatcher(t, client, "watched/", cursor)
				defer stop()
				streams = append(streams, changes)
				time.Sleep(time.Millisecond)
			}
		}
		for _, voter := range cluster.GetConfig().InitialVoters {
			require.Less(t, cluster.GetServer(voter).TransportServer.GetStats().RequestMemory, int64(memoryLimit/2))
		}
		require.True(t, cluster.FetchReport().Healthy)
		info := putData(t, writer, "watched/key", []byte("data"))
		for _, changes := range streams {
			requireNextChange(t, changes, info, time.Minute)
		}
	})
}

func TestWatchesLeaveMemoryForTheOtherRequestsOfTheirConnection(t *testing.T) {
	t.Parallel()
	// The memory of one connection holds about half of watchCount. maxDelay is the longest pause of a watch without a slot.
	const memoryLimit, watchCount, maxDelay = 16 << 20, 200, 15 * time.Second
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.MemoryLimit = memoryLimit
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		writer := openClient(t, cluster, coset.Options{})
		client := openClient(t, cluster, coset.Options{})
		cursor := listChanges(t, client, bucket, "", "").Next
		var streams []<-chan coset.Change
		for range watchCount {
			changes, stop := startWatcher(t, client, "watched/", cursor)
			defer stop()
			streams = append(streams, changes)
			time.Sleep(10 * time.Millisecond)
		}
		info := putData(t, writer, "watched/key", []byte("data"))
		time.Sleep(maxDelay)
		for _, changes := range streams {
			requireNextChange(t, changes, info, time.Second)
		}
	})
}

// BenchmarkWatchers measures the time from the acknowledgement of a write to its arrival at each watcher, in real time, and the
// leader's traffic. Each watcher is a client of its own. The writes are 200 ms apart.
func BenchmarkWatchers(b *testing.B) {
	for _, watcherCount := range []int{1, 1000} {
		b.Run(fmt.Sprint(watcherCount), func(b *testing.B) {
			cluster := clustertest.Start(b, clustertest.Options{})
			writer, streams := openClient(b, cluster, coset.Options{}), make([]<-chan coset.Change, watcherCount)
			for index := range streams {
				client := openClient(b, cluster, coset.Options{})
				changes, stop := startWatcher(b, client, "", listChanges(b, client, bucket, "", "").Next)
				defer stop()
				streams[index] = changes
			}
			countLeaderBytes := func() float64 {
				sentCount, receivedCount := cluster.GetHost(cluster.WaitForLeader()).CountBytes()
				return float64(sentCount + receivedCount)
			}
			time.Sleep(2 * time.Second)
			var latencies []time.Duration
			startBytes := countLeaderBytes()
			for b.Loop() {
				info, acknowledgedAt := putData(b, writer, "key", nil), time.Now()
				for _, changes := range streams {
					requireNextChange(b, changes, info, time.Minute)
				}
				latencies = append(latencies, time.Since(acknowledgedAt))
				time.Sleep(200*time.Millisecond - time.Since(acknowledgedAt))
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms-to-last-watcher")
			b.ReportMetric(slices.Max(latencies).Seconds()*1000, "max-ms-to-last-watcher")
			b.ReportMetric((countLeaderBytes()-startBytes)/float64(b.N), "leader-bytes/write")
		})
	}
}
