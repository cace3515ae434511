package repair

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// efficientJobBytes is the size of a global job, per share index. Twice as much would save a tenth of its cycles, but leave
	// room for too few jobs in the default memory limit.
	efficientJobBytes = 4 << 20
	// localSizeFactor enlarges a local job, whose dealers send to fewer servers.
	localSizeFactor = 2
	// checkSizeFactor enlarges a check, which has about 4,000 messages at any size and holds only the ranges in memory.
	checkSizeFactor = 8
	// messageCostBytes is the number of bytes whose transfer costs as much as one more message.
	messageCostBytes = 23 << 10
	// A local job gives up at most its lanes over spareLaneDivisor for slow members, because the pads grow as the lanes become fewer.
	spareLaneDivisor = 5
)

// RoleOptions describes the servers among which AssignRoles chooses. The zero value allows all of them.
type RoleOptions struct {
	// IsUp, if set, excludes the servers other than members for which it is false.
	IsUp func(topology.ServerID) bool
	// Suspects get a role only if there is no plan without them. The last ones get it first.
	Suspects []topology.ServerID
	// SlowServers follow Suspects in a global job. A local job leaves them out only while it keeps most of its lanes. The slowest are first.
	SlowServers []topology.ServerID
	// Voters are the last choice as dealers and collectors, because every read waits for them.
	Voters []topology.ServerID
	// Ordinal selects the dealers and collectors. It should be the same for all jobs of a placement, so that they reuse connections.
	Ordinal int
	// Rotation should count those jobs. It spreads the roles that need few new connections.
	Rotation int
	// Variation, unless it is 0, seeds a random choice of all roles.
	Variation uint64
	// FailureCount counts the failed attempts of the job that no crash explains, and MismatchCount those that ended in ErrMismatch.
	FailureCount, MismatchCount int
	// OmitsRelays makes the members deal the key's pad themselves.
	OmitsRelays bool
}

// GetJobBytes returns the bytes per share index at which a job is efficient. With few lanes it needs too much memory; see GetReservedBytes.
func GetJobBytes(targetCount int, isLocal bool) int {
	switch {
	case targetCount == 0:
		return checkSizeFactor * efficientJobBytes
	case isLocal:
		return localSizeFactor * efficientJobBytes
	default:
		return efficientJobBytes
	}
}

// roleAssigner chooses the roles of one plan among the servers that satisfy isAllowed.
type roleAssigner struct {
	RoleOptions
	config    *topology.Config
	plan      *Plan
	isAllowed func(topology.ServerID) bool
	// random is nil while the choice should be that of the previous jobs.
	random *rand.Rand
}

// AssignRoles sets the dealers, processing nodes, collectors and relays of a plan that NewJob has returned.
func (p *Plan) AssignRoles(config *topology.Config, options RoleOptions) error {
	members := p.ListMembers()
	// A server of a removed group still compares its moved shares, and a restored map may name such a group.
	if index := slices.IndexFunc(members, func(member topology.ServerID) bool { return config.FindGroup(member.Group) == nil }); index >= 0 {
		return errcode.New(errcode.Unavailable, "the configuration has no server %s", members[index])
	}
	// A member has answered a probe, which is newer than the map.
	isUp := func(server topology.ServerID) bool {
		return options.IsUp == nil || options.IsUp(server) || slices.Contains(members, server)
	}
	avoided := slices.Concat(options.Suspects, options.SlowServers)
	isTrusted := func(server topology.ServerID) bool { return isUp(server) && !slices.Contains(avoided, server) }
	p.Dealers, p.Processors, p.Collectors, p.Relays = nil, nil, nil, nil
	if !options.OmitsRelays && options.MismatchCount == 0 {
		p.AddRelays(config, isTrusted)
	}
	r := &roleAssigner{RoleOptions: options, config: config, plan: p}
	if options.Variation != 0 || r.countHalvings() > 0 {
		r.random = rand.New(rand.NewPCG(options.Variation, uint64(options.FailureCount)<<32^uint64(options.Ordinal)))
	}
	assign := r.assignGlobalRoles
	if p.IsLocal() {
		assign = r.assignLocalRoles
	}
	for suspects := avoided; ; suspects = suspects[:len(suspects)/2] {
		r.isAllowed = func(server topology.ServerID) bool { return isUp(server) && !slices.Contains(suspects, server) }
		if assign() {
			return nil
		}
		if len(suspects) == 0 {
			break
		}
	}
	return errcode.New(errcode.Unavailable, "the servers that are up are too few, or in too few groups, to deal secret pads")
}

// countHalvings returns how often the number of lanes is halved. With all lanes, every server of a helping group is a processing
// node, and one that lies need not be named. The first other failure is most likely a crash, whose server Suspects names.
func (r *roleAssigner) countHalvings() int { return max(r.MismatchCount, r.FailureCount-1) }

// getMaxLaneCount minimizes a helper's cost of dealers * DataBytes / lanes + lanes * messageCostBytes, and then applies countHalvings.
func (r *roleAssigner) getMaxLaneCount() int {
	if len(r.plan.Targets) == 0 {
		return 1
	}
	laneCount := int(math.Round(math.Sqrt(float64(r.config.RandomCount*r.plan.DataBytes) / messageCostBytes)))
	return max(1, min(laneCount, r.config.Shape.GroupSize)>>r.countHalvings())
}

