package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// countCommits proposes commands for duration, one at a time and at most one per 10 ms.
func (c *testCluster) countCommits(duration time.Duration) (count int) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		ctx, cancel := context.WithDeadline(context.Background(), deadline)
		if _, err := c.getHost(c.waitForLeader()).Propose(ctx, []byte("key=value")); err == nil {
			count++
		}
		cancel()
	}
	return count
}

func (c *testCluster) setLinkDelay(delay time.Duration, index int) {
	c.memoryNetwork.getHost(c.servers[index].id).SetLink(memnet.Link{Delay: delay})
}

func TestSlowLeaderHandsOverAndIsNamed(t *testing.T) {
	for name, slowDown := range map[string]func(c *testCluster, leader int){
		"blocked fsync": func(c *testCluster, leader int) { c.setSyncDelay(time.Hour, leader) },
		"slow fsync":    func(c *testCluster, leader int) { c.setSyncDelay(40*time.Millisecond, leader) },
		"slow link":     func(c *testCluster, leader int) { c.setLinkDelay(30*time.Millisecond, leader) },
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				c := startCluster(t)
				leader := c.waitForLeader()
				healthyCount := c.countCommits(2 * time.Second)
				slowDown(c, leader)
				c.countCommits(4 * time.Second)
				require.NotEqual(t, leader, c.waitForLeader())
				require.Greater(t, c.countCommits(2*time.Second), healthyCount*8/10)
				c.waitUntil("the old leader is named", func() bool {
					return slices.Equal(c.getStatus(c.waitForLeader()).SlowVoters, []quorum.MemberID{c.getStatus(leader).Member})
				})
			})
		})
	}
}

func TestUniformlySlowDisksCauseNoHandover(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		term := c.getStatus(c.waitForLeader()).Term
		c.setSyncDelay(700*time.Millisecond, listIndexes(0, voterCount-1)...)
		require.Positive(t, c.countCommits(10*time.Second))
		status := c.getStatus(c.waitForLeader())
		require.Equal(t, term, status.Term)
		require.Empty(t, status.SlowVoters)
	})
}

func TestFollowerWithABlockedDiskIsUnresponsive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		blocked := c.listFollowers()[0]
		c.setSyncDelay(time.Hour, blocked)
		c.countCommits(7 * time.Second)
		require.False(t, slices.ContainsFunc(c.getStatus(c.waitForLeader()).Progress, func(progress Progress) bool { return !progress.IsResponsive }))
		c.countCommits(2 * time.Second)
		for _, progress := range c.getStatus(c.waitForLeader()).Progress {
			require.Equal(t, progress.Member != c.getStatus(blocked).Member, progress.IsResponsive, "member %s", progress.Member)
		}
	})
}

func TestHandoversBackOffIfEveryLeaderIsSlow(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		firstTerm := c.getStatus(c.waitForLeader()).Term
		for range 300 {
			leader := c.waitForLeader()
			c.setLinkDelay(30*time.Millisecond, leader)
			time.Sleep(100 * time.Millisecond)
			c.setLinkDelay(0, leader)
		}
		require.InDelta(t, 4, c.getStatus(c.waitForLeader()).Term-firstTerm, 2, "pauses of 2, 4, 8 and 16 s fill the 30 s")
	})
}

func TestRestartsDoNotEndTheBackoffOfHandovers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		countElections := func(duration time.Duration) uint64 {
			firstTerm := c.getStatus(c.waitForLeader()).Term
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
				leader := c.waitForLeader()
				c.setLinkDelay(30*time.Millisecond, leader)
				time.Sleep(100 * time.Millisecond)
				c.setLinkDelay(0, leader)
			}
			return c.getStatus(c.waitForLeader()).Term - firstTerm
		}
		countElections(35 * time.Second)
		for _, follower := range c.listFollowers() {
			c.crash(follower)
			c.start(follower)
			c.waitUntilHealthy()
			time.Sleep(time.Second)
		}
		require.LessOrEqual(t, countElections(40*time.Second), uint64(1), "the pause has reached 32 s")
	})
}
