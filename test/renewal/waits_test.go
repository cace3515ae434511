package renewal

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/topology"
)

func TestFullServerErasesTheSharesThatARenewalHasReplaced(t *testing.T) {
	runFixture(t, clustertest.Options{}, allRows, func(f *fixture) {
		// One server takes part in the round's erasures, and the other misses them.
		running, returning := topology.ServerID{Group: 1, Slot: 2}, topology.ServerID{Group: 2, Slot: 2}
		old := f.readShares()
		f.SetFreeBytes(100_000, running.String(), returning.String())
		f.WaitUntil(waitTimeout, "the server is full", func() bool { return f.FetchReport().FindServer(running).Full })
		f.Stop(returning.String())
		f.renewAll()
		f.Start(returning.String())
		f.WaitUntil(time.Minute, "the old shares are erased", func() bool { return f.countCopies(old, running, returning) == 0 })
		f.requireReadable()
	})
}

// rebuildFromRankK loses a group and 2 servers of another. No check of the rebuilt shares tolerates 2 liars.
func (f *fixture) rebuildFromRankK() {
	lost := []string{"g02", "g01s01", "g01s02"}
	f.Wipe(lost...)
	f.Start(lost...)
	f.WaitUntilHealthy()
	require.NotZero(f.t, f.FetchReport().Scrub.UnverifiedShareCount)
}

func withDefaultScrubInterval(groupCount int) clustertest.Options {
	return clustertest.Options{GroupCount: groupCount, Timing: topology.Timing{ScrubInterval: 14 * 24 * time.Hour}}
}

func TestRenewalAfterThePromisedLossWaitsForNoScrubInterval(t *testing.T) {
	runFixture(t, withDefaultScrubInterval(5), keysOnly, func(f *fixture) {
		f.rebuildFromRankK()
		f.renewAll()
		f.requireReadable()
	})
}

func TestDrainAfterThePromisedLossWaitsForNoScrubInterval(t *testing.T) {
	runFixture(t, withDefaultScrubInterval(6), keysOnly, func(f *fixture) {
		f.rebuildFromRankK()
		var group topology.GroupID
		if f.GetServer(topology.ServerID{Group: group}).Store.GetUsage().ShareCount == 0 {
			group = 5
		}
		operator := &fleet.Operator{Session: f.Session, Timeout: time.Minute, Output: io.Discard, Progress: io.Discard}
		require.NoError(f.t, operator.BeginDrain(f.t.Context(), group))
		require.NoError(f.t, operator.WaitForDrain(f.t.Context(), group))
		f.requireReadable()
	})
}

func TestRenewalSkipsOnlyTheSegmentWithAFinding(t *testing.T) {
	runFixture(t, clustertest.Options{}, allRows, func(f *fixture) {
		repairtest.PlantWrongShare(f.t, f.GetServer(topology.ServerID{Group: 1, Slot: 2}).Store, f.ids[0], segment.KeyBlockSize)
		require.NoError(f.t, scrub.StartPasses(f.t.Context(), f.Session.Transport, f.fetchMap()))
		f.WaitUntil(waitTimeout, "the scrub has a finding", func() bool { return f.FetchReport().Scrub.InconsistentSegmentCount == 1 })
		f.requestRenewal()
		f.WaitUntil(waitTimeout, "the other segments are renewed", func() bool { return f.FetchReport().Renewal.DueSegmentCount <= 1 })
		time.Sleep(10 * time.Second)
		require.EqualValues(f.t, 1, f.FetchReport().Renewal.DueSegmentCount)

		_, err := filecheck.CheckReportedFiles(f.t.Context(), f.Session, time.Minute, func(*filecheck.ReportedFile) error { return nil })
		require.NoError(f.t, err)
		f.requireRecovery()
	})
}
