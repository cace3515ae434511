package consensus

import (
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/backupfile"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/topology"
)

var entryCountFlag = flag.Int("entry-count", 1_000_000, "keys in the state of BenchmarkReplaceMember")

// startDiskCluster starts the voters on the real file system, with the default timing.
func startDiskCluster(b *testing.B) *testCluster {
	c := newCluster(b, b.TempDir())
	c.options.TickInterval = 0
	c.start(listIndexes(0, voterCount-1)...)
	c.write("first", "1")
	return c
}

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, name+"-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, name+"-p99-ms")
}

// runConcurrently performs b.N operations in a closed loop.
func runConcurrently(b *testing.B, concurrency int, operation func(index int) error) {
	latencies := make([]time.Duration, b.N)
	var nextIndex atomic.Int64
	var group sync.WaitGroup
	b.ResetTimer()
	for range concurrency {
		group.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < b.N; index = int(nextIndex.Add(1)) - 1 {
				startTime := time.Now()
				if err := operation(index); err != nil {
					b.Error(err)
				}
				latencies[index] = time.Since(startTime)
			}
		})
	}
	group.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
	reportLatencies(b, "latency", latencies)
}

// BenchmarkOperations compares a replicated write with one synced write to the leader's database.
func BenchmarkOperations(b *testing.B) {
	c := startDiskCluster(b)
	leader, value := c.getHost(c.waitForLeader()), make([]byte, 300)
	b.Run("local-fsync", func(b *testing.B) {
		runConcurrently(b, 1, func(int) error { return leader.current.Load().database.Set([]byte("local"), value, pebble.Sync) })
	})
	for _, concurrency := range []int{1, 256} {
		b.Run(fmt.Sprint("propose/concurrency=", concurrency), func(b *testing.B) {
			runConcurrently(b, concurrency, func(index int) error {
				_, err := leader.Propose(context.Background(), fmt.Appendf(nil, "key%d=%s", index, value))
				return err
			})
		})
		b.Run(fmt.Sprint("read-index/concurrency=", concurrency), func(b *testing.B) {
			runConcurrently(b, concurrency, func(int) error {
				return leader.ReadLinearizable(context.Background(), newValueReader("first", new(string)))
			})
		})
	}
}

// BenchmarkElection measures the time from the leader's crash to the next committed command.
func BenchmarkElection(b *testing.B) {
	c := startDiskCluster(b)
	var latencies []time.Duration
	for b.Loop() {
		c.waitUntilHealthy()
		leader, startTime := c.waitForLeader(), time.Now()
		c.crash(leader)
		c.write("key", "value")
		latencies = append(latencies, time.Since(startTime))
		c.start(leader)
	}
	reportLatencies(b, "outage", latencies)
}

// BenchmarkReplaceMember adds a voter to a state of -entry-count keys with 100 incompressible bytes each, while a
// client writes and reads. To save disk space, only three voters exist. Run it with -benchtime 1x.
func BenchmarkReplaceMember(b *testing.B) {
	const oldVoterCount = 3
	c := newCluster(b, b.TempDir())
	c.options.TickInterval = 0
	path := filepath.Join(b.TempDir(), "restore")
	writeLargeRestoreFile(b, path, backupfile.Header{FormatVersion: storage.FormatVersion, Position: quorum.LogPosition{Term: 1, Index: 1}, ClusterID: 2,
		Voters: c.options.InitialVoters[:oldVoterCount]})
	var group sync.WaitGroup
	for index := range oldVoterCount {
		require.NoError(b, os.Link(path, filepath.Join(c.servers[index].directory, RestoreFileName)))
		group.Go(func() { c.start(index) })
	}
	group.Wait()
	require.NoError(b, os.Remove(path))
	c.start(voterCount)
	c.write("first", "1")
	leaderIndex := c.waitForLeader()
	leader := c.getHost(leaderIndex)

	replaced := make(chan error, 1)
	b.ResetTimer()
	go func() {
		replaced <- leader.ChangeVoters(context.Background(), []topology.ServerID{c.servers[(leaderIndex+1)%oldVoterCount].id},
			[]topology.ServerID{c.servers[voterCount].id})
	}()
	var writeLatencies, readLatencies []time.Duration
	for len(replaced) == 0 {
		key, startTime := makeLargeStateKey(rand.IntN(*entryCountFlag)), time.Now()
		require.NoError(b, leader.ReadLinearizable(context.Background(), newValueReader(string(key), new(string))))
		readTime := time.Now()
		_, err := leader.Propose(context.Background(), append(key, "=new"...))
		require.NoError(b, err)
		readLatencies, writeLatencies = append(readLatencies, readTime.Sub(startTime)), append(writeLatencies, time.Since(readTime))
	}
	require.NoError(b, <-replaced)
	b.ReportMetric(float64(*entryCountFlag)/b.Elapsed().Seconds(), "keys/s")
	reportLatencies(b, "read", readLatencies)
	reportLatencies(b, "write", writeLatencies)
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.Sys)/1e6, "process-MB")
}

func makeLargeStateKey(index int) []byte { return fmt.Appendf(nil, "genomes/sample-%012d.cram", index) }

func writeLargeRestoreFile(b *testing.B, path string, header backupfile.Header) {
	file, err := os.Create(path)
	require.NoError(b, err)
	require.NoError(b, backupfile.Write(file, header, func(writeChunk func([]byte) error) error {
		var chunk []byte
		value := make([]byte, 100)
		for index := range *entryCountFlag {
			for offset := 0; offset < len(value); offset += 4 {
				binary.LittleEndian.PutUint32(value[offset:], rand.Uint32())
			}
			chunk = storage.AppendRecord(chunk, makeLargeStateKey(index), value)
			if len(chunk) >= storage.ChunkSize || index == *entryCountFlag-1 {
				if err := writeChunk(chunk); err != nil {
					return err
				}
				chunk = chunk[:0]
			}
		}
		return nil
	}))
	require.NoError(b, file.Close())
}
