package repair_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const shareLength = segment.KeyBlockSize + 2*segment.BlockSize + 16

func getServer(group, slot int) topology.ServerID {
	return topology.ServerID{Group: topology.GroupID(group), Slot: uint8(slot)}
}

func assignRoles(config *topology.Config, plan repair.Plan) repair.Plan {
	return repairtest.AssignMostLanes(config, plan, repair.RoleOptions{})
}

// newLocalPlan rebuilds slot 0 of group 0.
func newLocalPlan(config *topology.Config) repair.Plan {
	members := config.ListGroupServers(0)
	return assignRoles(config, repair.Plan{Dimension: config.Dimension, Helpers: members[1:], Targets: members[:1]})
}

// newGlobalPlan rebuilds group 0 from groups 1 to 4.
func newGlobalPlan(config *topology.Config) repair.Plan {
	plan := repair.Plan{Dimension: config.Dimension, Targets: config.ListGroupServers(0)}
	for group := range topology.GroupID(4) {
		plan.Helpers = append(plan.Helpers, config.ListGroupServers(group + 1)[1:]...)
	}
	plan.Helpers = plan.Helpers[:config.Dimension]
	return assignRoles(config, plan)
}

// reduceDimension keeps as many helpers of a global plan as are independent at dimension.
func reduceDimension(config *topology.Config, plan repair.Plan, dimension int) repair.Plan {
	plan.Dimension, plan.Helpers = dimension, plan.Helpers[:dimension]
	return assignRoles(config, plan)
}

func newWholeShareJob(plan repair.Plan, segments ...*repairtest.Segment) *repair.Job {
	var items []repair.Item
	var descriptors []segment.Descriptor
	for _, written := range segments {
		items = append(items, repair.Item{ID: written.ID, ShareLength: written.GetShareLength(), Length: written.GetShareLength()})
		descriptors = append(descriptors, written.Descriptor)
	}
	return repair.NewJob(plan, items, descriptors)
}

func runJob(t *testing.T, fleet *repairtest.Fleet, job *repair.Job) error {
	return repair.Coordinator{Client: fleet.Nodes[getServer(0, 0)].Client}.RunJob(t.Context(), job)
}

// requireFailure returns the server that the error names. Only a failed check, repair.ErrMismatch, need not name one.
func requireFailure(t *testing.T, fleet *repairtest.Fleet, job *repair.Job, expected error) topology.ServerID {
	t.Helper()
	err := runJob(t, fleet, job)
	require.ErrorIs(t, err, expected)
	requireNothingStored(t, fleet, job)
	if errors.Is(expected, repair.ErrMismatch) {
		return topology.ServerID{}
	}
	failure, isJobError := errors.AsType[*repair.JobError](err)
	require.True(t, isJobError, "the error names no server: %v", err)
	return failure.Server
}

func requireNothingStored(t *testing.T, fleet *repairtest.Fleet, job *repair.Job) {
	t.Helper()
	fleet.WaitUntilIdle()
	for _, target := range job.Plan.Targets {
		require.Zero(t, fleet.Nodes[target].Store.GetUsage().ShareCount)
	}
}

// In real time, the handshakes of 75 servers can outlast the start timeout of a job.
func TestDefaultCodeRebuildsServerAndGroup(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, identitytest.NewConfig(5), repairtest.Options{})
		for _, plan := range []repair.Plan{newLocalPlan(fleet.Config), newGlobalPlan(fleet.Config)} {
			require.Zero(t, fleet.CountRepairBytes(transport.CrossGroupLink))
			written := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)
			require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, written)))
			require.NoError(t, fleet.CheckShares(plan.Targets, written))
		}
		require.Positive(t, fleet.CountRepairBytes(transport.CrossGroupLink))
	})
}