// listAllowedServers returns those of group, starting at the slot firstSlot modulo the group size, or in a random order.
func (r *roleAssigner) listAllowedServers(group topology.GroupID, firstSlot int) []topology.ServerID {
	servers := rotateOrShuffle(r.config.ListGroupServers(group), firstSlot, r.random)
	return slices.DeleteFunc(servers, func(server topology.ServerID) bool { return !r.isAllowed(server) })
}

// listCandidates is listAllowedServers for dealers and collectors. The placements of one target group start at different slots.
func (r *roleAssigner) listCandidates(group topology.GroupID) []topology.ServerID {
	servers := r.listAllowedServers(group, 2*r.Ordinal+int(r.plan.ListMembers()[0].Group))
	sortLast(servers, func(server topology.ServerID) bool { return slices.Contains(r.Voters, server) })
	return servers
}

func rotateOrShuffle[T any](values []T, first int, random *rand.Rand) []T {
	if random == nil {
		return slices.Concat(values[first%len(values):], values[:first%len(values)])
	}
	random.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	return values
}

// sortLast moves the values that satisfy isLast to the end, and keeps the order otherwise.
func sortLast[T any](values []T, isLast func(T) bool) {
	ranks := map[bool]int{true: 1}
	slices.SortStableFunc(values, func(a, b T) int { return cmp.Compare(ranks[isLast(a)], ranks[isLast(b)]) })
}

// assignLocalRoles uses all of the group, also its suspects, because the job needs each of them anyway. Each dealer in another
// group frees a member for a lane.
func (r *roleAssigner) assignLocalRoles() bool {
	plan := r.plan
	if len(plan.Targets) == 0 {
		return false
	}
	// The members are the same for all placements, so one set of dealers needs the fewest connections.
	r.Ordinal = 0
	inside, dealerCount := rotateOrShuffle(r.config.ListGroupServers(plan.Targets[0].Group), r.Rotation, r.random), r.config.RandomCount
	if plan.DataBytes == 0 {
		dealerCount = 0
	}
	laneCount, outside := r.getMaxLaneCount(), r.listOutsideDealers()
	inside = r.removeSlowMembers(inside, laneCount, min(len(outside), dealerCount)-dealerCount)
	outside = outside[:min(len(outside), dealerCount, max(0, laneCount+dealerCount-len(inside)))]
	laneCount = min(laneCount, len(inside)+len(outside)-dealerCount)
	plan.Processors, plan.Dealers = inside[:laneCount:laneCount], slices.Concat(outside, inside[laneCount:])[:dealerCount]
	return true
}

// removeSlowMembers returns members without the slow ones that a local job can spare. With all members it has
// len(members)+laneOffset lanes, and at most maxLaneCount. A member without a role exchanges about a third fewer bytes.
func (r *roleAssigner) removeSlowMembers(members []topology.ServerID, maxLaneCount, laneOffset int) []topology.ServerID {
	laneCount := min(maxLaneCount, len(members)+laneOffset)
	minLaneCount := laneCount - laneCount/spareLaneDivisor
	for _, slow := range r.SlowServers {
		if len(members)+laneOffset > minLaneCount {
			members = slices.DeleteFunc(members, func(member topology.ServerID) bool { return member == slow })
		}
	}
	return members
}

// isSlowGroup reports whether several servers of group are slow. Their cause, such as a switch, is then likely to slow the others too.
func (r *roleAssigner) isSlowGroup(group topology.GroupID) bool {
	return len(listGroupMembers(r.SlowServers, group)) > 1
}

// listOutsideDealers returns the possible dealers of a local job in the zone's other groups, with the trunk guarantee one of each.
// It returns none after a mismatch, which such a dealer could have caused, and none if several groups have failed.
func (r *roleAssigner) listOutsideDealers() []topology.ServerID {
	own := r.config.FindGroup(r.plan.Targets[0].Group)
	suspectGroups, suspectCount := listGroups(r.Suspects), 0
	// The dealers of one group of a small zone are worth many lanes.
	maxSparedGroupCount, slowCount := len(r.config.ListZoneGroups(own.Zone))/4, 0
	var candidates [][]topology.ServerID
	for _, group := range r.config.ListZoneGroups(own.Zone) {
		switch servers := r.listCandidates(group); {
		case group == own.ID:
		case slices.Contains(suspectGroups, group):
			suspectCount++
		case r.isSlowGroup(group) && slowCount < maxSparedGroupCount:
			slowCount++
		case r.config.TrunkGuarantee:
			candidates = append(candidates, servers[:min(1, len(servers))])
		default:
			candidates = append(candidates, servers)
		}
	}
	if r.countHalvings() > 0 || suspectCount > 1 {
		return nil
	}
	return interleave(candidates)
}

// interleave returns the first element of each list, then the second of each, and so on.
func interleave(lists [][]topology.ServerID) (servers []topology.ServerID) {
	for position, previousCount := 0, -1; len(servers) > previousCount; position++ {
		previousCount = len(servers)
		for _, list := range lists {
			if position < len(list) {
				servers = append(servers, list[position])
			}
		}
	}
	return servers
}
