package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

type serverState byte

const (
	stateHolder serverState = iota
	stateEmpty
	stateDown
)

// repairModel applies the planner's jobs for one segment to a table of server states, without any I/O.
type repairModel struct {
	config *topology.Config
	entry  catalog.IndexEntry
	// placements holds the source and, in a move, its successor.
	placements []topology.Placement
	// states is indexed by group and slot.
	states            [][]serverState
	avoidsLocalRepair bool
}

// newRepairModel returns a model in which the first movingZoneCount zones move. Group g must be in zone g mod ZoneCount.
func newRepairModel(config *topology.Config, dimension, movingZoneCount int) *repairModel {
	m := &repairModel{config: config, placements: []topology.Placement{{ID: 1}}}
	m.entry = catalog.IndexEntry{Descriptor: segment.Descriptor{Dimension: dimension}, ShareLength: segment.KeyBlockSize + 64}
	for zone := range config.Shape.ZoneCount {
		m.placements[0].Groups = append(m.placements[0].Groups, topology.GroupID(zone))
	}
	if movingZoneCount > 0 {
		m.placements[0].Successor = 2
		m.placements = append(m.placements, topology.Placement{ID: 2, Groups: slices.Clone(m.placements[0].Groups)})
		for zone := range movingZoneCount {
			m.placements[1].Groups[zone] += topology.GroupID(config.Shape.ZoneCount)
		}
	}
	for range config.Groups {
		m.states = append(m.states, make([]serverState, config.Shape.GroupSize))
	}
	return m
}

// getIndexes returns the share indexes of the servers of groups that are in state.
func (m *repairModel) getIndexes(state serverState, groups ...topology.GroupID) (indexes mrlrc.ShareSet) {
	for _, group := range groups {
		for slot, current := range m.states[group] {
			if current == state {
				indexes.Add(m.config.Shape.GetIndex(int(group)%m.config.Shape.ZoneCount, slot))
			}
		}
	}
	return indexes
}

// computeRank applies the rank formula to the holders among groups.
func (m *repairModel) computeRank(groups []topology.GroupID) int {
	return m.config.Shape.GetRank(m.getIndexes(stateHolder, groups...))
}

func (m *repairModel) buildMap() *topology.Map {
	clusterMap := &topology.Map{Placements: m.placements}
	for group, states := range m.states {
		status := topology.GroupStatus{ID: topology.GroupID(group), Servers: make([]topology.ServerStatus, len(states))}
		for slot, state := range states {
			status.Servers[slot].Up = state != stateDown
		}
		clusterMap.Groups = append(clusterMap.Groups, status)
	}
	return clusterMap
}

// runRound runs one round of group's scheduler, and reports whether it rebuilt a share.
func (m *repairModel) runRound(clusterMap *topology.Map, group topology.GroupID) (bool, error) {
	source := &m.placements[0]
	destination := FindDestination(m.config, clusterMap, source, group)
	current := Loss{Segment: Segment{IndexEntry: &m.entry}, Targets: m.getIndexes(stateEmpty, group), Members: m.getIndexes(stateHolder, group)}
	if destination == nil || current.Targets.IsEmpty() {
		return false, nil
	}
	if current.NeedsOtherGroups(m.config.Shape, m.avoidsLocalRepair) {
		current.Others.Successor = FindSuccessor(m.config, clusterMap, source)
		sourceGroups, successorGroups := ListOtherGroups(source, current.Others.Successor, group)
		current.Others.AtSource, current.Others.AtSuccessor = m.getIndexes(stateHolder, sourceGroups...), m.getIndexes(stateHolder, successorGroups...)
	}
	route := &Route{Source: *source, Destination: *destination, Ordinal: 1}
	batches, _ := route.BuildBatches(m.config, []Loss{current}, m.avoidsLocalRepair)
	planner := &Planner{Config: m.config, ClusterMap: clusterMap, Ordinal: 1}
	for _, batch := range batches {
		for splitter := NewSplitter(batch.Segments); !splitter.IsEmpty(); {
			ranges, _ := TakeJob(repair.MaxJobBytes, splitter)
			job, err := planner.BuildJob(batch, ranges, 0, 0)
			if err == nil {
				err = m.applyPlan(&job.Plan)
			}
			if err != nil {
				return false, err
			}
		}
	}
	return len(batches) > 0, nil
}

func (m *repairModel) applyPlan(plan *repair.Plan) error {
	for _, server := range plan.ListParticipants() {
		state := m.states[server.Group][server.Slot]
		if state == stateDown || state != stateHolder && slices.Contains(plan.Helpers, server) {
			return fmt.Errorf("participant %s is in state %d", server, state)
		}
	}
	for _, target := range plan.Targets {
		m.states[target.Group][target.Slot] = stateHolder
	}
	return repair.ValidatePlan(m.config, plan)
}

