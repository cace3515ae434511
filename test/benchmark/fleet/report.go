package main

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/bench"
)

const seriesInterval = 5 * time.Second

type report struct {
	RebuildSeconds float64 `json:"rebuild_seconds"`
	// The ratios are those of the ranges' p99 to the healthy one.
	Ratio       float64 `json:"ratio"`
	PausedRatio float64 `json:"paused_ratio,omitzero"`
	// The latencies are those of the ranges, in milliseconds.
	Healthy    bench.Percentiles `json:"healthy"`
	Rebuilding bench.Percentiles `json:"rebuilding"`
	// Series has the ranges' p99 of each seriesInterval from the start of the healthy period.
	Series []int `json:"p99_series"`
	// FileMedians holds the median time of a whole-file read, healthy and rebuilding.
	FileMedians    [2]float64 `json:"file_read_p50,omitzero"`
	OperationCount int        `json:"operation_count"`
	// Failures describes each client's refusals and wrong answers.
	Failures []string `json:"failures"`
}

func (o *options) buildReport(records []clientRecord, rebuildDuration time.Duration) *report {
	r := &report{RebuildSeconds: rebuildDuration.Round(100 * time.Millisecond).Seconds(), Failures: []string{}}
	var ranges, files bench.Result
	for _, record := range records {
		ranges.Samples, files.Samples = append(ranges.Samples, record.Ranges...), append(files.Samples, record.Files...)
		if record.Failure != "" {
			r.Failures = append(r.Failures, record.Failure)
		}
	}
	for _, samples := range [][]bench.Sample{ranges.Samples, files.Samples} {
		slices.SortFunc(samples, func(a, b bench.Sample) int { return cmp.Compare(a.Start, b.Start) })
		r.OperationCount += len(samples)
	}
	getLatency := func(result *bench.Result, start, end time.Duration) bench.Percentiles {
		return result.SummarizeWindow(start, end).Reads.Latency
	}
	end := o.pausedDuration + rebuildDuration
	r.Healthy, r.Rebuilding = getLatency(&ranges, -o.healthyDuration, 0), getLatency(&ranges, o.pausedDuration, end)
	getRatio := func(latency bench.Percentiles) float64 { return math.Round(100*latency.P99/r.Healthy.P99) / 100 }
	r.Ratio, r.PausedRatio = getRatio(r.Rebuilding), getRatio(getLatency(&ranges, 0, o.pausedDuration))
	r.FileMedians = [2]float64{getLatency(&files, -o.healthyDuration, 0).P50, getLatency(&files, o.pausedDuration, end).P50}
	for start := -o.healthyDuration; start < end; start += seriesInterval {
		r.Series = append(r.Series, int(getLatency(&ranges, start, start+seriesInterval).P99))
	}
	return r
}
