package library

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
)

func runOnCluster(t *testing.T, groupCount int, test func(*testing.T, *clustertest.Cluster)) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: groupCount}, test)
}

func newLimitedLab(cluster *clustertest.Cluster, bitsPerSecond int64) *clustertest.Lab {
	return cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{BitsPerSecond: bitsPerSecond, Delay: 10 * time.Millisecond}})
}

func getDimension(t *testing.T, cluster *clustertest.Cluster, key string) int {
	version, err := cluster.Session.Catalog.Lookup(t.Context(), clustertest.Bucket, key)
	require.NoError(t, err)
	return version.Head.Descriptor.Dimension
}

// runConcurrently calls run with each index below count, and returns the time that all calls took.
func runConcurrently(t *testing.T, count int, run func(index int) error) time.Duration {
	var group errgroup.Group
	startTime := time.Now()
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(t, group.Wait())
	return time.Since(startTime)
}

func putStream(t *testing.T, client *coset.Client, key string, data io.Reader) error {
	_, err := client.Put(t.Context(), clustertest.Bucket, key, data, coset.PutOptions{})
	return err
}

func compareData(t *testing.T, client *coset.Client, key string, expected []byte) error {
	actual, err := clienttest.ReadData(t.Context(), client, key)
	if err == nil && !bytes.Equal(expected, actual) {
		return fmt.Errorf("the contents of %s differ", key)
	}
	return err
}

// The times are virtual, so the rates do not depend on the machine.
func TestTransfersFillSlowLink(t *testing.T) {
	if testing.Short() {
		t.Skip("moves 120 MB in small packets")
	}
	for _, c := range []struct{ bitsPerSecond, clientCount, transferCount, size int }{
		{2e6, 1, 1, 5e6}, {10e6, 1, 1, 10e6}, {10e6, 1, 32, 1e6}, {10e6, 4, 4, 8e6}, {100e6, 1, 4, 10e6},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
				lab, data := newLimitedLab(cluster, int64(c.bitsPerSecond)), clienttest.GenerateData("data", c.size)
				var clients []*coset.Client
				for range c.clientCount {
					clients = append(clients, clienttest.OpenOnLab(t, lab, coset.Options{Timeout: 10 * time.Second}))
				}
				linkSeconds := float64(8*c.transferCount*c.size) / float64(c.bitsPerSecond)
				writeTime := runConcurrently(t, c.transferCount, func(index int) error {
					return putStream(t, clients[index%c.clientCount], fmt.Sprint(index), newStream(data))
				})
				readTime := runConcurrently(t, c.transferCount, func(index int) error {
					return compareData(t, clients[index%c.clientCount], fmt.Sprint(index), data)
				})
				require.Greater(t, linkSeconds*1.8/writeTime.Seconds(), 0.9)
				require.Greater(t, linkSeconds*1.3/readTime.Seconds(), 0.9)
				for _, client := range clients {
					statistics := client.GetStatistics()
					require.Zero(t, statistics.RetryCount+statistics.DegradedCount+statistics.HedgeCount, "%+v", statistics)
				}
			})
		})
	}
}

func TestOutageOfOwnLinkRestartsNothing(t *testing.T) {
	runOnCluster(t, 10, func(t *testing.T, cluster *clustertest.Cluster) {
		lab, data := newLimitedLab(cluster, 100e6), clienttest.GenerateData("data", 20e6)
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		time.AfterFunc(time.Second, func() { cluster.Partition(lab.Name) })
		time.AfterFunc(21*time.Second, cluster.Heal)
		require.NoError(t, putStream(t, client, "key", newStream(data)))
		require.Zero(t, client.GetStatistics().RetryCount)
		clienttest.RequireData(t, client, "key", data)
	})
}

func TestConnectionsThatNATHasDroppedCostUnderASecond(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		lab, data := newLimitedLab(cluster, 1e9), clienttest.GenerateData("data", 100_000)
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		clienttest.PutData(t, client, "key", data)
		for _, idleTime := range []time.Duration{2 * time.Second, time.Minute} {
			for name, operation := range map[string]func(testing.TB, *coset.Client, string, []byte){
				"get": clienttest.RequireData,
				"put": func(t testing.TB, client *coset.Client, key string, data []byte) {
					clienttest.PutData(t, client, key, data)
				},
			} {
				time.Sleep(idleTime)
				lab.DropConnections()
				startTime := time.Now()
				operation(t, client, "key", data)
				require.Less(t, time.Since(startTime), time.Second, "%s after %s", name, idleTime)
			}
		}
		require.Zero(t, client.GetStatistics().RetryCount)
	})
}

func TestSilentServerInEachGroupDelaysNoWriteWithLittleMemory(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{})
		client := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: 4 << 20})
		clienttest.PutData(t, client, "key", nil)
		slot := (cluster.WaitForLeader().Slot + 1) % 15
		for group := range topology.GroupID(5) {
			cluster.DropTraffic([]string{lab.Name}, []string{topology.ServerID{Group: group, Slot: slot}.String()})
		}
		startTime := time.Now()
		clienttest.PutData(t, client, "key", clienttest.GenerateData("data", 20e6))
		require.Less(t, time.Since(startTime), time.Second)
	})
}

