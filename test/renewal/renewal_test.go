package renewal

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestRenewalErasesOldSharesAndKeepsFiles(t *testing.T) {
	runBothKinds(t, clustertest.Options{}, func(f *fixture) {
		t, servers := f.t, f.config.ListServers()
		before, err := f.client.Stat(t.Context(), clustertest.Bucket, "extent")
		require.NoError(t, err)
		for _, f.request = range []keyrenewal.RoundRequest{keysOnly, f.request, keysOnly, f.request} {
			old := f.readShares()
			require.Equal(t, len(f.ids)*len(servers), f.countCopies(old, servers...))
			reader, err := clienttest.Open(t, f.Cluster, coset.Options{}).Get(t.Context(), clustertest.Bucket, "extent")
			require.NoError(t, err)
			f.renewAll()
			f.requireOneGeneration()
			require.Zero(t, f.countCopies(old, servers...))
			data, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Equal(t, f.objects["extent"], data)
			require.NoError(t, reader.Close())
		}
		after, err := f.client.Stat(t.Context(), clustertest.Bucket, "extent")
		require.NoError(t, err)
		require.Equal(t, before, after)
		require.False(t, f.FetchReport().Renewal.KeysRenewedAt.IsZero())

		f.CutPowerAndDropWrites(clustertest.AllServers)
		f.Start(clustertest.AllServers)
		f.requireOneGeneration()
		f.requireToleranceOfLosses("g04", "g00s02", "g01s03")
		f.WaitUntilHealthy()
		f.requireCleanScrub()

		current := f.readShares()
		for key := range f.objects {
			_, err := f.client.Purge(t.Context(), clustertest.Bucket, key, coset.PurgeOptions{})
			require.NoError(t, err)
		}
		require.Zero(t, f.countCopies(current, servers...))
	})
}

// requireCleanScrub requires that a pass of the scrub, and an administrator's check of each file, find every share right.
func (f *fixture) requireCleanScrub() {
	startTime := time.Now()
	require.NoError(f.t, scrub.StartPasses(f.t.Context(), f.Session.Transport, f.fetchMap()))
	f.WaitUntil(waitTimeout, "the scrub has ended", func() bool {
		report := f.FetchReport().Scrub
		return !report.CheckedAt.Before(startTime.Truncate(time.Second)) && report.UnverifiedShareCount == 0
	})
	require.Zero(f.t, f.FetchReport().Scrub.InconsistentSegmentCount)
	for key := range f.objects {
		report, err := filecheck.CheckFile(f.t.Context(), f.Session, clustertest.Bucket, key, time.Minute)
		require.NoError(f.t, err)
		require.True(f.t, report.IsComplete, "%s: %+v", key, report)
	}
}

func TestRepairRebuildsTheDecidedGeneration(t *testing.T) {
	runBothKinds(t, clustertest.Options{}, func(f *fixture) {
		f.renewAll()
		expected := f.readShares()
		// The first is a global repair, and the second a local one, whose key blocks only the scrub verifies.
		for _, target := range []string{"g03", "g01s04"} {
			f.Wipe(target)
			f.Start(target)
			f.WaitUntilHealthy()
			require.Equal(f.t, expected, f.readShares())
			f.requireOneGeneration()
		}
		_, unverified := listGenerations(f.GetServer(topology.ServerID{Group: 1, Slot: 4}).Store, f.ids[0])
		require.Len(f.t, unverified, 1)
		f.requireCleanScrub()
		verified, _ := listGenerations(f.GetServer(topology.ServerID{Group: 1, Slot: 4}).Store, f.ids[0])
		require.Equal(f.t, unverified, verified)
	})
}

func TestServerThatMissedRenewalsGetsWhatItLacks(t *testing.T) {
	skipUnlessLong(t)
	runFixture(t, clustertest.Options{}, keysOnly, func(f *fixture) {
		f.checkAbsentServers()
		f.request = allRows
		f.checkAbsentServers()
	})
}

