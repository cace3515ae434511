package repair_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

const fullJobBytes = 4 << 20

// requireRoles returns plan with valid roles for a job of dataBytes and a key block.
func requireRoles(t *testing.T, config *topology.Config, plan repair.Plan, dataBytes int, options repair.RoleOptions) *repair.Plan {
	t.Helper()
	plan.KeyBytes, plan.DataBytes, plan.Helpers = segment.KeyBlockSize, dataBytes, slices.Clone(plan.Helpers)
	require.NoError(t, plan.AssignRoles(config, options))
	require.NoError(t, repair.ValidatePlan(config, &plan))
	return &plan
}

func listRoles(plan *repair.Plan) []topology.ServerID {
	return slices.Concat(plan.Dealers, plan.Processors, plan.Collectors, plan.Relays)
}

// countCrossZoneBytes returns the data bytes that cross zones per rebuilt byte, and the most that enter or leave one zone.
func countCrossZoneBytes(config *topology.Config, plan *repair.Plan) (total, busiest float64) {
	laneCount := len(plan.Collectors)
	loads := make([]float64, 2*config.Shape.ZoneCount)
	addMessage := func(sender, receiver topology.ServerID, laneMultiple int) {
		if from, to := config.FindGroup(sender.Group).Zone, config.FindGroup(receiver.Group).Zone; from != to {
			byteCount := float64(laneMultiple) / float64(laneCount*len(plan.Targets))
			total, loads[2*from], loads[2*to+1] = total+byteCount, loads[2*from]+byteCount, loads[2*to+1]+byteCount
		}
	}
	for _, receiver := range slices.Concat(plan.Helpers, plan.Targets) {
		for _, dealer := range plan.Dealers {
			addMessage(dealer, receiver, 1)
		}
	}
	for position, processor := range plan.Processors {
		addMessage(processor, plan.Collectors[position%laneCount], len(plan.Targets)-1)
	}
	for _, collector := range plan.Collectors {
		for _, target := range plan.Targets {
			addMessage(collector, target, 1)
		}
	}
	return total, slices.Max(loads)
}

func TestLanesAndBytesOfGroupRebuild(t *testing.T) {
	for groupCount, expected := range map[int]struct {
		dealerCount, laneCount int
		total, busiest         float64
	}{5: {12, 13, 7.3, 1.8}, 10: {12, 15, 6.8, 1.6}, 20: {18, 15, 8.3, 1.9}, 40: {12, 15, 6.8, 1.6}} {
		config := identitytest.NewConfig(groupCount)
		for ordinal := range topology.PlacementsPerGroup {
			plan := requireRoles(t, config, newCheckedPlan(config), fullJobBytes, repair.RoleOptions{Ordinal: ordinal})
			total, busiest := countCrossZoneBytes(config, plan)
			require.Equal(t, [2]int{expected.dealerCount, expected.laneCount}, [2]int{len(plan.Dealers), len(plan.Collectors)}, "%d groups", groupCount)
			require.Less(t, total, expected.total, "%d groups", groupCount)
			require.Less(t, busiest, expected.busiest, "%d groups", groupCount)
		}
	}
}

