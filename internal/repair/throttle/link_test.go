package throttle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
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
					require.Greater(t, result.utilization, 0.7)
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
	assertZonesConverge(t, 1)
}

func TestKnownBugZonesShareALinkUnevenly(t *testing.T) {
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		for seed := uint64(1); seed <= 30 && assertZonesConverge(t, seed); seed++ {
		}
	})
}

func assertZonesConverge(t assert.TestingT, seed uint64) bool {
	model := newBusyModel(seed, 300, wideRoundTrip, 0.1, 1)
	model.addSender(newLinkPolicy())
	model.runFor(30 * time.Second)
	shares := model.runFor(30 * time.Second).shares
	return assert.Greater(t, slices.Min(shares), slices.Max(shares)/2)
}

func TestJitterDoesNotCloseTheWindow(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, wideRoundTrip} {
		for _, jitter := range []time.Duration{3 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
			model := newBusyModel(1, 1000, roundTrip, 0.01, 1)
			model.jitter = jitter
			model.runFor(time.Minute)
			require.Greater(t, model.runFor(20*time.Second).utilization, 0.9, "round trip %v, jitter %v", roundTrip, jitter)
		}
	}
}

// addStandingQueue adds a transfer that fills the link and 100 ms of queue.
func addStandingQueue(model *linkModel) {
	model.addBulkTransfer(model.bytesPerSecond * (model.roundTrip + 100*time.Millisecond).Seconds())
}

func TestRepairYieldsToABulkTransfer(t *testing.T) {
	model := newBusyModel(1, 1000, wideRoundTrip, 0.01, 1)
	addStandingQueue(model)
	model.runFor(500 * time.Millisecond)
	require.Less(t, model.runFor(time.Second).utilization, 0.1)
	model.isBulkStopped = true
	model.runFor(2 * time.Second)
	require.Greater(t, model.runFor(time.Second).utilization, 0.8)

	model.isBulkStopped = false
	addStandingQueue(model)
	model.runFor(2 * time.Minute)
	utilization := model.runFor(time.Minute).utilization
	require.Positive(t, utilization)
	require.Less(t, utilization, 0.048)
}

func TestUrgentRepairGetsUpToHalfOfASaturatedLink(t *testing.T) {
	model := newBusyModel(1, 1000, wideRoundTrip, 0.01, 1)
	model.isUrgent = true
	addStandingQueue(model)
	model.runFor(4 * time.Minute)
	require.InDelta(t, 0.42, model.runFor(time.Minute).utilization, 0.08)
}

func TestOwnQueueDoesNotBecomeTheBaseDelay(t *testing.T) {
	sender, model := newLinkPolicy(), newLinkModel(1, 100, wideRoundTrip, 0)
	model.addSender(sender)
	model.runFor(30 * time.Minute)
	require.InDelta(t, wideRoundTrip, sender.controller.GetBase(), float64(time.Millisecond))

	model.roundTrip = 3 * wideRoundTrip
	model.runFor(2 * time.Minute)
	require.Greater(t, model.runFor(time.Minute).utilization, 0.95, "on a longer route")
}

func TestLeaseOfADeadSenderExpires(t *testing.T) {
	sender := newLinkPolicy()
	for granted := (grant{ByteCount: 1}); granted.ByteCount > 0; {
		granted, _ = sender.tryGrant(modelStart, "", maxFragmentBytes)
	}
	require.Positive(t, sender.inFlightBytes)
	granted, _ := sender.tryGrant(modelStart.Add(2*minLeaseTimeout), "", maxFragmentBytes)
	require.Equal(t, granted.ByteCount, sender.inFlightBytes)
}

func TestRepairSeesTheLongestQueueOfAFairLink(t *testing.T) {
	for hostCount, readHostCount := range map[int]int{8: 1, 30: 13} {
		var results [2]modelResult
		for senderCount := range results {
			model := newLinkModel(1, 300, wideRoundTrip, 0.1)
			model.isFair, model.hostCount, model.readHostCount, model.readFraction = true, hostCount, readHostCount, 1.0/3
			for range senderCount {
				model.addSender(newLinkPolicy())
			}
			model.runFor(5 * time.Second)
			results[senderCount] = model.runFor(40 * time.Second)
		}
		// Probes from all hosts give 2.5 and more.
		require.Less(t, float64(results[1].readP99+wideRoundTrip), 1.5*float64(results[0].readP99+wideRoundTrip), "%d hosts", hostCount)
		require.Greater(t, results[1].utilization, 0.7, "%d hosts", hostCount)
	}
}
