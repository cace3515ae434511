// Package planner turns missing, unverified and wrong shares into jobs, for repair and for the scrub.
// It performs no I/O and reads no clock.
package planner

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// Planner selects the members of a job, and has package repair assign the other roles. The members are the same for all of a
// placement's jobs until one fails, so that connections are reused and each holder reads its disk in order.
type Planner struct {
	Config     *topology.Config
	ClusterMap *topology.Map
	// Ordinal is the result of GetOrdinal.
	Ordinal int
	RetryState
	// FailedAt holds when each server that is the last choice for a role has failed a job.
	FailedAt map[topology.ServerID]time.Time
	// SlowServers have delayed jobs, the slowest first. They are the last choice but for those of FailedAt.
	SlowServers []topology.ServerID
	// RoleSetCount, if above 1, is the number of sets of dealers and collectors among which the jobs take turns.
	RoleSetCount int
}

// GetOrdinal returns the position, counted from 1, of placement among those of its group in zone. It spreads the roles.
func GetOrdinal(clusterMap *topology.Map, placement *topology.Placement, zone int) int {
	ordinal := 0
	for _, other := range clusterMap.Placements {
		if other.ID <= placement.ID && other.HasGroup(placement.Groups[zone]) {
			ordinal++
		}
	}
	return ordinal
}

// BuildJob returns the job for ranges of batch. rotation counts the placement's jobs, and failureCount is that of repair.RoleOptions.
func (p *Planner) BuildJob(batch *Batch, ranges *repair.Ranges, rotation, failureCount int) (*repair.Job, error) {
	plan := repair.Plan{
		Dimension: batch.Code.GetDimension(), Targets: p.selectTargets(batch), Helpers: p.selectHelpers(batch),
		Verifiers: batch.Verifiers, IsReplacement: batch.Kind == Replacement,
	}
	if batch.Kind != Rebuild || !plan.IsLocal() {
		plan.Witnesses = p.selectWitnesses(batch, plan.Helpers)
	}
	options := repair.RoleOptions{
		IsUp:     func(server topology.ServerID) bool { return p.ClusterMap.GetServer(server).Up },
		Suspects: slices.Concat(batch.Suspects, p.listFailedServers()), Voters: p.ClusterMap.Voters,
		SlowServers: p.SlowServers, Ordinal: p.Ordinal + rotation%max(1, p.RoleSetCount),
		Rotation: rotation, Variation: p.Variation, FailureCount: failureCount, MismatchCount: p.MismatchCount,
		// A lying relay could frame a holder. A check that follows a rebuild is too short to make up for the handshakes without relays.
		OmitsRelays: p.OmitsRelays || batch.Kind != Rebuild && (batch.Kind != Check || !batch.FollowsRebuild),
	}
	job := repair.NewJob(plan, ranges.Items, ranges.Descriptors)
	err := job.Plan.AssignRoles(p.Config, options)
	if err != nil && batch.Kind == Rebuild {
		// A group with only witnesses may be the one that the dealers lack.
		plan.Witnesses = slices.DeleteFunc(plan.Witnesses, func(witness topology.ServerID) bool {
			return !slices.ContainsFunc(plan.Helpers, func(helper topology.ServerID) bool { return helper.Group == witness.Group })
		})
		job = repair.NewJob(plan, ranges.Items, ranges.Descriptors)
		err = job.Plan.AssignRoles(p.Config, options)
	}
	return job, err
}

// selectTargets returns the batch's targets that have not rejected one of its jobs, or all of them if none is left.
func (p *Planner) selectTargets(batch *Batch) []topology.ServerID {
	if remaining := RemoveServers(batch.Targets, p.Rejecters); len(remaining) > 0 {
		return remaining
	}
	return batch.Targets
}