// The members are in up to 8 of the live groups. The two other servers that are down are in any one group.
func TestRolesExistWithZoneAndTwoServersDown(t *testing.T) {
	const smallestLiveGroupCount, maxDealersPerLane = 11, 13
	config, random := identitytest.NewConfig(40), rand.New(rand.NewPCG(2, 2))
	for liveGroupCount := smallestLiveGroupCount; liveGroupCount <= 32; liveGroupCount++ {
		liveGroups := slices.DeleteFunc(config.ListGroupIDs(), func(group topology.GroupID) bool { return group%5 == 4 })[:liveGroupCount]
		for sampleIndex := range 5 * 20 {
			memberGroupCount, degradedGroup := 4+sampleIndex%5, liveGroups[1+random.IntN(liveGroupCount-1)]
			isUp := func(server topology.ServerID) bool {
				return slices.Contains(liveGroups, server.Group) && (server.Group != degradedGroup || server.Slot < 13)
			}
			plan := repair.Plan{Dimension: 40, Targets: config.ListGroupServers(0)}
			for position := range plan.Dimension + 1 {
				if helper := getServer(1+position/14, position%14); isUp(helper) && len(plan.Helpers) < plan.Dimension {
					plan.Helpers = append(plan.Helpers, helper)
				}
			}
			for _, group := range liveGroups[4:memberGroupCount] {
				plan.Witnesses = append(plan.Witnesses, getServer(int(group), 0))
			}
			assigned := requireRoles(t, config, plan, fullJobBytes, repair.RoleOptions{IsUp: isUp, Variation: random.Uint64() % 3})
			require.False(t, slices.ContainsFunc(listRoles(assigned), func(server topology.ServerID) bool { return !isUp(server) }))
			require.LessOrEqual(t, len(assigned.Dealers), maxDealersPerLane*len(assigned.Collectors), "%d live groups, %d with members", liveGroupCount, memberGroupCount)
		}
	}
}

func TestFewGroupsUnderTrunkGuaranteeHaveNoRoles(t *testing.T) {
	config := identitytest.NewConfig(20)
	plan := newGlobalPlan(config)
	options := repair.RoleOptions{IsUp: func(server topology.ServerID) bool { return server.Group < 5 }}
	require.ErrorIs(t, plan.AssignRoles(config, options), errcode.ErrUnavailable)
}

func TestRandomOptionsGiveValidRolesThatFitInMemory(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 300 {
		config := identitytest.NewConfig([]int{5, 6, 10, 20, 40}[random.IntN(5)])
		config.CatalogFormat -= random.IntN(4) / 3
		plan := []func(*topology.Config) repair.Plan{newLocalPlan, newGlobalPlan, newCheckedPlan, func(c *topology.Config) repair.Plan { return newScrubPlan(c) }}[random.IntN(4)](config)
		servers := config.ListServers()
		random.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
		down := removeServers(servers[:random.IntN(len(servers)/4)], plan.ListMembers()...)
		options := repair.RoleOptions{
			IsUp: func(server topology.ServerID) bool { return !slices.Contains(down, server) }, Suspects: servers[len(servers)-random.IntN(20):],
			Voters: config.InitialVoters, Ordinal: random.IntN(9), Rotation: random.IntN(100), Variation: random.Uint64() % 3,
			FailureCount: random.IntN(4), MismatchCount: random.IntN(2) * random.IntN(70),
		}
		dataBytes := []int{0, 16, 50_000, repair.GetJobBytes(len(plan.Targets), plan.IsLocal()) - segment.KeyBlockSize}[random.IntN(4)]
		assigned := requireRoles(t, config, plan, dataBytes, options)
		require.Equal(t, listRoles(assigned), removeServers(listRoles(assigned), down...))
		reservedBytes := repair.GetReservedBytes(config, &repair.Job{Plan: *assigned})
		require.LessOrEqual(t, reservedBytes, repair.DefaultMemoryLimit)
		// The scheduler halves a job that exceeds its window, which ends only if the memory is proportional to the job.
		require.LessOrEqual(t, reservedBytes, 128*(assigned.KeyBytes+assigned.DataBytes)+64<<10)
	}
}

func TestSuspectCostsOneLane(t *testing.T) {
	config := identitytest.NewConfig(40)
	plan := newCheckedPlan(config)
	suspects := plan.Processors[3:4]
	assigned := requireRoles(t, config, plan, fullJobBytes, repair.RoleOptions{Suspects: suspects, FailureCount: 1})
	require.NotContains(t, listRoles(assigned), suspects[0])
	require.Len(t, assigned.Collectors, 14)
}

