package scheduler

import (
	"maps"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// suspicionDuration is how long a server that has failed or delayed a job is the last choice for a role.
const suspicionDuration = 30 * time.Second

// suspects remembers when each server last failed a job.
type suspects struct {
	mutex    sync.Mutex
	failedAt map[topology.ServerID]time.Time
}

func (s *suspects) addServer(server topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failedAt == nil {
		s.failedAt = map[topology.ServerID]time.Time{}
	}
	s.failedAt[server] = time.Now()
}

// getFailureTimes returns a copy of the failures within suspicionDuration.
func (s *suspects) getFailureTimes() map[topology.ServerID]time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.failedAt, func(_ topology.ServerID, failedAt time.Time) bool { return time.Since(failedAt) > suspicionDuration })
	return maps.Clone(s.failedAt)
}
