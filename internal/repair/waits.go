package repair

import (
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

// Wait is the time for which a participant's steps of one job have waited for one resource.
type Wait struct {
	_        struct{} `cbor:",toarray"`
	Resource throttle.Resource
	// Group, for throttle.Link, is that of the receiver of the step that ended the wait.
	Group    topology.GroupID
	Duration time.Duration
}

// waitTotals counts the time in which at least one step has waited, for each resource.
type waitTotals struct {
	mutex        sync.Mutex
	totals       [len(throttle.Waits{})]Wait
	countedUntil [len(throttle.Waits{})]time.Time
}

// addWaits records the waits of a step that has just been admitted.
func (w *waitTotals) addWaits(waits throttle.Waits, receiver topology.GroupID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	for resource, duration := range waits {
		if duration > 0 {
			total := w.totals[resource].Duration + min(duration, now.Sub(w.countedUntil[resource]))
			w.totals[resource], w.countedUntil[resource] = Wait{Resource: throttle.Resource(resource), Group: receiver, Duration: total}, now
		}
	}
}

func (w *waitTotals) getLongest() (longest Wait) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, total := range w.totals {
		if total.Duration > longest.Duration {
			longest = total
		}
	}
	return longest
}
