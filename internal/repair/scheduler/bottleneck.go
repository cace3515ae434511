package scheduler

import (
	"fmt"
	"math"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// A resource limits a job that has waited for it for at least its duration over bottleneckDivisor.
	bottleneckDivisor = 4
	// bottleneckWindow is the time constant with which the tally forgets a job.
	bottleneckWindow = 20 * time.Second
	// unthrottledBottleneck describes the jobs that have not waited for a throttle.
	unthrottledBottleneck = "the speed of the participants and of their connections"
)

// jobWait is the longest wait that a participant of one job has reported.
type jobWait struct {
	server topology.ServerID
	repair.Wait
}

func (w *jobWait) observeWait(server topology.ServerID, wait repair.Wait) {
	if wait.Duration > w.Duration {
		w.server, w.Wait = server, wait
	}
}

func (w *jobWait) describeResource(config *topology.Config, jobDuration time.Duration) string {
	sender, receiver := config.FindGroup(w.server.Group), config.FindGroup(w.Group)
	switch {
	case w.Duration <= jobDuration/bottleneckDivisor:
		return unthrottledBottleneck
	case w.Resource == throttle.Link && sender != nil && receiver != nil:
		return fmt.Sprintf("the link from z%d to z%d", sender.Zone, receiver.Zone)
	case w.Resource == throttle.Storage:
		return fmt.Sprintf("the disk of %s", w.server)
	case w.Resource == throttle.Setting:
		return fmt.Sprintf("repair_network_rate or repair_disk_rate of %s", w.server)
	}
	return fmt.Sprintf("the cores or the network interface of %s", w.server)
}

// bottleneckTally holds, for each resource, the seconds of the recent jobs that it has limited.
type bottleneckTally struct {
	seconds   map[string]float64
	updatedAt time.Time
}

func (t *bottleneckTally) addJob(now time.Time, resource string, duration time.Duration) {
	const negligibleSeconds = 0.001
	decay, seconds := math.Exp(-now.Sub(t.updatedAt).Seconds()/bottleneckWindow.Seconds()), map[string]float64{resource: duration.Seconds()}
	for name, previous := range t.seconds {
		if previous*decay > negligibleSeconds {
			seconds[name] += previous * decay
		}
	}
	t.seconds, t.updatedAt = seconds, now
}

// getLargest returns "" before the first job.
func (t *bottleneckTally) getLargest() (largest string) {
	for name, seconds := range t.seconds {
		if seconds > t.seconds[largest] {
			largest = name
		}
	}
	return largest
}

// recordBottleneck adds a finished job, or the wait for the operator's limit before one, to the tally.
func (s *Scheduler) recordBottleneck(resource string, duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.bottlenecks.addJob(time.Now(), resource, duration)
}