func TestGlobalJobRebuildsShares(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		config := repairtest.NewSmallConfig(20)
		fleet := repairtest.NewFleet(t, config, repairtest.Options{})
		for _, dimension := range config.ListDimensions() {
			t.Log("dimension", dimension)
			plan := reduceDimension(config, newGlobalPlan(config), dimension)
			require.NotEmpty(t, plan.Collectors)
			var segments []*repairtest.Segment
			for _, length := range []int{segment.KeyBlockSize + 16, segment.KeyBlockSize + segment.BlockSize, shareLength} {
				segments = append(segments, fleet.WriteSegment(dimension, length, plan.Helpers))
			}
			require.NoError(t, runJob(t, fleet, newWholeShareJob(plan, segments...)))
			require.NoError(t, fleet.CheckShares(plan.Targets, segments...))
			fleet.WaitUntilIdle()
		}
	})
}

// The collector may compute the last target's symbols as a parity only for a whole zone.
func TestAnyTargetsGetTheirOwnShares(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(10), repairtest.Options{})
		for _, targets := range [][]topology.ServerID{
			{getServer(0, 3)},
			{getServer(0, 0), getServer(5, 1), getServer(0, 2), getServer(5, 3), getServer(0, 4)},
			{getServer(0, 0), getServer(0, 1), getServer(0, 2), getServer(0, 3), getServer(4, 4)},
			append(fleet.Config.ListGroupServers(0), getServer(4, 4), getServer(1, 0)),
		} {
			plan := newGlobalPlan(fleet.Config)
			plan.Targets = targets
			written := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)
			require.NoError(t, runJob(t, fleet, newWholeShareJob(assignRoles(fleet.Config, plan), written)))
			require.NoError(t, fleet.CheckShares(targets, written))
		}
	})
}

func TestShareSpansJobs(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newLocalPlan(fleet.Config)
		written := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)
		end := int64(shareLength)
		for _, offset := range []int64{segment.GetRowOffset(1), segment.KeyBlockSize, 0} {
			require.Error(t, fleet.CheckShares(plan.Targets, written))
			item := repair.Item{ID: written.ID, ShareLength: shareLength, Offset: offset, Length: end - offset}
			job := repair.NewJob(plan, []repair.Item{item}, []segment.Descriptor{written.Descriptor})
			require.NoError(t, job.Plan.AssignRoles(fleet.Config, repair.RoleOptions{}))
			require.NoError(t, runJob(t, fleet, job))
			end = offset
		}
		require.NoError(t, fleet.CheckShares(plan.Targets, written))
	})
}

// A replayed job has the same ID, so only fresh draws keep its pads apart from the first run's.
func TestNoSymbolIsSentTwiceOrUnblinded(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		var mutex sync.Mutex
		var bodies [][]byte
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{Tap: func(event transport.TapEvent) {
			mutex.Lock()
			defer mutex.Unlock()
			isProjection := event.IsResponse && event.Method == repair.CheckEndpoint.Method
			if !event.IsResponse && event.Method == repair.DeliverEndpoint.Method {
				delivery, _ := repair.DeliverEndpoint.DecodeRequest(event.Header)
				isProjection = delivery.Kind == repair.KindProjection
			}
			if event.IsOutgoing && !isProjection {
				bodies = append(bodies, bytes.Clone(event.Body))
			} else if event.IsOutgoing && !event.IsResponse && event.Peer.Server == getServer(0, 0) {
				// Every target and the coordinator get the same projections, so those for the first stand for all.
				bodies = append(bodies, bytes.Clone(event.Body[:len(event.Body)&^7]))
			}
		}})
		plan := newGlobalPlan(fleet.Config)
		written := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)
		job := newWholeShareJob(plan, written)
		for range 2 {
			require.NoError(t, runJob(t, fleet, job))
		}
		mutex.Lock()
		defer mutex.Unlock()
		symbols := slices.Concat(append(bodies, written.Shares...)...)
		require.Greater(t, len(symbols), 2*len(written.Shares)*shareLength)
		isSeen := map[string]bool{}
		for symbol := range slices.Chunk(symbols, 8) {
			require.False(t, isSeen[string(symbol)])
			isSeen[string(symbol)] = true
		}
	})
}

