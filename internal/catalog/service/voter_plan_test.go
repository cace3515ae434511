package service

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/service/moveplan"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// plannedVoters applies the voter planner's changes at once. A voter is unresponsive while the map has it down.
type plannedVoters struct {
	state.Summary
	health *moveplan.Tracker
	now    time.Duration
	voters []topology.ServerID
	// hasRoom means that the catalog fits on the full servers.
	hasRoom bool
}

func newPlannedVoters(groupCount int) *plannedVoters {
	c := &plannedVoters{Summary: state.Summary{Config: identitytest.NewConfig(groupCount), Map: new(topology.Map)}, health: moveplan.NewTracker(nil)}
	for _, group := range c.Config.Groups {
		c.Map.Groups = append(c.Map.Groups, topology.GroupStatus{ID: group.ID, Servers: slices.Repeat([]topology.ServerStatus{{Up: true}}, 15)})
	}
	c.voters = c.Config.InitialVoters
	for _, server := range c.Config.ListServers() {
		c.setUp(true, server)
	}
	return c
}

func (c *plannedVoters) setUp(isUp bool, servers ...topology.ServerID) {
	for _, server := range servers {
		c.Map.FindGroup(server.Group).Servers[server.Slot] = topology.ServerStatus{Up: isUp, Disk: 1}
	}
	c.health.UpdateGroups(&c.Summary, c.now)
}

func (c *plannedVoters) setZoneUp(isUp bool, zone int) {
	for _, group := range c.Config.ListZoneGroups(zone) {
		c.setUp(isUp, c.Config.ListGroupServers(group)...)
	}
}

func (c *plannedVoters) isUp(server topology.ServerID) bool { return c.Map.GetServer(server).Up }

func (c *plannedVoters) newPlanner(unresponsiveDuration time.Duration) *voterPlanner {
	status := new(consensus.Status)
	for _, voter := range c.voters {
		member := quorum.NewMemberID(voter, 1)
		status.Membership.Voters = append(status.Membership.Voters, member)
		status.Progress = append(status.Progress,
			consensus.Progress{Member: member, IsResponsive: c.isUp(voter), UnresponsiveDuration: unresponsiveDuration})
	}
	return &voterPlanner{summary: &c.Summary, status: status, health: c.health, now: c.now,
		isReporting: func(topology.GroupID) bool { return true }, hasRoom: func(topology.ServerID) bool { return c.hasRoom },
		isReachable: c.isUp}
}

func (c *plannedVoters) permitsWrites(unresponsiveDuration time.Duration) bool {
	status := c.newPlanner(unresponsiveDuration).status
	return survivesWithout(status.Membership, listUnresponsiveVoters(status))
}

// applyPlan advances the clock by elapsed and applies a change. Each change must keep a quorum of the voters, and a
// second one may follow only if the first kept no more.
func (c *plannedVoters) applyPlan(t *testing.T, elapsed time.Duration) (isChanged bool) {
	c.now += elapsed
	change := c.newPlanner(elapsed).planChange()
	if change != nil {
		retained, quorumSize := subtractServers(c.voters, change.removed), quorum.GetSize(len(c.voters))
		require.GreaterOrEqual(t, len(retained), quorumSize)
		c.voters = slices.Concat(retained, change.added)
		if len(retained) == quorumSize {
			c.applyPlan(t, elapsed)
		}
		require.Nil(t, c.newPlanner(elapsed).planChange())
	}
	return change != nil
}

func (c *plannedVoters) countByZone() []int {
	counts := make([]int, c.Config.Shape.ZoneCount)
	for _, voter := range c.voters {
		counts[c.Config.FindGroup(voter.Group).Zone]++
	}
	return counts
}

func TestVotersLeaveADeadZoneAndReturnWithIt(t *testing.T) {
	for _, groupCount := range []int{5, 7, 10, 20, 40} {
		c := newPlannedVoters(groupCount)
		require.False(t, c.applyPlan(t, time.Hour))
		c.setZoneUp(false, 1)
		require.False(t, c.permitsWrites(time.Second))
		require.False(t, c.permitsWrites(time.Hour))
		require.False(t, c.applyPlan(t, time.Second))
		require.True(t, c.applyPlan(t, 3*time.Second))
		require.Equal(t, []int{3, 0, 3, 3, 3}, c.countByZone(), "%d groups", groupCount)
		require.True(t, quorum.SurvivesGroupLoss(c.voters, c.isUp))
		require.True(t, c.permitsWrites(0))

		c.setZoneUp(true, 1)
		require.False(t, c.applyPlan(t, time.Second), "the zone has not settled")
		require.True(t, c.applyPlan(t, time.Hour))
		require.Equal(t, []int{2, 2, 2, 2, 2}, c.countByZone(), "%d groups", groupCount)
	}
}

