package reads

import (
	"bytes"
	"context"
	"flag"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

var (
	linkMegabits  = flag.Int64("link-rate", 50, "the Mbit/s of the link that ranges share with a transfer")
	rangeDuration = flag.Duration("range-duration", 8*time.Second, "how long ranges are read beside each transfer")
)

// measureRanges starts ranges of 4 KB to 256 KiB that use about a twentieth of the link, and returns their p99.
func (l *distantLab) measureRanges(data []byte) time.Duration {
	interval, random := 10*time.Second/time.Duration(*linkMegabits), rand.New(rand.NewPCG(1, 1))
	latencies := make([]time.Duration, *rangeDuration/interval)
	var reads sync.WaitGroup
	for index := range latencies {
		offset, length := random.Int64N(1<<20), int64(4096*math.Pow(64, random.Float64()))
		reads.Go(func() {
			startTime := time.Now()
			l.readRange("file", data, offset, length, length)
			latencies[index] = time.Since(startTime)
		})
		time.Sleep(interval)
	}
	reads.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// runBesideTransfer compares the lab's ranges with and without a transfer of another process on its machine. countBytes
// returns the bytes that have crossed the narrowest link.
func (l *distantLab) runBesideTransfer(writer *coset.Client, isUpload bool, countBytes func() int64) {
	// The file outlasts the ranges.
	large := clienttest.GenerateData("large", int(float64(*linkMegabits)*1e6/8*(rangeDuration.Seconds()+2)))
	transfer := func(ctx context.Context, client *coset.Client) error {
		_, err := client.Put(ctx, bucket, "large", io.MultiReader(bytes.NewReader(large), bytes.NewReader(large), bytes.NewReader(large)), coset.PutOptions{})
		return err
	}
	if !isUpload {
		clienttest.PutData(l, writer, "large", large)
		transfer = func(ctx context.Context, client *coset.Client) error {
			_, err := clienttest.ReadData(ctx, client, "large")
			return err
		}
	}
	data := prepareFile(l, writer)
	idleLatency := l.measureRanges(data)

	ctx, cancel := context.WithCancel(l.Context())
	colleague, result := clienttest.OpenOnLab(l, l.lab, coset.Options{}), make(chan error)
	go func() { result <- transfer(ctx, colleague) }()
	// The handshakes of a new process are outside any window.
	time.Sleep(time.Second)
	startTime, startBytes := time.Now(), countBytes()
	latency := l.measureRanges(data)
	utilization := float64(countBytes()-startBytes) * 8 / 1e6 / time.Since(startTime).Seconds() / float64(*linkMegabits)
	cancel()
	require.ErrorIs(l, <-result, context.Canceled)
	l.Logf("p99 %v alone and %v beside the transfer, which leaves the link %.0f%% used", idleLatency, latency, 100*utilization)
	require.Less(l, latency, 2*idleLatency)
	require.Greater(l, utilization, 0.85)
}

func TestTransferDoesNotDelayColleaguesRanges(t *testing.T) {
	for name, isUpload := range map[string]bool{"upload": true, "download": false} {
		t.Run(name, func(t *testing.T) {
			runWithLab(t, clustertest.Options{}, func(first *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
				lab := openLab(first.T, cluster, *linkMegabits*1e6)
				lab.runBesideTransfer(writer, isUpload, func() int64 {
					sentCount, receivedCount := lab.lab.CountBytes()
					if isUpload {
						return sentCount
					}
					return receivedCount
				})
			})
		})
	}
}

func TestUploadKeepsQueueShortOnOneNarrowPath(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{Network: memnet.Options{ZoneDelay: roundTrip / 2}}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Network.SetZoneLink(0, 1, memnet.Link{BitsPerSecond: *linkMegabits * 1e6})
		host := cluster.NewLab(clustertest.LabOptions{Zone: new(0)})
		lab := &distantLab{t, clienttest.OpenOnLab(t, host, coset.Options{}), host}
		lab.runBesideTransfer(clienttest.Open(t, cluster, coset.Options{}), true, func() int64 { return cluster.Network.CountZoneBytes(0, 1) })
	})
}
