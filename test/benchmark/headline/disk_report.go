package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

// diskResults is the last line of a run with -disks.
type diskResults struct {
	Revision       string              `json:"revision,omitempty"`
	WriterRevision string              `json:"writer_revision,omitempty"`
	Slowdown       float64             `json:"slowdown"`
	GroupCount     int                 `json:"group_count"`
	Dataset        bench.Dataset       `json:"dataset"`
	Disk           harddisk.Parameters `json:"disk"`
	RoundTripMs    float64             `json:"round_trip_ms"`
	Scenarios      []any               `json:"scenarios"`
	Error          string              `json:"error,omitempty"`
}

// diskConsumption sums the modelled disks of all servers.
type diskConsumption struct {
	SeekCount    int64   `json:"seek_count"`
	FlushCount   int64   `json:"flush_count"`
	ReadBytes    int64   `json:"read_bytes"`
	WrittenBytes int64   `json:"written_bytes"`
	BusySeconds  float64 `json:"busy_seconds"`
	// Utilization is the busy fraction of the mean disk's time.
	Utilization    float64 `json:"utilization"`
	MaxUtilization float64 `json:"max_utilization"`
	// CrossZoneBytes counts all traffic between servers of different zones, above TCP.
	CrossZoneBytes int64 `json:"cross_zone_bytes"`
}

func computeDiskConsumption(before, after usage) (total diskConsumption) {
	seconds := after.time.Sub(before.time).Seconds()
	for server, last := range after.servers {
		first := before.findProcessUsage(server, last.processID).model
		added := last.model.Disk.Subtract(first.Disk)
		total.SeekCount += added.SeekCount
		total.FlushCount += added.FlushCount
		total.ReadBytes += added.ReadBytes
		total.WrittenBytes += added.WrittenBytes
		total.BusySeconds += added.BusyTime.Seconds()
		total.Utilization += added.BusyTime.Seconds() / seconds / float64(len(after.servers))
		total.MaxUtilization = max(total.MaxUtilization, added.BusyTime.Seconds()/seconds)
		total.CrossZoneBytes += last.model.RemoteBytes - first.RemoteBytes
	}
	return total
}

// phase is one load of a diskJob. Its figures per GB count file bytes, and include the idle work of the same time.
type phase struct {
	Name string `json:"name"`
	bench.Summary
	Consumption consumption `json:"consumption"`
	Time        timeSplits  `json:"time"`
	// These three are per server, as if one placement held all files.
	SeeksPerGigabyte       float64 `json:"seeks_per_server_and_gigabyte"`
	FlushesPerGigabyte     float64 `json:"flushes_per_server_and_gigabyte"`
	DiskSecondsPerGigabyte float64 `json:"disk_seconds_per_server_and_gigabyte"`

	ServerCPUPerGigabyte  float64 `json:"server_cpu_seconds_per_gigabyte"`
	GatewayCPUPerGigabyte float64 `json:"gateway_cpu_seconds_per_gigabyte"`
}

// measurePhase returns both a phase and an error if run has finished with failed operations.
func (t *testbed) measurePhase(ctx context.Context, name string, run func() (*bench.Result, error)) (*phase, error) {
	before := t.readUsage(ctx)
	result, err := run()
	after := t.readUsage(ctx)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if count := min(len(before.servers), len(after.servers)); count < t.config.CountServers() {
		return nil, fmt.Errorf("%s: only %d of %d servers have reported their counters", name, count, t.config.CountServers())
	}
	used, gigabytes := computeConsumption(before, after, nil), float64(max(1, result.Reads.Bytes+result.Writes.Bytes))/1e9
	serverGigabytes := gigabytes * float64(t.config.Shape.ZoneCount*t.config.Shape.GroupSize)
	return &phase{
		Name: name, Summary: result.Summary, Consumption: used, Time: computeTimeSplits(listWork(before, after), used.Seconds),
		SeeksPerGigabyte:       float64(used.Disks.SeekCount) / serverGigabytes,
		FlushesPerGigabyte:     float64(used.Disks.FlushCount) / serverGigabytes,
		DiskSecondsPerGigabyte: used.Disks.BusySeconds / serverGigabytes,
		ServerCPUPerGigabyte:   used.CPUSeconds / gigabytes,
		GatewayCPUPerGigabyte:  (after.gatewayCPUSeconds - before.gatewayCPUSeconds) / gigabytes,
	}, result.GetError()
}

