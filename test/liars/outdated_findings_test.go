package liars

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/transport"
)

// findingDelayHandler is a log handler that delays a server between a failed check and the storage of its finding.
type findingDelayHandler struct {
	isEnabled    atomic.Bool
	delayedCount atomic.Int64
}

const findingDelay = 10 * time.Second

func (h *findingDelayHandler) Enabled(context.Context, slog.Level) bool { return h.isEnabled.Load() }
func (h *findingDelayHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }
func (h *findingDelayHandler) WithGroup(string) slog.Handler            { return h }

func (h *findingDelayHandler) Handle(_ context.Context, record slog.Record) error {
	if strings.Contains(record.Message, "do not form a codeword") {
		h.delayedCount.Add(1)
		time.Sleep(findingDelay)
	}
	return nil
}

func (f *fixture) recheckFindings() {
	require.NoError(f.t, scrub.RecheckFindings(f.t.Context(), f.Session.Transport, f.fetchMap()))
}

// runDuringFailedCheck calls action after the check that startCheck starts has failed, and before its finding is stored.
func (f *fixture) runDuringFailedCheck(startCheck func(*fixture), action func()) {
	f.findingDelays.delayedCount.Store(0)
	f.findingDelays.isEnabled.Store(true)
	startCheck(f)
	f.WaitUntil(waitTimeout, "a check fails", func() bool { return f.findingDelays.delayedCount.Load() > 0 })
	// The other coordinators' checks fail meanwhile.
	time.Sleep(findingDelay / 2)
	f.findingDelays.isEnabled.Store(false)
	action()
	time.Sleep(3 * findingDelay)
}

func TestCheckThatOverlapsAdminCheckLeavesOnlyTrueFindings(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, startCheck := range map[string]func(*fixture){
		"recheck": (*fixture).recheckFindings,
		"pass": func(f *fixture) {
			checker, placement := f.GetServer(getServer(2, 0)).CodewordChecker, f.getPlacement()
			go func() { _ = checker.CheckEntries(f.t.Context(), placement.ID, []*catalog.IndexEntry{&f.entries[0]}) }()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixtureWithGroups(t, 6, selectCode, false, func(f *fixture) {
				repairtest.PlantWrongShare(f.t, f.GetServer(getServer(0, 2)).Store, f.entries[0].ID, 0)
				if name == "recheck" {
					// With the wrong share on the source of a move, the first admin check clears the finding.
					f.startDrain(0)
					f.waitUntilUnused(0)
					f.waitForFindings(1)
				}
				f.runDuringFailedCheck(startCheck, f.recheckFindings)
				f.requireFindings(1)

				f.runDuringFailedCheck(startCheck, func() { require.Len(f.t, f.checkReportedFiles(), 1) })
				require.Zero(f.t, f.FetchReport().Scrub.InconsistentSegmentCount)
				require.Empty(f.t, f.checkReportedFiles())
				f.WaitUntilHealthy()
			})
		})
	}
}

func TestFindingThatOneServerKeepsEndsWithTheNextMerge(t *testing.T) {
	skipIfShort(t)
	runFixtureWithGroups(t, 5, selectCode, false, func(f *fixture) {
		type progressUpdate struct{ Findings []scrub.Finding }
		updateEndpoint := transport.Endpoint[progressUpdate, struct{}]{Method: transport.RepairMethods + 0x20, Priority: transport.Interactive}
		entry := &f.entries[0]
		update := &progressUpdate{[]scrub.Finding{{Segment: entry.ID, Descriptor: entry.Descriptor, ShareLength: entry.ShareLength}}}
		time.Sleep(20 * time.Second) // The scrub of the fixture has requested a merge.
		// The report reaches a member, or a coordinator, after the update that has cleared it.
		for _, slot := range []uint8{3, 0} {
			_, err := updateEndpoint.Call(f.t.Context(), f.Session.Transport, getServer(1, slot), update)
			require.NoError(f.t, err)
			require.EqualValues(f.t, 1, f.GetServer(getServer(1, slot)).CodewordChecker.GetFindingCount())
			time.Sleep(90 * time.Second)
			require.Zero(f.t, f.FetchReport().Scrub.InconsistentSegmentCount, "slot %d", slot)
		}
	})
}
