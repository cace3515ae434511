package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// TestSmallCodeWithDealersThatShareTrunks audits the plans for a cluster in which no group is without a receiver, so
// that a trunk exposes several words. The threshold of 2 covers one server and one trunk.
func TestSmallCodeWithDealersThatShareTrunks(t *testing.T) {
	t.Parallel()
	c := startSmallCampaign(t, 5, true, func(c *campaign) {
		for variation := range uint64(3) {
			plan := c.newSmallGroupPlan()
			plan = repairtest.AssignMostLanes(c.config, plan, repair.RoleOptions{Variation: variation})
			require.Greater(t, len(plan.Dealers), c.config.RandomCount)
			require.Greater(t, repair.GetThreshold(c.config, &plan, slices.Concat(plan.Dealers, plan.Collectors)), c.config.RandomCount, "no trunk exposes two words")
			c.runRepair(plan)
		}
	})
	c.requireNoLeakageToPairs()
}

// newSmallGroupPlan returns the members of a rebuild of zone 4 from zones 0 to 2, with zone 3 as witnesses.
func (c *campaign) newSmallGroupPlan() repair.Plan {
	return repair.Plan{
		Dimension: c.code.GetDimension(), Targets: c.config.ListGroupServers(c.batch[0].groups[4]), Witnesses: c.config.ListGroupServers(c.batch[0].groups[3]),
		Helpers: c.listServers(c.code.GetDimension(), func(i int) (int, int) { return i / 3, i % 3 }),
	}
}

// requireNoLeakageToPairs checks every server together with each other server and each trunk.
func (c *campaign) requireNoLeakageToPairs() {
	var adversaries []*adversary
	servers := c.config.ListServers()
	for position, server := range servers {
		for _, other := range servers[:position] {
			adversaries = append(adversaries, &adversary{servers: []topology.ServerID{server, other}, seesBlinded: true})
		}
		for second, group := range c.config.Groups {
			for _, first := range c.config.Groups[:second] {
				adversaries = append(adversaries, &adversary{servers: []topology.ServerID{server}, trunks: []trunk{{first.ID, group.ID}}, seesBlinded: true})
			}
		}
	}
	c.requireNoLeakage(adversaries)
}
