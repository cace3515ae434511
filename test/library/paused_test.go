package library

import (
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

// measureRangeReads starts 50 reads a second for duration, and returns their virtual latencies in ascending order.
func measureRangeReads(t *testing.T, client *coset.Client, duration time.Duration) []time.Duration {
	const interval = 20 * time.Millisecond
	latencies := make([]time.Duration, duration/interval)
	runConcurrently(t, len(latencies), func(index int) error {
		time.Sleep(time.Duration(index) * interval)
		random, startTime := rand.New(rand.NewPCG(uint64(index), 0)), time.Now()
		reader, err := client.GetRange(t.Context(), clustertest.Bucket, "key0", random.Int64N(2e6), 4096<<random.IntN(8))
		if err != nil {
			return err
		}
		defer reader.Close()
		_, err = reader.WriteTo(io.Discard)
		latencies[index] = time.Since(startTime)
		return err
	})
	slices.Sort(latencies)
	return latencies
}

func TestSilentServersDoNotRaiseReadP99(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{BitsPerSecond: 10e9, Delay: 2 * time.Millisecond}})
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		clienttest.PutObjects(t, client, "key", 1, 3e6)
		measureRangeReads(t, client, 2*time.Second)
		healthy := measureRangeReads(t, client, 4*time.Second)
		// One of the two is a voter. The period includes the first silence, the end of the connections and a failed dial.
		cluster.Partition("g00s03", cluster.GetConfig().InitialVoters[3].String())
		degraded := measureRangeReads(t, client, 20*time.Second)
		require.LessOrEqual(t, degraded[len(degraded)*99/100], healthy[len(healthy)*99/100]*12/10)
	})
}

func TestCloseDoesNotWaitForServerThatMapListsAsDown(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Partition("g01s07")
		time.Sleep(10 * time.Second)
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutData(t, client, "key", nil)
		startTime := time.Now()
		require.NoError(t, client.Close())
		require.Less(t, time.Since(startTime), 20*time.Millisecond)
	})
}