// With all lanes a liar is a processing node in every plan.
func TestMismatchesHalveLanesUntilLiarHasNoRole(t *testing.T) {
	config := identitytest.NewConfig(40)
	plan := newCheckedPlan(config)
	for mismatchCount, expectedLaneCount := range []int{15, 7, 3, 1, 1} {
		const sampleCount = 60
		roleCount := 0
		for variation := range uint64(sampleCount) {
			assigned := requireRoles(t, config, plan, fullJobBytes, repair.RoleOptions{Variation: variation, MismatchCount: mismatchCount})
			require.Len(t, assigned.Collectors, expectedLaneCount)
			if slices.Contains(assigned.Processors, plan.Helpers[0]) {
				roleCount++
			}
		}
		require.InDelta(t, float64(expectedLaneCount)/15, float64(roleCount)/sampleCount, 0.15)
	}
}

func TestLocalJobDoesWithoutOtherGroups(t *testing.T) {
	config := identitytest.NewConfig(40)
	for name, test := range map[string]struct {
		options      repair.RoleOptions
		outsideCount int
	}{
		"all groups answer":          {repair.RoleOptions{}, 7},
		"a member has failed":        {repair.RoleOptions{Suspects: []topology.ServerID{getServer(0, 0)}, FailureCount: 1}, 7},
		"one dealer has failed":      {repair.RoleOptions{Suspects: []topology.ServerID{getServer(5, 0)}, FailureCount: 1}, 6},
		"two groups have failed":     {repair.RoleOptions{Suspects: []topology.ServerID{getServer(5, 0), getServer(10, 0)}}, 0},
		"two attempts failed":        {repair.RoleOptions{FailureCount: 2}, 0},
		"a result was wrong":         {repair.RoleOptions{MismatchCount: 1}, 0},
		"all other groups are down":  {repair.RoleOptions{IsUp: func(server topology.ServerID) bool { return server.Group == 0 }}, 0},
		"the map has no live server": {repair.RoleOptions{IsUp: func(topology.ServerID) bool { return false }}, 0},
	} {
		plan := requireRoles(t, config, newLocalPlan(config), fullJobBytes, test.options)
		require.Len(t, plan.ListParticipants(), config.Shape.GroupSize+test.outsideCount, name)
		require.Len(t, plan.Processors, 3+test.outsideCount, name)
	}
}

func TestRolesOfSmallJobsRotate(t *testing.T) {
	config := identitytest.NewConfig(40)
	for _, plan := range []repair.Plan{newLocalPlan(config), newGlobalPlan(config)} {
		selected := map[topology.ServerID]bool{}
		for rotation := range config.Shape.GroupSize {
			for _, processor := range requireRoles(t, config, plan, segment.BlockSize, repair.RoleOptions{Rotation: rotation}).Processors {
				selected[processor] = true
			}
		}
		for _, helper := range plan.Helpers {
			require.True(t, selected[helper], helper)
		}
	}
}

func TestMemberOfRemovedGroupGetsNoRoles(t *testing.T) {
	removed := topology.ServerID{Group: 5}
	for _, plan := range []repair.Plan{
		{Helpers: []topology.ServerID{removed}, Witnesses: []topology.ServerID{{}}},
		{Targets: []topology.ServerID{removed}, Helpers: []topology.ServerID{{Group: 5, Slot: 1}}},
	} {
		plan.KeyBytes, plan.DataBytes = segment.KeyBlockSize, fullJobBytes
		require.ErrorIs(t, plan.AssignRoles(identitytest.NewConfig(5), repair.RoleOptions{}), errcode.ErrUnavailable)
	}
}

func TestLocalJobSparesSlowMembersWhileItKeepsMostLanes(t *testing.T) {
	for groupCount, expected := range map[int]struct{ laneCount, sparedCount int }{5: {3, 0}, 40: {8, 2}} {
		config := identitytest.NewConfig(groupCount)
		members := config.ListGroupServers(0)
		options := repair.RoleOptions{SlowServers: members[3:6]}
		plan := repair.Plan{Dimension: config.Dimension, Targets: members[:1], Helpers: members[1:]}
		assigned := requireRoles(t, config, plan, 2*fullJobBytes-segment.KeyBlockSize, options)
		require.Len(t, assigned.Processors, expected.laneCount)
		for position, slow := range options.SlowServers {
			require.Equal(t, position >= expected.sparedCount, slices.Contains(listRoles(assigned), slow), "%d groups, %s", groupCount, slow)
		}
	}
}
