package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

const (
	// maxSlowdown bounds the factor by which late messages stretch the election timeout.
	maxSlowdown = 6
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
	if gap < maxSlowdown {
		c.peakGap = max(c.peakGap, gap)
	}
}

func (c *electionClock) getSlowdown() float64 { return min(max(3*c.peakGap, 1), maxSlowdown) }

// advance runs on every tick, and reports whether Raft's timers advance too.
func (c *electionClock) advance() bool {
	c.credit += 1 / c.getSlowdown()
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

// contactTable records the messages of the other members, and feeds the gaps between them to the election clock.
type contactTable struct {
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

func newContactTable() contactTable {
	return contactTable{
		creationTime: time.Now(), last: map[quorum.MemberID]contact{}, probeTimes: map[quorum.MemberID]time.Time{},
		watches: map[quorum.MemberID]chan struct{}{},
	}
}

// watchMember returns a channel that the next message of member closes.
func (t *contactTable) watchMember(member quorum.MemberID) <-chan struct{} {
	if t.watches[member] == nil {
		t.watches[member] = make(chan struct{})
	}
	return t.watches[member]
}

// getSilence returns the time since the last message of member.
func (t *contactTable) getSilence(member quorum.MemberID) time.Duration {
	return time.Since(t.last[member].time)
}

// admitsProbe returns true at most once per interval for each member.
func (t *contactTable) admitsProbe(member quorum.MemberID, interval time.Duration) bool {
	if time.Since(t.probeTimes[member]) < interval {
		return false
	}
	t.probeTimes[member] = time.Now()
	return true
}

func (t *contactTable) recordMessage(message *raftpb.Message, electionTimeout time.Duration) {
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
