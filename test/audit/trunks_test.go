package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// TestTrunks audits the repair participants of 40 groups, where trunks count as links.
func TestTrunks(t *testing.T) {
	t.Parallel()
	if !*isFull {
		t.Skip("starts 600 servers; TestSmallCodeWithTrunks is the short form")
	}
	clustertest.RunBubble(t, func(t *testing.T) {
		b := startFleet(t, identitytest.NewConfig(40), nil)
		require.True(t, b.config.TrunkGuarantee)
		c := b.newEncodedCampaign(b.config.RandomCount)
		var dealers []topology.ServerID
		for _, group := range b.config.Groups {
			if group.ID != c.batch[0].groups[group.Zone] && group.Zone > 0 {
				dealers = append(dealers, topology.ServerID{Group: group.ID, Slot: uint8(len(dealers) % 15)})
			}
		}
		groups := c.batch[0].groups
		sixTargets := c.listServers(6, func(i int) (int, int) { return 1, i })
		var dealerTrunks []trunk
		for _, dealer := range dealers[6:12] {
			dealerTrunks = append(dealerTrunks, trunk{dealer.Group, groups[1]})
		}
		helperTrunks := []trunk{{groups[0], groups[1]}, {groups[2], groups[1]}, {groups[3], groups[1]}, {groups[4], groups[1]}, {groups[0], groups[2]}, {groups[3], groups[4]}}
		c.addAdversaries(
			&adversary{name: "12 dealers", servers: dealers[:12], seesBlinded: true},
			&adversary{name: "6 dealers, 6 trunks from dealers to one group", servers: dealers[:6], trunks: dealerTrunks, seesBlinded: true},
			&adversary{name: "6 targets, 6 trunks from dealers to their group", servers: sixTargets, trunks: dealerTrunks, seesBlinded: true},
			&adversary{name: "6 targets, 6 trunks within the placement", servers: sixTargets, trunks: helperTrunks},
			&adversary{name: "6 servers of a helping group, 6 trunks from it to dealers and collectors", trunks: dealerTrunks,
				servers: c.listServers(6, func(i int) (int, int) { return 1, 9 + i })},
		)
		c.runRepairs(5)
		c.addGreedyAdversary("6 servers and 6 trunks from a greedy search", 6, 6)
		c.keepsTranscripts = false
		c.runRepairs(195)
		c.requireSecrecy()
	})
}

// TestTrunksCanRevealDegradedKey demonstrates a stated limit. The helpers deal the key pad to each other, so
// the 6 trunks between the 4 groups of a repair at k = 40 show all of it. The payload stays hidden from them.
func TestTrunksCanRevealDegradedKey(t *testing.T) {
	t.Parallel()
	if !*isFull {
		t.Skip("part of the full audit")
	}
	clustertest.RunBubble(t, func(t *testing.T) {
		config := identitytest.NewConfig(20)
		config.Dimension = 40
		c := startFleet(t, config, nil).newEncodedCampaign(config.RandomCount)
		plan := repair.Plan{Dimension: 40, Targets: config.ListGroupServers(c.batch[0].groups[3]), Helpers: c.listServers(40, func(i int) (int, int) { return i / 14, i % 14 })}
		plan = repairtest.AssignMostLanes(config, plan, repair.RoleOptions{MismatchCount: 2})
		var trunks []trunk
		for second := range 4 {
			for first := range second {
				trunks = append(trunks, trunk{c.batch[0].groups[first], c.batch[0].groups[second]})
			}
		}
		c.addAdversaries(&adversary{name: "6 trunks, key", target: keySecret, trunks: trunks}, &adversary{name: "6 trunks, payload", trunks: trunks})
		c.runRepair(plan)
		require.Equal(t, map[string]int{"6 trunks, key": 1, "6 trunks, payload": 0}, c.measureLeakage())
	})
}
