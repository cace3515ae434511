package consensus

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/transport"
)

func (c *testCluster) countSentMessages(index int) int64 {
	client := c.servers[index].client
	return client.GetTraffic(methodRaft, transport.SameGroupLink).SentMessages + client.GetTraffic(methodRaft, transport.CrossGroupLink).SentMessages
}

func TestBackgroundReadsShareThePeriodicHeartbeat(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.write("key", "old")
		c.waitUntilHealthy()
		leader := c.waitForLeader()
		c.write("key", "new")
		const tickCount = 20
		startCount := c.countSentMessages(leader)
		var readers sync.WaitGroup
		for range tickCount {
			for index := range voterCount {
				time.Sleep(testTickInterval / voterCount)
				readers.Go(func() {
					var value string
					startTime := time.Now()
					assert.NoError(t, c.getHost(index).ReadLinearizable(WithBackgroundRead(t.Context()), newValueReader("key", &value)))
					assert.Equal(t, "new", value)
					assert.LessOrEqual(t, time.Since(startTime), 3*testTickInterval)
				})
			}
		}
		readers.Wait()
		// Each follower gets a heartbeat, a read index and at most one poll in each tick. A heartbeat for each read would be 12.
		require.Less(t, c.countSentMessages(leader)-startCount, int64(4*tickCount*(voterCount-1)))
	})
}

func TestBackgroundReadNeedsAQuorum(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		c.write("key", "old")
		c.waitUntilHealthy()
		leader, follower := c.waitForLeader(), c.listFollowers()[0]
		isInMinority := func(index int) bool { return index == leader || index == follower }
		c.dropTraffic(func(sender, receiver int) bool { return isInMinority(sender) != isInMinority(receiver) })
		ctx, cancel := context.WithTimeout(WithBackgroundRead(t.Context()), 10*electionTickCount*testTickInterval)
		defer cancel()
		var readers sync.WaitGroup
		for _, index := range []int{leader, follower} {
			readers.Go(func() { assert.Error(t, c.getHost(index).ReadLinearizable(ctx, newValueReader("key", new(string)))) })
		}
		readers.Wait()
	})
}