func TestDeadVoterIsUrgentOnlyWithoutMargin(t *testing.T) {
	for groupCount, isUrgent := range map[int]bool{5: true, 10: false} {
		c := newPlannedVoters(groupCount)
		c.setUp(false, c.voters[0])
		require.Equal(t, !isUrgent, c.permitsWrites(time.Second))
		require.Equal(t, isUrgent, c.applyPlan(t, 3*time.Second))
		require.Equal(t, !isUrgent, c.applyPlan(t, 2*time.Minute))
		require.Equal(t, []int{2, 2, 2, 2, 2}, c.countByZone())
	}
}

func TestWritesWaitEvenIfNoServerCanBecomeAVoter(t *testing.T) {
	c := newPlannedVoters(5)
	for _, server := range c.Config.ListServers() {
		c.Map.FindGroup(server.Group).Servers[server.Slot].Full = true
	}
	c.setUp(false, c.voters[0])
	require.False(t, c.permitsWrites(time.Hour))
	require.False(t, c.applyPlan(t, time.Hour))
}

func TestFullServersBecomeVotersOnlyIfNoOthersCan(t *testing.T) {
	for _, groupCount := range []int{5, 10} {
		c := newPlannedVoters(groupCount)
		c.hasRoom = true
		setFull := func(servers []topology.ServerID) {
			for _, server := range servers {
				c.Map.FindGroup(server.Group).Servers[server.Slot].Full = true
			}
		}
		dead := c.voters[0]
		setFull(c.Config.ListGroupServers(dead.Group))
		c.setUp(false, dead)
		for _, added := range c.newPlanner(time.Hour).planChange().added {
			require.NotEqual(t, dead.Group, added.Group)
		}
		setFull(c.Config.ListServers())
		for range 2 {
			if change := c.newPlanner(time.Hour).planChange(); change != nil {
				c.voters = slices.Concat(subtractServers(c.voters, change.removed), change.added)
			}
		}
		require.Nil(t, c.newPlanner(time.Hour).planChange())
		require.NotContains(t, c.voters, dead)
		require.Equal(t, []int{2, 2, 2, 2, 2}, c.countByZone())
	}
}

func TestVoterPlanConvergesUnderRandomLosses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, groupCount := range []int{5, 8, 10, 40} {
		c := newPlannedVoters(groupCount)
		for range 100 {
			c.setUp(true, c.Config.ListServers()...)
			if random.IntN(2) == 0 {
				c.setZoneUp(false, random.IntN(5))
			}
			c.setUp(false, c.voters[random.IntN(len(c.voters))], c.voters[random.IntN(len(c.voters))])
			c.applyPlan(t, time.Hour)
			require.Contains(t, []int{10, 12}, len(c.voters))
			require.False(t, slices.ContainsFunc(c.voters, func(voter topology.ServerID) bool { return !c.isUp(voter) }))
			require.True(t, quorum.SurvivesGroupLoss(c.voters, c.isUp), "voters %v", c.voters)
		}
	}
}

// applyChanges applies plans until the voters stay. Each change must keep a quorum and must not lower a negative margin.
func (c *plannedVoters) applyChanges(t *testing.T) {
	for range 10 {
		c.now += time.Hour
		change := c.newPlanner(time.Hour).planChange()
		if change == nil {
			return
		}
		margin, retained := quorum.CountMarginAfterGroupLoss(c.voters, quorum.AssumeLive), subtractServers(c.voters, change.removed)
		require.GreaterOrEqual(t, len(retained), quorum.GetSize(len(c.voters)))
		c.voters = slices.Concat(retained, change.added)
		require.GreaterOrEqual(t, quorum.CountMarginAfterGroupLoss(c.voters, quorum.AssumeLive), min(margin, 0), "voters %v", c.voters)
	}
	require.Fail(t, "the plans do not converge", "voters %v", c.voters)
}

