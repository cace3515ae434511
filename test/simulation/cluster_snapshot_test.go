package simulation

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

const snapshotTimeout = 5 * time.Second

// clusterSnapshot is the simulation's own count of shares and voters. Only the list of live segments comes from the catalog.
// The rest is read from the servers' memory at one instant, and none of the code behind coset status takes part.
type clusterSnapshot struct {
	time       time.Time
	config     *topology.Config
	clusterMap *topology.Map
	segments   map[segment.ID]liveSegment
	// shares has an entry for each running server.
	shares map[topology.ServerID]map[segment.ID]bool
	// generations describes those shares if the scenario renews, and is nil otherwise.
	generations map[topology.ServerID]map[segment.ID]shareapi.Generations
	// machines has the primary or spare of each slot.
	machines   map[topology.ServerID]topology.ServerID
	isRenewing bool
	voters     voterSnapshot
}

type liveSegment struct {
	bucket    string
	dimension int
	placement *topology.Placement
	sequence  uint64
	decision  segment.Decision
}

// voterSnapshot describes the catalog's members on the running servers.
type voterSnapshot struct {
	// membership is the newest one that a running server knows.
	membership quorum.Membership
	// withState holds the running members of membership, and withOpenGate those that have passed the restart gate.
	withState, withOpenGate []quorum.MemberID
}

// takeSnapshot fails if the catalog does not answer.
func (s *simulation) takeSnapshot() (*clusterSnapshot, error) {
	c := &clusterSnapshot{config: s.config, segments: map[segment.ID]liveSegment{}}
	if err := c.listSegments(s); err != nil {
		return nil, err
	}
	c.countServers(s)
	return c, nil
}

// listSegments reads the placements in ascending order, which is the direction in which segments move.
func (c *clusterSnapshot) listSegments(s *simulation) error {
	ctx, cancel := context.WithTimeout(context.Background(), snapshotTimeout+time.Duration(len(s.config.Groups))*200*time.Millisecond)
	defer cancel()
	before, err := s.Session.Catalog.GetStatus(ctx)
	if err != nil {
		return err
	}
	c.clusterMap, c.isRenewing = before.Map, before.Renewal.Round.IsRunning
	for index := range c.clusterMap.Placements {
		placement := &c.clusterMap.Placements[index]
		isSuccessor := slices.ContainsFunc(c.clusterMap.Placements, func(other topology.Placement) bool {
			return other.Successor == placement.ID
		})
		if before.Placements[placement.ID].SegmentCount == 0 && !isSuccessor {
			continue
		}
		// The workload stays far below the size of a page.
		page, err := s.Session.Catalog.ListPlacementSegments(ctx, placement.ID, 0, 0)
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			c.segments[entry.ID] = liveSegment{entry.Descriptor.Bucket, entry.Descriptor.Dimension, placement, entry.Sequence, entry.Decision}
		}
	}
	after, err := s.Session.Catalog.GetStatus(ctx)
	if err == nil && after.Map.LastPlacementID != before.Map.LastPlacementID {
		return errors.New("a placement was added during the snapshot")
	}
	return err
}

// countServers takes no virtual time.
func (c *clusterSnapshot) countServers(s *simulation) {
	c.time, c.shares, c.voters = time.Now(), map[topology.ServerID]map[segment.ID]bool{}, s.countVoters()
	c.machines = map[topology.ServerID]topology.ServerID{}
	for _, id := range s.config.ListServers() {
		c.machines[id] = s.findMachine(id)
		if running := s.GetServer(id); running != nil {
			c.shares[id] = map[segment.ID]bool{}
			for _, segmentID := range running.Store.ListIDs() {
				c.shares[id][segmentID] = true
			}
		}
	}
	if s.scenario.renews {
		c.countGenerations(s)
	}
}

func (c *clusterSnapshot) countGenerations(s *simulation) {
	c.generations = map[topology.ServerID]map[segment.ID]shareapi.Generations{}
	for id, shares := range c.shares {
		if running := s.GetServer(id); running != nil {
			c.generations[id] = map[segment.ID]shareapi.Generations{}
			for segmentID := range shares {
				c.generations[id][segmentID] = generation.NewStore(running.Store).ListGenerations(segmentID)
			}
		}
	}
}

// removeServers makes the snapshot count servers as down.
func (c *clusterSnapshot) removeServers(isRemoved func(topology.ServerID) bool) {
	maps.DeleteFunc(c.shares, func(id topology.ServerID, _ map[segment.ID]bool) bool { return isRemoved(id) })
	c.voters.withOpenGate = slices.DeleteFunc(c.voters.withOpenGate, func(member quorum.MemberID) bool {
		return isRemoved(member.GetServer())
	})
}

func (s *simulation) countVoters() (voters voterSnapshot) {
	for _, id := range s.config.ListServers() {
		running := s.GetServer(id)
		if running == nil {
			continue
		}
		status := running.CatalogService.GetConsensusStatus()
		if len(status.Membership.Voters) > 0 && status.Membership.Index >= voters.membership.Index {
			voters.membership = status.Membership
		}
		voters.withState = append(voters.withState, status.Member)
		if status.IsGateOpen {
			voters.withOpenGate = append(voters.withOpenGate, status.Member)
		}
	}
	isOutsider := func(member quorum.MemberID) bool { return !voters.membership.HasMember(member) }
	voters.withState, voters.withOpenGate = slices.DeleteFunc(voters.withState, isOutsider), slices.DeleteFunc(voters.withOpenGate, isOutsider)
	return voters
}

