package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// mostLanesDataBytes gives each of 15 lanes enough columns for the regression.
const mostLanesDataBytes = 15 * segment.BlockSize

// newGroupPlan returns the members of a rebuild of the batch's group in zone 4.
func (c *campaign) newGroupPlan() repair.Plan {
	dimension := c.code.GetDimension()
	plan := repair.Plan{
		Dimension: dimension, Targets: c.config.ListGroupServers(c.batch[0].groups[4]),
		Helpers: c.listServers(dimension, func(i int) (int, int) { return i / 14, 1 + i%14 }),
	}
	plan.Witnesses = slices.DeleteFunc(c.listHolders(c.batch[0]), func(s topology.ServerID) bool { return slices.Contains(plan.ListMembers(), s) })
	return plan
}

// TestLargestJobs applies the exact analysis to a local and a global job of the largest size, with the most lanes. The production
// code assigns the roles, and the adversaries are then chosen for them.
func TestLargestJobs(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("analyses hundreds of megabytes")
	}
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(10), nil).newEncodedCampaign(12)
		c.batch = []*writtenSegment{c.storeRandomSegment(selectSize(2*(16<<10)*15, repair.MaxJobBytes))}
		local := repairtest.AssignMostLanes(c.config, c.newLocalPlan(), repair.RoleOptions{})
		global := repairtest.AssignMostLanes(c.config, c.newGroupPlan(), repair.RoleOptions{})
		require.Equal(t, []int{15, 15}, []int{len(local.Processors), len(global.Collectors)})
		c.addAdversaries(
			&adversary{name: "12 local processing nodes", servers: local.Processors[3:]},
			&adversary{name: "11 local dealers and a processing node", servers: slices.Concat(local.Dealers[1:], local.Processors[14:])},
			&adversary{name: "12 processing nodes of one group", servers: global.Processors[:12], seesBlinded: true},
			&adversary{name: "12 dealers", servers: global.Dealers, seesBlinded: true},
			&adversary{name: "12 collectors", servers: global.Collectors[3:]},
			&adversary{name: "12 targets", servers: global.Targets[3:]},
			&adversary{name: "4 dealers, 4 processing nodes and 4 collectors", servers: slices.Concat(global.Dealers[:4], global.Processors[:4], global.Collectors[4:8])})
		c.keepsTranscripts = false
		c.runDataJob(local)
		c.runDataJob(global)
		c.requireSecrecy()
	})
}

// TestLongestLanes applies the exact analysis to a local job without outside dealers. Its 3 lanes, and so its pads, exceed 1 MiB
// in the real size, which those of TestLargestJobs do not.
func TestLongestLanes(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(5), nil).newEncodedCampaign(12)
		c.batch = []*writtenSegment{c.storeRandomSegment(selectSize(3*segment.BlockSize, 4<<20))}
		plan := repairtest.AssignMostLanes(c.config, c.newLocalPlan(), repair.RoleOptions{})
		require.Len(t, plan.Processors, 3)
		c.addAdversaries(&adversary{name: "9 dealers and 3 processing nodes", servers: slices.Concat(plan.Dealers[:9], plan.Processors)})
		c.keepsTranscripts = false
		c.runDataJob(plan)
		c.requireSecrecy()
	})
}

// TestThirteenLanesRevealCiphertext demonstrates a stated limit: processing nodes need no dealer once they exceed the threshold.
func TestThirteenLanesRevealCiphertext(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startFleet(t, identitytest.NewConfig(10), nil).newEncodedCampaign(12)
		c.batch = []*writtenSegment{c.storeRandomSegment(mostLanesDataBytes)}
		plan := repairtest.AssignMostLanes(c.config, c.newLocalPlan(), repair.RoleOptions{})
		c.addAdversaries(&adversary{name: "13 processing nodes", servers: plan.Processors[:13]})
		c.runDataJob(plan)
		require.Equal(t, 2, c.measureLeakage()["13 processing nodes"])
	})
}

// storeRandomSegment stores a segment whose data blocks have dataLength bytes per share, at the placement of the batch.
func (c *campaign) storeRandomSegment(dataLength int) *writtenSegment {
	s := &writtenSegment{descriptor: segment.Descriptor{Dimension: c.code.GetDimension()}, groups: c.batch[0].groups}
	s.id, s.shares = s.descriptor.ComputeID(), allocateBuffers(c.config.CountShares(), segment.KeyBlockSize+dataLength)
	require.NoError(c, c.code.NewSampler(c.config.Shape.GetAllShares()).Sample(s.shares, entropy.New(nil)))
	for index, share := range s.shares {
		require.NoError(c, segment.WriteFingerprints(c.code, s.id, index, 0, share))
	}
	c.segments[s.id] = s
	c.storeShares([]*writtenSegment{s}, c.listHolders(s))
	return s
}
