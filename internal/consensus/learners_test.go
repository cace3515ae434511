package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
)

const (
	slowJoinChunkCount = 8
	// slowJoinLearner is the index of a server whose link carries one chunk per second.
	slowJoinLearner = 10
)

var slowJoinValue = strings.Repeat("v", storage.ChunkSize*9/10)

// startSlowJoinCluster returns a cluster whose state needs about slowJoinChunkCount seconds to reach slowJoinLearner.
func startSlowJoinCluster(t *testing.T) *testCluster {
	c := newCluster(t, "")
	c.options.RetainedEntryCount = 10
	c.startAll()
	for index := range slowJoinChunkCount {
		c.write(fmt.Sprint("large", index), slowJoinValue)
	}
	c.memoryNetwork.getHost(c.servers[slowJoinLearner].id).SetLink(memnet.Link{BitsPerSecond: 8 * storage.ChunkSize})
	return c
}

// joinUnderElections adds slowJoinLearner in at most maxTermCount terms of 3 s. It changes the state in each, and ends it with endTerm.
func (c *testCluster) joinUnderElections(maxTermCount int, endTerm func(leader int)) {
	added := c.listServerIDs(slowJoinLearner)
	for termCount := 1; ; termCount++ {
		require.LessOrEqual(c.test, termCount, maxTermCount, "the join does not finish")
		for range 20 {
			c.write("large0", fmt.Sprint(termCount))
		}
		leader := c.waitForLeader()
		host := c.getHost(leader)
		go func() { _ = host.ChangeVoters(c.test.Context(), nil, added) }()
		time.Sleep(3 * time.Second)
		if slices.Contains(quorum.ListServers(host.GetStatus().Membership.Voters), added[0]) {
			c.requireLocalValue(slowJoinLearner, "large0", fmt.Sprint(termCount))
			break
		}
		endTerm(leader)
	}
	for index := 1; index < slowJoinChunkCount; index++ {
		c.requireLocalValue(slowJoinLearner, fmt.Sprint("large", index), slowJoinValue)
	}
}

func TestJoinContinuesAcrossElections(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startSlowJoinCluster(t)
		c.joinUnderElections(4, func(leader int) { c.crash(leader) })
	})
}

// A restart releases the snapshot that a voter has pinned for the learner.
func TestJoinFinishesAfterEveryVoterHasRestarted(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startSlowJoinCluster(t)
		hasRestarted := false
		c.joinUnderElections(5, func(leader int) {
			if hasRestarted {
				c.crash(leader)
				return
			}
			hasRestarted = true
			c.crash(listIndexes(0, voterCount-1)...)
			c.start(listIndexes(0, voterCount-1)...)
		})
	})
}

func TestLateLearnerIsNamedAndDelaysNoOtherChange(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		defer c.blockSnapshots(10)()
		host, removed := c.getHost(c.waitForLeader()), c.listServerIDs(c.listFollowers()[0])
		var failure *JoinError
		require.ErrorAs(t, host.ChangeVoters(t.Context(), removed, c.listServerIDs(10, 11)), &failure)
		require.Equal(t, c.listServerIDs(10), failure.Servers)
		time.Sleep(time.Second)
		require.Equal(t, c.listServerIDs(11), host.GetStatus().JoiningServers)
		member := c.getStatus(11).Member
		require.NoError(t, host.ChangeVoters(t.Context(), removed, c.listServerIDs(11)))
		require.Contains(t, host.GetStatus().Membership.Voters, member)
		require.Empty(t, host.GetStatus().Membership.Learners)
	})
}

func TestJoinSendsSeveralChunksPerRoundTrip(t *testing.T) {
	const chunkCount, roundTrip = 24, 200 * time.Millisecond
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.options.RetainedEntryCount = 10
		c.startAll()
		c.memoryNetwork.getHost(c.servers[10].id).SetLink(memnet.Link{Delay: roundTrip / 2})
		c.memoryNetwork.getHost(c.servers[11].id).SetLink(memnet.Link{Delay: roundTrip / 2})
		measureJoin := func(index int) time.Duration {
			host := c.getHost(c.waitForLeader())
			startTime := time.Now()
			require.NoError(t, host.AddLearners(t.Context(), c.listServerIDs(index)))
			return time.Since(startTime)
		}
		emptyDuration := measureJoin(10)
		for index := range chunkCount {
			c.write(fmt.Sprint("large", index), slowJoinValue)
		}
		require.Less(t, measureJoin(11)-emptyDuration, chunkCount*roundTrip/2)
		for index := range chunkCount {
			c.requireLocalValue(11, fmt.Sprint("large", index), slowJoinValue)
		}
	})
}
