package main

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/catalogload"
)

var (
	catalogRates = flag.String("rates", "2660,266", "operations per second of each phase of TestCatalogBurst")
	requestCost  = flag.Duration("request-cost", 100*time.Microsecond, "CPU time of one request on a voter's one core in TestCatalogBurst")
)

// TestCatalogBurst offers only lookups and commits, from -clients new labs.
func TestCatalogBurst(t *testing.T) {
	processors := new(catalogload.Processors)
	runFleet(t, processors, func(f *fleet) {
		load := catalogload.New(f.t, f.Cluster, *clientCount)
		processors.SetRequestCost(*requestCost)
		for text := range strings.SplitSeq(*catalogRates, ",") {
			rate, err := strconv.ParseFloat(text, 64)
			require.NoError(f.t, err)
			processors.TakeRequestCounts()
			leader, stop, peak := f.GetServer(f.WaitForLeader()), make(chan struct{}), make(chan int64)
			term := leader.CatalogService.GetConsensusStatus().Term
			go func() { peak <- f.measurePeakRequestMemory(stop) }()
			result := load.Run(rate, *phaseDuration)
			close(stop)
			counts, requests := processors.TakeRequestCounts(), ""
			for _, method := range slices.Sorted(maps.Keys(counts)) {
				if share := float64(counts[method]) / float64(result.OperationCount); share >= 0.05 {
					requests += fmt.Sprintf(" %#x: %.1f", method, share)
				}
			}
			f.t.Logf("offered %.0f/s: goodput %.0f/s, %d of %d failed; p50 %d ms, p99 %d ms; %d terms; peak request memory of a voter %d MiB; requests per operation:%s",
				rate, result.Goodput, result.FailureCount, result.OperationCount, result.P50.Milliseconds(), result.P99.Milliseconds(),
				leader.CatalogService.GetConsensusStatus().Term-term, <-peak>>20, requests)
		}
	})
}

func (f *fleet) measurePeakRequestMemory(stop <-chan struct{}) (peak int64) {
	for {
		for _, voter := range f.GetConfig().InitialVoters {
			peak = max(peak, f.GetServer(voter).TransportServer.GetStats().RequestMemory)
		}
		select {
		case <-stop:
			return peak
		case <-time.After(100 * time.Millisecond):
		}
	}
}
