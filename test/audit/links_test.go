package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

// newGroupAdversary has serverCount servers of zone 0 from slot 0 on, and the links between the given pairs of slots.
func (c *campaign) newGroupAdversary(name string, serverCount int, slots ...int) *adversary {
	a := &adversary{name: name, servers: c.listServers(serverCount, func(i int) (int, int) { return 0, i })}
	for pair := range slices.Chunk(slots, 2) {
		a.links = append(a.links, link{c.getServer(0, pair[0]), c.getServer(0, pair[1])})
	}
	return a
}

// The proof for the files that release 0.4.0 repaired at threshold 6 needs more than P3: the links inside a group must show
// nothing of their ends' shares, although each carries two words. Every server of the group has a word in these jobs.
func TestLinksInsideGroupShowNoShare(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(10), nil).newEncodedCampaign(12)
		c.batch = []*writtenSegment{c.storeRandomSegment(mostLanesDataBytes)}
		c.addAdversaries(
			c.newGroupAdversary("6 servers and a star", 6, 14, 6, 14, 7, 14, 8, 14, 9, 14, 10, 14, 11),
			c.newGroupAdversary("6 servers and a path", 6, 6, 7, 7, 8, 8, 9, 9, 10, 10, 11, 11, 12),
			c.newGroupAdversary("6 servers and links that touch all other slots", 6, 6, 7, 6, 8, 6, 9, 6, 10, 11, 12, 13, 14),
			c.newGroupAdversary("6 servers and three paths that touch all other slots", 6, 6, 7, 7, 8, 9, 10, 10, 11, 12, 13, 13, 14),
			c.newGroupAdversary("6 servers and two triangles", 6, 6, 7, 7, 8, 8, 6, 9, 10, 10, 11, 11, 9))
		control := c.newGroupAdversary("7 servers and a star", 7, 14, 7, 14, 8, 14, 9, 14, 10, 14, 11, 14, 12)
		servers := c.config.ListGroupServers(c.batch[0].groups[0])
		for round := range selectCount(4, 60) {
			target := servers[(14+round*4)%15]
			plan := repair.Plan{Dimension: c.code.GetDimension(), Helpers: removeServer(servers, target), Targets: append(servers[:0:0], target)}
			c.runDataJob(repairtest.AssignMostLanes(c.config, plan, repair.RoleOptions{Rotation: 6 + round, MismatchCount: round % 2 * round / 2}))
		}
		c.runDataJob(repairtest.AssignMostLanes(c.config, c.newGroupPlan(), repair.RoleOptions{}))
		c.requireSecrecy()
		for _, l := range c.views {
			learnedRank, _ := c.forms[payloadSecret].measureLeakage(l.combinations)
			require.Equal(t, len(l.servers), learnedRank, l.name)
		}
		l, _ := observeAll(c.config, control, c.transcripts)
		learnedRank, _ := c.forms[payloadSecret].measureLeakage(l.combinations)
		require.Greater(t, learnedRank, len(control.servers), "13 words at one index show its share")
	})
}
