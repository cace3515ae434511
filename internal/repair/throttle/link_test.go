//go:build !race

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

const (
	wideRoundTrip = 20 * time.Millisecond
	// A quantile or a mean covers the runs of seedCount seeds together. Every other bound holds for each of them.
	seedCount uint64 = 10
	// marginalSeedCount replaces it where the expected value is so close to its bound that seedCount seeds would pass by chance.
	marginalSeedCount uint64 = 100
)

// newBusyModel returns a model in which senderCount zones have shared the link for 5 seconds.
func newBusyModel(seed uint64, megabitsPerSecond float64, roundTrip time.Duration, readerShare float64, senderCount int) *linkModel {
	return newLinkModel(seed, megabitsPerSecond, roundTrip, readerShare).startSenders(senderCount)
}

func (m *linkModel) startSenders(senderCount int) *linkModel {
	for range senderCount {
		m.addSender(newLinkPolicy())
	}
	m.runFor(5 * time.Second)
	return m
}

// measureReads returns the read p99 with senderCount zones over that without repair, and the mean utilization.
func measureReads(newModel func(seed uint64) *linkModel, seedCount uint64, senderCount int, duration time.Duration) (p99Ratio, utilization float64) {
	var healthy, repairing []time.Duration
	for seed := range seedCount {
		result := newModel(seed).startSenders(senderCount).runFor(duration)
		healthy, repairing = append(healthy, newModel(seed).startSenders(0).runFor(duration).latencies...), append(repairing, result.latencies...)
		utilization += result.utilization / float64(seedCount)
	}
	return computeP99(repairing) / computeP99(healthy), utilization
}

// computeP99 adds a round trip for the lookup.
func computeP99(latencies []time.Duration) float64 {
	slices.Sort(latencies)
	return float64(latencies[len(latencies)*99/100] + wideRoundTrip)
}

func TestRepairTakesWhatReadersLeave(t *testing.T) {
	// A slow link needs more time for as many reads.
	for rate, duration := range map[float64]time.Duration{100: 20 * time.Second, 300: 10 * time.Second, 1000: 5 * time.Second, 10_000: 5 * time.Second} {
		for _, readerShare := range []float64{0.1, 0.3} {
			for _, senderCount := range []int{1, 4} {
				t.Run(fmt.Sprintf("rate=%v/readers=%v/zones=%d", rate, readerShare, senderCount), func(t *testing.T) {
					runCount := seedCount
					if rate == 300 && readerShare == 0.3 && senderCount == 4 {
						runCount = marginalSeedCount
					}
					p99Ratio, utilization := measureReads(func(seed uint64) *linkModel { return newLinkModel(seed, rate, wideRoundTrip, readerShare) }, runCount, senderCount, duration)
					t.Logf("p99 ratio %.2f, utilization %.2f", p99Ratio, utilization)
					require.Less(t, p99Ratio, 1.3)
					require.Greater(t, utilization, 0.7)
				})
			}
		}
	}
}

// TestRepairTakesWhatReadersLeave pools the reads of its seeds. About one run in five exceeds its bound alone.
func TestKnownBugSomeRunsDelayReadsBeyondTheBound(t *testing.T) {
	measureP99 := func(seed uint64, senderCount int) float64 {
		return computeP99(newBusyModel(seed, 300, wideRoundTrip, 0.3, senderCount).runFor(40 * time.Second).latencies)
	}
	knownbug.ExpectFailure(t, func(t assert.TestingT) {
		for seed := uint64(0); seed < 10*seedCount && assert.Less(t, measureP99(seed, 4)/measureP99(seed, 0), 1.3, "seed %d", seed); seed++ {
		}
	})
}

func TestRepairSeesTheLongestQueueOfAFairLink(t *testing.T) {
	for hostCount, test := range map[int]struct {
		readHostCount int
		seedCount     uint64
	}{8: {1, marginalSeedCount}, 30: {13, seedCount}} {
		p99Ratio, utilization := measureReads(func(seed uint64) *linkModel {
			model := newLinkModel(seed, 300, wideRoundTrip, 0.1)
			model.isFair, model.hostCount, model.readHostCount, model.readFraction = true, hostCount, test.readHostCount, 1.0/3
			return model
		}, test.seedCount, 1, 20*time.Second)
		t.Logf("%d hosts: p99 ratio %.2f, utilization %.2f", hostCount, p99Ratio, utilization)
		// Probes from all hosts give 2.5 and more.
		require.Less(t, p99Ratio, 1.5, "%d hosts", hostCount)
		require.Greater(t, utilization, 0.7, "%d hosts", hostCount)
	}
}

func TestMarkedRepairFillsWhatReadersLeave(t *testing.T) {
	for seed := range seedCount {
		model := newLinkModel(seed, 300, wideRoundTrip, 0.3)
		model.addSender(newMarkedLinkPolicy())
		require.Greater(t, model.runFor(10*time.Second).utilization, 0.9, "seed %d", seed)
	}
}

func TestRepairFillsAnIdleLink(t *testing.T) {
	for _, rate := range []float64{10, 300, 40_000} {
		for _, roundTrip := range []time.Duration{200 * time.Microsecond, wideRoundTrip, 100 * time.Millisecond} {
			for seed := range seedCount / 2 {
				utilization := newBusyModel(seed, rate, roundTrip, 0, 1).runFor(max(5*time.Second, 200*roundTrip)).utilization
				require.Greater(t, utilization, 0.95, "rate %v, round trip %v, seed %d", rate, roundTrip, seed)
			}
		}
	}
}