func (p *phase) formatSummary() string {
	formatOperations := func(name string, operations bench.Operations) string {
		if operations.Count == 0 {
			return ""
		}
		return fmt.Sprintf("\n  %s: %.0f MB/s, %.1f per second, p50 %.0f ms, p99 %.0f ms, %d of %d failed", name, operations.MegabytesPerSecond,
			operations.PerSecond, operations.Latency.P50, operations.Latency.P99, operations.FailureCount, operations.Count)
	}
	return p.Name + ":" + formatOperations("writes", p.Writes) + formatOperations("reads", p.Reads) +
		fmt.Sprintf("\n  per server and GB: %.0f seeks, %.0f flushes; disks %.0f%% busy, at most %.0f%%; CPU-s per GB: servers %.1f, gateways %.1f",
			p.SeeksPerGigabyte, p.FlushesPerGigabyte, 100*p.Consumption.Disks.Utilization, 100*p.Consumption.Disks.MaxUtilization,
			p.ServerCPUPerGigabyte, p.GatewayCPUPerGigabyte) + p.Time.formatSummary()
}

// diskRebuildReport describes the rebuild of the lost group or, without one, of the lost server.
type diskRebuildReport struct {
	TargetCount int `json:"target_count"`
	// MegabytesPerSecond counts from the start of the rebuild to its last progress, and the steady rate from its first.
	MegabytesPerSecond       float64 `json:"megabytes_per_second_per_target"`
	SteadyMegabytesPerSecond float64 `json:"steady_megabytes_per_second_per_target"`
	// JobSeconds is the result of computeJobPeriod, and JobMegabytesPerSecond the rate in it.
	JobSeconds            float64 `json:"job_seconds"`
	JobMegabytesPerSecond float64 `json:"job_megabytes_per_second_per_target"`
	// TargetDisk is the work of one target in that period.
	TargetDisk harddisk.Counters `json:"target_disk"`
	// Time covers the job period. It includes the checks that followed it within the window.
	Time timeSplits `json:"time"`
	// Cost is nil beside clients, whose own cost varies by more than that of the rebuild.
	Cost *rebuildCost `json:"cost,omitempty"`
}

// rebuildCost includes the rebuilds of all lost servers, less the work of an equally long healthy period.
type rebuildCost struct {
	BytesPerByte           float64 `json:"bytes_per_rebuilt_byte"`
	CrossZoneBytesPerByte  float64 `json:"cross_zone_bytes_per_rebuilt_byte"`
	DiskReadBytesPerByte   float64 `json:"disk_read_bytes_per_rebuilt_byte"`
	SeeksPerGigabyte       float64 `json:"seeks_per_rebuilt_gigabyte"`
	FlushesPerGigabyte     float64 `json:"flushes_per_rebuilt_gigabyte"`
	DiskSecondsPerGigabyte float64 `json:"disk_seconds_per_rebuilt_gigabyte"`
	CPUPerGigabyte         float64 `json:"cpu_seconds_per_rebuilt_gigabyte"`
}

