package repair

import (
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// Step is the delivery of one message, a draw or a read of the disk. Its duration starts when its inputs are complete, and
// includes its waits for the throttle. So unlike the time of a reply, it does not grow with the delays of earlier steps.
type Step struct {
	_ struct{} `cbor:",toarray"`
	// Peer is the receiver of the message, or else the participant itself.
	Peer         topology.ServerID
	Milliseconds uint32
}

// GetDuration returns Milliseconds as a duration.
func (s Step) GetDuration() time.Duration { return time.Duration(s.Milliseconds) * time.Millisecond }

// slowestStep holds the longest of the steps of one attempt.
type slowestStep struct {
	mutex sync.Mutex
	step  Step
}

// recordStep takes a step that has just ended.
func (s *slowestStep) recordStep(peer topology.ServerID, start time.Time) {
	milliseconds := uint32(time.Since(start).Milliseconds())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if milliseconds >= s.step.Milliseconds {
		s.step = Step{Peer: peer, Milliseconds: milliseconds}
	}
}

func (s *slowestStep) getStep() Step {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.step
}
