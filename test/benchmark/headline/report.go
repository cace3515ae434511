package main

import (
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/bench"
)

// worstPeriodDuration is the length of the part of the window that WorstReadP99Ratio covers.
const worstPeriodDuration = 20 * time.Second

// report holds the figures of one scenario. The window lasts from the loss to full redundancy.
type report struct {
	Scenario    string        `json:"scenario"`
	ServerCount int           `json:"server_count"`
	Dataset     bench.Dataset `json:"dataset"`
	Rate        float64       `json:"rate"`

	Healthy     consumption    `json:"healthy_consumption"`
	Window      consumption    `json:"window_consumption"`
	HealthyLoad *bench.Summary `json:"healthy_load,omitempty"`
	WindowLoad  *bench.Summary `json:"window_load,omitempty"`

	// ReadP99Series holds the read p99, in ms, of each second of the window.
	ReadP99Series []float64 `json:"read_p99_series,omitempty"`

	ReadP99Ratio float64 `json:"read_p99_ratio,omitzero"`
	// WorstReadP99Ratio is the highest ratio of any 20 s of the window. HealthyWorstRatio is the same for the healthy
	// period, and so the part that is due to chance.
	WorstReadP99Ratio float64 `json:"worst_read_p99_ratio,omitzero"`
	HealthyWorstRatio float64 `json:"healthy_worst_ratio,omitzero"`
	// RebuildReadP99Ratio covers only the part of the window after the grace period.
	RebuildReadP99Ratio float64 `json:"rebuild_read_p99_ratio,omitzero"`
	FirstByteP99Ratio   float64 `json:"first_byte_p99_ratio,omitzero"`
	FailureCount        int     `json:"failure_count"`
	CrashCount          int     `json:"crash_count,omitzero"`
	ProcessorCrashCount int     `json:"processor_crash_count,omitzero"`

	WindowSeconds       float64 `json:"window_seconds"`
	RebuildSeconds      float64 `json:"rebuild_seconds"`
	ConfirmationSeconds float64 `json:"confirmation_seconds"`
	RebuiltBytes        int64   `json:"rebuilt_bytes"`
	// RepairCPUSeconds is the servers' CPU time in the window, less that of an equally long healthy period. If only a server is lost,
	// it covers that zone, in which the rebuild stays. CheckCPUSeconds is then that of the others, which verify the new shares.
	RepairCPUSeconds float64 `json:"repair_cpu_seconds"`
	CheckCPUSeconds  float64 `json:"check_cpu_seconds,omitzero"`

	// PeakResidentBytes is the highest resident memory of any server since its start.
	PeakResidentBytes uint64 `json:"peak_resident_bytes"`

	Links *linkReport        `json:"links,omitempty"`
	Disks *diskRebuildReport `json:"disks,omitempty"`

	// failure is set if an operation failed or returned wrong bytes.
	failure error
}

func (r *report) addRebuild(trial *trial) {
	line := &trial.timeline
	r.WindowSeconds, r.RebuildSeconds = line.end.Seconds(), (line.end - line.start).Seconds()
	r.RebuiltBytes, r.CrashCount, r.ProcessorCrashCount = line.getRebuiltBytes(), trial.crashCount, trial.processorCrashCount
	for group, seconds := range r.Window.groupCPUSeconds {
		seconds -= r.Healthy.groupCPUSeconds[group] * r.Window.Seconds / r.Healthy.Seconds
		if trial.losesGroup || trial.config.FindGroup(group).Zone == trial.config.FindGroup(trial.servers[0].Group).Zone {
			r.RepairCPUSeconds += seconds
		} else {
			r.CheckCPUSeconds += seconds
		}
	}
}

func (r *report) addLatencies(result *bench.Result, trial *trial) {
	if result == nil {
		return
	}
	loss := trial.lostAt.Sub(result.StartTime)
	healthyStart, windowStart, end := max(warmUpDuration, loss-trial.healthyDuration), loss+trial.timeline.doubledAt, loss+trial.timeline.end
	healthy, window := result.SummarizeWindow(healthyStart, loss), result.SummarizeWindow(windowStart, end)
	r.HealthyLoad, r.WindowLoad = &healthy, &window
	for start := loss; start < loss+trial.timeline.end; start += time.Second {
		r.ReadP99Series = append(r.ReadP99Series, result.SummarizeWindow(start, start+time.Second).Reads.Latency.P99)
	}
	addedDelay := trial.network.getMissingRoundTrip().Seconds() * 1000
	getRatio := func(p99 float64) float64 { return (p99 + addedDelay) / (healthy.Reads.Latency.P99 + addedDelay) }
	r.ReadP99Ratio = getRatio(window.Reads.Latency.P99)
	r.RebuildReadP99Ratio = getRatio(result.SummarizeWindow(max(windowStart, loss+trial.timeline.start), end).Reads.Latency.P99)
	r.WorstReadP99Ratio = getRatio(findWorstReadP99(result, windowStart, end))
	r.HealthyWorstRatio = getRatio(findWorstReadP99(result, healthyStart, loss))
	r.FirstByteP99Ratio = window.Reads.FirstByte.P99 / healthy.Reads.FirstByte.P99
	r.FailureCount, r.failure = result.Reads.FailureCount+result.Writes.FailureCount, result.GetError()
}