func (f *fixture) checkAbsentServers() {
	// Reads prefer the low slots.
	absent, old := []string{"g00s02", "g01s02", "g02s02"}, f.readShares()
	f.Stop(absent...)
	f.renewAll()
	f.renewAll()
	require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: true}))
	f.Start(absent...)
	f.requireReadable()
	f.WaitUntil(waitTimeout, "the status counts the stale shares", func() bool { return f.FetchReport().DegradedSegmentCount == int64(len(f.ids)) })

	plans := make(chan repair.Plan, 10_000)
	f.setTap(func(event transport.TapEvent) {
		if event.Method == repair.PrepareEndpoint.Method && !event.IsResponse && !event.IsOutgoing {
			if job, err := repair.PrepareEndpoint.DecodeRequest(event.Header); err == nil {
				plans <- job.Plan
			}
		}
	})
	require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{}))
	f.WaitUntilHealthy()
	f.setTap(nil)
	require.NotEmpty(f.t, plans)
	for len(plans) > 0 {
		require.Equal(f.t, f.request.RenewsRows, (<-plans).DataBytes > 0)
	}
	// The other servers cannot spare these, whose old generation is still beside the rebuilt one.
	f.requireToleranceOfLosses("g04", "g00s03", "g01s03")
	f.WaitUntilHealthy()
	time.Sleep(4 * time.Minute)
	f.requireOneGeneration()
	require.Zero(f.t, f.countCopies(old, f.config.ListServers()...))
}

func TestMovesFollowGenerations(t *testing.T) {
	skipUnlessLong(t)
	runBothKinds(t, clustertest.Options{GroupCount: 6}, func(f *fixture) {
		setState := func(group topology.GroupID, state topology.GroupState) {
			require.NoError(f.t, f.Session.Catalog.SetGroupState(f.t.Context(), group, state))
		}
		waitUntilEmpty := func(servers ...topology.ServerID) {
			for _, source := range servers {
				f.WaitUntil(waitTimeout, source.String()+" has erased its shares", func() bool { return f.GetServer(source).Store.GetUsage().ShareCount == 0 })
				require.Empty(f.t, f.GetServer(source).Store.GetKeyTable().ListIDs())
			}
		}
		// The move begins while a child is stored and undecided.
		f.renewAll()
		f.renewUntil(commitStep)
		setState(0, topology.GroupDraining)
		waitUntilEmpty(f.config.ListGroupServers(0)...)
		f.setTap(nil)
		f.requireCleanRound()

		// This source is down while its successor renews, and so cannot compare a key block.
		absent := topology.ServerID{Group: 5, Slot: 3}
		f.Stop(absent.String())
		setState(0, topology.GroupActive)
		setState(5, topology.GroupDraining)
		waitUntilEmpty(topology.ServerID{Group: 5})
		f.renewAll()
		f.Start(absent.String())
		waitUntilEmpty(f.config.ListGroupServers(5)...)
		f.requireCleanRound()
	})
}

func TestScheduleRenewsAndWaitsForUploads(t *testing.T) {
	skipUnlessLong(t)
	runFixture(t, clustertest.Options{Timing: topology.Timing{RenewalInterval: 2 * time.Minute}}, keysOnly, func(f *fixture) {
		reader, writer := io.Pipe()
		data, done := clienttest.GenerateData("stream", 9<<20), make(chan error, 1)
		go func() {
			_, err := f.client.Put(f.t.Context(), clustertest.Bucket, "stream", reader, coset.PutOptions{})
			done <- err
		}()
		_, err := writer.Write(data[:len(data)-1000])
		require.NoError(f.t, err)
		f.WaitUntil(waitTimeout, "the schedule has renewed the files", func() bool {
			for _, entries := range f.listEntries() {
				return entries[0].Decision.Number != 0
			}
			return false
		})
		_, err = writer.Write(data[len(data)-1000:])
		require.NoError(f.t, err)
		require.NoError(f.t, writer.Close())
		require.NoError(f.t, <-done)
		f.objects["stream"] = data
		f.requireRecovery()
	})
}