func TestFaultyHelperAbortsJob(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newGlobalPlan(fleet.Config)
		helper := plan.Helpers[0]
		written := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers)

		fleet.CorruptShare(helper, written)
		requireFailure(t, fleet, newWholeShareJob(plan, written), repair.ErrMismatch)

		fleet.Nodes[helper].SkipsVerification = false
		require.Error(t, runJob(t, fleet, newWholeShareJob(plan, written)))
		fleet.WaitUntilIdle()
		require.EqualValues(t, 1, fleet.Nodes[helper].Store.GetUsage().DamageCount)

		require.Equal(t, helper, requireFailure(t, fleet, newWholeShareJob(plan, written), errcode.ErrNotFound))
	})
}

type sourceFunc func([]byte) error

func (f sourceFunc) Fill(data []byte) error { return f(data) }

func newFleetWithDealerSource(t *testing.T, source entropy.Source) (*repairtest.Fleet, *repair.Job) {
	config := repairtest.NewSmallConfig(20)
	plan := newGlobalPlan(config)
	fleet := repairtest.NewFleet(t, config, repairtest.Options{AdjustParticipant: func(server topology.ServerID, options *repair.Options) {
		if server == plan.Dealers[0] {
			options.Entropy = source
		}
	}})
	return fleet, newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers))
}

func TestEntropyFailureAbortsJob(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet, job := newFleetWithDealerSource(t, sourceFunc(func([]byte) error { return errcode.ErrInternal }))
		require.Equal(t, job.Plan.Dealers[0], requireFailure(t, fleet, job, errcode.ErrInternal))
	})
}

func TestProcessorCrashAbortsJob(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		var stopProcessor func()
		source := entropy.New(nil)
		fleet, job := newFleetWithDealerSource(t, sourceFunc(func(data []byte) error {
			stopProcessor()
			return source.Fill(data)
		}))
		stopProcessor = fleet.Nodes[job.Plan.Processors[0]].Server.Close
		// A crashed process has no state left to check.
		delete(fleet.Nodes, job.Plan.Processors[0])
		// The first failure is the crash itself, or a message to a participant that has aborted because of it.
		require.Contains(t, []errcode.Code{errcode.Unavailable, errcode.NotFound}, errcode.GetCode(runJob(t, fleet, job)))
		requireNothingStored(t, fleet, job)
	})
}

func TestCancellationAbortsJob(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		hasReturned := make(chan struct{})
		fleet, job := newFleetWithDealerSource(t, sourceFunc(func([]byte) error {
			cancel()
			<-hasReturned
			return errcode.ErrInternal
		}))
		require.ErrorIs(t, repair.Coordinator{Client: fleet.Nodes[getServer(0, 0)].Client}.RunJob(ctx, job), context.Canceled)
		close(hasReturned)
		fleet.WaitUntilIdle()
	})
}

func TestRefusedJobHoldsNoParticipant(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fullServer := getServer(1, 1)
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{AdjustParticipant: func(server topology.ServerID, options *repair.Options) {
			if server == fullServer {
				options.MemoryLimit = shareLength
			}
		}})
		plan := newGlobalPlan(fleet.Config)
		job := newWholeShareJob(plan, fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers))
		require.Equal(t, fullServer, requireFailure(t, fleet, job, errcode.ErrOverloaded))
	})
}

func TestJobsAndRequestsShareOneMemoryLimit(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		fleet := repairtest.NewFleet(t, repairtest.NewSmallConfig(5), repairtest.Options{})
		plan := newGlobalPlan(fleet.Config)
		written, server := fleet.WriteSegment(plan.Dimension, shareLength, plan.Helpers), fleet.Nodes[plan.Helpers[0]].Server
		// The rest of the limit for Background requests holds a Prepare, but no ranges with it.
		const heldBytes = repair.DefaultMemoryLimit/8*6 - 34<<10
		require.True(t, server.ReserveMemory(heldBytes))
		require.Equal(t, plan.Helpers[0], requireFailure(t, fleet, newWholeShareJob(plan, written), errcode.ErrOverloaded))
		require.Zero(t, server.GetStats().RefusalCount)
		server.ReleaseMemory(heldBytes)
		require.NoError(t, repair.Coordinator{Client: fleet.Nodes[getServer(0, 0)].Client}.RunJob(t.Context(), newWholeShareJob(plan, written)))
	})
}
