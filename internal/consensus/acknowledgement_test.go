package consensus

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// Two voters acknowledge an entry and are rolled back before it commits. With three more followers, the leader would
// count six copies where there are four.
func TestRestartInvalidatesAcknowledgements(t *testing.T) {
	for name, reachesLeader := range map[string]bool{"the leader answers the gate": true, "the leader is unreachable": false} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) { checkRollbackBeforeCommit(t, reachesLeader) })
		})
	}
}

func checkRollbackBeforeCommit(t *testing.T, reachesLeader bool) {
	c := startCluster(t)
	c.write("key", "old")
	c.waitUntilHealthy()
	leader, followers := c.waitForLeader(), c.listFollowers()
	rolledBack, delayed, lagging := followers[:2], followers[2:5], followers[5:]
	oldDisks := []vfs.FS{c.copyDisk(rolledBack[0]), c.copyDisk(rolledBack[1])}
	// The leader keeps its quorum through heartbeats, while the entry is durable nowhere else.
	c.setSyncDelay(time.Hour, followers[2:]...)
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		_, err := c.getHost(leader).Propose(ctx, []byte("key=new"))
		result <- err
	}()
	time.Sleep(testTickInterval)
	c.crash(rolledBack...)
	c.dropTraffic(func(sender, receiver int) bool {
		return !reachesLeader && (sender == leader && slices.Contains(rolledBack, receiver) || receiver == leader &&
			slices.Contains(rolledBack, sender))
	})
	for position, index := range rolledBack {
		c.servers[index].disk = oldDisks[position]
	}
	c.start(rolledBack...)
	time.Sleep(3 * electionTickCount * testTickInterval)
	c.setSyncDelay(0, delayed...)
	require.Error(t, <-result, "the entry is durable on four voters only")

	c.setSyncDelay(0, lagging...)
	c.heal()
	c.write("key", "later")
	c.waitUntilHealthy()
	c.requireValue("key", "later")
}
