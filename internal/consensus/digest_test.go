package consensus

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestDivergedReplicasAreRebuilt(t *testing.T) {
	for _, divergedCount := range []int{1, 4, 5} {
		t.Run(fmt.Sprint(divergedCount, " followers"), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				c := startCluster(t)
				c.requireRebuild(c.listFollowers()[:divergedCount])
			})
		})
	}
	t.Run("leader", func(t *testing.T) {
		runInVirtualTime(t, func(t *testing.T) {
			c := startCluster(t)
			c.requireRebuild([]int{c.waitForLeader()})
		})
	})
}

// requireRebuild changes a value behind Raft's back on the given servers, and waits until all replicas are equal again.
func (c *testCluster) requireRebuild(diverged []int) {
	for _, index := range diverged {
		require.NoError(c.test, c.getHost(index).current.Load().database.Set([]byte("first"), []byte("diverged"), pebble.Sync))
	}
	values := make([]string, voterCount)
	c.waitUntil("the replicas are equal", func() bool {
		for index := range values {
			if values[index] = ""; c.getHost(index).ReadLocal(newValueReader("first", &values[index])) != nil {
				return false
			}
		}
		return !slices.ContainsFunc(values, func(value string) bool { return value != values[0] })
	})
	if len(diverged) < voterCount/2 {
		require.Equal(c.test, "1", values[0])
	}
	c.waitUntilHealthy()
}

func TestReplicaThatAloneFailsToApplyIsRebuilt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		follower := c.listFollowers()[0]
		oldMember := c.getStatus(follower).Member
		require.NoError(t, c.getHost(follower).current.Load().database.Delete([]byte("first"), pebble.Sync))
		c.runOnLeader("require the key", func(ctx context.Context, host *Host) error {
			_, err := host.Propose(ctx, []byte("first"))
			return err
		})
		c.waitUntil("the voter rejoins", func() bool { return c.getStatus(follower).IsGateOpen && c.getStatus(follower).Member != oldMember })
		c.requireLocalValue(follower, "first", "1")
		require.Nil(t, c.servers[follower].failure.Load())
	})
}

func TestCommandThatFailsEverywhereDiscardsNoState(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		leader := c.waitForLeader()
		_, err := c.getHost(leader).Propose(context.Background(), []byte("absent"))
		require.Error(t, err)
		c.waitUntil("the failure is reported", func() bool { return c.servers[leader].failure.Load() != nil })
		hasDatabase, err := c.getHost(leader).hasFile(DatabaseDirectoryName)
		require.NoError(t, err)
		require.True(t, hasDatabase)
	})
}
