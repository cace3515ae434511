package writestate

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// An attempt waits for frozen servers 1/restartDelayDivisor of the time that it has run, beyond Observation.FrozenDelay.
const restartDelayDivisor = 4

// Outcome is the state of an attempt whose last batch has been added.
type Outcome int

// The outcomes.
const (
	// Pending means that responses are outstanding.
	Pending Outcome = iota
	// Stored means that the durable shares satisfy the write rule, so the segment may be committed.
	Stored
	// Failed means that they never will.
	Failed
)

func (s *State) hasRank(shares mrlrc.ShareSet) bool {
	return s.config.Shape.GetRank(shares) >= s.dimension
}

func (s *State) satisfiesWriteRule(shares mrlrc.ShareSet) bool {
	return shares.Count() > s.dimension && s.config.SatisfiesWriteRule(shares, s.dimension)
}

// CanSpare reports whether the write rule can hold without servers.
func (s *State) CanSpare(servers mrlrc.ShareSet) bool {
	return s.satisfiesWriteRule(s.live.Subtract(servers))
}

// GetOutcome prefers shares on the disks that the map expects, because the catalog does not count the others.
func (s *State) GetOutcome() Outcome {
	switch isIdle := len(s.unsettled) == 0 && s.GetWaiting().IsEmpty(); {
	case s.satisfiesWriteRule(s.registered) || isIdle && s.satisfiesWriteRule(s.stored):
		return Stored
	case isIdle:
		return Failed
	}
	return Pending
}

// Observation is what the transport knows about the servers of a waiting attempt.
type Observation struct {
	// Unresponsive holds the servers that have sent no byte for FrozenDelay.
	Unresponsive mrlrc.ShareSet
	FrozenDelay  time.Duration
	// IsLinkAlive is set if a server with no pending message has been heard since the attempt's last activity.
	IsLinkAlive bool
}

// SelectBlockers returns the servers that hold the attempt up by their own fault: after FrozenDelay without activity
// those that are unresponsive, and after half the timeout also those that answer only pings. An attempt waits longer
// the more of its work a restart would lose.
//
// If most servers are late or none is heard, the client's own link is the cause and it returns none.
func (s *State) SelectBlockers(observation Observation, now time.Duration) mrlrc.ShareSet {
	blockers, idleTime := s.GetWaiting(), s.deadline.GetIdleTime(now)
	restartDelay := observation.FrozenDelay + (now-idleTime-s.startTime)/restartDelayDivisor
	if !observation.IsLinkAlive || 2*blockers.Count() > s.live.Count() || idleTime <= min(restartDelay, s.deadline.timeout/2) {
		return mrlrc.ShareSet{}
	}
	if idleTime <= s.deadline.timeout/2 {
		blockers = blockers.Intersect(observation.Unresponsive)
	}
	return blockers
}

// GetWaiting returns the live servers that have a pending message.
func (s *State) GetWaiting() (waiting mrlrc.ShareSet) {
	for index := range s.live.All() {
		if s.backlogBytes[index] > 0 {
			waiting.Add(index)
		}
	}
	return waiting
}

// CountUnsettledBytes returns the length of the unsettled part of each share.
func (s *State) CountUnsettledBytes() (byteCount int64) {
	for _, batch := range s.unsettled {
		byteCount += int64(batch.MessageSize)
	}
	return byteCount
}

// GetLive returns the servers that have not been dropped.
func (s *State) GetLive() mrlrc.ShareSet { return s.live }

// GetHolders returns the servers that have accepted a batch.
func (s *State) GetHolders() mrlrc.ShareSet { return s.holders }

// GetStored returns the servers whose whole share is durable.
func (s *State) GetStored() mrlrc.ShareSet { return s.stored }

// GetSettledCount returns the number of settled batches.
func (s *State) GetSettledCount() int { return s.settledCount }

// ListAcknowledgements returns the disk of each durable share, and zero for the others.
func (s *State) ListAcknowledgements() []topology.DiskID { return slices.Clone(s.disks) }

// IsIdle reports whether no batch is being encoded or has a pending message.
func (s *State) IsIdle() bool { return s.openBatchCount == 0 }

// IsFinished reports whether Finish was called.
func (s *State) IsFinished() bool { return s.deadline == nil }
