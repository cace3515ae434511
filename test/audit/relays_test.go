package audit

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// listRelays returns the relays of all of plan's share indexes.
func (c *campaign) listRelays(plan *repair.Plan) (relays []topology.ServerID) {
	for index := range c.config.GetShareIndexes(plan.ListMembers()).All() {
		relays = append(relays, repair.GetRelay(c.config, index))
	}
	return relays
}

// drawRelays returns none in 1 of 4 calls. Otherwise it omits some, at few slots, which bounds the number of connections.
func (c *campaign) drawRelays(plan *repair.Plan) []topology.ServerID {
	if c.random.IntN(4) == 0 {
		return nil
	}
	return slices.DeleteFunc(c.listRelays(plan), func(relay topology.ServerID) bool { return relay.Slot <= 1 && c.random.IntN(3) == 0 })
}

// The adversary has every server of its share indexes, and so their relays and the holders of all placements.
func TestRelaysWithEverySetOfIndexes(t *testing.T) {
	t.Parallel()
	c := startSmallCampaign(t, 10, false, runRandomRepairs)
	require.Positive(t, c.counts["jobs with relays"])
	var adversaries []*adversary
	setCount, stride := 0, selectCount(128, 1)
	for mask := range uint64(1) << c.config.CountShares() {
		indexes := mrlrc.ShareSet{mask}
		if !c.isLargestSetBelowDimension(indexes) {
			continue
		}
		if setCount++; setCount%stride == 0 {
			servers := slices.DeleteFunc(c.config.ListServers(), func(server topology.ServerID) bool { return !indexes.Has(c.getShareIndex(server)) })
			adversaries = append(adversaries, &adversary{target: keySecret, servers: servers, seesBlinded: true})
		}
	}
	c.requireNoLeakage(adversaries)
	t.Logf("no leak to the servers of %d maximal sets of rank k-1", len(adversaries))
}

// With all relays, trunks show the key's pad only at the indexes whose relays are in their groups. Here each group has one relay.
func TestRelaysHideKeyFromTrunksOfPlacement(t *testing.T) {
	t.Parallel()
	for hasRelays, expectedRank := range map[bool]int{false: 1, true: 0} {
		c := startSmallCampaign(t, 20, true, func(c *campaign) {
			var plan repair.Plan
			for len(plan.Helpers) != c.config.Dimension || len(plan.Targets) != c.config.Shape.GroupSize {
				plan = c.drawPlan(globalRepair, &adversary{})
			}
			if plan.Relays = nil; hasRelays {
				plan.Relays = c.listRelays(&plan)
			}
			c.runRepair(plan)
		})
		a := &adversary{target: keySecret, seesBlinded: true}
		for second := range c.config.Shape.ZoneCount {
			for first := range second {
				a.trunks = append(a.trunks, trunk{c.batch[0].groups[first], c.batch[0].groups[second]})
			}
		}
		require.Equal(t, expectedRank, c.getLeakedRank(a), "hasRelays is %t", hasRelays)
	}
}

// The audit must follow the sums that relays send, of pads and of masks: with those of all helpers, the blinded values show the key.
func TestControlTappedRelayLinks(t *testing.T) {
	t.Parallel()
	for _, isScrub := range []bool{false, true} {
		t.Run(fmt.Sprintf("scrub=%t", isScrub), func(t *testing.T) {
			var plan repair.Plan
			c := startSmallCampaign(t, 10, false, func(c *campaign) {
				for len(plan.Helpers) != c.config.Dimension {
					plan = c.drawPlan(globalRepair, &adversary{})
				}
				if plan.Relays = c.listRelays(&plan); isScrub {
					plan = convertToCheck(plan)
				}
				c.runScrub(plan)
			})
			if !isScrub {
				// Without the check's transcript, only the pads can show the key.
				c.transcripts = slices.DeleteFunc(c.transcripts, func(t *transcript) bool { return t.width == maskWidth })
			}
			a := &adversary{target: keySecret, seesBlinded: true}
			for _, helper := range plan.Helpers {
				if relay := repair.GetRelay(c.config, c.getShareIndex(helper)); relay == helper {
					a.servers = append(a.servers, helper)
				} else {
					a.links = append(a.links, link{relay, helper})
				}
			}
			require.Equal(t, 1, c.getLeakedRank(a))
			a.links = a.links[1:]
			require.Zero(t, c.getLeakedRank(a))
		})
	}
}