// After the startup, this window grows by only a tenth per round. If two late probes end the startup, one run in eight fails.
func TestLateProbesDoNotEndTheStartup(t *testing.T) {
	for seed := range marginalSeedCount {
		model := newBusyModel(seed, 40_000, 100*time.Millisecond, 0, 1)
		require.Greater(t, model.runFor(time.Second).utilization, 0.95, "seed %d", seed)
	}
}

func TestStartupDoesNotOverfillASlowLink(t *testing.T) {
	// The link sends maxInFlightBytes in 66 ms.
	const maxInFlightBytes = 80 << 10
	for seed := range marginalSeedCount {
		sender := newLinkPolicy()
		// The leases of the handshakes that precede the first fragments last that long.
		sender.holdTime = 150 * time.Millisecond
		model := newLinkModel(seed, 10, 11*time.Millisecond, 1e-4)
		model.addSender(sender)
		for range 300 {
			model.runFor(10 * time.Millisecond)
			require.Less(t, sender.inFlightBytes, maxInFlightBytes, "seed %d", seed)
		}
	}
}

func TestRepairFillsAFastLinkWithinASecond(t *testing.T) {
	for _, readerShare := range []float64{0, 0.05} {
		for seed := range seedCount {
			model := newLinkModel(seed, 10_000, wideRoundTrip, readerShare)
			model.addSender(newLinkPolicy())
			model.runFor(600 * time.Millisecond)
			require.Greater(t, model.runFor(400*time.Millisecond).utilization, 0.85, "readers %v, seed %d", readerShare, seed)
		}
	}
}

func TestZonesConvergeOnASharedLink(t *testing.T) {
	for seed := range 3 * seedCount {
		model := newBusyModel(seed, 300, wideRoundTrip, 0.1, 1)
		model.addSender(newLinkPolicy())
		model.runFor(15 * time.Second)
		shares := model.runFor(30 * time.Second).shares
		require.Greater(t, slices.Min(shares), slices.Max(shares)/2, "seed %d", seed)
	}
}

func TestJitterDoesNotCloseTheWindow(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, wideRoundTrip} {
		for _, jitter := range []time.Duration{3 * time.Millisecond, 10 * time.Millisecond, 30 * time.Millisecond} {
			for seed := range seedCount / 2 {
				model := newBusyModel(seed, 1000, roundTrip, 0.01, 1)
				model.jitter = jitter
				model.runFor(time.Minute)
				require.Greater(t, model.runFor(10*time.Second).utilization, 0.9, "round trip %v, jitter %v, seed %d", roundTrip, jitter, seed)
			}
		}
	}
}

// addStandingQueue adds a transfer that fills the link and 100 ms of queue.
func addStandingQueue(model *linkModel) {
	model.addBulkTransfer(model.bytesPerSecond * (model.roundTrip + 100*time.Millisecond).Seconds())
}

func TestRepairYieldsToABulkTransfer(t *testing.T) {
	var regainedUtilization float64
	for seed := range seedCount {
		model := newBusyModel(seed, 1000, wideRoundTrip, 0.01, 1)
		addStandingQueue(model)
		model.runFor(500 * time.Millisecond)
		require.Less(t, model.runFor(time.Second).utilization, 0.1, "seed %d", seed)
		model.isBulkStopped = true
		model.runFor(2 * time.Second)
		regainedUtilization += model.runFor(time.Second).utilization / float64(seedCount)

		model.isBulkStopped = false
		addStandingQueue(model)
		model.runFor(2 * time.Minute)
		utilization := model.runFor(time.Minute).utilization
		require.Positive(t, utilization, "seed %d", seed)
		require.Less(t, utilization, 0.048, "seed %d", seed)
	}
	require.Greater(t, regainedUtilization, 0.8)
}

func TestUrgentRepairGetsUpToHalfOfASaturatedLink(t *testing.T) {
	for seed := range seedCount {
		model := newBusyModel(seed, 1000, wideRoundTrip, 0.01, 1)
		model.isUrgent = true
		addStandingQueue(model)
		model.runFor(4 * time.Minute)
		require.InDelta(t, 0.42, model.runFor(time.Minute).utilization, 0.08, "seed %d", seed)
	}
}

func TestOwnQueueDoesNotBecomeTheBaseDelay(t *testing.T) {
	// One long run shows a slow drift.
	for seed, duration := range []time.Duration{30 * time.Minute, time.Minute, time.Minute, time.Minute, time.Minute} {
		sender, model := newLinkPolicy(), newLinkModel(uint64(seed), 100, wideRoundTrip, 0)
		model.addSender(sender)
		model.runFor(duration)
		require.InDelta(t, wideRoundTrip, sender.controller.GetBase(), float64(time.Millisecond), "seed %d", seed)

		model.roundTrip = 3 * wideRoundTrip
		model.runFor(2 * time.Minute)
		require.Greater(t, model.runFor(time.Minute).utilization, 0.95, "on a longer route, seed %d", seed)
	}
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
