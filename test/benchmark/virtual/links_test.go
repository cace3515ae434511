package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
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
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

var (
	uplinkMegabits    = flag.Float64("uplink-rate", 300, "Mbit/s of each zone's uplink in each direction")
	linkLoad          = flag.Float64("link-load", 0.3, "fraction of the busiest link that the readers use")
	hasPriorityQueue  = flag.Bool("link-priority", false, "set repair_dscp, and serve that class last on the links")
	linkPhaseDuration = flag.Duration("phase-duration", 15*time.Second, "length of the healthy period, and of that with repair paused")
	linkFileCount     = flag.Int("files", 24, "number of files of 20 MB")
	isGroupDown       = flag.Bool("group-down", false, "the lost group stays down, so nothing is rebuilt")
	readSeed          = flag.Uint64("read-seed", 1, "seed of the ranges, which every phase repeats")
)

const (
	zoneCount                    = 5
	linkFileBytes                = 20_000_000
	minRangeBytes, maxRangeBytes = 4000, 1 << 20
	// lossDuration is the time after a loss that counts as its first seconds.
	lossDuration = 3 * time.Second
)

// linkTestbed has the production code, a reader in each zone, and disks that take no time.
type linkTestbed struct {
	*clustertest.Cluster
	t        *testing.T
	clients  []*coset.Client
	data     []byte
	readRate float64
}

// linkPhase describes one period of reads.
type linkPhase struct {
	// latencies is sorted, and so is each zone's part of it.
	latencies     []time.Duration
	zoneLatencies [zoneCount][]time.Duration
	// linkShares has the utilization of each zone's outgoing and incoming link.
	linkShares []float64
}

func getQuantileMilliseconds(sorted []time.Duration, quantile float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(quantile*float64(len(sorted)-1))].Seconds() * 1000
}

func (p *linkPhase) getP99() float64 { return getQuantileMilliseconds(p.latencies, 0.99) }

func (p *linkPhase) String() string {
	var zoneP99s []float64
	for _, latencies := range p.zoneLatencies {
		zoneP99s = append(zoneP99s, getQuantileMilliseconds(latencies, 0.99))
	}
	return fmt.Sprintf("%d reads, p50 %.0f ms, p99 %.0f ms (by zone %.0f), max %.0f ms; links, out and in: %.2f", len(p.latencies),
		getQuantileMilliseconds(p.latencies, 0.5), p.getP99(), zoneP99s, getQuantileMilliseconds(p.latencies, 1), p.linkShares)
}

func (b *linkTestbed) listLinkBytes() (linkBytes []int64) {
	for zone := range zoneCount {
		linkBytes = append(linkBytes, b.Network.CountZoneBytes(zone, memnet.AllZones), b.Network.CountZoneBytes(memnet.AllZones, zone))
	}
	return linkBytes
}

