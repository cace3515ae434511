package scheduler_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Every job with several lanes fails its check. That halves the lanes, and so doubles the memory of a dealer.
func TestJobsFitInTheMemoryLimitWithAnyLanes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const memoryLimit = 22 << 20
		recorder := &jobRecorder{server: getServer(0, 1)}
		var laneCounts sync.Map
		f := newFixture(t, 10, repairtest.Options{
			AdjustParticipant: func(_ topology.ServerID, options *repair.Options) { options.MemoryLimit = memoryLimit },
			Tap: func(event transport.TapEvent) {
				if recorder.observeEvent(event); event.IsOutgoing || event.IsResponse {
					return
				}
				switch event.Method {
				case repair.PrepareEndpoint.Method:
					job, _ := repair.PrepareEndpoint.DecodeRequest(event.Header)
					laneCounts.Store(job.Plan.ComputeID(), len(job.Plan.Collectors))
				case repair.DeliverEndpoint.Method:
					delivery, _ := repair.DeliverEndpoint.DecodeRequest(event.Header)
					if laneCount, _ := laneCounts.Load(delivery.Job); delivery.Kind == repair.KindAggregate && laneCount != 1 {
						repairtest.AddUndetectedError(event.Body)
					}
				}
			},
		})
		f.memoryLimit = memoryLimit
		// The jobs of a new window are so small that one lane fits.
		f.hasGrownWindows = true
		written := f.writeSegment(dimension, segment.KeyBlockSize+500*segment.BlockSize, f.Config.ListGroupServers(0)...)
		f.startScheduler(0)
		f.waitForShares(0, written)
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		first, last := recorder.jobs[0].Plan, recorder.jobs[len(recorder.jobs)-1].Plan
		require.Len(t, last.Collectors, 1)
		require.Less(t, last.DataBytes, first.DataBytes)
		for _, job := range recorder.jobs {
			require.LessOrEqual(t, repair.GetReservedBytes(f.Config, job), repair.GetJobMemoryLimit(memoryLimit)/4*3)
		}
	})
}
