package simulation

import (
	"maps"
	"slices"
	"testing/synctest"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// rankConstraint is a set of servers that must keep rank dimension.
type rankConstraint struct {
	holders   []topology.ServerID
	dimension int
}

// lossPlan collects servers whose disks can be lost together with every acknowledged write still recoverable.
type lossPlan struct {
	*simulation
	snapshot    *clusterSnapshot
	constraints []rankConstraint
	lost        map[topology.ServerID]bool
}

// planLoss lets choose fill a plan, and passes its servers to apply at the same virtual instant. No write is in progress
// meanwhile, because a write that is acknowledged after a loss beyond the promise has no guarantee. It does nothing if
// the catalog does not answer.
func (s *simulation) planLoss(choose func(*lossPlan), apply func([]topology.ServerID)) {
	defer suspend(s.workload.writePermits)()
	snapshot, err := s.takeSnapshot()
	for attempt := 0; err != nil && attempt < 2; attempt++ {
		snapshot, err = s.takeSnapshot()
	}
	if err != nil {
		s.recordCoverage("loss skipped, because the catalog does not answer")
		return
	}
	synctest.Wait()
	snapshot.countServers(s)
	plan := &lossPlan{simulation: s, snapshot: snapshot, lost: map[topology.ServerID]bool{}}
	plan.addConstraints()
	choose(plan)
	if len(plan.lost) == 0 {
		s.recordCoverage("loss skipped, because none is recoverable")
		return
	}
	if slices.ContainsFunc(plan.constraints, func(constraint rankConstraint) bool { return plan.getMargin(constraint) == 0 }) {
		s.recordCoverage("loss leaves exactly rank k")
	}
	if plan.countSpareVoters() == 0 {
		s.recordCoverage("loss leaves exactly a quorum")
	}
	apply(slices.SortedFunc(maps.Keys(plan.lost), topology.ServerID.Compare))
}

// addConstraints protects each generation of a live segment that has rank k, because a decision for it may be in transit.
func (p *lossPlan) addConstraints() {
	for _, id := range slices.SortedFunc(maps.Keys(p.snapshot.segments), func(a, b segment.ID) int { return slices.Compare(a[:], b[:]) }) {
		live := p.snapshot.segments[id]
		generations := slices.DeleteFunc(p.snapshot.listGenerations(id), func(generation segment.Generation) bool {
			return computeRank(countByGroup(p.snapshot.listGenerationHolders(id, generation, live.placement.Groups...), excludeNone)) < live.dimension
		})
		if len(generations) == 0 {
			generations = []segment.Generation{live.decision.Generation}
		}
		for _, generation := range generations {
			p.protectGeneration(id, generation)
		}
	}
}

// protectGeneration adds a constraint at the segment's placement, and at each successor as if the move had ended, because
// the commit of the move may be in transit.
func (p *lossPlan) protectGeneration(id segment.ID, generation segment.Generation) {
	live := p.snapshot.segments[id]
	for placement := live.placement; placement != nil; placement = p.snapshot.clusterMap.FindPlacement(placement.Successor) {
		constraint := rankConstraint{dimension: live.dimension}
		for _, group := range placement.Groups {
			if live.placement.HasGroup(group) {
				constraint.holders = append(constraint.holders, p.snapshot.listGenerationHolders(id, generation, group)...)
			} else {
				constraint.holders = append(constraint.holders, p.snapshot.listRunningServers(group)...)
			}
		}
		p.constraints = append(p.constraints, constraint)
	}
}

// isLost also counts a server with a faulty disk.
func (p *lossPlan) isLost(id topology.ServerID) bool { return p.lost[id] || p.getDiskFault(id).isSet() }

func (p *lossPlan) getMargin(constraint rankConstraint) int {
	return computeRank(countByGroup(constraint.holders, p.isLost)) - constraint.dimension
}

func (p *lossPlan) countSpareVoters() int {
	return p.snapshot.voters.countSpareVoters(p.snapshot.voters.withOpenGate, p.isLost)
}

// tryAdd adds servers if the plan stays recoverable with all of them, and reports whether it did.
func (p *lossPlan) tryAdd(servers ...topology.ServerID) bool {
	previous := maps.Clone(p.lost)
	for _, id := range servers {
		p.lost[id] = true
	}
	isBelowRank := func(constraint rankConstraint) bool { return p.getMargin(constraint) < 0 }
	if p.countSpareVoters() < 0 || slices.ContainsFunc(p.constraints, isBelowRank) {
		p.lost = previous
		return false
	}
	return true
}

// addEach adds as many of servers as possible, in order.
func (p *lossPlan) addEach(servers []topology.ServerID) {
	for _, id := range servers {
		p.tryAdd(id)
	}
}

// extendToRankBoundary adds holders of one segment until it, or another one, has exactly rank k. The holders are from
// one group after another, or spread over several, and none is in one of sparedSlots.
func (p *lossPlan) extendToRankBoundary(sparedSlots ...uint8) {
	if len(p.constraints) == 0 {
		return
	}
	constraint := drawElement(p.random, p.constraints)
	var groups []topology.GroupID
	for _, id := range constraint.holders {
		groups = append(groups, id.Group)
	}
	for batch := range slices.Chunk(drawSubset(p.random, slices.Compact(groups), len(groups)), drawElement(p.random, []int{1, 1, 2, 5})) {
		for _, id := range drawSubset(p.random, constraint.holders, len(constraint.holders)) {
			if slices.Contains(batch, id.Group) && !slices.Contains(sparedSlots, id.Slot) && p.getMargin(constraint) > 0 {
				p.tryAdd(id)
			}
		}
	}
}

// extendToQuorumBoundary adds voters until exactly a quorum is left.
func (p *lossPlan) extendToQuorumBoundary() {
	voters := p.snapshot.voters.listServers()
	p.addEach(drawSubset(p.random, voters, len(voters)))
}
