package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderInAMinorityNeitherCommitsNorServes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		minority := append(c.listFollowers()[:3], c.waitForLeader())
		oldLeader := c.getHost(c.waitForLeader())
		c.partition(minority...)
		_, err := oldLeader.Propose(context.Background(), []byte("key=minority"))
		require.Error(t, err)
		c.write("key", "majority")
		for _, index := range minority {
			require.Error(t, c.getHost(index).ReadLinearizable(context.Background(), newValueReader("key", new(string))))
		}
		c.heal()
		c.waitUntilHealthy()
		for _, index := range minority {
			c.requireLocalValue(index, "key", "majority")
		}
	})
}

func TestEvenSplitElectsNoLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.partition(0, 1, 2, 3, 4)
		time.Sleep(2 * time.Second)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, -1, c.findLeader())
		}
		c.heal()
		c.write("key", "value")
		c.waitUntilHealthy()
	})
}

func TestLeaderWithOneWayTrafficIsReplaced(t *testing.T) {
	for name, dropsInbound := range map[string]bool{"inbound": true, "outbound": false} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				c := startCluster(t)
				leader := c.waitForLeader()
				c.dropTraffic(func(sender, receiver int) bool {
					return dropsInbound && receiver == leader || !dropsInbound && sender == leader
				})
				c.write("key", "value")
				require.NotEqual(t, leader, c.waitForLeader())
				c.heal()
				c.waitUntilHealthy()
			})
		})
	}
}

func TestIsolatedFollowersDoNotDisturbTheLeader(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		before := c.getStatus(c.waitForLeader())
		c.partition(c.listFollowers()[:4]...)
		time.Sleep(10 * time.Second)
		c.write("key", "value")
		c.heal()
		c.waitUntilHealthy()
		require.Equal(t, before.Term, c.getStatus(c.waitForLeader()).Term)
	})
}

func TestRestartOfAFollowerCausesNoElection(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		before, followers := c.getStatus(c.waitForLeader()), c.listFollowers()
		c.partition(followers[0])
		for _, follower := range followers[1:] {
			c.crash(follower)
			c.write("key", "value")
			c.start(follower)
			c.waitUntil("the gate is open", func() bool { return c.getStatus(follower).IsGateOpen })
		}
		require.Equal(t, before.Term, c.getStatus(c.waitForLeader()).Term)
	})
}

// A group that restarts from old disks inside a minority must stay behind its gate.
func TestRolledBackGroupWaitsOutAPartition(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		lagging, rolledBack := []int{1, 6, 3, 8}, []int{2, 7}
		firstDisk, secondDisk := c.copyDisk(2), c.copyDisk(7)
		c.partition(lagging...)
		c.write("key", "new")
		c.crash(slices.Concat(lagging, rolledBack)...)
		c.servers[2].disk, c.servers[7].disk = firstDisk, secondDisk
		c.partition(slices.Concat(lagging, rolledBack)...)
		c.start(slices.Concat(lagging, rolledBack)...)
		time.Sleep(2 * time.Second)
		c.requireNoService()
		c.heal()
		c.requireValue("key", "new")
	})
}
