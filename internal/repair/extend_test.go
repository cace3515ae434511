package repair_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// busyLinkThrottle delays every message by its value.
type busyLinkThrottle time.Duration

func (delay busyLinkThrottle) AdmitWork(ctx context.Context, work throttle.Work) (permit throttle.Permit, err error) {
	if work.Kind == throttle.Send {
		err = wait.Sleep(ctx, time.Duration(delay))
	}
	return throttle.Permit{ByteCount: work.ByteCount, Finish: func(error) {}}, err
}

// runJobWithDealer runs a global job after adjustDealer has changed its first dealer.
func runJobWithDealer(t *testing.T, adjustDealer func(*repair.Options)) (duration time.Duration, err error) {
	config := repairtest.NewSmallConfig(20)
	plan := newGlobalPlan(config)
	fleet := repairtest.NewFleet(t, config, repairtest.Options{
		AdjustParticipant: func(server topology.ServerID, options *repair.Options) {
			if server == plan.Dealers[0] {
				adjustDealer(options)
			}
		},
	})
	written, start := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers), time.Now()
	err = repair.Coordinator{Client: fleet.Nodes[plan.Targets[0]].Client}.RunJob(t.Context(), newWholeShareJob(plan, written))
	duration = time.Since(start)
	require.Equal(t, err == nil, fleet.CheckShares(plan.Targets, written) == nil)
	return duration, err
}

func TestBusyLinkAbortsNoJob(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		const delay = 5 * repair.MaxJobDuration
		duration, err := runJobWithDealer(t, func(options *repair.Options) { options.Throttle = busyLinkThrottle(delay) })
		require.NoError(t, err)
		require.Greater(t, duration, delay)
	})
}

func TestStalledJobTimesOut(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		source := entropy.New(nil)
		duration, err := runJobWithDealer(t, func(options *repair.Options) {
			options.Entropy = sourceFunc(func(data []byte) error {
				time.Sleep(3 * repair.MaxJobDuration)
				return source.Fill(data)
			})
		})
		require.Error(t, err)
		require.Less(t, duration, 2*repair.MaxJobDuration)
	})
}

// stalledSendThrottle delays the end of every send by its value, after the receiver has accepted the message.
type stalledSendThrottle time.Duration

func (delay stalledSendThrottle) AdmitWork(_ context.Context, work throttle.Work) (throttle.Permit, error) {
	return throttle.Permit{ByteCount: work.ByteCount, Finish: func(error) {
		if work.Kind == throttle.Send {
			time.Sleep(time.Duration(delay))
		}
	}}, nil
}

// No participant waits for this dealer, so only the coordinator can end the job.
func TestWithheldReplyTimesOut(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		const delay = 4 * repair.MaxJobDuration
		duration, err := runJobWithDealer(t, func(options *repair.Options) { options.Throttle = stalledSendThrottle(delay) })
		require.ErrorContains(t, err, newGlobalPlan(repairtest.NewSmallConfig(20)).Dealers[0].String())
		require.Less(t, duration, 3*repair.MaxJobDuration)
	})
}
