package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// TestSmallCodeWithDealersThatShareTrunks audits the plans for a cluster in which no group is without a receiver, so
// that a trunk exposes several dealers. The threshold of 2 covers one server and one trunk.
func TestSmallCodeWithDealersThatShareTrunks(t *testing.T) {
	c := startSmallCampaign(t, 5, true, func(c *campaign) {
		for _, shape := range []repairShape{directRepair, forwardedRepair, directRepair} {
			plan := c.drawPlan(shape, &adversary{})
			plan.Dealers = repair.SelectDealers(c.config, &plan, c.orderServers(c.config.ListServers(), &adversary{}), 1)
			padCount, err := repair.GetPadCount(c.config, &plan)
			require.NoError(t, err)
			require.Greater(t, len(plan.Dealers)-padCount, c.config.RandomCount, "no trunk exposes two dealers")
			c.runRepair(plan)
		}
	})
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