func TestShutdownInAnyOrderKeepsTheVotersSpread(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, groupCount := range []int{5, 6, 10} {
		for round := range 20 {
			c := newPlannedVoters(groupCount)
			servers := c.Config.ListServers()
			for range round * round {
				first, second := random.IntN(len(servers)), random.IntN(len(servers))
				servers[first], servers[second] = servers[second], servers[first]
			}
			for batch := range slices.Chunk(servers, 1+round%4) {
				if c.setUp(false, batch...); quorum.CountSurvivableLosses(c.voters, c.isUp) >= 0 {
					c.applyChanges(t)
					require.LessOrEqual(t, slices.Max(c.countByZone()), 3)
				}
			}
		}
	}
}

// An earlier release or a recovery can leave any set of voters.
func TestConcentratedVotersSpreadOut(t *testing.T) {
	for _, groupCount := range []int{5, 10} {
		for _, isZoneDown := range []bool{false, true} {
			for usedGroupCount := 1; usedGroupCount <= 4; usedGroupCount++ {
				for voterCount := 1; voterCount <= 12; voterCount++ {
					c := newPlannedVoters(groupCount)
					c.setZoneUp(!isZoneDown, 4)
					c.voters = nil
					for index := range voterCount {
						c.voters = append(c.voters, topology.ServerID{Group: topology.GroupID(index % usedGroupCount), Slot: uint8(1 + index)})
					}
					c.applyChanges(t)
					require.True(t, quorum.SurvivesGroupLoss(c.voters, c.isUp), "%d voters in %d groups became %v", voterCount, usedGroupCount, c.voters)
				}
			}
		}
	}
}

func TestGroupInMaintenanceGetsAVoterOnlyIfTheMarginNeedsIt(t *testing.T) {
	for groupCount, expectedCount := range map[int]int{5: 3, 10: 1} {
		c := newPlannedVoters(groupCount)
		c.Map.FindGroup(4).State = topology.GroupMaintenance
		c.setZoneUp(false, 0)
		require.False(t, c.permitsWrites(time.Second))
		c.applyChanges(t)
		require.True(t, quorum.SurvivesGroupLoss(c.voters, c.isUp), "voters %v", c.voters)
		require.Len(t, subtractServers(c.voters, c.Config.ListGroupServers(4)), len(c.voters)-expectedCount)
	}
}

func TestPlanPrefersJoiningServersAndAvoidsFailedOnes(t *testing.T) {
	c := newPlannedVoters(5)
	dead := c.voters[0]
	c.setUp(false, dead)
	planner := c.newPlanner(time.Hour)
	planner.joinFailures = map[topology.ServerID]time.Time{}
	for range maxGroupFailureCount {
		added := planner.planChange().added
		require.Len(t, added, 1)
		require.Equal(t, dead.Group, added[0].Group)
		require.NotContains(t, planner.joinFailures, added[0])
		planner.joinFailures[added[0]] = time.Now()
	}
	elsewhere := planner.planChange()
	require.Len(t, elsewhere.added, 3)
	require.Equal(t, elsewhere.added, subtractServers(elsewhere.added, c.Config.ListGroupServers(dead.Group)))

	for late := range planner.joinFailures {
		planner.status.JoiningServers = []topology.ServerID{late}
		change := planner.planChange()
		require.Equal(t, []topology.ServerID{late}, change.added)
		require.True(t, change.supersedes(elsewhere))
	}
	planner.status.JoiningServers = []topology.ServerID{dead}
	require.Nil(t, planner.planChange(), "a rejoin that makes progress needs no replacement")
}

func TestPlanOfARunningChangeIsStable(t *testing.T) {
	for _, groupCount := range []int{5, 10, 40} {
		for _, isReachable := range []bool{true, false} {
			c := newPlannedVoters(groupCount)
			c.setZoneUp(false, 1)
			planner := c.newPlanner(time.Hour)
			planner.isReachable = func(topology.ServerID) bool { return isReachable }
			planner.latestChange = planner.planChange()
			planner.isChangeRunning = true
			for range 20 {
				require.False(t, planner.planChange().supersedes(planner.latestChange))
			}
		}
	}
}
