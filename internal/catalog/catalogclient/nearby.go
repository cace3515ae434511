package catalogclient

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// nearbyRoundTrip separates the voters in the client's own site from the others.
const nearbyRoundTrip = 7 * time.Millisecond

// classifyDistance uses the measured round trip, which excludes the voter's disk, and before the first dial the client's zone.
// Both results are false if neither is known, or the round trip is in between.
func (c *Client) classifyDistance(voter topology.ServerID, load transport.Load) (isNearby, isDistant bool) {
	if load.RoundTrip != 0 {
		return load.RoundTrip < nearbyRoundTrip, load.RoundTrip > 2*nearbyRoundTrip
	}
	group := c.credentials.GetConfig().FindGroup(voter.Group)
	if c.zone < 0 || group == nil {
		return false, false
	}
	return group.Zone == c.zone, group.Zone != c.zone
}

// HasNearbyVoter reports whether a voter in the client's own site answers much sooner than a distant one could. On a hard disk it does not.
func (c *Client) HasNearbyVoter() bool {
	return slices.ContainsFunc(c.getVoters(), func(voter topology.ServerID) bool {
		load := c.transport.GetLoad(voter)
		isNearby, _ := c.classifyDistance(voter, load)
		return isNearby && load.Latency <= 2*nearbyRoundTrip && !c.isSuspect(voter, load)
	})
}

// listVotersNearestFirst returns the followers in the client's own site if others are distant, the remaining followers, the
// leader, and the suspects. A nearby voter with twice the latency of a distant one, as with a slow disk, counts as a remaining one.
func (c *Client) listVotersNearestFirst() []topology.ServerID {
	voters, leader := c.listVoters(), c.leader.Load()
	loads, hasDistantVoter := make([]transport.Load, len(voters)), false
	var distantLatency time.Duration
	for index, voter := range voters {
		loads[index] = c.transport.GetLoad(voter)
		if _, isDistant := c.classifyDistance(voter, loads[index]); isDistant {
			if hasDistantVoter = true; distantLatency == 0 {
				distantLatency = loads[index].Latency
			}
		}
	}
	var nearby, others, leaders, suspects []topology.ServerID
	for index, voter := range voters {
		switch isNearby, _ := c.classifyDistance(voter, loads[index]); {
		case c.isSuspect(voter, loads[index]):
			suspects = append(suspects, voter)
		case leader != nil && *leader == voter:
			leaders = append(leaders, voter)
		case isNearby && hasDistantVoter && (distantLatency == 0 || loads[index].Latency < 2*distantLatency):
			nearby = append(nearby, voter)
		default:
			others = append(others, voter)
		}
	}
	return slices.Concat(nearby, others, leaders, suspects)
}

// DialLookupVoters starts the first connections of a lookup, so that they precede others on a slow link.
func (c *Client) DialLookupVoters() {
	if c.GetCachedMap() == nil {
		voters := c.listVotersNearestFirst()
		c.dialVoters(voters[:countLookupVoters(len(voters))])
	}
}

func (c *Client) dialVoters(voters []topology.ServerID) {
	for _, voter := range voters {
		c.transport.StartDial(voter, transport.Interactive)
	}
}