func (v voterSnapshot) listServers() []topology.ServerID {
	return quorum.ListServers(v.membership.Voters)
}

func (v voterSnapshot) getQuorumSize() int { return len(v.membership.Voters)/2 + 1 }

// countSpareVoters returns how many of members can be lost with a quorum left, not counting those on excluded servers.
func (v voterSnapshot) countSpareVoters(members []quorum.MemberID, isExcluded func(topology.ServerID) bool) int {
	countSpare := func(voters []quorum.MemberID) int {
		count := 0
		for _, voter := range voters {
			if slices.Contains(members, voter) && !isExcluded(voter.GetServer()) {
				count++
			}
		}
		return count - (len(voters)/2 + 1)
	}
	if len(v.membership.OutgoingVoters) > 0 {
		return min(countSpare(v.membership.Voters), countSpare(v.membership.OutgoingVoters))
	}
	return countSpare(v.membership.Voters)
}

// getMostVotersInGroup returns the largest number of voters that one group has.
func (v voterSnapshot) getMostVotersInGroup() (most int) {
	counts := map[topology.GroupID]int{}
	for _, id := range v.listServers() {
		counts[id.Group]++
		most = max(most, counts[id.Group])
	}
	return most
}

func excludeNone(topology.ServerID) bool { return false }

// listGenerations returns the decided generation of id, and then the others that a running server of its placement has.
func (c *clusterSnapshot) listGenerations(id segment.ID) []segment.Generation {
	live := c.segments[id]
	generations := []segment.Generation{live.decision.Generation}
	if c.generations == nil || live.placement == nil {
		return generations
	}
	for _, server := range live.placement.ListServers(c.config) {
		for _, held := range c.generations[server][id].Held {
			if !slices.Contains(generations, held.Generation) {
				generations = append(generations, held.Generation)
			}
		}
	}
	return generations
}

func (c *clusterSnapshot) hasGeneration(server topology.ServerID, id segment.ID, selected segment.Generation) bool {
	return c.shares[server][id] && (c.generations == nil || slices.ContainsFunc(c.generations[server][id].Held, func(held shareapi.HeldGeneration) bool {
		return held.Generation == selected && held.Length > 0
	}))
}

// listHolders is listGenerationHolders for the generation that most servers of the placement have. The decision that the snapshot has
// listed may have been replaced before the count.
func (c *clusterSnapshot) listHolders(id segment.ID, groups ...topology.GroupID) []topology.ServerID {
	commonest := slices.MaxFunc(c.listGenerations(id), func(a, b segment.Generation) int {
		placed := c.segments[id].placement.Groups
		return len(c.listGenerationHolders(id, a, placed...)) - len(c.listGenerationHolders(id, b, placed...))
	})
	return c.listGenerationHolders(id, commonest, groups...)
}

// listGenerationHolders returns the running servers of groups that hold a share of id in the selected generation.
func (c *clusterSnapshot) listGenerationHolders(id segment.ID, selected segment.Generation, groups ...topology.GroupID) (holders []topology.ServerID) {
	for _, group := range groups {
		for _, server := range c.config.ListGroupServers(group) {
			if c.hasGeneration(server, id, selected) {
				holders = append(holders, server)
			}
		}
	}
	return holders
}

// listRunningServers returns the running servers of group.
func (c *clusterSnapshot) listRunningServers(group topology.GroupID) []topology.ServerID {
	return slices.DeleteFunc(c.config.ListGroupServers(group), func(id topology.ServerID) bool { return c.shares[id] == nil })
}

// countByGroup returns the number of holders in each group that has one, without the excluded servers.
func countByGroup(holders []topology.ServerID, isExcluded func(topology.ServerID) bool) (counts []int) {
	indexes := map[topology.GroupID]int{}
	for _, id := range holders {
		if _, exists := indexes[id.Group]; !exists {
			indexes[id.Group], counts = len(counts), append(counts, 0)
		}
		if !isExcluded(id) {
			counts[indexes[id.Group]]++
		}
	}
	return counts
}

// groupRank is the highest rank that one group contributes.
const groupRank = 14

func computeRank(counts []int) (rank int) {
	for _, count := range counts {
		rank += min(count, groupRank)
	}
	return rank
}

// countSurvivableLosses returns the most losses that always leave rank dimension, or -1 if the rank is lower already.
// It tries every distribution of the losses over the groups, by dynamic programming.
func countSurvivableLosses(counts []int, dimension int) int {
	lowestRanks := []int{0} // by the number of losses
	for _, count := range counts {
		next := slices.Repeat([]int{1 << 30}, len(lowestRanks)+count)
		for earlierLossCount, rank := range lowestRanks {
			for lossCount := range count + 1 {
				next[earlierLossCount+lossCount] = min(next[earlierLossCount+lossCount], rank+min(count-lossCount, groupRank))
			}
		}
		lowestRanks = next
	}
	return slices.IndexFunc(lowestRanks, func(rank int) bool { return rank < dimension }) - 1
}
