package scheduler_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// The map, which the group cannot refresh, still shows the other groups as up.
func TestGroupRepairsSingleLossWhenNoOtherGroupAnswers(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		recorder := &jobRecorder{server: getServer(0, 1)}
		f := newFixture(t, 20, repairtest.Options{Tap: recorder.observeEvent})
		written := f.writeSegment(dimension, 3*partLength-2*segment.KeyBlockSize, getServer(0, 1))
		isOutside := func(server topology.ServerID) bool { return server.Group != 0 }
		for server, node := range f.Nodes {
			if isOutside(server) {
				node.Server.Close()
			}
		}
		f.startScheduler(0)
		f.waitForShares(0, written)
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		hasOutsideDealer := func(job *repair.Job) bool { return slices.ContainsFunc(job.Plan.Dealers, isOutside) }
		require.True(t, hasOutsideDealer(recorder.jobs[0]))
		require.False(t, hasOutsideDealer(recorder.jobs[len(recorder.jobs)-1]))
		require.LessOrEqual(t, len(recorder.jobs), 3)
	})
}