func findWorstReadP99(result *bench.Result, start, end time.Duration) (worst float64) {
	for last := min(start+worstPeriodDuration, end); last <= end; last += time.Second {
		worst = max(worst, result.SummarizeWindow(max(start, last-worstPeriodDuration), last).Reads.Latency.P99)
	}
	return worst
}

func (r *report) formatRebuildSummary() string {
	if r.RebuiltBytes == 0 {
		return fmt.Sprintf("  rebuilt nothing in a window of %.1f s", r.WindowSeconds)
	}
	rebuiltBytes := float64(r.RebuiltBytes)
	return fmt.Sprintf("  rebuilt %.1f MB in %.1f s (window %.1f s, confirmed in %.1f s), %.0f CPU-s, %.0f per GB, and %.0f per GB in other zones; %d crashes, %d of processing nodes\n"+
		"  per rebuilt byte %.1f bytes, %.1f across groups; busiest of %d helpers %.2f times the mean",
		rebuiltBytes/1e6, r.RebuildSeconds, r.WindowSeconds, r.ConfirmationSeconds, r.RepairCPUSeconds,
		r.RepairCPUSeconds/rebuiltBytes*1e9, r.CheckCPUSeconds/rebuiltBytes*1e9, r.CrashCount, r.ProcessorCrashCount,
		float64(r.Window.RepairBytes)/rebuiltBytes, float64(r.Window.CrossGroupBytes)/rebuiltBytes, r.Window.HelperCount, r.Window.BusiestHelperRatio)
}

func (r *report) formatSummary() string {
	serverSeconds := float64(r.ServerCount) * r.Healthy.Seconds
	summary := fmt.Sprintf("%s on %d servers:\n%s\n  healthy, per server: %.2f ms of CPU and %.0f bytes written per second; the largest server reached %.0f MB",
		r.Scenario, r.ServerCount, r.formatRebuildSummary(),
		r.Healthy.CPUSeconds/serverSeconds*float64(time.Second/time.Millisecond), float64(r.Healthy.WrittenBytes)/serverSeconds, float64(r.PeakResidentBytes)/1e6)
	if r.Links != nil {
		summary += r.Links.formatSummary()
	}
	if r.Disks != nil {
		summary += r.formatDiskSummary()
	}
	if r.WindowLoad == nil {
		return summary
	}
	healthy, window := r.HealthyLoad, r.WindowLoad
	return summary + fmt.Sprintf("\n  at %.0f files/s: read p50 %.2f -> %.2f ms, p99 %.2f -> %.2f ms (%.2f times; %.2f in the rebuild alone), max %.0f -> %.0f ms\n"+
		"  in the worst 20 s %.2f times (%.2f in the healthy period)\n"+
		"  first-byte p99 %.2f -> %.2f ms (%.2f times); write p99 %.1f -> %.1f ms; %d failures\n"+
		"  the hypervisor withheld %.2f -> %.2f cores\n  read p99 by second of the window: %.0f",
		r.Rate, healthy.Reads.Latency.P50, window.Reads.Latency.P50, healthy.Reads.Latency.P99, window.Reads.Latency.P99, r.ReadP99Ratio, r.RebuildReadP99Ratio,
		healthy.Reads.Latency.Max, window.Reads.Latency.Max, r.WorstReadP99Ratio, r.HealthyWorstRatio,
		healthy.Reads.FirstByte.P99, window.Reads.FirstByte.P99, r.FirstByteP99Ratio,
		healthy.Writes.Latency.P99, window.Writes.Latency.P99, r.FailureCount,
		r.Healthy.StealSeconds/r.Healthy.Seconds, r.Window.StealSeconds/r.Window.Seconds, r.ReadP99Series)
}
