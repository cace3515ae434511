package reads

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

const largeFileSize = 24 << 20

func TestOpenEndedRangeNeitherCrawlsNorWastes(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, cluster *clustertest.Cluster) {
		data := clienttest.GenerateData("file", largeFileSize)
		clienttest.PutData(lab, writer, "file", data)
		// The client's window opens with use.
		for range 2 {
			lab.measureRange("file", data, 0, largeFileSize, largeFileSize)
		}
		for _, limit := range []struct {
			readLength, byteCount int64
			roundTripCount        int
		}{{100, 470_000, 1}, {400_000, 1_500_000, 2}, {1 << 20, 3_200_000, 3}, {4 << 20, 16_000_000, 4}} {
			cost := lab.measureRange("file", data, 1_000_000, -1, limit.readLength)
			lab.Logf("open-ended, %d bytes read: %v, %d bytes on the link", limit.readLength, cost.duration, cost.byteCount)
			require.LessOrEqual(lab, cost.countRoundTrips(), limit.roundTripCount)
			require.Less(lab, cost.byteCount, limit.byteCount)
		}
		require.Equal(lab, 1, lab.measureRange("file", data, 1_000_000, 4<<20, 4<<20).countRoundTrips())

		// On a slow link the range gets the link's rate, and what it leaves behind is soon sent.
		const bitsPerSecond, readLength = 20_000_000, 4 << 20
		slowLab := openLab(lab.T, cluster, bitsPerSecond)
		slowLab.measureRange("file", data, 0, readLength, readLength)
		cost := slowLab.measureRange("file", data, 1_000_000, -1, readLength)
		lab.Logf("open-ended at 20 Mbit/s: %v, %d bytes on the link", cost.duration, cost.byteCount)
		// The time allows for the read-ahead, and for one round in which the window drains the link's queue.
		const shareBytes = readLength * 54 / 42
		require.Less(lab, cost.duration, time.Second*shareBytes*8/bitsPerSecond*4/3)
		require.Less(lab, cost.byteCount, int64(shareBytes*5/4))
	})
}

func TestFirstRequestFollowsRecentOpenEndedRanges(t *testing.T) {
	runWithLab(t, clustertest.Options{}, func(lab *distantLab, writer *coset.Client, _ *clustertest.Cluster) {
		data, random := prepareFile(lab, writer), rand.New(rand.NewPCG(1, 1))
		// measureMix returns the mean share bytes of 64 ranges of log-uniform lengths, and how many took a second round trip.
		measureMix := func(maxLength float64) (meanBytes int64, slowCount int) {
			const rangeCount = 64
			startBytes := lab.GetStatistics().FetchedBytes
			for range rangeCount {
				startTime := time.Now()
				lab.readRange("file", data, 100_000, -1, int64(4096*math.Pow(maxLength/4096, random.Float64())))
				slowCount += min(int(time.Since(startTime)/roundTrip)-1, 1)
			}
			meanBytes = (lab.GetStatistics().FetchedBytes - startBytes) / rangeCount
			lab.Logf("up to %.0f bytes: a mean of %d share bytes, %d slow ranges", maxLength, meanBytes, slowCount)
			return meanBytes, slowCount
		}
		measureMix(1 << 20)
		meanBytes, slowCount := measureMix(1 << 20)
		require.LessOrEqual(lab, slowCount, 3)
		require.Less(lab, meanBytes, int64(2*700_000), "a fixed first request of 340 KB takes 700 KB")
		measureMix(64 << 10)
		require.Less(lab, lab.measureRange("file", data, 100_000, -1, 100).byteCount, int64(470_000))
	})
}