func (t *trial) computeDiskRebuildReport(r *report, series [][]diskSample, healthyWork, windowWork map[topology.ServerID]timeSplit) *diskRebuildReport {
	line, targetCount := &t.timeline, t.serverCount
	getBytes := func(point progressPoint) int64 { return point.rebuiltBytes }
	if t.losesGroup {
		targetCount, getBytes = max(1, len(line.targetGroups))*t.config.Shape.GroupSize, func(point progressPoint) int64 { return point.groupBytes }
	}
	var first, last progressPoint
	for _, point := range line.points {
		if getBytes(point) > getBytes(last) {
			last = point
		}
		if getBytes(first) == 0 {
			first = last
		}
	}
	getRate := func(byteCount int64, start time.Duration) float64 {
		return float64(byteCount) / 1e6 / max(statusInterval, last.time-start).Seconds() / float64(targetCount)
	}
	result := &diskRebuildReport{
		TargetCount:              targetCount,
		MegabytesPerSecond:       getRate(getBytes(last), line.start),
		SteadyMegabytesPerSecond: getRate(getBytes(last)-getBytes(first), first.time),
	}
	shareBytes := getBytes(last) / int64(targetCount)
	period, targetDisk := computeJobPeriod(series, shareBytes)
	if result.JobSeconds, result.TargetDisk = period.Seconds(), targetDisk; period > 0 {
		result.JobMegabytesPerSecond = float64(shareBytes) / 1e6 / result.JobSeconds
		for server, work := range windowWork {
			windowWork[server] = work.addScaled(healthyWork[server], (result.JobSeconds-r.Window.Seconds)/r.Healthy.Seconds)
		}
		result.Time = computeTimeSplits(windowWork, result.JobSeconds)
	}
	if t.isIdle {
		result.Cost = r.computeRebuildCost()
	}
	return result
}

func (r *report) computeRebuildCost() *rebuildCost {
	rebuiltBytes, healthy, window := float64(max(1, r.RebuiltBytes)), r.Healthy.Disks, r.Window.Disks
	getPerByte := func(healthyCount, windowCount int64) float64 {
		return (float64(windowCount) - float64(healthyCount)*r.Window.Seconds/r.Healthy.Seconds) / rebuiltBytes
	}
	return &rebuildCost{
		BytesPerByte:           getPerByte(r.Healthy.RepairBytes, r.Window.RepairBytes),
		CrossZoneBytesPerByte:  getPerByte(healthy.CrossZoneBytes, window.CrossZoneBytes),
		DiskReadBytesPerByte:   getPerByte(healthy.ReadBytes, window.ReadBytes),
		SeeksPerGigabyte:       getPerByte(healthy.SeekCount, window.SeekCount) * 1e9,
		FlushesPerGigabyte:     getPerByte(healthy.FlushCount, window.FlushCount) * 1e9,
		DiskSecondsPerGigabyte: (window.BusySeconds - healthy.BusySeconds*r.Window.Seconds/r.Healthy.Seconds) / rebuiltBytes * 1e9,
		CPUPerGigabyte:         r.RepairCPUSeconds / rebuiltBytes * 1e9,
	}
}

func (r *report) formatDiskSummary() string {
	summary := fmt.Sprintf("\n  disks: %.1f MB/s for each of %d targets (%.1f after the first progress; %.1f in the %.2f s of the jobs); %.0f%% -> %.0f%% busy, at most %.0f%%",
		r.Disks.MegabytesPerSecond, r.Disks.TargetCount, r.Disks.SteadyMegabytesPerSecond, r.Disks.JobMegabytesPerSecond, r.Disks.JobSeconds,
		100*r.Healthy.Disks.Utilization, 100*r.Window.Disks.Utilization, 100*r.Window.Disks.MaxUtilization)
	if cost := r.Disks.Cost; cost != nil {
		summary += fmt.Sprintf("\n  per rebuilt byte %.1f bytes across zones and %.1f read from disks; per rebuilt GB %.0f seeks, %.0f flushes and %.0f disk-seconds",
			cost.CrossZoneBytesPerByte, cost.DiskReadBytesPerByte, cost.SeeksPerGigabyte, cost.FlushesPerGigabyte, cost.DiskSecondsPerGigabyte)
	}
	target := r.Disks.TargetDisk
	summary += fmt.Sprintf("\n  a target's disk during the jobs: %.2f s busy, %d seeks, %d flushes, %.0f MB written, %.0f MB read",
		target.BusyTime.Seconds(), target.SeekCount, target.FlushCount, float64(target.WrittenBytes)/1e6, float64(target.ReadBytes)/1e6)
	return summary + r.Disks.Time.formatSummary()
}
