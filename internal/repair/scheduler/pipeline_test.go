package scheduler_test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// partLength is the share length of an S3 part of 8 MiB.
const partLength = segment.KeyBlockSize + 198*segment.BlockSize

// jobRecorder collects the jobs that server prepares.
type jobRecorder struct {
	server topology.ServerID
	mutex  sync.Mutex
	jobs   []*repair.Job
}

func (r *jobRecorder) observeEvent(event transport.TapEvent) {
	if event.Method == repair.PrepareEndpoint.Method && !event.IsResponse && !event.IsOutgoing && event.Self.Server == r.server {
		job, _ := repair.PrepareEndpoint.DecodeRequest(event.Header)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.jobs = append(r.jobs, job)
	}
}

// writeInterleavedSegments writes segments that lack the share of lost, in turn to three placements with the same groups.
func (f *fixture) writeInterleavedSegments(count int, lost topology.ServerID) (segments []*repairtest.Segment) {
	f.pageLength, f.placementIDs = count, map[segment.ID]topology.PlacementID{}
	for id := topology.PlacementID(2); id <= 3; id++ {
		f.clusterMap.Placements = append(f.clusterMap.Placements, topology.Placement{ID: id, Groups: f.clusterMap.Placements[0].Groups})
	}
	for position := range count {
		segments = append(segments, f.writeSegment(dimension, partLength, lost))
		f.placementIDs[segments[position].ID] = topology.PlacementID(1 + position%3)
	}
	return segments
}

func TestLocalJobsFollowTheDiskAcrossPlacements(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		recorder := &jobRecorder{server: getServer(0, 1)}
		f := newFixture(t, 5, repairtest.Options{Tap: recorder.observeEvent})
		segments := f.writeInterleavedSegments(30, getServer(0, 2))
		f.startScheduler(0)
		f.waitForShares(0, segments...)
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		slices.SortStableFunc(recorder.jobs, func(a, b *repair.Job) int {
			getPosition := func(job *repair.Job) int {
				return slices.IndexFunc(segments, func(written *repairtest.Segment) bool { return written.ID == job.Items[0].ID })
			}
			return cmp.Compare(getPosition(a), getPosition(b))
		})
		var items []repair.Item
		for _, job := range recorder.jobs {
			items = append(items, job.Items...)
		}
		require.Len(t, items, len(segments))
		for position, written := range segments {
			require.Equal(t, repair.Item{ID: written.ID, ShareLength: partLength, Length: partLength}, items[position])
		}
	})
}

func TestWrongEntryInASharedJobDoesNotBlockOtherPlacements(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		segments := f.writeInterleavedSegments(18, getServer(0, 2))
		f.entries[0].ShareLength += segment.BlockSize
		f.startScheduler(0)
		progress := f.waitForProgress(func(progress catalog.RepairProgress) bool { return progress.StallReason != "" })
		require.EqualValues(t, 1, progress.DegradedSegmentCount)
		require.NoError(t, f.CheckShares(f.Config.ListGroupServers(0), segments[1:]...))
	})
}

func TestNextRoundStartsBeforeThePreviousOneEnds(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 10, repairtest.Options{})
		var segments []*repairtest.Segment
		for range 2 * f.pageLength {
			segments = append(segments, f.writeSegment(dimension, smallLength))
		}
		f.beforeMove = func(ctx context.Context) { <-ctx.Done() }
		f.startMove(5, 1, 2, 3, 4)
		f.startScheduler(5)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.CheckShares(f.Config.ListGroupServers(5), segments...))
	})
}

// recordingScrubber collects the segments that it is asked to verify at once.
type recordingScrubber chan segment.ID

func (recordingScrubber) QueueUnverified(topology.PlacementID, uint64, uint64) {}

func (recordingScrubber) CheckEntries(context.Context, topology.PlacementID, []*catalog.IndexEntry) error {
	return nil
}

func (s recordingScrubber) VerifyEntries(_ context.Context, _ topology.PlacementID, entries []*catalog.IndexEntry) error {
	for _, entry := range entries {
		s <- entry.ID
	}
	return nil
}

func TestOnlyALargeLocalBatchIsVerifiedAtOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f, verified := newFixture(t, 5, repairtest.Options{}), make(recordingScrubber, 10)
		f.scrubber = verified
		small := f.writeSegment(dimension, partLength, getServer(0, 1))
		large := f.writeSegment(dimension, segment.KeyBlockSize+4<<20, getServer(0, 2))
		f.startScheduler(0)
		f.waitForShares(0, small, large)
		require.Len(t, verified, 1)
		require.Equal(t, large.ID, <-verified)
	})
}
