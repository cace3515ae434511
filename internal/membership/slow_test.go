package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
)

func newMembers(serviceTime time.Duration) []member {
	members := make([]member, 15)
	for slot := range members {
		members[slot] = member{hasAnswered: true, heartbeat: Heartbeat{DiskServiceTime: serviceTime}}
	}
	return members
}

func TestOutlierNeedsAnAbsoluteAndARelativeDelay(t *testing.T) {
	for _, example := range []struct {
		own, others time.Duration
		isOutlier   bool
	}{
		{300 * time.Millisecond, 10 * time.Millisecond, true},
		{30 * time.Millisecond, 100 * time.Microsecond, false},
		{2 * time.Second, time.Second, false},
	} {
		members := newMembers(example.others)
		members[3].heartbeat.DiskServiceTime = example.own
		require.Equal(t, example.isOutlier, isGroupOutlier(members, 3), "%+v", example)
	}
}

func TestShortDelaysDoNotMakeAMemberSlow(t *testing.T) {
	var state slowness
	now := time.Now()
	for sample := range 100 {
		now = now.Add(pollInterval)
		state.recordSample(sample%6 != 0, now)
		require.False(t, state.isSlow)
	}
}

func TestSlowMemberStaysUpWhileItsRankIsNeeded(t *testing.T) {
	members, start := newMembers(0), time.Now()
	members[2].slowness = slowness{isSlow: true, since: start}
	isUp := func(elapsed time.Duration, keepsRank bool) bool {
		return selectUpSlots(members, start.Add(elapsed), func(int) bool { return keepsRank })[2]
	}
	require.False(t, isUp(slowOnsetDelay, false), "the first loss of a group costs no rank")
	members[9].heartbeat.DiskFailure = "input/output error"
	require.True(t, isUp(slowOnsetDelay, true))
	require.False(t, isUp(rankLossDelay, true))
	require.True(t, isUp(time.Hour, false))
}

func TestEstimateWaitsForASteadyRate(t *testing.T) {
	// The rebuild connects for 5 s, ramps up for 4 s, and then runs at 20 MB/s.
	rates := []int64{0, 0, 0, 0, 0, 30e3, 15e3, 2e6, 8e6}
	for range 16 {
		rates = append(rates, 20e6)
	}
	progress := catalog.RepairProgress{IsSurveyComplete: true}
	for _, rate := range rates {
		progress.RemainingBytes += rate
	}
	var estimator timeEstimator
	start, estimateCount := time.Now(), 0
	for second, rate := range rates {
		progress.RebuiltBytes += rate
		progress.RemainingBytes -= rate
		if estimate := estimator.recordProgress(&progress, start.Add(time.Duration(second)*time.Second)); estimate > 0 {
			require.InEpsilon(t, len(rates)-1-second, estimate.Seconds(), 0.3)
			estimateCount++
		}
	}
	require.GreaterOrEqual(t, estimateCount, 10)
}
