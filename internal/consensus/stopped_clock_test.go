package consensus

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// startClusterWithLeases starts all 75 servers of a configuration with a lineage. The first voterCount are its voters.
func startClusterWithLeases(t *testing.T) *testCluster {
	c, config := newCluster(t, ""), identitytest.NewConfig(5)
	c.identities, c.options.InitialVoters = identitytest.NewCluster(t, config), config.InitialVoters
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

// Virtual time has one clock. So the test models a stopped clock by adding the duration of the recovery to leaseExpiryTime.
func TestKnownBugQuorumWithStoppedClocksServesAfterRecovery(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startClusterWithLeases(t)
		c.write("key", "old")
		leader, followers := c.waitForLeader(), c.listFollowers()
		oldLeader, survivors := c.getHost(leader), followers[5:]
		c.partition(append([]int{leader}, followers[:5]...)...)
		partitionTime := time.Now()
		require.NoError(t, c.recoverCluster().CheckServerCount())
		c.waitUntil("the recovered catalog commits", func() bool {
			return slices.ContainsFunc(survivors, func(index int) bool {
				_, err := c.getHost(index).Propose(t.Context(), []byte("key=new"))
				return err == nil
			})
		})
		require.Error(t, oldLeader.CheckLease())

		n := oldLeader.current.Load()
		require.NoError(t, n.withLock(func() error {
			n.leaseExpiryTime = n.leaseExpiryTime.Add(time.Since(partitionTime))
			return nil
		}))
		var value string
		err := errors.Join(oldLeader.ReadLinearizable(t.Context(), newValueReader("key", &value)), oldLeader.CheckLease())
		knownbug.ExpectFailure(t, func(t assert.TestingT) {
			assert.False(t, err == nil && value == "old", "the read returned the old value")
		})
	})
}
