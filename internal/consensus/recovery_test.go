package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/recoveryplan"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/consensus/timing"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func (c *testCluster) listServerIDs(indexes ...int) (ids []topology.ServerID) {
	for _, index := range indexes {
		ids = append(ids, c.servers[index].id)
	}
	return ids
}

// newAdministratorClient runs on the host of server 0.
func (c *testCluster) newAdministratorClient() *transport.Client {
	return c.network.NewClient(transport.ClientOptions{Credentials: c.identities.NewAdministratorCredentials()})
}

func (c *testCluster) planRecovery() (*recoveryplan.Plan, error) {
	return recoveryplan.MakePlan(context.Background(), c.newAdministratorClient(), c.newAdministratorTracker())
}

func newThreshold(serverCount int) lineage.Threshold {
	return func(lineage.ArbiterSet) int { return serverCount }
}

// recoverCluster executes a recovery after the old leader has stepped down.
func (c *testCluster) recoverCluster() *recoveryplan.Plan {
	// A partition leaves gaps between heartbeats, which slow the leader's election timer.
	time.Sleep(2 * timing.MaxSlowdown * electionTickCount * testTickInterval)
	plan, err := c.planRecovery()
	require.NoError(c.test, err)
	require.NoError(c.test, plan.Execute(context.Background(), newThreshold(0)))
	return plan
}

func (c *testCluster) addVoters(indexes ...int) {
	c.runOnLeader("add voters", func(ctx context.Context, host *Host) error {
		return host.ChangeVoters(ctx, nil, c.listServerIDs(indexes...))
	})
}

func (c *testCluster) waitUntilFenced(indexes ...int) {
	for _, index := range indexes {
		c.waitUntil("the old voter has set its database aside", func() bool {
			isFenced, _ := c.getHost(index).hasFile(fencedDirectoryName)
			return isFenced && c.getStatus(index).Member == 0
		})
	}
}

// One of the five survivors holds the last write, and may not know that it is committed.
func TestRecoveryWithHalfOfTheVotersLosesNothing(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		before := c.getStatus(0)
		c.partition(1, 2, 3, 4)
		c.write("key", "value")
		c.crash(5, 6, 7, 8, 9)
		c.heal()
		plan := c.recoverCluster()
		require.True(t, plan.IsLossless)
		require.False(t, plan.HasQuorum)
		require.Len(t, plan.Missing, 5)
		c.addVoters(10, 11, 12, 13)
		require.Equal(t, before.ClusterID, c.getStatus(0).ClusterID)
		c.start(5, 6, 7, 8, 9)
		c.waitUntilFenced(5, 6, 7, 8, 9)
		c.addVoters(5)
		c.waitUntilHealthy()
		c.requireValue("key", "value")

		all := listIndexes(0, len(c.servers)-1)
		c.crash(all...)
		c.start(all...)
		c.requireValue("key", "value")
	})
}

func TestRecoveryFromOneSurvivor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(listIndexes(1, 9)...)
		require.False(t, c.recoverCluster().IsLossless)
		c.wipe(listIndexes(1, 9)...)
		c.start(listIndexes(1, 9)...)
		c.addVoters(listIndexes(1, 9)...)
		c.waitUntilHealthy()
		c.requireValue("first", "1")
		require.NotEqual(t, uint64(topology.InitialCatalogID), c.getStatus(9).ClusterID)
	})
}

// The operator confirms on the wrong side of a partition. The old quorum must stop as soon as it hears of that.
func TestRecoveryFencesARunningQuorum(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.partition(0, 1, 2, 3, 10, 11, 12, 13)
		require.False(t, c.recoverCluster().IsLossless)
		c.heal()
		c.waitUntil("the old quorum has stopped", func() bool {
			return !slices.ContainsFunc(listIndexes(4, 9),
				func(index int) bool { return c.getStatus(index).IsGateOpen || c.getStatus(index).IsLeader })
		})
		c.addVoters(10, 11, 12, 13)
		c.waitUntilFenced(listIndexes(4, 9)...)
	})
}

