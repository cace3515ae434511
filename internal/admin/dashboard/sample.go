package dashboard

import (
	"time"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/latency"
	"github.com/tinmoor/coset/internal/topology"
)

// maxSampleCount covers about five minutes.
const maxSampleCount = 150

// sample is one point of the plots. A value is nil if it is unknown, as the latencies are if no share was read.
type sample struct {
	UnixMilliseconds         int64    `json:"time"`
	ReadMedianMilliseconds   *float64 `json:"read_p50_ms"`
	ReadP99Milliseconds      *float64 `json:"read_p99_ms"`
	RepairBytesPerSecond     *float64 `json:"repair_rate"`
	CrossGroupBytesPerSecond *float64 `json:"cross_group_rate"`
	DegradedSegmentCount     *int64   `json:"degraded_segments"`
}

func appendSample(samples []sample, added sample) []sample {
	return append(samples[max(0, len(samples)+1-maxSampleCount):], added)
}

// newSample sums what each server counted between two reports. It skips a server that was down or restarted.
func newSample(previous, current *health.Report, now time.Time, elapsed time.Duration) sample {
	earlier := map[topology.ServerID]*health.ServerReport{}
	for server := range previous.AllServers() {
		earlier[server.ID] = server
	}
	result := sample{UnixMilliseconds: now.UnixMilli(), RepairBytesPerSecond: new(0.0), CrossGroupBytesPerSecond: new(0.0)}
	if current.CatalogError == "" {
		result.DegradedSegmentCount = new(current.DegradedSegmentCount)
	}
	var reads latency.Counts
	for server := range current.AllServers() {
		before := earlier[server.ID]
		if before == nil || !before.Up || !server.Up || before.BootID != server.BootID {
			continue
		}
		*result.RepairBytesPerSecond += float64(server.RepairBytes-before.RepairBytes) / elapsed.Seconds()
		*result.CrossGroupBytesPerSecond += float64(server.CrossGroupRepairBytes-before.CrossGroupRepairBytes) / elapsed.Seconds()
		for bucket := range reads {
			reads[bucket] += server.ReadLatency[bucket] - before.ReadLatency[bucket]
		}
	}
	if reads.GetTotal() > 0 {
		result.ReadMedianMilliseconds = new(reads.EstimateQuantile(0.5).Seconds() * 1000)
		result.ReadP99Milliseconds = new(reads.EstimateQuantile(0.99).Seconds() * 1000)
	}
	return result
}