func TestFirewallNeverLowersDimension(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		lab, data := cluster.NewLab(clustertest.LabOptions{}), clienttest.GenerateData("data", 1e6)
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		cluster.DropTraffic([]string{lab.Name}, []string{"g02"})
		// The first write finds the block, and the second knows of it.
		for range 2 {
			err := putStream(t, client, "key", newStream(data))
			require.ErrorIs(t, err, coset.ErrUnavailable)
			require.ErrorContains(t, err, "15 in zone 2, such as g02s00")
			require.ErrorContains(t, err, "coset doctor")
		}
		time.AfterFunc(5*time.Second, cluster.Heal)
		require.NoError(t, putStream(t, client, "key", newStream(data)))
		require.Equal(t, 54, getDimension(t, cluster, "key"))
	})
}

func TestWriteLeavesUnreachableGroupForAnotherPlacement(t *testing.T) {
	runOnCluster(t, 10, func(t *testing.T, cluster *clustertest.Cluster) {
		// A commit needs the catalog's leader.
		lab, blockedGroup := cluster.NewLab(clustertest.LabOptions{}), (cluster.WaitForLeader().Group+1)%10
		cluster.DropTraffic([]string{lab.Name}, []string{blockedGroup.String()})
		client, startTime := clienttest.OpenOnLab(t, lab, coset.Options{}), time.Now()
		clienttest.PutObjects(t, client, "key", 20, 5000)
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.Zero(t, client.GetStatistics().DegradedCount)
	})
}

func TestTimeInCallersReaderDoesNotCount(t *testing.T) {
	for _, offset := range []int{0, 3e6} {
		t.Run(fmt.Sprint("offset=", offset), func(t *testing.T) {
			runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
				client, data := clienttest.Open(t, cluster, coset.Options{Timeout: 8 * time.Second}), clienttest.GenerateData("data", 4e6)
				pause := callbackReader(func() {
					time.Sleep(20 * time.Second)
					cluster.Kill("g02")
				})
				require.NoError(t, putStream(t, client, "key", io.MultiReader(newStream(data[:offset]), pause, newStream(data[offset:]))))
				require.Equal(t, 40, getDimension(t, cluster, "key"))
				clienttest.RequireData(t, client, "key", data)
			})
		})
	}
}

func TestStreamOutlastsAbandonTimeoutInCallersReader(t *testing.T) {
	t.Parallel()
	timing := topology.Timing{Retention: 30 * time.Second}
	clustertest.Run(t, clustertest.Options{Timing: timing}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data := clienttest.Open(t, cluster, coset.Options{}), clienttest.GenerateData("data", 2e6)
		pause := callbackReader(func() { time.Sleep(3 * timing.GetAbandonTimeout()) })
		require.NoError(t, putStream(t, client, "key", io.MultiReader(newStream(data[:1e6]), pause, newStream(data[1e6:]))))
		require.Zero(t, client.GetStatistics().RetryCount, "the servers have discarded the ranges")
		clienttest.RequireData(t, client, "key", data)
	})
}

// testManyPuts runs putCount writes of data at once, each from the reader that open returns.
func testManyPuts(t *testing.T, cluster *clustertest.Cluster, putCount int, data []byte, open func(index int) io.Reader) {
	memoryLimit := int64(putCount) * (128 << 20) / 10_000
	client := clienttest.Open(t, cluster, coset.Options{MemoryLimit: memoryLimit})
	runConcurrently(t, putCount, func(index int) error { return putStream(t, client, fmt.Sprint(index), open(index)) })
	statistics := client.GetStatistics()
	require.Zero(t, statistics.DegradedCount+statistics.RetryCount)
	require.LessOrEqual(t, statistics.PeakBufferedBytes, memoryLimit)
	clienttest.RequireData(t, client, fmt.Sprint(putCount-1), data)
}

func TestManyConcurrentPutsStayWithinMemoryLimit(t *testing.T) {
	const putCount = 1000
	for _, size := range []int{4096, 40_000} {
		data := clienttest.GenerateData("data", size)
		for name, open := range map[string]func(int) io.Reader{
			"files":   func(int) io.Reader { return bytes.NewReader(data) },
			"streams": func(int) io.Reader { return newStream(data) },
		} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) { testManyPuts(t, cluster, putCount, data, open) })
			})
		}
	}
}

func TestOneProducerFeedsManyPipes(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		const putCount, pieceSize = 1000, 1024
		data := clienttest.GenerateData("data", 4*pieceSize)
		readers, writers := make([]io.Reader, putCount), make([]*io.PipeWriter, putCount)
		for index := range putCount {
			readers[index], writers[putCount-1-index] = io.Pipe()
		}
		var failure atomic.Pointer[error]
		go func() {
			// No stream ends before all have their data.
			for offset := 0; offset < len(data); offset += pieceSize {
				for _, writer := range writers {
					if _, err := writer.Write(data[offset:][:pieceSize]); err != nil {
						failure.Store(&err)
					}
				}
			}
			for _, writer := range writers {
				_ = writer.Close()
			}
		}()
		testManyPuts(t, cluster, putCount, data, func(index int) io.Reader { return readers[index] })
		require.Nil(t, failure.Load())
	})
}

func TestUnknownOutcomeMatchesNoOtherCategory(t *testing.T) {
	runOnCluster(t, 5, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{})
		client := clienttest.OpenOnLab(t, lab, coset.Options{Timeout: 2 * time.Second})
		clienttest.PutData(t, client, "key", nil)
		cluster.DropInbound(lab.Name)
		err := client.Delete(t.Context(), clustertest.Bucket, "key")
		require.ErrorIs(t, err, coset.ErrOutcomeUnknown)
		require.False(t, errors.Is(err, coset.ErrUnavailable), "ErrUnavailable promises that nothing was changed")
	})
}
