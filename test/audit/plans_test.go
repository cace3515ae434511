package audit

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

type repairShape int

const (
	localRepair repairShape = iota
	globalRepair
	// moveRepair has its targets in another group of their zone, if there is one.
	moveRepair
)

var repairShapes = []repairShape{localRepair, globalRepair, localRepair, globalRepair, moveRepair}

// maxLaneCount keeps the lanes of a batch wide enough for the regression.
const maxLaneCount = 5

// orderServers shuffles servers and then, in 3 of 4 calls, moves those that author observes to the front.
func (c *campaign) orderServers(servers []topology.ServerID, author *adversary) []topology.ServerID {
	servers = slices.Clone(servers)
	c.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	getPriority := func(server topology.ServerID) int {
		switch {
		case slices.Contains(author.servers, server):
			return 0
		case slices.ContainsFunc(author.links, func(l link) bool { return slices.Contains(l[:], server) }),
			slices.ContainsFunc(author.trunks, func(t trunk) bool { return slices.Contains(t[:], server.Group) }):
			return 1
		default:
			return 2
		}
	}
	if c.random.IntN(4) > 0 {
		slices.SortStableFunc(servers, func(a, b topology.ServerID) int { return getPriority(a) - getPriority(b) })
	}
	return servers
}

// drawPlan returns a random plan that the participants accept. A lying coordinator chooses its own
// plans, so every role goes preferably to the servers that author observes.
func (c *campaign) drawPlan(shape repairShape, author *adversary) repair.Plan {
	plan := repair.Plan{Dimension: c.code.GetDimension()}
	holders := c.listHolders(c.batch[0])
	plan.Targets = c.drawTargets(shape, c.orderServers(holders, author)[0].Group, author)
	var targets mrlrc.ShareSet
	for _, target := range plan.Targets {
		targets.Add(c.getShareIndex(target))
	}
	holders = slices.DeleteFunc(c.orderServers(holders, author), func(s topology.ServerID) bool { return targets.Has(c.getShareIndex(s)) })
	var preference []int
	for _, holder := range holders {
		preference = append(preference, c.getShareIndex(holder))
	}
	helpers, ok := c.code.SelectHelpers(preference, targets)
	require.True(c, ok)
	plan.Helpers = slices.DeleteFunc(holders, func(s topology.ServerID) bool { return !helpers.Has(c.getShareIndex(s)) })
	if !plan.IsLocal() && len(plan.Helpers) == plan.Dimension {
		plan.Witnesses = slices.DeleteFunc(c.listHolders(c.batch[0]), func(s topology.ServerID) bool { return slices.Contains(plan.ListMembers(), s) })
	}
	// The roles depend on no length but this one. NewJob sets both.
	plan.DataBytes = segment.BlockSize
	for attemptCount := 0; attemptCount == 0 || repair.ValidatePlan(c.config, &plan) != nil; attemptCount++ {
		require.Less(c, attemptCount, 1000, "no roles: %v", repair.ValidatePlan(c.config, &plan))
		// More lanes than the threshold are the dangerous case, so the higher of two draws counts.
		limit := min(maxLaneCount, c.config.Shape.GroupSize)
		c.drawRoles(&plan, 1+max(c.random.IntN(limit), c.random.IntN(limit)), author)
	}
	if !plan.IsLocal() {
		plan.Relays = c.drawRelays(&plan)
	}
	return plan
}

// drawRoles gives each server at most one word, and uses the fewest dealers that the production code allows. The result may be invalid.
func (c *campaign) drawRoles(plan *repair.Plan, laneCount int, author *adversary) {
	plan.Dealers, plan.Processors, plan.Collectors = nil, nil, nil
	candidates := slices.DeleteFunc(c.orderServers(c.config.ListServers(), author), func(server topology.ServerID) bool {
		// Other groups deal from one slot, which bounds the number of connections.
		return server.Slot > 0 && !slices.Contains(author.servers, server) && !slices.Contains(plan.ListMembers(), server) &&
			server.Group != c.batch[0].groups[c.config.FindGroup(server.Group).Zone] && !slices.ContainsFunc(plan.Helpers, isInGroup(server.Group))
	})
	// addServers moves candidates that satisfy isEligible to servers until that has count.
	addServers := func(servers *[]topology.ServerID, count int, isEligible func(topology.ServerID) bool) {
		candidates = slices.DeleteFunc(candidates, func(server topology.ServerID) bool {
			isAdded := len(*servers) < count && isEligible(server)
			if isAdded {
				*servers = append(*servers, server)
			}
			return isAdded
		})
	}
	threshold := repair.GetThreshold(c.config, plan, nil)
	keepsThreshold := func(server topology.ServerID) bool {
		handlers := slices.Concat(plan.Dealers, plan.Collectors, []topology.ServerID{server})
		if plan.IsLocal() {
			handlers = slices.DeleteFunc(handlers, isInGroup(plan.Targets[0].Group))
		}
		return repair.GetThreshold(c.config, plan, handlers) <= threshold
	}
	steps := []func(){
		func() { addServers(&plan.Dealers, threshold, keepsThreshold) },
		func() {
			for _, helper := range plan.Helpers {
				if start := len(plan.Processors); !slices.ContainsFunc(plan.Processors, isInGroup(helper.Group)) {
					addServers(&plan.Processors, start+laneCount, isInGroup(helper.Group))
					added := plan.Processors[start:]
					c.random.Shuffle(len(added), func(i, j int) { added[i], added[j] = added[j], added[i] })
				}
			}
		},
		func() {
			for lane := 0; lane < laneCount && !plan.IsLocal(); lane++ {
				if lane < len(plan.Processors) && c.random.IntN(3) == 0 && keepsThreshold(plan.Processors[lane]) {
					plan.Collectors = append(plan.Collectors, plan.Processors[lane])
				}
				addServers(&plan.Collectors, lane+1, keepsThreshold)
			}
		},
	}
	for _, step := range c.random.Perm(len(steps)) {
		steps[step]()
	}
}