// selectHelpers returns independent candidates that determine the batch's targets and, unless one group suffices, its holders.
func (p *Planner) selectHelpers(batch *Batch) []topology.ServerID {
	targets, dimension := p.Config.GetShareIndexes(batch.Targets), batch.Code.GetDimension()
	candidates := slices.DeleteFunc(slices.Clone(batch.Candidates), p.Accusations.IsExcluded)
	if batch.Kind != Rebuild || !batch.Code.CanDetermine(p.Config.GetShareIndexes(candidates), targets) {
		candidates = slices.Clone(batch.Candidates)
	}
	p.orderCandidates(candidates)
	preference := make([]int, len(candidates))
	for position, server := range candidates {
		preference[position], _ = p.Config.GetShareIndex(server)
	}
	selected := p.Config.Shape.SelectIndependent(preference, dimension)
	if batch.Kind == Rebuild {
		members := p.Config.GetShareIndexes(slices.DeleteFunc(slices.Clone(candidates), func(server topology.ServerID) bool {
			return server.Group != batch.Targets[0].Group
		}))
		// The zone's other group may suffice, but only k helpers determine the witnesses.
		if fewest, _ := batch.Code.SelectHelpers(preference, targets); fewest.Subtract(members).IsEmpty() || selected.Count() < dimension {
			selected = fewest
		}
	}
	var helpers []topology.ServerID
	for position, server := range candidates {
		if selected.Has(preference[position]) {
			selected.Remove(preference[position])
			helpers = append(helpers, server)
		}
	}
	return helpers
}

// orderCandidates permutes servers as a function of Variation, unless that is 0. It then moves the catalog's voters, for
// which every read waits, to the end. The slow servers and those that have failed follow, and then the wrong helpers, the most recent last.
func (p *Planner) orderCandidates(servers []topology.ServerID) {
	if p.Variation != 0 {
		rand.New(rand.NewPCG(p.Variation, 0)).Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	}
	moveToEnd(servers, p.ClusterMap.Voters)
	for position := range slices.Backward(p.SlowServers) {
		moveToEnd(servers, p.SlowServers[position:][:1])
	}
	if len(p.FailedAt) > 0 {
		slices.SortStableFunc(servers, func(a, b topology.ServerID) int { return p.FailedAt[a].Compare(p.FailedAt[b]) })
	}
	moveToEnd(servers, p.WrongHelpers)
}

// selectWitnesses returns the holders that take part in the check of a job with helpers: all others, also the source of a
// move. A Rebuild omits a server that has failed or delayed a job recently only if the check verifies its result without it.
func (p *Planner) selectWitnesses(batch *Batch, helpers []topology.ServerID) []topology.ServerID {
	witnesses := RemoveServers(batch.Holders, helpers)
	if batch.Kind != Rebuild {
		return witnesses
	}
	if len(helpers) < batch.Code.GetDimension() {
		return nil
	}
	witnesses = slices.DeleteFunc(witnesses, p.Accusations.IsExcluded)
	for _, failed := range slices.Concat(p.listFailedServers(), p.SlowServers) {
		remaining := RemoveServers(witnesses, []topology.ServerID{failed})
		if repair.CanVerify(p.Config, p.Config.GetShareIndexes(slices.Concat(helpers, remaining)), batch.Code.GetDimension()) {
			witnesses = remaining
		}
	}
	return witnesses
}

// listFailedServers returns those of FailedAt, the most recent first.
func (p *Planner) listFailedServers() []topology.ServerID {
	return slices.SortedFunc(maps.Keys(p.FailedAt), func(a, b topology.ServerID) int { return cmp.Or(p.FailedAt[b].Compare(p.FailedAt[a]), a.Compare(b)) })
}

// RemoveServers returns a copy of servers without removed.
func RemoveServers(servers, removed []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(removed, server) })
}

func moveToEnd(servers, moved []topology.ServerID) {
	for _, server := range moved {
		if position := slices.Index(servers, server); position >= 0 {
			copy(servers[position:], servers[position+1:])
			servers[len(servers)-1] = server
		}
	}
}