func TestRecoveryEndsAnAmbiguousColdStart(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		term := c.getStatus(0).Term
		c.crash(listIndexes(0, voterCount-1)...)
		c.start(0, 1, 2, 3, 4, 5)
		c.requireNoService()
		plan := c.recoverCluster()
		require.True(t, plan.HasQuorum)
		require.False(t, plan.IsLossless)
		c.addVoters(10, 11, 12, 13)
		c.requireValue("first", "1")
		require.Greater(t, c.getStatus(0).Term, term+recoveryplan.TermStep)
	})
}

func TestInterruptedRecoveryCanBeRepeated(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(5, 6, 7, 8, 9)
		time.Sleep(2 * time.Second)
		plan, err := c.planRecovery()
		require.NoError(t, err)
		c.crash(4)
		require.Error(t, plan.Execute(context.Background(), newThreshold(0)))
		c.start(4)
		c.recoverCluster()
		c.write("key", "value")
		c.requireLocalValue(c.waitForLeader(), "first", "1")
	})
}

func TestRecoveryNeedsAnAdministratorAndNoLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		_, err := c.planRecovery()
		require.ErrorContains(t, err, "leads the catalog")
		request := &recoveryplan.Request{ClusterID: topology.InitialCatalogID, Applied: storage.Applied{Membership: c.getStatus(0).Membership}}
		_, err = recoveryplan.FenceEndpoint.Call(context.Background(), c.servers[1].client, c.servers[0].id, request)
		require.ErrorIs(t, err, errcode.ErrPermission)
		_, err = recoveryplan.RebuildEndpoint.Call(context.Background(), c.servers[1].client, c.servers[0].id, request)
		require.ErrorIs(t, err, errcode.ErrPermission)
	})
}

// The previous release's command sends the same requests without a lineage.
func TestSurvivorRefusesARecoveryWhoseLineageItLacks(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(5, 6, 7, 8, 9)
		plan := c.recoverCluster()
		c.write("key", "value")
		plan.Request.Applied.CatalogID = 0
		plan.Request.Applied.Membership.Index += topology.RecoveryIndexStep
		_, err := recoveryplan.FenceEndpoint.Call(context.Background(), c.newAdministratorClient(), c.servers[0].id, &plan.Request)
		require.ErrorContains(t, err, "has not stored the lineage")
	})
}

func TestInterruptedLosslessRecoveryStaysLossless(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(5, 6, 7, 8, 9)
		time.Sleep(5 * time.Second)
		plan, err := c.planRecovery()
		require.NoError(t, err)
		require.ErrorContains(t, plan.Execute(t.Context(), newThreshold(len(c.servers))), "9 servers have stored the recovery")
		_, err = recoveryplan.FenceEndpoint.Call(t.Context(), c.newAdministratorClient(), c.servers[0].id, &plan.Request)
		require.NoError(t, err)
		require.True(t, c.recoverCluster().IsLossless)
		c.write("key", "value")
	})
}

func TestRepeatedRecoveryReportsTheLossOfThePreviousOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(listIndexes(1, 9)...)
		require.False(t, c.recoverCluster().FollowsLossyRecovery)
		require.True(t, c.recoverCluster().FollowsLossyRecovery)
	})
}

func TestLaterRecoveryWithTheSameCatalogIDSupersedesAMember(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.start(0)
		require.False(t, c.getHost(0).IsSupersededBy(topology.NewLineage(topology.InitialCatalogID, 7, nil)))
		require.True(t, c.getHost(0).IsSupersededBy(topology.NewLineage(topology.InitialCatalogID, topology.RecoveryIndexStep+7, nil)))
	})
}

func TestRecoveryCanBePlannedAsSoonAsTheLeaderHasSteppedDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.crash(c.listFollowers()[:5]...)
		c.waitUntil("the leader has stepped down", func() bool { return c.findLeader() < 0 })
		_, err := c.planRecovery()
		require.NoError(t, err)
	})
}