// readRanges reads in an open loop until isDone.
func (b *linkTestbed) readRanges(isDone func(elapsed time.Duration) bool) *linkPhase {
	var mutex sync.Mutex
	var reads sync.WaitGroup
	phase, random, phaseStart, initialBytes := new(linkPhase), rand.New(rand.NewPCG(*readSeed, 0)), time.Now(), b.listLinkBytes()
	for !isDone(time.Since(phaseStart)) {
		if b.readRate == 0 {
			time.Sleep(pollInterval)
			continue
		}
		time.Sleep(time.Duration(random.ExpFloat64() / b.readRate * float64(time.Second)))
		zone, key, length := random.IntN(zoneCount), fmt.Sprint("key", random.IntN(*linkFileCount)), int(minRangeBytes*math.Pow(maxRangeBytes/minRangeBytes, random.Float64()))
		offset, start := random.IntN(linkFileBytes-length), time.Now()
		reads.Go(func() {
			reader, err := b.clients[zone].GetRange(b.t.Context(), clustertest.Bucket, key, int64(offset), int64(length))
			if assert.NoError(b.t, err) {
				defer reader.Close()
				read := make([]byte, length)
				_, err = io.ReadFull(reader, read)
				assert.True(b.t, err == nil && bytes.Equal(read, b.data[offset:][:length]), "%v", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			phase.latencies, phase.zoneLatencies[zone] = append(phase.latencies, time.Since(start)), append(phase.zoneLatencies[zone], time.Since(start))
		})
	}
	for link, byteCount := range b.listLinkBytes() {
		phase.linkShares = append(phase.linkShares, float64(byteCount-initialBytes[link])*8/1e6 / *uplinkMegabits / time.Since(phaseStart).Seconds())
	}
	reads.Wait()
	for _, latencies := range append(phase.zoneLatencies[:], phase.latencies) {
		slices.Sort(latencies)
	}
	return phase
}

func (b *linkTestbed) readFor(duration time.Duration) *linkPhase {
	return b.readRanges(func(elapsed time.Duration) bool { return elapsed >= duration })
}

func (b *linkTestbed) pauseRepair(isPaused bool) {
	require.NoError(b.t, b.Session.Catalog.SetRepairLimits(b.t.Context(), topology.RepairLimits{Paused: isPaused}))
}

// countRebuiltBytes returns the bytes of the complete shares of group 0.
func (b *linkTestbed) countRebuiltBytes() (byteCount int64) {
	for _, id := range b.ResolveTargets("g00") {
		byteCount += b.GetServer(id).Store.GetUsage().ShareBytes
	}
	return byteCount
}

func (b *linkTestbed) measureLoss() {
	// A read takes 43 of its 57 shares from other zones, and about 1.4 bytes of shares per byte.
	meanRangeBytes := (maxRangeBytes - minRangeBytes) / math.Log(maxRangeBytes/minRangeBytes)
	b.readRate = zoneCount * *linkLoad * *uplinkMegabits * 1e6 / 8 / meanRangeBytes / 1.4
	b.readFor(lossDuration)
	if b.readRate > 0 {
		b.readRate *= *linkLoad / slices.Max(b.readFor(2*lossDuration).linkShares)
	}
	healthy, expectedBytes := b.readFor(*linkPhaseDuration), b.countRebuiltBytes()
	b.t.Log("healthy:", healthy)

	b.pauseRepair(true)
	lost := []string{"g00", "g01s09", "g03s06"}
	var restart sync.WaitGroup
	if b.Wipe(lost...); !*isGroupDown {
		restart.Go(func() { b.Start(lost...) })
	}
	b.t.Log("first seconds:", b.readFor(lossDuration))
	paused := b.readFor(*linkPhaseDuration)
	b.t.Logf("paused, %.2f times healthy: %s", paused.getP99()/healthy.getP99(), paused)
	if restart.Wait(); *isGroupDown {
		return
	}
	b.pauseRepair(false)
	var start time.Time
	rebuilding := b.readRanges(func(elapsed time.Duration) bool {
		if start.IsZero() && b.GetServer(target).Participant.GetStatistics().JobCount > 0 {
			start = time.Now()
		}
		return b.countRebuiltBytes() >= expectedBytes || elapsed > 5*time.Minute
	})
	b.t.Logf("rebuilding %.0f MB at %.1f MB/s, %.2f times healthy, %.2f times paused: %s", float64(expectedBytes)/1e6, float64(b.countRebuiltBytes())/1e6/time.Since(start).Seconds(),
		rebuilding.getP99()/healthy.getP99(), rebuilding.getP99()/paused.getP99(), rebuilding)
}

// TestLinks is the scenario of 'make bench-links', with a round trip of 20 ms.
func TestLinks(t *testing.T) {
	if !*isMeasured {
		t.Skip("run 'go run ./test/benchmark/virtual'")
	}
	clustertest.Run(t, clustertest.Options{
		Logger: slog.New(slog.DiscardHandler),
		ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
			if *hasPriorityQueue {
				settings.RepairDSCP = 1
			}
		},
	}, func(t *testing.T, cluster *clustertest.Cluster) {
		b := &linkTestbed{Cluster: cluster, t: t, data: clienttest.GenerateData("data", linkFileBytes)}
		for zone := range zoneCount {
			b.clients = append(b.clients, clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Zone: &zone}), coset.Options{}))
		}
		writer := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{}), coset.Options{})
		for index := range *linkFileCount {
			clienttest.PutData(t, writer, fmt.Sprint("key", index), b.data)
		}
		b.WaitUntilHealthy()
		for zone := range zoneCount {
			cluster.Network.SetZoneLink(zone, memnet.AllZones, memnet.Link{BitsPerSecond: int64(*uplinkMegabits * 1e6), Delay: 5 * time.Millisecond, HasPriorityQueue: *hasPriorityQueue})
		}
		b.measureLoss()
	})
}
