package readahead

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/share/store/byterange"
)

// shareLength is that of a file of 1 GB, and partLength that of 8 MiB.
const shareLength, partLength = 120 * partLength, 200 << 10

// countDiskReads returns the requests that reads cause on a disk with an unlimited cache, and the bytes that they transfer.
func countDiskReads(reads []byterange.Range) (requestCount int, byteCount int64) {
	var tracker Tracker
	var cached []byterange.Range
	for _, read := range reads {
		tracker.RecordRead(read)
		window := tracker.Prefetch(read, shareLength, func() bool { return true }, func(byterange.Range) {})
		for _, requested := range []byterange.Range{window, read} {
			isCached := byterange.ContainsOffset(cached, requested.Start) && byterange.ContainsOffset(cached, requested.End-1)
			if !requested.IsEmpty() && !isCached {
				requestCount, cached = requestCount+1, byterange.Add(cached, requested)
			}
		}
	}
	for _, span := range cached {
		byteCount += span.End - span.Start
	}
	return requestCount, byteCount
}

func listReads(start, end, length int64) (reads []byterange.Range) {
	for offset := start; offset < end; offset += length {
		reads = append(reads, byterange.New(offset, offset+length))
	}
	return reads
}

func TestTransfersAreReadInLargeWindows(t *testing.T) {
	random, parallel := rand.New(rand.NewPCG(1, 2)), listReads(0, shareLength, partLength)
	for start := 0; start < len(parallel); start += 10 {
		random.Shuffle(10, func(a, b int) { parallel[start+a], parallel[start+b] = parallel[start+b], parallel[start+a] })
	}
	var twoReaders []byterange.Range
	for _, read := range listReads(0, shareLength/2, partLength) {
		twoReaders = append(twoReaders, read, byterange.New(read.Start+shareLength/2, read.End+shareLength/2))
	}
	for name, reads := range map[string][]byterange.Range{
		"small batches": listReads(0, shareLength, 10<<10), "sequential": listReads(0, shareLength, partLength/4), "parallel": parallel, "two readers": twoReaders,
	} {
		requestCount, byteCount := countDiskReads(reads)
		require.LessOrEqual(t, requestCount, map[bool]int{false: 10, true: 18}[name == "small batches"], name)
		require.EqualValues(t, shareLength, byteCount, name)
	}
}

func TestRegionQueriesGetNoReadahead(t *testing.T) {
	const length = 25 << 10 // A range of 1 MiB
	reads := listReads(0, 100*length, length)
	slices.Reverse(reads)
	requestCount, byteCount := countDiskReads(reads)
	require.Equal(t, 100, requestCount)
	require.EqualValues(t, 100*length, byteCount)
}

func TestEvictionShrinksTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tracker Tracker
		var window byterange.Range
		for _, read := range listReads(reach, reach+10*minReadLength*3, minReadLength*3) {
			tracker.RecordRead(read)
			window = tracker.Prefetch(read, shareLength, func() bool { return false }, func(byterange.Range) {})
			require.Equal(t, read.Start, window.Start)
			time.Sleep(windowDuration)
		}
		require.EqualValues(t, 3*minReadLength+minWindow, window.End-window.Start)
	})
}
