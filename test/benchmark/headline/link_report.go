package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/bench"
)

// nominalCrossingBytes is the number of bytes that cross zones per rebuilt byte of a group, if every job commits.
// docs/repair.md gives it for 5 groups.
const nominalCrossingBytes = 7.2

// calibrationDuration is the length of each run that measures the link bytes per read byte.
const calibrationDuration = 3 * time.Second

// linkReport describes the link that carries the most bytes, of repair and readers together, while the group is rebuilt.
type linkReport struct {
	// ReaderShare is the fraction of the busiest link that the readers use in the healthy period.
	ReaderShare float64 `json:"reader_share"`
	// Utilization is the fraction of the capacity that the readers leave which carries jobs that commit, from the group's first
	// committed job to its last. OverallUtilization counts from the start of the rebuild. Neither counts packet headers.
	Utilization        float64 `json:"utilization"`
	OverallUtilization float64 `json:"overall_utilization"`
	MegabytesPerSecond float64 `json:"rebuilt_megabytes_per_second"`
	// CrossingBytes is the number of bytes that crossed groups per rebuilt byte of the group.
	CrossingBytes float64 `json:"crossing_bytes_per_rebuilt_byte"`
}

// calibrateLinkLoad returns load at the rate that fills the readers' share of the busiest link, packet headers included.
func (t *trial) calibrateLinkLoad(ctx context.Context, load bench.Load) (bench.Load, error) {
	sample := load
	sample.Duration = calibrationDuration
	// The first run opens the connections.
	var result *bench.Result
	var before []int64
	for range 2 {
		var err error
		before = t.network.readLinkBytes()
		if result, err = t.workload.Run(ctx, sample); err != nil {
			return load, err
		}
	}
	// Reads prefer some zones, whose outgoing links are the busiest. The incoming ones are equally busy in a longer run.
	after, busiestBytes := t.network.readLinkBytes(), int64(0)
	for zone := range zoneCount {
		outgoing, _ := getLinkIndexes(zone)
		busiestBytes = max(busiestBytes, after[outgoing]-before[outgoing])
	}
	load.Rate *= float64(result.Reads.Bytes) / zoneCount / float64(busiestBytes)
	return load, result.GetError()
}

// computeLinkReport takes the usage at the start of the healthy period, at the loss and at full redundancy.
// It counts all traffic between groups as crossing a link, which is exact with one group per zone.
func (t *trial) computeLinkReport(start, before, after usage) *linkReport {
	report, capacity := &linkReport{}, t.links.getBytesPerSecond()
	for link := range before.linkBytes {
		share := float64(before.linkBytes[link]-start.linkBytes[link]) / before.time.Sub(start.time).Seconds() / capacity
		report.ReaderShare = max(report.ReaderShare, share)
	}
	points := t.timeline.points
	groupBytes := points[len(points)-1].groupBytes
	if groupBytes == 0 {
		return report
	}
	findPoint := func(isMatch func(progressPoint) bool) progressPoint { return points[slices.IndexFunc(points, isMatch)] }
	rebuildStart := findPoint(func(point progressPoint) bool { return point.time >= t.timeline.start })
	firstCommit := findPoint(func(point progressPoint) bool { return point.groupBytes > 0 })
	lastCommit := findPoint(func(point progressPoint) bool { return point.groupBytes == groupBytes })

	repairBytes, crossingBytes := t.sumLinkRepairBytes(before, after)
	report.CrossingBytes = float64(crossingBytes) / float64(groupBytes)
	committedShare := min(1, nominalCrossingBytes/report.CrossingBytes)
	carriedBytes := slices.Clone(lastCommit.linkBytes)
	for link := range carriedBytes {
		carriedBytes[link] -= rebuildStart.linkBytes[link]
	}
	link := slices.Index(carriedBytes, slices.Max(carriedBytes))
	getUtilization := func(first progressPoint) float64 {
		usedBytes := float64(repairBytes[link]) * float64(groupBytes-first.groupBytes) / float64(groupBytes)
		idleBytes := capacity*(lastCommit.time-first.time).Seconds() - float64(lastCommit.linkBytes[link]-first.linkBytes[link])
		return committedShare * usedBytes / max(1, usedBytes+max(0, idleBytes))
	}
	report.Utilization, report.OverallUtilization = getUtilization(firstCommit), getUtilization(rebuildStart)
	report.MegabytesPerSecond = float64(groupBytes) / 1e6 / max(statusInterval, lastCommit.time-rebuildStart.time).Seconds()
	return report
}

// sumLinkRepairBytes returns the repair bytes on each link, in the order of readLinkBytes, and all that were sent.
func (t *trial) sumLinkRepairBytes(before, after usage) (linkBytes []int64, sentBytes int64) {
	linkBytes = make([]int64, len(before.linkBytes))
	for server, totals := range after.servers {
		first, last := before.findProcessUsage(server, totals.processID).repair.CrossGroup, totals.repair.CrossGroup
		outgoing, incoming := getLinkIndexes(t.config.FindGroup(server.Group).Zone)
		linkBytes[outgoing] += last.SentBytes - first.SentBytes
		linkBytes[incoming] += last.ReceivedBytes - first.ReceivedBytes
		sentBytes += last.SentBytes - first.SentBytes
	}
	return linkBytes, sentBytes
}

func (r *linkReport) formatSummary() string {
	return fmt.Sprintf("\n  links: readers use %.0f%%; repair uses %.0f%% of the rest (%.0f%% with its start); %.1f MB/s; %.2f crossing bytes per byte",
		100*r.ReaderShare, 100*r.Utilization, 100*r.OverallUtilization, r.MegabytesPerSecond, r.CrossingBytes)
}
