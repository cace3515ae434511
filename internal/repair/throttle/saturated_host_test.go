//go:build !race

package throttle

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runAfterCoreWaits runs action after waitCount waits for a core, each of which is log-normal.
func (m *linkModel) runAfterCoreWaits(waitCount int, action func()) {
	var total time.Duration
	for range waitCount {
		total += convertSeconds(m.medianCoreWait.Seconds() * math.Exp(m.noiseRandom.NormFloat64()))
	}
	m.scheduleEvent(m.now.Add(total), action)
}

// sendFragmentOnSaturatedHosts is sendFragment with a wait for a core at the grant, the request, its reply and the release.
func (m *linkModel) sendFragmentOnSaturatedHosts(granted grant, onReleased func(*releaseRequest)) {
	m.runAfterCoreWaits(1, func() {
		release := &releaseRequest{Lease: granted.Lease, IsDelivered: true}
		start := m.now
		pendingCount := 0
		sendCall := func(byteCount int, onReply func()) {
			pendingCount++
			m.transmitBytes(0, float64(byteCount), func(time.Duration) {
				m.runAfterCoreWaits(2, func() {
					onReply()
					pendingCount--
					if pendingCount == 0 {
						release.ProbeAge = m.now.Sub(start)
						m.runAfterCoreWaits(1, func() { onReleased(release) })
					}
				})
			})
		}
		if granted.NeedsProbe {
			sendCall(0, func() { release.RoundTrip = m.now.Sub(start) })
		}
		sendCall(granted.ByteCount, func() {})
	})
}

// newSaturatedModel returns a model whose hosts have just lost their free cores, after its windows have measured their bases.
func newSaturatedModel(seed uint64, roundTrip, medianCoreWait time.Duration, isUrgent bool, senders ...*windowPolicy) *linkModel {
	model := newLinkModel(seed, 100, roundTrip, 0.1)
	model.isUrgent = isUrgent
	for _, sender := range senders {
		model.addSender(sender)
	}
	model.runFor(10 * time.Second)
	model.medianCoreWait = medianCoreWait
	return model
}

func TestWindowsOpenAgainOnHostsWithoutFreeCores(t *testing.T) {
	getMachineTarget := func() time.Duration { return wideRoundTrip / machineTargetDivisor }
	for _, medianCoreWait := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		for isUrgent, minUtilization := range map[bool]float64{false: 0.1, true: 0.5} {
			t.Run(fmt.Sprintf("wait=%v/urgent=%v", medianCoreWait, isUrgent), func(t *testing.T) {
				for seed := range seedCount / 2 {
					for name, model := range map[string]*linkModel{
						"link":    newSaturatedModel(seed, wideRoundTrip, medianCoreWait, isUrgent, newLinkPolicy()),
						"machine": newSaturatedModel(seed, 200*time.Microsecond, medianCoreWait, isUrgent, newMachinePolicy(getMachineTarget)),
					} {
						// The mean covers the term of one arbiter.
						utilization := model.runFor(termDuration).utilization
						require.Greater(t, utilization, minUtilization, "%s, seed %d", name, seed)
					}
				}
			})
		}
	}
}

func TestBaseFallsWhenCoresAreFreeAgain(t *testing.T) {
	for seed := range seedCount / 2 {
		senders := []*windowPolicy{newLinkPolicy(), newLinkPolicy(), newLinkPolicy(), newLinkPolicy()}
		model := newSaturatedModel(seed, wideRoundTrip, 50*time.Millisecond, false, senders...)
		model.runFor(3 * time.Minute)
		model.medianCoreWait = 0
		model.runFor(90 * time.Second)
		for _, sender := range senders {
			require.Less(t, sender.controller.GetBase(), wideRoundTrip+2*minLinkTarget, "seed %d", seed)
		}
	}
}
