package liars

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/topology"
)

// slowLink makes one check take over a second, as it does on a saturated machine.
var slowLink = memnet.Link{Delay: 150 * time.Millisecond}

func (f *fixture) hasFinding(id segment.ID) bool {
	findings, err := scrub.FetchFindings(f.t.Context(), f.Session.Transport)
	require.NoError(f.t, err)
	return slices.ContainsFunc(findings, func(finding scrub.Finding) bool { return finding.Segment == id })
}

func (f *fixture) waitForFindingState(timeout time.Duration, id segment.ID, isExpected bool) {
	f.WaitUntil(timeout, "the finding of segment "+id.String()+" has the expected state", func() bool {
		time.Sleep(2 * time.Second)
		return f.hasFinding(id) == isExpected
	})
}

// restoreShare gives holder its right share of the segment id.
func (f *fixture) restoreShare(holder topology.ServerID, id segment.ID) {
	position := slices.IndexFunc(f.entries, func(entry catalog.IndexEntry) bool { return entry.ID == id })
	index, _ := f.config.GetShareIndex(holder)
	repairtest.StoreVerifiedShare(f.t, f.GetServer(holder).Store, f.entries[position].Descriptor, f.shares[position][index])
}

func TestFindingIsRecheckedDuringALongPass(t *testing.T) {
	skipIfShort(t)
	runFixtureWithGroups(t, 5, selectCode, false, func(f *fixture) {
		maps.Copy(f.objects, clienttest.PutObjects(f.t, f.client, "further", 59, 100))
		f.WaitUntilHealthy()
		f.entries = nil
		f.recordShares()
		holder, first, last := getServer(0, 2), f.entries[0].ID, f.entries[len(f.entries)-1].ID
		f.plantWrongShares(holder)
		f.SetZoneLinks(slowLink)
		f.startScrub()
		f.waitForFindingState(2*time.Minute, first, true)

		f.restoreShare(holder, first)
		f.recheckFindings()
		f.waitForFindingState(30*time.Second, first, false)
		require.False(f.t, f.hasFinding(last), "the pass has ended before the recheck")
	})
}

func TestRechecksStarveNeitherLaterFindingsNorPasses(t *testing.T) {
	skipIfShort(t)
	// The rechecks of the other findings take longer than this interval, after which each is due again.
	runFixtureWithGroups(t, 5, useScrubInterval(8*time.Second), false, func(f *fixture) {
		holder := getServer(0, 2)
		f.plantWrongShares(holder)
		f.waitForFindings(len(f.entries))
		f.SetZoneLinks(slowLink)
		time.Sleep(20 * time.Second)

		highest := slices.MaxFunc(f.entries, func(a, b catalog.IndexEntry) int { return bytes.Compare(a.ID[:], b.ID[:]) }).ID
		f.restoreShare(holder, highest)
		restoredAt := time.Now()
		f.waitForFindingState(90*time.Second, highest, false)
		f.waitForCompleteCheck(2*time.Minute, restoredAt)
	})
}
