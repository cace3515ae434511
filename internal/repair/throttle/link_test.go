package throttle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/topology"
)

const wideRoundTrip = 20 * time.Millisecond

// newBusyModel returns a model in which senderCount zones have shared the link for 5 seconds.
func newBusyModel(seed uint64, megabitsPerSecond float64, roundTrip time.Duration, readerShare float64, senderCount int) *linkModel {
	model := newLinkModel(seed, megabitsPerSecond, roundTrip, readerShare)
	for range senderCount {
		model.addSender(newLinkPolicy())
	}
	model.runFor(5 * time.Second)
	return model
}

func TestRepairTakesWhatReadersLeave(t *testing.T) {
	seed := uint64(0)
	for _, rate := range []float64{100, 300, 1000, 10_000} {
		for _, readerShare := range []float64{0.1, 0.3} {
			for _, senderCount := range []int{1, 4} {
				seed++
				t.Run(fmt.Sprintf("rate=%v/readers=%v/zones=%d", rate, readerShare, senderCount), func(t *testing.T) {
					healthy := newBusyModel(seed, rate, wideRoundTrip, readerShare, 0).runFor(40 * time.Second)
					result := newBusyModel(seed, rate, wideRoundTrip, readerShare, senderCount).runFor(40 * time.Second)
					// The lookup takes another round trip.
					require.Less(t, float64(result.readP99+wideRoundTrip), 1.3*float64(healthy.readP99+wideRoundTrip))
					require.Greater(t, result.utilization, 0.55)
				})
			}
		}
	}
}

func TestRepairFillsAnIdleLink(t *testing.T) {
	for _, rate := range []float64{10, 300, 40_000} {
		for _, roundTrip := range []time.Duration{200 * time.Microsecond, wideRoundTrip, 100 * time.Millisecond} {
			model := newBusyModel(1, rate, roundTrip, 0, 1)
			model.runFor(20 * time.Second)
			require.Greater(t, model.runFor(10*time.Second).utilization, 0.95, "rate %v, round trip %v", rate, roundTrip)
		}
	}
}

func TestZonesConvergeOnASharedLink(t *testing.T) {
	model := newBusyModel(1, 300, wideRoundTrip, 0.1, 1)
	model.addSender(newLinkPolicy())
	model.runFor(30 * time.Second)
	shares := model.runFor(30 * time.Second).shares
	require.Greater(t, slices.Min(shares), slices.Max(shares)/2)
}

func TestRepairYieldsWithinAFewRoundTrips(t *testing.T) {
	model := newBusyModel(1, 1000, wideRoundTrip, 0.01, 1)
	const standingDelay = 30 * time.Millisecond
	model.standingDelay = standingDelay
	model.runFor(10 * (wideRoundTrip + standingDelay))
	require.Less(t, model.runFor(time.Second).utilization, 0.1)
	model.standingDelay = 0
	model.runFor(2 * time.Second)
	require.Greater(t, model.runFor(time.Second).utilization, 0.8)
}

func TestFloorRisesAsTheMarginFalls(t *testing.T) {
	for margin, expected := range map[int]float64{16: 0.04, 2: 0.08, 1: 0.16, 0: 0.32} {
		model := newBusyModel(1, 1000, wideRoundTrip, 0.01, 1)
		model.level, model.standingDelay = GetRiskLevel(margin), 100*time.Millisecond
		model.runFor(5 * time.Second)
		require.InEpsilon(t, expected, model.runFor(10*time.Second).utilization, 0.2, "margin %d", margin)
	}
}

func TestOwnQueueDoesNotBecomeTheBaseDelay(t *testing.T) {
	sender, model := newLinkPolicy(), newLinkModel(1, 100, wideRoundTrip, 0)
	model.addSender(sender)
	model.runFor(3 * basePeriodCount * basePeriod)
	require.InDelta(t, wideRoundTrip, sender.controller.bases.getLinkBase(), float64(time.Millisecond))

	// A longer route becomes the base once the shorter one is forgotten.
	model.roundTrip = 3 * wideRoundTrip
	model.runFor((basePeriodCount + 1) * basePeriod)
	require.Greater(t, model.runFor(time.Minute).utilization, 0.95)
}

func TestLeaseOfADeadSenderExpires(t *testing.T) {
	sender := newLinkPolicy()
	for granted := (grant{Amount: 1}); granted.Amount > 0; {
		granted, _ = sender.tryGrant(modelStart, topology.ServerID{}, 0, maxFragmentBytes)
	}
	require.Positive(t, sender.inFlightBytes)
	granted, _ := sender.tryGrant(modelStart.Add(2*minLeaseTimeout), topology.ServerID{}, 0, maxFragmentBytes)
	require.Equal(t, granted.Amount, sender.inFlightBytes)
}

func TestWaitingSenderPassesOneWithItsShare(t *testing.T) {
	link := &gate[*linkPolicy]{policy: newLinkPolicy()}
	busy, other := topology.ServerID{Slot: 1}, topology.ServerID{Slot: 2}
	link.policy.addInFlightBytes(busy, minFragmentBytes)
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(drainDuration)
		var older, younger *waiter[grant]
		link.update(func(now time.Time) {
			link.policy.lastGrantAt = now
			link.policy.addInFlightBytes(topology.ServerID{}, int(initialWindow)-2*minFragmentBytes)
			older, younger = link.requests.add(precedence{}, minFragmentBytes), link.requests.add(precedence{orderTime: now}, minFragmentBytes)
			older.sender, younger.sender = busy, other
		})
		require.Len(t, younger.result, 1)
		require.Empty(t, older.result)
		link.timer.Stop()
	})
}
