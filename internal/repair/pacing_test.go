package repair_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// fragmentingThrottle admits messages in fragments that do not end at a symbol's boundary.
type fragmentingThrottle struct{ openPermitCount, sentBytes atomic.Int64 }

func (f *fragmentingThrottle) AdmitWork(_ context.Context, work throttle.Work) (throttle.Permit, error) {
	f.openPermitCount.Add(1)
	if work.Kind == throttle.Send {
		work.ByteCount = min(work.ByteCount, 301)
		f.sentBytes.Add(int64(work.ByteCount))
	}
	return throttle.Permit{ByteCount: work.ByteCount, Finish: func(error) { f.openPermitCount.Add(-1) }}, nil
}

func TestEverySymbolIsSentInAnAdmittedFragment(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		var admitted fragmentingThrottle
		var sentBytes atomic.Int64
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{
			AdjustParticipant: func(_ topology.ServerID, options *repair.Options) { options.Throttle = &admitted },
			Tap: func(event transport.TapEvent) {
				if !event.IsOutgoing || event.IsResponse || event.Method != repair.DeliverEndpoint.Method {
					return
				}
				// A check's projections are smaller than the requests that start a job, and like those they bypass the throttle.
				if delivery, _ := repair.DeliverEndpoint.DecodeRequest(event.Header); delivery.Kind != repair.KindProjection {
					sentBytes.Add(int64(len(event.Body)))
				}
			},
		})
		plan := newGlobalPlan(fleet.Config)
		written := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)
		require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
		require.NoError(t, fleet.CheckShares(plan.Targets, written))
		require.Equal(t, admitted.sentBytes.Load(), sentBytes.Load())
		require.Zero(t, admitted.openPermitCount.Load())
	})
}

// With one lane, the masked values of a processing node are several times as long as the job, and exceed a message of the transport.
func TestMessageAboveTheLimitOfTheTransportIsFragmented(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newGlobalPlan(fleet.Config)
		blockCount := transport.MaxBodySize/(len(plan.Targets)-1)/segment.BlockSize + 1
		written := fleet.WriteSegment(plan.Dimension, segment.KeyBlockSize+blockCount*segment.BlockSize, plan.Helpers)
		job := newWholeShareJob(plan, written)
		require.NoError(t, job.Plan.AssignRoles(fleet.Config, repair.RoleOptions{MismatchCount: 4}))
		require.Len(t, job.Plan.Collectors, 1)
		require.NoError(t, runJob(t, fleet, job))
		require.NoError(t, fleet.CheckShares(plan.Targets, written))
	})
}

func TestOnlyALateJobTakesTimeFromABusyDisk(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newGlobalPlan(fleet.Config)
		measureJob := func(urgencyLevel int, isLate bool) time.Duration {
			written := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)
			defer fleet.Nodes[plan.Helpers[0]].Store.GetQueue().Bypass()()
			job := newWholeShareJob(plan, written)
			job.Priority.UrgencyLevel = urgencyLevel
			job.IsLate = isLate
			start := time.Now()
			require.NoError(t, runJob(t, fleet, job))
			duration := time.Since(start)
			require.NoError(t, fleet.CheckShares(plan.Targets, written))
			return duration
		}
		require.GreaterOrEqual(t, measureJob(1, false), 500*time.Millisecond, "a retry")
		require.Less(t, measureJob(1, true), 250*time.Millisecond)
	})
}
