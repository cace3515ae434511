package service_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func setShortGracePeriod(timing *topology.Timing) { timing.GracePeriod = time.Second }

// startSpares starts a Service on every server of groups that has none, so that it can become a voter.
func (c *testCluster) startSpares(groups ...topology.GroupID) {
	for _, group := range groups {
		for _, server := range c.config.ListGroupServers(group) {
			if !slices.Contains(c.config.InitialVoters, server) {
				c.startServer(server, "", nil)
			}
		}
	}
}

func hasVoterInGroup(clusterMap *topology.Map, group topology.GroupID) bool {
	return slices.ContainsFunc(clusterMap.Voters, func(voter topology.ServerID) bool { return voter.Group == group })
}

func countPlacements(clusterMap *topology.Map, group topology.GroupID) int {
	count := 0
	for _, placement := range clusterMap.Placements {
		if placement.HasGroup(group) {
			count++
		}
	}
	return count
}

func TestLostGroupLosesItsPlacementsAndVoterAndRegainsThem(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 10, setShortGracePeriod)
		c.startSpares(5)
		head, late := c.commitKey("key", 1), c.newSegment(2)
		require.True(t, c.getStatus().Map.FindPlacement(head.Placement).HasGroup(0))
		c.setDown(true, c.config.ListGroupServers(0)...)

		clusterMap := c.waitForMap(func(clusterMap *topology.Map) bool {
			return !hasVoterInGroup(clusterMap, 0) && countPlacements(clusterMap, 0) == 1 && clusterMap.FindPlacement(head.Placement).Successor != 0
		})
		require.Len(t, clusterMap.Voters, 10)
		_, err := c.admin.Commit(c.ctx, catalog.CommitRequest{Key: "late", Head: late})
		require.ErrorIs(t, err, errcode.ErrStale)
		successor := clusterMap.FindPlacement(clusterMap.FindPlacement(head.Placement).Successor)
		response, err := c.newServerClient(topology.ServerID{Group: 5}).MoveSegments(c.ctx, catalog.MoveRequest{
			From: head.Placement, To: successor.ID, Acknowledgements: c.listDisks(successor), Segments: []segment.ID{head.Descriptor.ComputeID()},
		})
		require.NoError(t, err)
		require.Equal(t, 1, response.MovedCount)
		require.Zero(t, countPlacements(c.getStatus().Map, 0))
		placements, err := c.admin.GetSegments(c.ctx, []segment.ID{head.Descriptor.ComputeID(), {}})
		require.NoError(t, err)
		require.Equal(t, []topology.PlacementID{successor.ID, 0}, placements)

		_, err = c.admin.Delete(c.ctx, catalog.DeleteRequest{Bucket: testBucket, Targets: []catalog.DeleteTarget{{Key: "key"}}})
		require.NoError(t, err)
		for _, server := range c.config.ListGroupServers(0) {
			c.startServer(server, "", nil)
		}
		c.waitForMap(func(clusterMap *topology.Map) bool {
			return hasVoterInGroup(clusterMap, 0) && countPlacements(clusterMap, 0) > 0
		})
	})
}

func TestDrainedGroupCanBeRemovedEvenIfItHasTheLeader(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 10, nil)
		drained := c.getStatus().Leader.Group
		other := (drained + 5) % 10
		c.startSpares(other)
		removal := c.identities.UpdateConfig(func(config *topology.Config) {
			config.Groups = slices.DeleteFunc(config.Groups, func(group topology.Group) bool { return group.ID == drained })
		})
		require.ErrorIs(t, c.admin.ApplyConfig(c.ctx, removal), errcode.ErrPrecondition)
		require.NoError(t, c.admin.SetGroupState(c.ctx, drained, topology.GroupDraining))
		require.ErrorIs(t, c.admin.SetGroupState(c.ctx, other, topology.GroupDraining), errcode.ErrPrecondition)
		c.waitForMap(func(clusterMap *topology.Map) bool {
			return !hasVoterInGroup(clusterMap, drained) && countPlacements(clusterMap, drained) == 0 && !clusterMap.Arbiters.HasGroup(drained)
		})
		require.NoError(t, c.admin.ApplyConfig(c.ctx, removal))
		require.Nil(t, c.getStatus().Map.FindGroup(drained))
	})
}

func TestNewLeaderKeepsLiveServersUp(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		c := startCluster(t, 5, nil)
		before := c.getStatus()
		c.setDown(true, before.Leader)
		var after *catalog.Status
		c.waitUntil(func() bool {
			after = c.getStatus()
			return len(after.Groups) == 5 && !after.Map.GetServer(before.Leader).Up
		})
		require.Equal(t, before.Map.Version+1, after.Map.Version, "only the old leader's status changes")
	})
}
