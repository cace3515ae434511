package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkReadDuringElection reports the longest read in the 3 s after the leader stops.
func BenchmarkReadDuringElection(b *testing.B) {
	for name, read := range map[string]func(*testCluster){
		"leaderless": func(c *testCluster) { c.requireSize(c.admin, "key", 1) },
		"ReadIndex": func(c *testCluster) {
			_, err := c.admin.GetBucket(c.ctx, testBucket)
			require.NoError(c, err)
		},
	} {
		b.Run(name, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				c := startCluster(b, 5, nil)
				c.commit("key", 1)
				read(c)
				c.setDown(true, c.getStatus().Leader)
				for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
					startTime := time.Now()
					read(c)
					longest = max(longest, time.Since(startTime))
				}
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		})
	}
}
