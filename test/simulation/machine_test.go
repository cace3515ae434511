package simulation

import (
	"time"

	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

// stealCPUTime pauses each of some servers for a part of every period, for the rest of the run.
func (s *simulation) stealCPUTime() {
	servers, stolenTime := s.drawAnySet(), drawDuration(s.random, time.Millisecond, memnet.StolenTimePeriod/2)
	s.recordStep("steal %s of every %s from %v", stolenTime, memnet.StolenTimePeriod, servers)
	for _, id := range servers {
		s.GetHost(id).SetStolenTime(stolenTime)
	}
}
