package consensus

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// startClusterWithLeases starts all 75 servers of a configuration with a lineage. The first voterCount are its voters.
func startClusterWithLeases(t *testing.T, getLeaseTime func() time.Time) *testCluster {
	c, config := newCluster(t, ""), identitytest.NewConfig(5)
	c.identities, c.options.InitialVoters = identitytest.NewCluster(t, config), config.InitialVoters
	c.options.skipsCensus, c.options.getLeaseTime = false, getLeaseTime
	for index := range config.CountServers() {
		if index == len(c.servers) {
			c.servers = append(c.servers, &testServer{})
			c.wipe(index)
		}
		c.servers[index].id = topology.ServerID{Group: topology.GroupID(index % 5), Slot: uint8(14 - index/5)}
	}
	c.startAll()
	return c
}

// Virtual time has one clock, which stands for CLOCK_MONOTONIC. So the test models a suspension by adding the duration of the
// recovery to leaseExpiryTime, and to the suspended duration that the kernel reports.
func TestSuspendedQuorumRefusesAfterRecovery(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		var suspendedDuration atomic.Int64
		c := startClusterWithLeases(t, func() time.Time { return time.Now().Add(time.Duration(suspendedDuration.Load())) })
		c.write("key", "old")
		leader, followers := c.waitForLeader(), c.listFollowers()
		oldLeader, survivors := c.getHost(leader), followers[5:]
		c.partition(append([]int{leader}, followers[:5]...)...)
		partitionTime := time.Now()
		plan := c.recoverCluster()
		require.NoError(t, plan.Census.CheckAnswerCount(plan.GetThreshold()))
		c.waitUntil("the recovered catalog commits", func() bool {
			return slices.ContainsFunc(survivors, func(index int) bool {
				_, err := c.getHost(index).Propose(t.Context(), []byte("key=new"))
				return err == nil
			})
		})
		require.Error(t, oldLeader.CheckLease())

		n, recoveryDuration := oldLeader.current.Load(), time.Since(partitionTime)
		require.NoError(t, n.withLock(func() error {
			n.leaseExpiryTime = n.leaseExpiryTime.Add(recoveryDuration)
			return nil
		}))
		require.NoError(t, oldLeader.CheckLease(), "the lease has not ended on the monotonic clock")
		suspendedDuration.Store(int64(recoveryDuration))
		var value string
		err := errors.Join(oldLeader.ReadLinearizable(t.Context(), newValueReader("key", &value)), oldLeader.CheckLease())
		assert.False(t, err == nil && value == "old", "the read returned the old value")
	})
}
