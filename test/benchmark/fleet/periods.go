package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/bench"
)

// mergeRecords combines two records of one host and phase. merged may be the zero record.
func mergeRecords(merged, added phaseRecord) phaseRecord {
	if merged.Start.IsZero() {
		return added
	}
	if added.Start.Before(merged.Start) {
		merged, added = added, merged
	}
	merged.Samples = appendSamples(merged.Samples, added.Samples, added.Start.Sub(merged.Start))
	if added.End.After(merged.End) {
		merged.End = added.End
	}
	merged.Failure = cmp.Or(merged.Failure, added.Failure)
	merged.MismatchCount += added.MismatchCount
	return merged
}

// appendSamples appends added to samples, with offset added to each start.
func appendSamples(samples, added []bench.Sample, offset time.Duration) []bench.Sample {
	for _, sample := range added {
		sample.Start += offset
		samples = append(samples, sample)
	}
	return samples
}

// printPeriods prints the latencies of an open loop over time, and the breakdown of each period of the flag -periods.
func printPeriods(phase string, clients map[string]phaseRecord, usages map[string][]hostUsage, periods string) error {
	kind, _, _ := strings.Cut(phase, " ")
	if periods == "" || kind != loadPhase && kind != lookupPhase {
		return nil
	}
	start := getStart(clients)
	var operations bench.Result
	for _, record := range clients {
		operations.Samples = appendSamples(operations.Samples, record.Samples, record.Start.Sub(start))
	}
	if len(operations.Samples) == 0 {
		return fmt.Errorf("phase %q has no samples", phase)
	}
	slices.SortFunc(operations.Samples, func(a, b bench.Sample) int { return cmp.Compare(a.Start, b.Start) })
	duration := operations.Samples[len(operations.Samples)-1].Start + 1
	for offset := time.Duration(0); offset < duration; offset += seriesInterval {
		fmt.Printf("  %4.0f s: %s\n", offset.Seconds(), formatSummary(operations.SummarizeWindow(offset, offset+seriesInterval)))
	}
	var names []string
	var offsets []time.Duration
	for period := range strings.SplitSeq(periods, ",") {
		name, text, _ := strings.Cut(period, "=")
		offset, err := time.ParseDuration(text)
		if err != nil {
			return fmt.Errorf("-periods: %w", err)
		}
		names = append(names, name)
		offsets = append(offsets, offset)
	}
	offsets = append(offsets, duration)
	for index, name := range names {
		fmt.Printf("\n%s, %s\n  %s\n", phase, name, formatSummary(operations.SummarizeWindow(offsets[index], offsets[index+1])))
		if kind == loadPhase {
			periodStart, periodEnd := start.Add(offsets[index]), start.Add(offsets[index+1])
			printDistribution("clients finished, s", findClientEnds(clients, periodStart, periodEnd))
			printUsage(usages, periodStart, periodEnd, true)
		}
	}
	return nil
}

// findClientEnds returns, for each host, the seconds from start until the end of its operations that were scheduled before end.
func findClientEnds(clients map[string]phaseRecord, start, end time.Time) (ends []measurement) {
	for host, record := range clients {
		var last time.Duration
		for _, sample := range record.Samples {
			scheduledTime := record.Start.Add(sample.Start)
			if !scheduledTime.Before(start) && scheduledTime.Before(end) {
				last = max(last, scheduledTime.Sub(start)+sample.Latency)
			}
		}
		ends = append(ends, measurement{host, last.Seconds()})
	}
	return ends
}
