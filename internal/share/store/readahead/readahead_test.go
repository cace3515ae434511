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
	tracker := new(Table).GetTracker(1)
	var cached []byterange.Range
	for _, read := range reads {
		tracker.RecordRead(read)
		window := tracker.Prefetch(read, shareLength, func(byterange.Range) {})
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

// fifoCache is a page cache with pages of cachePageSize, which counts the requests to its disk.
type fifoCache struct {
	capacity                int
	pages                   [][2]int64
	requestCount, byteCount int64
}

const cachePageSize = 40 << 10

func (c *fifoCache) loadRange(fileNumber int64, span byterange.Range) {
	previousCount := c.byteCount
	for index := span.Start / cachePageSize; index*cachePageSize < span.End; index++ {
		if page := [2]int64{fileNumber, index}; !slices.Contains(c.pages, page) {
			c.pages, c.byteCount = append(c.pages[max(0, len(c.pages)+1-c.capacity):], page), c.byteCount+cachePageSize
		}
	}
	if c.byteCount > previousCount {
		c.requestCount++
	}
}

// readFilesConcurrently lets each of readerCount readers read fileCount shares, at 80 MB of a file per second.
func readFilesConcurrently(table *Table, cache *fifoCache, readerCount, fileCount int64) {
	const partCount = shareLength / partLength
	for step := range fileCount * partCount {
		for reader := range readerCount {
			position := step + reader*partCount/readerCount
			fileNumber, offset := position/partCount*readerCount+reader, position%partCount*partLength
			tracker, read := table.GetTracker(uint64(fileNumber)), byterange.New(offset, offset+partLength)
			tracker.RecordRead(read)
			tracker.DetectEviction(read, func(offset int64) bool {
				return !slices.Contains(cache.pages, [2]int64{fileNumber, offset / cachePageSize})
			})
			tracker.Prefetch(read, shareLength, func(window byterange.Range) { cache.loadRange(fileNumber, window) })
			cache.loadRange(fileNumber, read)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestWindowsOfAllReadersFitTheCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount, fileCount = 12, 3
		var table Table
		cache := &fifoCache{capacity: 16 << 20 / cachePageSize}
		readFilesConcurrently(&table, cache, readerCount, fileCount)
		requestsPerFile, amplification := cache.requestCount/readerCount/fileCount, float64(cache.byteCount)/readerCount/fileCount/shareLength
		t.Logf("%d requests per file, %.2f bytes per byte", requestsPerFile, amplification)
		require.Less(t, requestsPerFile, int64(34), "without readahead there are 120")
		require.Less(t, amplification, 1.2)

		time.Sleep(streamTimeout)
		cache = &fifoCache{capacity: cache.capacity}
		readFilesConcurrently(&table, cache, 1, 1)
		require.LessOrEqual(t, cache.requestCount, int64(10), "a lone reader gets full windows again")
	})
}