func isInGroup(group topology.GroupID) func(topology.ServerID) bool {
	return func(server topology.ServerID) bool { return server.Group == group }
}

// convertToCheck makes the targets of a global plan witnesses, and its first collector the last mask dealer.
func convertToCheck(plan repair.Plan) repair.Plan {
	plan.Witnesses, plan.Dealers = slices.Concat(plan.Witnesses, plan.Targets), slices.Concat(plan.Dealers, plan.Collectors[:1])
	plan.Targets, plan.Processors, plan.Collectors = nil, nil, nil
	return plan
}

func (c *campaign) drawTargets(shape repairShape, group topology.GroupID, author *adversary) []topology.ServerID {
	groupSize := c.config.Shape.GroupSize
	count := min(groupSize, 2+c.random.IntN(groupSize+2))
	switch shape {
	case localRepair:
		count = 1
	case moveRepair:
		// All moves leave zone 0 for one group, which bounds the number of connections.
		groups := c.config.ListZoneGroups(0)
		group = groups[(slices.Index(groups, c.batch[0].groups[0])+1)%len(groups)]
		count = 1 + c.random.IntN(groupSize)
	}
	return c.orderServers(c.config.ListGroupServers(group), author)[:count]
}

// listServers returns count servers of the batch's placement. selectIndex maps a position to a zone and slot.
func (c *campaign) listServers(count int, selectIndex func(position int) (zone, slot int)) (servers []topology.ServerID) {
	for position := range count {
		servers = append(servers, c.getServer(selectIndex(position)))
	}
	return servers
}

// listChosenAdversaries returns adversaries at the limit of the promises, for the default shape. drawPlan
// gives them the roles for which they are named.
func (c *campaign) listChosenAdversaries() []*adversary {
	dimension := c.code.GetDimension()
	spread := func(position int) (int, int) { return position % 5, position / 5 }
	// A zone's rank is 14, so a set of rank k-1 has one more server for each full zone.
	packedCount := dimension - 1 + (dimension-1)/14
	sixOfOneGroup := c.listServers(6, func(i int) (int, int) { return 2, 9 + i })
	var repairLinks, clientLinks []link
	for i := range 6 {
		repairLinks = append(repairLinks, link{c.getServer(2, i), c.getServer(2, 6+i%3)})
		clientLinks = append(clientLinks, link{clientID, c.getServer(2, i)})
	}
	return []*adversary{
		{name: "12 servers of one group", servers: c.listServers(12, func(i int) (int, int) { return 1, 3 + i })},
		{name: "12 dealers, helpers and processing nodes in all zones", servers: c.listServers(12, spread)},
		{name: "5 processing nodes and 7 targets", servers: c.listServers(12, func(i int) (int, int) { return min(i, 4), 3 + i })},
		{name: "every projection and 12 targets", servers: c.listServers(12, func(i int) (int, int) { return 3, i }), seesBlinded: true},
		{name: "6 servers and 6 links of their group", servers: sixOfOneGroup, links: repairLinks},
		{name: "6 servers and 6 links to clients", servers: sixOfOneGroup, links: clientLinks},
		{name: fmt.Sprintf("%d servers that fill zones, every blinded value", packedCount), target: keySecret, seesBlinded: true,
			servers: c.listServers(packedCount, func(i int) (int, int) { return 4 - i/15, i % 15 })},
		{name: fmt.Sprintf("%d servers in all zones, every blinded value", dimension-1), target: keySecret, seesBlinded: true,
			servers: c.listServers(dimension-1, spread)},
	}
}
