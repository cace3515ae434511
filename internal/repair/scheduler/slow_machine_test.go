package scheduler_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// lossyThrottle admits each fragment after the time that a connection needs for it. That is far longer if slowServer is its
// sender or its receiver, as on a link that loses packets.
type lossyThrottle struct{ self, slowServer topology.ServerID }

func (l lossyThrottle) AdmitWork(ctx context.Context, work throttle.Work) (throttle.Permit, error) {
	const bytesPerSecond, slowdown = 1 << 20, 30
	permit := throttle.Permit{ByteCount: work.ByteCount, Finish: func(error) {}}
	if work.Kind != throttle.Send {
		return permit, nil
	}
	duration := time.Duration(work.ByteCount) * time.Second / bytesPerSecond
	if l.self == l.slowServer || work.Peer == l.slowServer {
		duration *= slowdown
	}
	return permit, wait.Sleep(ctx, duration)
}

// The slow server is a processing node in the first jobs, and as such would delay all of them.
func TestSlowMachineLosesItsRolesInGlobalJobs(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		slowServer := getServer(2, 1)
		recorder := &jobRecorder{server: getServer(0, 1)}
		f := newFixture(t, 10, repairtest.Options{Tap: recorder.observeEvent, AdjustParticipant: func(server topology.ServerID, options *repair.Options) {
			options.Throttle = lossyThrottle{server, slowServer}
		}})
		f.memoryLimit, f.pageLength = 8<<20, 100
		var segments []*repairtest.Segment
		for range 16 {
			segments = append(segments, f.writeSegment(dimension, partLength, f.Config.ListGroupServers(0)...))
		}
		f.startScheduler(0)
		f.waitForShares(0, segments...)
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		require.Contains(t, recorder.jobs[0].Plan.Processors, slowServer)
		require.Greater(t, len(recorder.jobs), 8)
		for _, job := range recorder.jobs[len(recorder.jobs)/2:] {
			require.NotContains(t, job.Plan.Helpers, slowServer)
			require.NotContains(t, job.Plan.Processors, slowServer)
			require.NotContains(t, job.Plan.Dealers, slowServer)
		}
	})
}
