package scheduler_test

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// logBuffer collects the scheduler's warnings.
type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.text.String()
}

func (f *fixture) collectWarnings() *logBuffer {
	warnings := new(logBuffer)
	f.logger = slog.New(slog.NewTextHandler(warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
	return warnings
}

// newFixtureWithJobHook calls hook once, before the first job is prepared.
func newFixtureWithJobHook(t *testing.T, hook func(*fixture)) (f *fixture) {
	var once sync.Once
	f = newFixture(t, 5, repairtest.Options{Tap: func(event transport.TapEvent) {
		if event.Method == repair.PrepareEndpoint.Method {
			once.Do(func() { hook(f) })
		}
	}})
	return f
}

func TestFirstJobPrecedesEndOfSurvey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		var segments []*repairtest.Segment
		for range 3 * f.pageLength {
			segments = append(segments, f.writeSegment(dimension, smallLength, getServer(0, 2)))
		}
		firstPageEnd, resumed := f.entries[f.pageLength-1].Sequence, make(chan struct{})
		f.beforeList = func(afterSequence uint64) {
			if afterSequence >= firstPageEnd {
				select {
				case <-resumed:
				case <-t.Context().Done():
				}
			}
		}
		f.startScheduler(0)
		isFirstPageRebuilt := func() bool { return f.CheckShares(f.Config.ListGroupServers(0), segments[:f.pageLength]...) == nil }
		require.Eventually(t, isFirstPageRebuilt, waitTimeout, 5*time.Millisecond)
		require.False(t, f.scheduler.GetProgress().IsSurveyComplete)
		close(resumed)
		f.waitForShares(0, segments...)
	})
}

func TestSurveyStillCoversTheOtherMembersAfterARestart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		f.writeSegment(dimension, smallLength)
		expected := map[topology.PlacementID]catalog.PlacementSurvey{1: {Sequence: f.lastSequence}}
		pages := make(chan struct{})
		f.beforeList = func(uint64) {
			select {
			case <-pages:
			case <-t.Context().Done():
			}
		}
		f.startScheduler(0)
		time.Sleep(5 * time.Second)
		require.Empty(t, f.scheduler.GetProgress().PartialSurveys, "no pass has ended")
		for _, slots := range [][]int{{2, 3}, {1}} {
			for !f.scheduler.GetProgress().IsSurveyComplete {
				wait.SendSignal(pages)
				time.Sleep(time.Millisecond)
			}
			for _, slot := range slots {
				f.update(func() { f.members[slot].BootID++ })
				time.Sleep(2 * time.Second)
			}
			progress := f.scheduler.GetProgress()
			require.False(t, progress.IsSurveyComplete)
			require.Equal(t, expected, progress.PartialSurveys)
			require.Equal(t, slots, progress.UnsurveyedSlots)
		}
	})
}

func TestMemberThatStartsDuringRoundDoesNotHideProgress(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithJobHook(t, func(f *fixture) { f.update(func() { f.members[3].Up = true }) })
		written := f.writeSegment(dimension, smallLength, getServer(0, 2), getServer(0, 3))
		f.members[3].Up = false
		warnings := f.collectWarnings()
		f.startScheduler(0)
		f.waitForShares(0, written)
		require.Empty(t, warnings.String())
	})
}

func TestHelperThatLosesItsShareIsNamed(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixtureWithJobHook(t, func(f *fixture) { assert.NoError(t, f.Nodes[getServer(0, 4)].Store.Delete(f.entries[0].ID)) })
		written := f.writeSegment(dimension, smallLength, getServer(0, 2))
		warnings := f.collectWarnings()
		f.startScheduler(0)
		f.waitForShares(0, written)
		require.Contains(t, warnings.String(), "a helper lost its share after the probe: repair participant g00s04")
	})
}

func TestFullMemberIsNoTargetUntilItHasSpace(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		written := f.writeSegment(dimension, smallLength, getServer(0, 2), getServer(0, 3))
		f.members[3].IsFull = true
		f.startScheduler(0)
		progress := f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.StallReason != "" })
		require.Contains(t, progress.StallReason, "g00s03: the disk is too full")
		require.Equal(t, 1, progress.Surveys[1].MaxMissingCount)
		require.NoError(t, f.CheckShares([]topology.ServerID{getServer(0, 2)}, written))
		require.Zero(t, f.Nodes[getServer(0, 3)].Store.GetUsage().ShareCount)
		f.update(func() { f.members[3].IsFull = false })
		f.waitForShares(0, written)
		f.waitForProgress(func(progress catalog.RepairProgress) bool {
			survey, exists := progress.Surveys[1]
			return exists && survey.MaxMissingCount == 0
		})
	})
}

func TestGroupThatReturnsEmptyDuringItsMoveOnlySurveysItself(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 10, repairtest.Options{})
		f.writeSegment(dimension, smallLength, f.Config.ListGroupServers(0)...)
		f.startMove(5, 1, 2, 3, 4)
		f.startScheduler(0)
		progress := f.waitForProgress(func(progress catalog.RepairProgress) bool { return len(progress.Surveys) > 0 })
		require.Equal(t, f.Config.Shape.GroupSize, progress.Surveys[1].MaxMissingCount)
		require.Equal(t, f.members[2].GetGeneration(), progress.Generations[2])
		require.Zero(t, progress.DegradedSegmentCount)
		require.Zero(t, f.Nodes[getServer(0, 0)].Client.GetTraffic(transport.ShareMethods, transport.CrossGroupLink).SentBytes)
	})
}

func TestJobDoesNotWaitForServerThatIsExcludedAsSlow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		slow := getServer(0, 4)
		var f *fixture
		f = newFixture(t, 5, repairtest.Options{Tap: func(event transport.TapEvent) {
			if event.Method == repair.RunEndpoint.Method && event.Self.Server == slow && event.IsResponse {
				f.update(func() { f.members[slow.Slot].Up = false })
				f.updateMap(func(m *topology.Map) {
					m.Groups = slices.Clone(m.Groups)
					m.Groups[0].Servers = []topology.ServerStatus{{Up: true}, {Up: true}, {Up: true}, {Up: true}, {}}
				})
				<-t.Context().Done()
			}
		}})
		written := f.writeSegment(dimension, smallLength, getServer(0, 2))
		f.startScheduler(0)
		// Only a round that has ended counts its shares.
		f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.RebuiltShares == 1 })
		require.NoError(t, f.CheckShares([]topology.ServerID{getServer(0, 2)}, written))
	})
}
