//go:build unix

package repair_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// byteCounter sums the headers and bodies of all sent messages.
type byteCounter struct{ total, crossZone atomic.Int64 }

func (c *byteCounter) observeEvent(event transport.TapEvent) {
	if byteCount := int64(len(event.Header) + len(event.Body)); event.IsOutgoing {
		if c.total.Add(byteCount); event.Self.Zone != event.Peer.Zone {
			c.crossZone.Add(byteCount)
		}
	}
}

// BenchmarkJob reports the CPU time and the sent bytes of all participants for each GB that a job rebuilds or, in a scrub, reads. Connections are
// open, and the targets hold their shares already, so it excludes handshakes and the targets' writes.
func BenchmarkJob(b *testing.B) {
	for _, name := range []string{"group", "scrub", "server"} {
		for _, size := range [][2]int{{5, 4 << 20}, {40, 128 << 10}, {40, 1 << 20}, {40, 2 << 20}, {40, 4 << 20}, {40, 8<<20 - segment.BlockSize}} {
			config, jobBytes := identitytest.NewConfig(size[0]), size[1]
			plan, shareCount := newLocalPlan(config), 1
			switch name {
			case "group":
				plan, shareCount = newCheckedPlan(config), config.Shape.GroupSize
			case "scrub":
				plan, shareCount = newScrubPlan(config), config.CountShares()
			}
			b.Run(fmt.Sprintf("%s/%dgroups/%dKiB", name, size[0], jobBytes>>10), func(b *testing.B) {
				plan.KeyBytes, plan.DataBytes = segment.KeyBlockSize, jobBytes
				require.NoError(b, plan.AssignRoles(config, repair.RoleOptions{}))
				isParticipant := func(server topology.ServerID) bool { return slices.Contains(plan.ListParticipants(), server) }
				var sent byteCounter
				fleet := repairtest.NewFleet(b, config, repairtest.Options{IsRunning: isParticipant, Tap: sent.observeEvent})
				written := fleet.WriteSegment(plan.Dimension, segment.KeyBlockSize+jobBytes, plan.ListMembers())
				items := []repair.Item{{ID: written.ID, ShareLength: written.GetShareLength(), Length: written.GetShareLength()}}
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
				start, initialBytes, initialCrossZoneBytes := getCPUTime(b), sent.total.Load(), sent.crossZone.Load()
				for b.Loop() {
					runJobs()
				}
				byteCount := float64(b.N * concurrentJobCount * shareCount * jobBytes)
				b.ReportMetric((getCPUTime(b)-start).Seconds()/byteCount*1e9, "CPU-s/GB")
				b.ReportMetric(float64(sent.total.Load()-initialBytes)/byteCount, "sent-B/B")
				b.ReportMetric(float64(sent.crossZone.Load()-initialCrossZoneBytes)/byteCount, "cross-zone-B/B")
			})
		}
	}
}
