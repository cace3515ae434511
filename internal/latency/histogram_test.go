package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesLieInTheRightBuckets(t *testing.T) {
	var histogram Histogram
	counts := histogram.GetCounts()
	require.Zero(t, counts.EstimateQuantile(0.99))
	for range 98 {
		histogram.Record(100 * time.Microsecond)
	}
	histogram.Record(10 * time.Millisecond)
	histogram.Record(time.Hour)
	counts = histogram.GetCounts()
	require.EqualValues(t, 100, counts.GetTotal())
	require.InDelta(t, 96*time.Microsecond, counts.EstimateQuantile(0.5), float64(32*time.Microsecond))
	require.InDelta(t, 12288*time.Microsecond, counts.EstimateQuantile(0.985), float64(4096*time.Microsecond))
	require.EqualValues(t, 1, counts[BucketCount-1])
}
