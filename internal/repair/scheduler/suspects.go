package scheduler

import (
	"maps"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	// suspicionDuration is how long a server that has failed a job is the last choice for a role.
	suspicionDuration = 30 * time.Second
	// firstCrashDuration replaces that after a single crash, if the server is up again. Each suspect costs a global job a lane.
	firstCrashDuration = 2 * time.Second
)

// suspects remembers when each server last failed a job.
type suspects struct {
	mutex    sync.Mutex
	failures map[topology.ServerID]suspicion
}

type suspicion struct {
	failedAt time.Time
	// firstCrashAt is zero unless all of the server's recent failures were one crash.
	firstCrashAt time.Time
}

func (s *suspects) addServer(server topology.ServerID) { s.addFailure(server, false) }

func (s *suspects) addFailure(server topology.ServerID, isCrash bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failures == nil {
		s.failures = map[topology.ServerID]suspicion{}
	}
	previous, added := s.failures[server], suspicion{failedAt: time.Now()}
	if isCrash && time.Since(previous.failedAt) > suspicionDuration {
		added.firstCrashAt = added.failedAt
	} else if time.Since(previous.firstCrashAt) < firstCrashDuration {
		// One crash fails all running jobs.
		added.firstCrashAt = previous.firstCrashAt
	}
	s.failures[server] = added
}

// getFailureTimes returns the last failure of each suspect.
func (s *suspects) getFailureTimes(clusterMap *topology.Map) map[topology.ServerID]time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.failures, func(_ topology.ServerID, last suspicion) bool { return time.Since(last.failedAt) > suspicionDuration })
	times := map[topology.ServerID]time.Time{}
	for server, last := range s.failures {
		if last.firstCrashAt.IsZero() || time.Since(last.failedAt) < firstCrashDuration || !clusterMap.GetServer(server).Up {
			times[server] = last.failedAt
		}
	}
	return times
}
