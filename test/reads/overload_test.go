package reads

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

// loadResult describes the reads of one phase of an open loop.
type loadResult struct {
	// goodput is in reads per second, and includes the time to drain.
	goodput                    float64
	latencies                  []time.Duration
	refusalCount, failureCount int
	// lateRefusalCount is the part of refusalCount that Admit had accepted.
	lateRefusalCount int
}

func (r *loadResult) getPercentile(percent int) time.Duration {
	return r.latencies[(len(r.latencies)-1)*percent/100]
}

// offerReads starts rate reads per second for duration, in a Poisson process over clients, and waits for them.
func offerReads(t *testing.T, clients []*coset.Client, objects map[string][]byte, rate float64, duration time.Duration) *loadResult {
	var (
		result loadResult
		mutex  sync.Mutex
		reads  sync.WaitGroup
	)
	random, phaseStart := rand.New(rand.NewPCG(1, 2)), time.Now()
	for ; time.Since(phaseStart) < duration; time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second))) {
		client, key := clients[random.IntN(len(clients))], fmt.Sprint("key", random.IntN(len(objects)))
		reads.Go(func() {
			var data []byte
			startTime := time.Now()
			ctx, _, err := client.Admit(t.Context())
			isAdmitted := err == nil
			if isAdmitted {
				data, err = clienttest.ReadData(ctx, client, key)
			}
			isRefused := errors.Is(err, coset.ErrOverloaded)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case isRefused:
				if result.refusalCount++; isAdmitted {
					result.lateRefusalCount++
				}
			case err != nil:
				result.failureCount++
			default:
				assert.Equal(t, objects[key], data)
				result.latencies = append(result.latencies, time.Since(startTime))
			}
		})
	}
	reads.Wait()
	slices.Sort(result.latencies)
	result.goodput = float64(len(result.latencies)) / time.Since(phaseStart).Seconds()
	t.Logf("offered %.0f/s: goodput %.0f/s, p50 %s, p99 %s, %d refused, %d of them late, %d failed",
		rate, result.goodput, result.getPercentile(50), result.getPercentile(99), result.refusalCount, result.lateRefusalCount, result.failureCount)
	return &result
}

func TestOverloadedReadsAreRefusedEarly(t *testing.T) {
	if testing.Short() {
		t.Skip("makes about 100,000 calls")
	}
	t.Parallel()
	// A disk runs 4 reads at once, so the servers that a client prefers serve saturationRate reads per second.
	const readDelay, saturationRate = 40 * time.Millisecond, 100
	network := memnet.Options{LocalDelay: 10 * time.Millisecond, ZoneDelay: 10 * time.Millisecond}
	clustertest.Run(t, clustertest.Options{Network: network}, func(t *testing.T, cluster *clustertest.Cluster) {
		clients := []*coset.Client{clienttest.Open(t, cluster, coset.Options{}), clienttest.Open(t, cluster, coset.Options{})}
		objects := clienttest.PutObjects(t, clients[0], "key", 20, 2000)
		for _, client := range clients {
			clienttest.RequireObjects(t, client, objects)
		}
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Reads, PathContains: "/shares", Delay: readDelay}, clustertest.AllServers)
		unloaded := offerReads(t, clients, objects, 0.3*saturationRate, 3*time.Second)
		require.Zero(t, unloaded.refusalCount+unloaded.failureCount)
		busy := offerReads(t, clients, objects, 0.9*saturationRate, 3*time.Second)
		require.Zero(t, busy.refusalCount+busy.failureCount, "below saturation")
		// The servers take the first second of an overload for a burst.
		onset := offerReads(t, clients, objects, 2*saturationRate, 4*time.Second)
		overloaded := offerReads(t, clients, objects, 2*saturationRate, 6*time.Second)
		recovered := offerReads(t, clients, objects, 0.3*saturationRate, 3*time.Second)
		require.Zero(t, onset.failureCount+overloaded.failureCount, "admitted reads")
		require.Less(t, overloaded.lateRefusalCount, overloaded.refusalCount/10, "once the clients know the overload")
		require.Zero(t, recovered.refusalCount+recovered.failureCount, "after the overload")
		require.GreaterOrEqual(t, min(onset.goodput, overloaded.goodput), 0.9*saturationRate)
		// The p99 of 600 reads varies by a quarter with the scheduling of goroutines.
		require.LessOrEqual(t, overloaded.getPercentile(95), 3*unloaded.getPercentile(99))
		require.LessOrEqual(t, recovered.getPercentile(50), unloaded.getPercentile(99))
	})
}

func TestRefusalEndsOnlyAnUnconfirmedRead(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		busy, client := clienttest.Open(t, cluster, coset.Options{}), clienttest.Open(t, cluster, coset.Options{})
		data := clienttest.GenerateData("key", 2000)
		clienttest.PutData(t, busy, "key", data)
		clienttest.RequireData(t, busy, "key", data)
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Reads, PathContains: "/shares", Delay: 4 * time.Second}, clustertest.AllServers)
		var reads sync.WaitGroup
		defer reads.Wait()
		startRead := func(ctx context.Context, client *coset.Client) {
			reads.Go(func() {
				actual, err := clienttest.ReadData(ctx, client, "key")
				assert.NoError(t, err)
				assert.Equal(t, data, actual)
			})
		}
		const diskSlotCount = 4
		for range diskSlotCount {
			startRead(t.Context(), busy)
		}
		time.Sleep(500 * time.Millisecond)

		unconfirmed, confirm, err := client.Admit(t.Context())
		require.NoError(t, err)
		confirmed, confirmAtOnce, err := client.Admit(t.Context())
		require.NoError(t, errors.Join(err, confirmAtOnce()))
		// This read waits for the trailer that the refused one loads.
		reads.Go(func() {
			time.Sleep(100 * time.Millisecond)
			startRead(confirmed, client)
		})
		startTime := time.Now()
		_, err = clienttest.ReadData(unconfirmed, client, "key")
		require.ErrorIs(t, err, coset.ErrOverloaded)
		require.Less(t, time.Since(startTime), 2*time.Second)
		require.ErrorIs(t, confirm(), coset.ErrOverloaded)
	})
}
