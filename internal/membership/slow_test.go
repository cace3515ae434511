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

func TestOnlyALastingLatencyMakesADiskUnusable(t *testing.T) {
	var state slowness
	now := time.Now()
	recordFor := func(duration, probeTime time.Duration) bool {
		for end := now.Add(duration); now.Before(end); now = now.Add(pollInterval) {
			state.recordLatency(&Heartbeat{DiskProbeTime: probeTime}, now)
		}
		return state.isUnusable
	}
	require.False(t, recordFor(9*time.Second, 7*time.Second))
	require.False(t, recordFor(time.Minute, time.Second))
	require.True(t, recordFor(11*time.Second, 2*time.Second))
	require.False(t, recordFor(time.Second, time.Second))
}

func TestIdleDiskIsNoOutlierAmongBusyDisksOfItsKind(t *testing.T) {
	for probeTime, isOutlier := range map[time.Duration]bool{200 * time.Millisecond: false, 10 * time.Millisecond: true} {
		members := newMembers(10 * time.Millisecond)
		for slot := range members {
			members[slot].heartbeat.DiskProbeTime = probeTime
		}
		members[3].heartbeat.DiskServiceTime = 200 * time.Millisecond
		require.Equal(t, isOutlier, isGroupOutlier(members, 3))
	}
}

func TestExclusionNeverCostsRank(t *testing.T) {
	members := newMembers(time.Second)
	listDownSlots := func() (slots []int) {
		for slot, isUp := range selectUpSlots(members) {
			if members[slot].isUp = isUp; !isUp {
				slots = append(slots, slot)
			}
		}
		return slots
	}
	members[5].slowness.isSlow = true
	require.Equal(t, []int{5}, listDownSlots())
	members[2].slowness.isSlow, members[2].heartbeat.DiskServiceTime = true, 2*time.Second
	require.Equal(t, []int{5}, listDownSlots())
	members[2].heartbeat.DiskServiceTime = 9 * time.Second
	require.Equal(t, []int{2}, listDownSlots())
	members[9].heartbeat.Full = true
	require.Empty(t, listDownSlots())
	members[9].heartbeat = Heartbeat{DiskFailure: "input/output error"}
	require.Equal(t, []int{9}, listDownSlots())
	members[2].heartbeat.DiskServiceTime = blockedServiceTime
	require.Equal(t, []int{2, 9}, listDownSlots())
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
