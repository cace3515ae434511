//go:build unix

package repair_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkJob reports the CPU time of all participants per GB that a data job rebuilds or, in a scrub, reads. Connections are
// open, and the targets hold their shares already, so it excludes handshakes and the targets' writes.
func BenchmarkJob(b *testing.B) {
	for _, name := range []string{"group", "scrub", "local-12", "local-6"} {
		config := identitytest.NewConfig(5)
		if name == "local-6" {
			config.TrunkGuarantee, config.LocalRepairThreshold = true, 6
		}
		plan, shareCount := newLocalPlan(config), 1
		switch name {
		case "group":
			plan, shareCount = newCheckedPlan(config), config.Shape.GroupSize
			plan.IsForwarded, plan.Dealers = true, config.ListServers()[20:55]
		case "scrub":
			plan, shareCount = newScrubPlan(config), config.CountShares()
			plan.Dealers = plan.Dealers[:config.RandomCount+1]
		}
		for _, jobBytes := range []int{128 << 10, 1 << 20, 2 << 20, 4 << 20} {
			b.Run(fmt.Sprintf("%s/%dKiB", name, jobBytes>>10), func(b *testing.B) {
				fleet := repairtest.NewFleet(b, config, repairtest.Options{})
				written := fleet.WriteSegment(plan.Dimension, segment.KeyBlockSize+jobBytes, plan.ListMembers())
				items := []repair.Item{{ID: written.ID, ShareLength: written.GetShareLength(), Offset: segment.KeyBlockSize, Length: int64(jobBytes)}}
				const concurrentJobCount = 2
				runJobs := func() {
					var jobs errgroup.Group
					for range concurrentJobCount {
						job := repair.NewJob(plan, items, []segment.Descriptor{written.Descriptor})
						jobs.Go(func() error {
							return repair.Coordinator{Client: fleet.Nodes[getServer(0, 0)].Client}.RunJob(b.Context(), job)
						})
					}
					require.NoError(b, jobs.Wait())
				}
				runJobs()
				start := getCPUTime(b)
				for b.Loop() {
					runJobs()
				}
				b.ReportMetric((getCPUTime(b)-start).Seconds()/float64(b.N*concurrentJobCount*shareCount*jobBytes)*1e9, "CPU-s/GB")
			})
		}
	}
}
