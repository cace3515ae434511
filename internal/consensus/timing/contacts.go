// Package timing measures the delays of a member's peers and of its disk. The member's mutex guards every value but a LatencyMeter.
package timing

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

const (
	// MaxSlowdown bounds the factor by which late messages stretch the election timeout.
	MaxSlowdown = 6
	// gapDecay, applied on every tick, halves the remembered gap in about 350 ticks.
	gapDecay = 0.998
)

// electionClock stretches the election timeout to three times the longest recent gap between a live leader and its
// follower. On an overloaded machine a leader is silent for longer than the plain timeout, and an election only adds
// load. A leader that dies leaves no gap behind, because a gap ends with a message, so its failover is not delayed.
type electionClock struct {
	// peakGap is in election timeouts.
	peakGap float64
	credit  float64
}

// observeGap ignores a gap that no slowdown would cover: that is an outage, not jitter.
func (c *electionClock) observeGap(gap float64) {
	if gap < MaxSlowdown {
		c.peakGap = max(c.peakGap, gap)
	}
}

// GetSlowdown returns the current factor of the election timeout.
func (c *electionClock) GetSlowdown() float64 { return min(max(3*c.peakGap, 1), MaxSlowdown) }

// Advance runs on every tick, and reports whether Raft's timers advance too.
func (c *electionClock) Advance() bool {
	c.credit += 1 / c.GetSlowdown()
	c.peakGap *= gapDecay
	if c.credit < 1 {
		return false
	}
	c.credit--
	return true
}

// contact describes a message of another member.
type contact struct {
	time time.Time
	// replicationTerm is the term of a message between a leader and a follower, and zero for other messages.
	replicationTerm uint64
	// echoedTime is the latest heartbeat timestamp that the member has echoed.
	echoedTime time.Time
}

// Contacts records the messages of the other members, and feeds the gaps between them to the election clock.
type Contacts struct {
	electionClock
	last map[quorum.MemberID]contact
	// probeTimes holds, for each member, when a heartbeat response was last allowed to cause a probe.
	probeTimes map[quorum.MemberID]time.Time
	// extraHeartbeatTime is when the leader last sent a heartbeat between two ticks.
	extraHeartbeatTime time.Time
	// creationTime is the origin of heartbeat timestamps.
	creationTime time.Time
	// watches holds the channels that the next message of a member closes.
	watches map[quorum.MemberID]chan struct{}
}

// NewContacts returns an empty table.
func NewContacts() Contacts {
	return Contacts{
		creationTime: time.Now(), last: map[quorum.MemberID]contact{}, probeTimes: map[quorum.MemberID]time.Time{},
		watches: map[quorum.MemberID]chan struct{}{},
	}
}

// WatchMember returns a channel that the next message of member closes.
func (t *Contacts) WatchMember(member quorum.MemberID) <-chan struct{} {
	if t.watches[member] == nil {
		t.watches[member] = make(chan struct{})
	}
	return t.watches[member]
}

// GetSilence returns the time since the last message of member.
func (t *Contacts) GetSilence(member quorum.MemberID) time.Duration {
	return time.Since(t.last[member].time)
}

// AdmitsProbe returns true at most once per interval for each member.
func (t *Contacts) AdmitsProbe(member quorum.MemberID, interval time.Duration) bool {
	if time.Since(t.probeTimes[member]) < interval {
		return false
	}
	t.probeTimes[member] = time.Now()
	return true
}

// RecordMessage records the arrival of message.
func (t *Contacts) RecordMessage(message *raftpb.Message, electionTimeout time.Duration) {
	sender, current := quorum.MemberID(message.GetFrom()), contact{time: time.Now()}
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgApp, raftpb.MsgAppResp:
		current.replicationTerm = message.GetTerm()
		if previous := t.last[sender]; previous.replicationTerm == current.replicationTerm {
			t.observeGap(float64(current.time.Sub(previous.time)) / float64(electionTimeout))
		}
	}
	current.echoedTime = t.last[sender].echoedTime
	t.last[sender] = current
	if watch := t.watches[sender]; watch != nil {
		close(watch)
		delete(t.watches, sender)
	}
}

// HasEchoedSince reports whether member has echoed the timestamp of a heartbeat that was sent at or after startTime.
func (t *Contacts) HasEchoedSince(member quorum.MemberID, startTime time.Time) bool {
	return !t.last[member].echoedTime.Before(startTime)
}

// StartHeartbeat returns the timestamp for an extra heartbeat, unless one has been sent since startTime and within interval.
func (t *Contacts) StartHeartbeat(startTime time.Time, interval time.Duration) (timestamp time.Duration, isDue bool) {
	if !t.extraHeartbeatTime.Before(startTime) && time.Since(t.extraHeartbeatTime) < interval {
		return 0, false
	}
	t.extraHeartbeatTime = time.Now()
	return t.extraHeartbeatTime.Sub(t.creationTime), true
}

// RecordEcho records that member has echoed a timestamp of StartHeartbeat.
func (t *Contacts) RecordEcho(member quorum.MemberID, timestamp time.Duration) {
	if last, sendTime := t.last[member], t.creationTime.Add(timestamp); sendTime.After(last.echoedTime) {
		last.echoedTime = sendTime
		t.last[member] = last
	}
}

// ForgetOtherMembers drops everything about the members outside membership.
func (t *Contacts) ForgetOtherMembers(membership quorum.Membership) {
	quorum.ForgetOtherMembers(t.last, membership)
	quorum.ForgetOtherMembers(t.probeTimes, membership)
	quorum.ForgetOtherMembers(t.watches, membership)
}
