//go:build !race

package throttle

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// pausingMachine alternates between running and pausing, each for an exponentially distributed time.
type pausingMachine struct {
	meanPause, meanRun time.Duration
	random             *rand.Rand
	// pauses holds the start and end of the recent pauses, in order.
	pauses [][2]time.Time
}

// getRemainingPause returns 0 for a nil machine. at may precede that of an earlier call by a few pauses.
func (p *pausingMachine) getRemainingPause(at time.Time) time.Duration {
	const keptPauseCount = 100
	if p == nil {
		return 0
	}
	for end := p.pauses[len(p.pauses)-1][1]; !end.After(at); {
		start := end.Add(convertSeconds(p.random.ExpFloat64() * p.meanRun.Seconds()))
		end = start.Add(convertSeconds(p.random.ExpFloat64() * p.meanPause.Seconds()))
		p.pauses = append(p.pauses[max(0, len(p.pauses)-keptPauseCount):], [2]time.Time{start, end})
	}
	for _, pause := range p.pauses {
		if pause[1].After(at) && !pause[0].After(at) {
			return pause[1].Sub(at)
		}
	}
	return 0
}

// addPauses makes the host with hostIndex pause for stolenFraction of the time.
func (m *linkModel) addPauses(seed uint64, hostIndex int, stolenFraction float64, meanPause time.Duration) {
	if m.machines == nil {
		m.machines = map[int]*pausingMachine{}
	}
	m.machines[hostIndex] = &pausingMachine{
		meanPause: meanPause, meanRun: convertSeconds(meanPause.Seconds() * (1/stolenFraction - 1)),
		random: rand.New(rand.NewPCG(seed, uint64(100+hostIndex))), pauses: [][2]time.Time{{m.now, m.now}},
	}
}

// transmitBetweenPauses is transmitBytes for a host that neither sends nor receives while it pauses.
func (m *linkModel) transmitBetweenPauses(hostIndex int, byteCount float64, onAcknowledged func(roundTrip time.Duration)) {
	start := m.now
	runAfterPause := func(action func()) {
		if pause := m.machines[hostIndex].getRemainingPause(m.now); pause > 0 {
			m.scheduleEvent(m.now.Add(pause), action)
		} else {
			action()
		}
	}
	runAfterPause(func() {
		m.transmitBytes(hostIndex, byteCount, func(time.Duration) { runAfterPause(func() { onAcknowledged(m.now.Sub(start)) }) })
	})
}

func TestPausesOfMachinesDoNotCloseTheWindow(t *testing.T) {
	// A host cannot send for this fraction of the time. If every pause counts as a queue, the utilization is 0.25.
	const stolenFraction, meanPause = 0.5, 10 * time.Millisecond
	for _, hostCount := range []int{1, 8} {
		var utilization float64
		for seed := range seedCount {
			model := newLinkModel(seed, 3000, wideRoundTrip, 0.01)
			model.hostCount = hostCount
			for hostIndex := range hostCount {
				model.addPauses(seed, hostIndex, stolenFraction, meanPause)
			}
			utilization += model.startSenders(1).runFor(10*time.Second).utilization / float64(seedCount)
		}
		require.Greater(t, utilization, 0.4, "%d hosts", hostCount)
	}
}
