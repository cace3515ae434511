package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"time"
)

// Sample is one finished operation.
type Sample struct {
	// Start is the scheduled start, relative to Result.StartTime.
	Start time.Duration
	// Latency and FirstByte (reads only) count from Start. For a failure both are at least the timeout.
	Latency   time.Duration
	FirstByte time.Duration
	// Size is the number of bytes written or verified; 0 for a failure.
	Size     int64
	IsRead   bool
	IsFailed bool
	// IsRefused marks a failure for overload.
	IsRefused bool
}

// Percentiles holds nearest-rank percentiles in milliseconds, failures included.
type Percentiles struct {
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	P999 float64 `json:"p999"`
	Max  float64 `json:"max"`
}

// Operations summarizes the reads or the writes of a period. The rates count successes only.
type Operations struct {
	Count        int `json:"count"`
	FailureCount int `json:"failure_count"`
	// RefusalCount is the part of FailureCount that an overload has caused. AdmittedLatency omits those operations.
	RefusalCount       int         `json:"refusal_count,omitzero"`
	AdmittedLatency    Percentiles `json:"admitted_latency_ms,omitzero"`
	Bytes              int64       `json:"bytes"`
	PerSecond          float64     `json:"per_second"`
	MegabytesPerSecond float64     `json:"megabytes_per_second"`
	Latency            Percentiles `json:"latency_ms"`
	FirstByte          Percentiles `json:"first_byte_ms,omitzero"`
}

// Summary describes the operations that were scheduled in one period.
type Summary struct {
	StartSeconds    float64    `json:"start_seconds"`
	DurationSeconds float64    `json:"duration_seconds"`
	Reads           Operations `json:"reads,omitzero"`
	Writes          Operations `json:"writes,omitzero"`
}

// Result describes one run. Its Summary lasts until the last operation has finished.
type Result struct {
	StartTime time.Time `json:"start_time"`
	Summary
	// MismatchCount counts the failed reads that were wrong answers; see ErrMismatch.
	MismatchCount int `json:"mismatch_count"`
	// FirstError is the text of the first wrong answer, or else of the first failure.
	FirstError string `json:"first_error,omitempty"`
	// Series has one Summary per second.
	Series []Summary `json:"series"`
	// Samples is sorted by Start.
	Samples []Sample `json:"-"`

	firstError error
}

// GetError returns nil if every operation succeeded. It matches ErrMismatch after any wrong answer.
func (r *Result) GetError() error {
	if r.firstError == nil {
		return nil
	}
	return fmt.Errorf("%d of %d operations failed, %d of them with a wrong answer; the first: %w",
		r.Reads.FailureCount+r.Writes.FailureCount, len(r.Samples), r.MismatchCount, r.firstError)
}

// FormatSamples returns the samples as CSV. Start times are absolute, so that the runs of several machines can be merged.
func (r *Result) FormatSamples() []byte {
	text := []byte("start_unix_seconds,is_read,is_failed,bytes,first_byte_ms,latency_ms\n")
	for _, sample := range r.Samples {
		text = fmt.Appendf(text, "%.3f,%t,%t,%d,%.3f,%.3f\n", float64(r.StartTime.Add(sample.Start).UnixMilli())/1000,
			sample.IsRead, sample.IsFailed, sample.Size, sample.FirstByte.Seconds()*1000, sample.Latency.Seconds()*1000)
	}
	return text
}

func (r *Result) summarizeSamples(duration time.Duration) {
	slices.SortFunc(r.Samples, func(a, b Sample) int { return cmp.Compare(a.Start, b.Start) })
	r.Summary = r.SummarizeWindow(0, duration+1)
	for start := time.Duration(0); len(r.Samples) > 0 && start <= r.Samples[len(r.Samples)-1].Start; start += time.Second {
		r.Series = append(r.Series, r.SummarizeWindow(start, min(start+time.Second, duration+1)))
	}
	if r.firstError != nil {
		r.FirstError = r.firstError.Error()
	}
}

// SummarizeWindow describes the operations scheduled from start up to, but not including, end.
// Both are relative to StartTime.
func (r *Result) SummarizeWindow(start, end time.Duration) Summary {
	findIndex := func(offset time.Duration) int {
		return sort.Search(len(r.Samples), func(index int) bool { return r.Samples[index].Start >= offset })
	}
	samples, seconds := r.Samples[findIndex(start):findIndex(max(start, end))], (end - start).Seconds()
	return Summary{
		StartSeconds:    start.Seconds(),
		DurationSeconds: seconds,
		Reads:           summarizeOperations(samples, true, seconds),
		Writes:          summarizeOperations(samples, false, seconds),
	}
}

func summarizeOperations(samples []Sample, isRead bool, seconds float64) (summary Operations) {
	var latencies, firstBytes, admitted []time.Duration
	for _, sample := range samples {
		if sample.IsRead != isRead {
			continue
		}
		latencies = append(latencies, sample.Latency)
		if isRead {
			firstBytes = append(firstBytes, sample.FirstByte)
		}
		if sample.IsFailed {
			summary.FailureCount++
		}
		if sample.IsRefused {
			summary.RefusalCount++
		} else {
			admitted = append(admitted, sample.Latency)
		}
		summary.Bytes += sample.Size
	}
	if summary.Count = len(latencies); summary.Count > 0 {
		summary.PerSecond = float64(summary.Count-summary.FailureCount) / seconds
		summary.MegabytesPerSecond = float64(summary.Bytes) / 1e6 / seconds
		summary.Latency, summary.FirstByte = ComputePercentiles(latencies), ComputePercentiles(firstBytes)
	}
	if summary.RefusalCount > 0 {
		summary.AdmittedLatency = ComputePercentiles(admitted)
	}
	return summary
}

// ComputePercentiles sorts latencies in place and summarizes them.
func ComputePercentiles(latencies []time.Duration) Percentiles {
	if len(latencies) == 0 {
		return Percentiles{}
	}
	slices.Sort(latencies)
	getPercentile := func(fraction float64) float64 {
		rank := int(math.Ceil(fraction * float64(len(latencies))))
		return float64(latencies[rank-1].Microseconds()) / 1000
	}
	return Percentiles{P50: getPercentile(0.5), P90: getPercentile(0.9), P99: getPercentile(0.99), P999: getPercentile(0.999), Max: getPercentile(1)}
}
