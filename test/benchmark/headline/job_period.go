package main

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
	"github.com/tinmoor/coset/test/benchmark/instrument"
)

const (
	// sampleInterval is the resolution of a job period. The groups' reports have one of a second, which is all that a small rebuild takes.
	sampleInterval = 20 * time.Millisecond
	// A disk has its shares once it has written completeFraction of its bytes. The rest are those of probes and of the catalog.
	completeFraction = 0.98
)

type diskSample struct {
	time time.Time
	harddisk.Counters
}

// sampleTargets returns, once ctx has ended, the samples of possible targets from the first job of each: the lost server, or one
// server of each group in the lost group's zone.
func (t *trial) sampleTargets(ctx context.Context) [][]diskSample {
	targets := t.servers
	if t.losesGroup {
		targets = nil
		for _, group := range t.config.ListZoneGroups(t.config.FindGroup(t.group).Zone) {
			targets = append(targets, topology.ServerID{Group: group, Slot: uint8(t.config.Shape.GroupSize / 2)})
		}
	}
	series := make([][]diskSample, len(targets))
	var samplers sync.WaitGroup
	for position, server := range targets {
		samplers.Go(func() {
			for hasJob := false; wait.Sleep(ctx, sampleInterval) == nil; {
				counters, err := instrument.FetchCounters(t.getServerConfigPath(server))
				if err == nil && !hasJob {
					statistics, err := t.fetchStatistics(ctx, server)
					hasJob = err == nil && statistics.JobCount > 0
				}
				if err == nil && hasJob {
					series[position] = append(series[position], diskSample{time.Now(), counters.Disk})
				}
			}
		})
	}
	samplers.Wait()
	return series
}

// computeJobPeriod returns the time from the first job of any target to the flush after the last share of any. A server that has
// written less than half of shareBytes is no target. It also returns the work of the last target's disk.
func computeJobPeriod(series [][]diskSample, shareBytes int64) (period time.Duration, target harddisk.Counters) {
	var starts, ends []time.Time
	for _, samples := range series {
		if len(samples) == 0 {
			continue
		}
		first, last := samples[0], samples[len(samples)-1]
		writtenBytes := last.WrittenBytes - first.WrittenBytes
		if writtenBytes < shareBytes/2 {
			continue
		}
		samples = samples[slices.IndexFunc(samples, func(sample diskSample) bool {
			return float64(sample.WrittenBytes-first.WrittenBytes) >= completeFraction*float64(writtenBytes)
		}):]
		flushed := max(0, slices.IndexFunc(samples, func(sample diskSample) bool { return sample.BusyTime >= samples[0].BusyTime+samples[0].QueuedTime }))
		target = samples[flushed].Subtract(first.Counters)
		starts, ends = append(starts, first.time), append(ends, samples[flushed].time)
	}
	if len(starts) == 0 {
		return 0, target
	}
	return slices.MaxFunc(ends, time.Time.Compare).Sub(slices.MinFunc(starts, time.Time.Compare)) + sampleInterval, target
}
