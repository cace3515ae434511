package throttle_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/wait"
)

// readUntilCancelled reads key 5 times a second, and returns the longest time that a read took.
func readUntilCancelled(ctx context.Context, t *testing.T, client *coset.Client, key string) (longest time.Duration) {
	for wait.Sleep(ctx, 200*time.Millisecond) == nil {
		start := time.Now()
		_, err := clienttest.ReadData(t.Context(), client, key)
		assert.NoError(t, err)
		longest = max(longest, time.Since(start))
	}
	return longest
}

func TestRebuildLeavesTheLinksQueueShort(t *testing.T) {
	const queueDelay = 400 * time.Millisecond
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Zone: new(1)}), coset.Options{})
		objects := clienttest.PutObjects(t, client, "large", 1, 10_000_000)
		clienttest.PutData(t, client, "small", clienttest.GenerateData("small", 1000))
		cluster.SetZoneLinks(memnet.Link{BitsPerSecond: 10e6, Delay: 5 * time.Millisecond, QueueDelay: queueDelay})
		cluster.Wipe("g00")
		cluster.Start("g00")
		countRepairBytes := func() int64 { return cluster.FetchReport().Repair.CrossGroupBytes }
		cluster.WaitUntil(time.Minute, "the jobs send pads", func() bool { return countRepairBytes() > 2_000_000 })

		ctx, cancel := context.WithCancel(t.Context())
		var longest time.Duration
		var reading sync.WaitGroup
		reading.Go(func() { longest = readUntilCancelled(ctx, t, client, "small") })
		initialBytes := countRepairBytes()
		time.Sleep(3 * time.Second)
		cancel()
		reading.Wait()
		require.Less(t, longest, queueDelay/2)
		require.Greater(t, countRepairBytes()-initialBytes, int64(10_000_000))

		// Each zone's arbiter is its highest slot that is not a voter.
		arbiters := []string{"g01s12", "g02s12", "g03s12"}
		cluster.Partition(arbiters...)
		initialBytes = countRepairBytes()
		cluster.WaitUntil(time.Minute, "repair goes on without its arbiters", func() bool { return countRepairBytes() > initialBytes+5_000_000 })
		cluster.Heal()
		cluster.WaitUntilHealthy()
		clienttest.RequireObjects(t, client, objects)
	})
}
