package simulation

import (
	"time"

	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

// processTimePerByte is the modelled CPU time of a server for each byte that it sends or receives.
const processTimePerByte = 10 * time.Nanosecond

// machine lets repair's CPU throttle run, although computation takes no virtual time.
type machine struct{ host *memnet.Host }

func (m machine) ReadProcessTime() time.Duration {
	sentCount, receivedCount := m.host.CountBytes()
	return time.Duration(sentCount+receivedCount) * processTimePerByte
}

// ReadCoreWait returns the mean wait of a thread that wakes at a random time.
func (m machine) ReadCoreWait() time.Duration {
	stolenTime := m.host.GetStolenTime()
	return stolenTime * stolenTime / (2 * memnet.StolenTimePeriod)
}

// stealCPUTime pauses each of some servers for a part of every period, for the rest of the run.
func (s *simulation) stealCPUTime() {
	servers, stolenTime := s.drawAnySet(), drawDuration(s.random, time.Millisecond, memnet.StolenTimePeriod/2)
	s.recordStep("steal %s of every %s from %v", stolenTime, memnet.StolenTimePeriod, servers)
	for _, id := range servers {
		s.GetHost(id).SetStolenTime(stolenTime)
	}
}
