package consensus

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

var (
	seedFlag       = flag.Uint64("seed", 1, "seed of TestLinearizabilityUnderFaults")
	faultCountFlag = flag.Int("fault-count", 16, "number of faults in TestLinearizabilityUnderFaults")
)

// registerModel has the written value as the input of a write, and the value read as the output of a read.
var registerModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		if input != nil {
			return true, input
		}
		return state == output, state
	},
}

// runRegisterClient writes and reads one key until ctx ends.
func (c *testCluster) runRegisterClient(ctx context.Context, clientIndex int, startTime time.Time) (history []porcupine.Operation) {
	random := rand.New(rand.NewPCG(*seedFlag, uint64(clientIndex)))
	for sequence := 0; ctx.Err() == nil; sequence++ {
		time.Sleep(testTickInterval / 20)
		kind, index := random.IntN(4), random.IntN(len(c.servers))
		if kind == 0 {
			index = max(c.findLeader(), 0)
		}
		host := c.getHost(index)
		if host == nil {
			continue
		}
		operation := porcupine.Operation{Call: int64(time.Since(startTime))}
		var value string
		var isAnswered, isUnknown bool
		switch kind {
		case 0:
			operation.Input = fmt.Sprintf("%d.%d", clientIndex, sequence)
			_, err := host.Propose(ctx, fmt.Appendf(nil, "key=%s", operation.Input))
			// A result that arrives after the crash of its server would have reached no client.
			isAnswered = err == nil && c.getHost(index) == host
			isUnknown = !isAnswered && (err == nil || errors.Is(err, errcode.ErrOutcomeUnknown))
		case 1:
			isAnswered = host.ReadLinearizable(ctx, newValueReader("key", &value)) == nil
		default:
			value, isAnswered = c.readByQuorum(ctx, "key")
		}
		operation.Output, operation.Return = value, int64(time.Since(startTime))
		if isUnknown {
			operation.Return = math.MaxInt64
		}
		if isAnswered || isUnknown {
			history = append(history, operation)
		}
	}
	return history
}

func TestLinearizabilityUnderFaults(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, "")
		c.options.RetainedEntryCount = 50
		all := listIndexes(0, len(c.servers)-1)
		c.start(all...)
		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		histories, startTime := make([][]porcupine.Operation, 4), time.Now()
		for clientIndex := range histories {
			group.Go(func() { histories[clientIndex] = c.runRegisterClient(ctx, clientIndex, startTime) })
		}
		random := rand.New(rand.NewPCG(*seedFlag, math.MaxUint64))
		oldDisks := make([]vfs.FS, len(all))
		for range *faultCountFlag {
			c.waitUntilVotersServe()
			crashedIndexes := random.Perm(len(all))[:4]
			for _, index := range all {
				if oldDisks[index] == nil || random.IntN(4) == 0 {
					oldDisks[index] = c.copyDisk(index)
				}
			}
			switch random.IntN(8) {
			case 0:
				crashedIndexes = all
			case 1:
				crashedIndexes = []int{c.waitForLeader()}
			case 2:
				c.crash(crashedIndexes...)
				c.wipe(crashedIndexes...)
			case 3:
				c.crash(crashedIndexes...)
				for _, index := range crashedIndexes {
					c.servers[index].disk, oldDisks[index] = oldDisks[index], nil
				}
			case 5, 6:
				// The partition ends while the crashed servers are down, or after their restart.
				c.partition(random.Perm(voterCount)[:1+random.IntN(5)]...)
				time.Sleep(time.Duration(random.IntN(40)) * testTickInterval)
				time.AfterFunc(time.Duration(random.IntN(60))*testTickInterval, c.heal)
			case 4:
				// The leader crashes at some step of a replacement.
				leader := c.waitForLeader()
				host, oldServer, newServer := c.getHost(leader), c.servers[crashedIndexes[0]].id, c.servers[10+random.IntN(4)].id
				group.Go(func() { _ = host.ChangeVoters(ctx, []topology.ServerID{oldServer}, []topology.ServerID{newServer}) })
				time.Sleep(time.Duration(random.IntN(30_000)) * time.Microsecond)
				crashedIndexes = []int{leader}
			}
			c.crash(crashedIndexes...)
			time.Sleep(time.Duration(random.IntN(20)) * testTickInterval)
			c.start(crashedIndexes...)
		}
		cancel()
		group.Wait()
		c.waitUntilHealthy()

		// A write with an unknown outcome that nobody read can be ordered last, so it is left out.
		readValues := map[any]bool{}
		var history []porcupine.Operation
		for _, operations := range histories {
			for _, operation := range operations {
				readValues[operation.Output] = true
			}
		}
		for _, operations := range histories {
			for _, operation := range operations {
				if operation.Return != math.MaxInt64 || readValues[operation.Input] {
					history = append(history, operation)
				}
			}
		}
		t.Logf("checking %d operations", len(history))
		require.Greater(t, len(readValues), 2)
		require.True(t, porcupine.CheckOperations(registerModel, history))
	})
}

// waitUntilVotersServe waits until every voter of a non-joint membership answers linearizable reads.
func (c *testCluster) waitUntilVotersServe() {
	c.write("other", "value")
	c.waitUntil("all voters serve", func() bool {
		membership, servingCount := c.getStatus(c.waitForLeader()).Membership, 0
		for index := range c.servers {
			if membership.HasMember(c.getStatus(index).Member) &&
				c.getHost(index).ReadLinearizable(context.Background(), func(pebble.Reader) error { return nil }) == nil {
				servingCount++
			}
		}
		return servingCount == voterCount && len(membership.ListMembers()) == voterCount
	})
}

// With exactly six voters alive, an entry that one of them holds unapplied must block the leaderless read of its key.
func TestLeaderlessReadWaitsForPendingEntries(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		c := startCluster(t)
		followers, leader := c.listFollowers(), c.getHost(c.waitForLeader())
		c.crash(followers[:5]...)
		_, err := leader.Propose(context.Background(), []byte("key=pending"))
		require.ErrorIs(t, err, errcode.ErrOutcomeUnknown)
		follower := c.getHost(followers[5])
		_, err = follower.ReadStamped(context.Background(), []string{"key"}, newValueReader("key", new(string)))
		require.ErrorIs(t, err, errcode.ErrUnavailable)
		_, err = follower.ReadStamped(context.Background(), []string{"first"}, newValueReader("first", new(string)))
		require.NoError(t, err, "other keys need no leader")
	})
}
