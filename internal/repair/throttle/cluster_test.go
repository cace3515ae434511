package throttle_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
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
		objects := clienttest.PutObjects(t, client, "large", 1, 20_000_000)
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

		cluster.WaitUntil(time.Minute, "status names a link as the bottleneck", func() bool {
			return slices.ContainsFunc(cluster.FetchReport().Repair.Bottlenecks, func(text string) bool { return strings.HasPrefix(text, "g00: the link from z") })
		})

		var arbiters []string
		for _, group := range []topology.GroupID{1, 2, 3} {
			arbiters = append(arbiters, findArbiter(cluster, group).String())
		}
		cluster.Partition(arbiters...)
		initialBytes = countRepairBytes()
		cluster.WaitUntil(time.Minute, "repair goes on without its arbiters", func() bool { return countRepairBytes() > initialBytes+5_000_000 })
		cluster.Heal()
		cluster.WaitUntilHealthy()
		clienttest.RequireObjects(t, client, objects)
	})
}

// findArbiter returns the arbiter of the links from the zone of group.
func findArbiter(cluster *clustertest.Cluster, group topology.GroupID) topology.ServerID {
	member := cluster.GetServer(topology.ServerID{Group: group})
	return throttle.SelectZoneArbiter(member.Credentials, member.Catalog.GetCachedMap)
}

func TestLocalRepairFillsTheLinksOfSeparateMachines(t *testing.T) {
	const bitsPerSecond, fileBytes = 40e6, 60_000_000
	// The target receives 28 values of a third of its share.
	const minDuration = fileBytes / 42 * 28 / 3 * 8 * time.Second / bitsPerSecond
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.RepairDeadline = time.Second
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Zone: new(0)}), coset.Options{})
		objects := clienttest.PutObjects(t, client, "large", 1, fileBytes)
		clienttest.PutData(t, client, "small", clienttest.GenerateData("small", 1000))
		for _, member := range cluster.ResolveTargets("g00") {
			cluster.GetHost(member).SetLink(memnet.Link{BitsPerSecond: bitsPerSecond, QueueDelay: time.Second})
		}
		cluster.GetHost(topology.ServerID{Slot: 3}).SetStolenTime(memnet.StolenTimePeriod / 3)
		ctx, cancel := context.WithCancel(t.Context())
		var reading sync.WaitGroup
		reading.Go(func() { readUntilCancelled(ctx, t, client, "small") })
		cluster.Wipe("g00s07")
		cluster.Start("g00s07")
		scheduler := cluster.GetServer(topology.ServerID{}).Scheduler
		cluster.WaitUntil(time.Minute, "the rebuild starts", func() bool { return scheduler.GetProgress().RemainingBytes > 0 })
		start := time.Now()
		cluster.WaitUntil(time.Minute, "status names a late rebuild", func() bool {
			return slices.Equal(cluster.FetchReport().Repair.LateGroups, []string{"g00"})
		})
		cluster.WaitUntil(time.Minute, "the rebuild ends", func() bool { return scheduler.GetProgress().RemainingBytes == 0 })
		require.Less(t, time.Since(start), 2*minDuration)
		cancel()
		reading.Wait()
		cluster.WaitUntilHealthy()
		require.Empty(t, cluster.FetchReport().Repair.LateGroups)
		clienttest.RequireObjects(t, client, objects)
	})
}