// checkRepair runs all groups until none has work, and compares the result with the rank formula.
// It reports whether the segment was recoverable.
func (m *repairModel) checkRepair() (isRecoverable bool, err error) {
	source, successor, dimension := m.placements[0].Groups, m.placements[len(m.placements)-1].Groups, m.entry.Descriptor.Dimension
	groups := slices.Compact(slices.Sorted(slices.Values(slices.Concat(source, successor))))
	isRecoverable = m.computeRank(groups) >= dimension
	clusterMap := m.buildMap()
	for hasProgress := isRecoverable; hasProgress; {
		hasProgress = false
		for _, group := range groups {
			hasRebuilt, err := m.runRound(clusterMap, group)
			if err != nil {
				return isRecoverable, err
			}
			hasProgress = hasProgress || hasRebuilt
		}
	}
	// A move that can commit must fill the successor. Otherwise both placements need their shares.
	canCommit := m.config.SatisfiesWriteRule(m.config.Shape.GetAllShares().Subtract(m.getIndexes(stateDown, successor...)), m.config.Dimension)
	if canCommit {
		groups = successor
	}
	stored := m.getIndexes(stateHolder, slices.Concat(source, successor)...)
	for index := range m.getIndexes(stateEmpty, groups...).All() {
		// The only share that no job can rebuild is a second copy of an index without which the rank is below k.
		isIrreplaceable := m.config.Shape.GetRank(stored.Subtract(mrlrc.NewShareSet(index))) < dimension
		if isRecoverable && (canCommit || !isIrreplaceable) {
			return isRecoverable, fmt.Errorf("index %d stays missing; the final states are %v", index, m.states)
		}
	}
	return isRecoverable, nil
}

// requireRepair checks a copy of the model, and returns 1 if the segment was recoverable.
func (m *repairModel) requireRepair(t *testing.T) int {
	copied := *m
	copied.states = nil
	for _, states := range m.states {
		copied.states = append(copied.states, slices.Clone(states))
	}
	isRecoverable, err := copied.checkRepair()
	if err != nil {
		require.NoError(t, err, "k = %d, placements %v, initial states %v", m.entry.Descriptor.Dimension, m.placements, m.states)
	}
	if isRecoverable {
		return 1
	}
	return 0
}

func TestPlannerRepairsEveryPatternOfSmallCode(t *testing.T) {
	for _, test := range []struct{ zoneCount, groupSize, dimension, movingZoneCount int }{
		{3, 3, 4, 0}, {3, 3, 3, 1}, {3, 2, 2, 2},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			config := &topology.Config{Shape: mrlrc.Shape{ZoneCount: test.zoneCount, GroupSize: test.groupSize}, Dimension: test.dimension, RandomCount: 1}
			for group := range test.zoneCount + test.movingZoneCount {
				config.Groups = append(config.Groups, topology.Group{ID: topology.GroupID(group), Zone: group % test.zoneCount})
			}
			model, servers := newRepairModel(config, test.dimension, test.movingZoneCount), config.ListServers()
			patternCount, recoverableCount := 0, 0
			var enumerate func(position int)
			enumerate = func(position int) {
				if position == len(servers) {
					patternCount, recoverableCount = patternCount+1, recoverableCount+model.requireRepair(t)
					return
				}
				server, firstState := servers[position], stateHolder
				// In a move, the slots of a zone with one group are interchangeable, so one order of their states stands for all.
				if test.movingZoneCount > 0 && int(server.Group)%test.zoneCount >= test.movingZoneCount && server.Slot > 0 {
					firstState = model.states[server.Group][server.Slot-1]
				}
				for state := firstState; state <= stateDown; state++ {
					model.states[server.Group][server.Slot] = state
					enumerate(position + 1)
				}
			}
			enumerate(0)
			t.Logf("%d of %d patterns are recoverable", recoverableCount, patternCount)
			require.Greater(t, recoverableCount, patternCount/10)
		})
	}
}

// drawLosses removes shares until the rank is k plus margin. At most one zone and 2 more servers are down, apart from
// the groups that are being replaced.
func (m *repairModel) drawLosses(random *rand.Rand, margin int) {
	source, successor := m.placements[0].Groups, m.placements[len(m.placements)-1].Groups
	setGroup := func(group topology.GroupID, state serverState) {
		m.states[group] = slices.Repeat([]serverState{state}, m.config.Shape.GroupSize)
	}
	for zone, group := range successor {
		if group != source[zone] {
			setGroup(group, stateEmpty)
			clear(m.states[group][:random.IntN(2)*random.IntN(m.config.Shape.GroupSize)])
		}
	}
	groups, downCount := slices.Concat(source, successor), 0
	switch lostZone := random.IntN(len(source)); random.IntN(4) {
	case 0:
		for _, group := range m.config.ListZoneGroups(lostZone) {
			setGroup(group, stateDown)
		}
	case 1:
		setGroup(source[0], stateDown)
	case 2:
		setGroup(source[lostZone], stateEmpty)
	}
	for m.computeRank(groups) > m.entry.Descriptor.Dimension+margin {
		state := &m.states[groups[random.IntN(len(groups))]][random.IntN(m.config.Shape.GroupSize)]
		if *state = max(*state, stateEmpty); downCount < topology.ExtraLossCount && random.IntN(2) == 0 {
			*state, downCount = stateDown, downCount+1
		}
	}
}

func TestPlannerRepairsSampledPatternsOfDefaultCode(t *testing.T) {
	for _, groupCount := range []int{10, 20, 40} {
		t.Run(fmt.Sprint(groupCount, " groups"), func(t *testing.T) {
			t.Parallel()
			const sampleCount = 1000
			config, random, recoverableCount := identitytest.NewConfig(groupCount), rand.New(rand.NewPCG(uint64(groupCount), 0)), 0
			for sample := range sampleCount {
				model := newRepairModel(config, config.ListDimensions()[max(0, random.IntN(6)-3)], random.IntN(6))
				model.avoidsLocalRepair = sample%4 == 0
				model.drawLosses(random, max(0, random.IntN(6)-3))
				recoverableCount += model.requireRepair(t)
			}
			require.Equal(t, sampleCount, recoverableCount)
		})
	}
}
