package audit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// TestLargestJobs applies the exact analysis to a local and a global job of the largest size, the latter with the most dealers.
func TestLargestJobs(t *testing.T) {
	if testing.Short() {
		t.Skip("analyses hundreds of megabytes")
	}
	dealerCount := selectCount(24, repair.MaxDealerCount)
	c := startFleet(t, identitytest.NewConfig(max(5, dealerCount/15+1)), nil).newEncodedCampaign(12)
	c.batch = []*writtenSegment{c.storeRandomSegment(selectSize(256<<10, repair.MaxJobBytes))}
	adversaries := slices.DeleteFunc(c.listChosenAdversaries(), func(a *adversary) bool {
		// The key blocks do not grow with a job. The elimination of every blinded value is cubic in the number of dealers.
		return a.target == keySecret || a.seesBlinded && dealerCount > 32
	})
	c.addAdversaries(adversaries...)
	c.keepsTranscripts = false
	c.runDataJob(c.drawPlan(localRepair, adversaries[0]))

	// All 12 deal, and each group with one of them among its helpers has it as its processing node.
	plan, liars := c.drawPlan(forwardedRepair, adversaries[1]), adversaries[1].servers
	moveLiarsToFront := func(servers []topology.ServerID) []topology.ServerID {
		honest := slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(liars, server) })
		return append(slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return !slices.Contains(liars, server) }), honest...)
	}
	plan.Processors = repair.SelectProcessors(moveLiarsToFront(plan.Helpers), 0)
	plan.Dealers = moveLiarsToFront(c.orderServers(c.config.ListServers(), adversaries[1]))[:dealerCount]
	c.runDataJob(plan)
	c.requireSecrecy()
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
