package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

func newJob(plan repair.Plan, segments []*writtenSegment) *repair.Job {
	return newJobFromOffset(plan, segments, 0)
}

// runDataJob rebuilds the data blocks of the batch alone, which needs no connections between helpers.
func (c *campaign) runDataJob(plan repair.Plan) {
	plan.Relays = nil
	c.completeJob(plan, segment.KeyBlockSize, c.analyseRecording)
	c.analyseRecording()
}

func newJobFromOffset(plan repair.Plan, segments []*writtenSegment, offset int64) *repair.Job {
	var items []repair.Item
	var descriptors []segment.Descriptor
	for _, s := range segments {
		length := int64(len(s.shares[0]))
		items = append(items, repair.Item{ID: s.id, ShareLength: length, Offset: offset, Length: length - offset})
		descriptors = append(descriptors, s.descriptor)
	}
	return repair.NewJob(plan, items, descriptors)
}

func (c *campaign) runJob(ctx context.Context, job *repair.Job) error {
	return repair.Coordinator{Client: c.getNode(slices.Concat(job.Plan.Targets, job.Plan.Helpers)[0]).Client}.RunJob(ctx, job)
}

// completeJob rebuilds the batch's shares from offset on. On a busy machine a connection or a prepared job can time out, so it
// retries as the scheduler does, and calls handleFailure after each failed attempt.
func (c *campaign) completeJob(plan repair.Plan, offset int64, handleFailure func()) {
	for attemptCount := 1; ; attemptCount++ {
		err := c.runJob(c.Context(), newJobFromOffset(plan, c.batch, offset))
		hasExpired := errors.Is(err, errcode.ErrNotFound) && strings.Contains(err.Error(), "is not prepared, or has ended")
		if !errors.Is(err, errcode.ErrUnavailable) && !hasExpired || attemptCount == maxAttemptCount {
			require.NoError(c, err)
			return
		}
		c.Logf("attempt %d failed: %v", attemptCount, err)
		handleFailure()
		time.Sleep(time.Second)
	}
}

func (c *campaign) deleteShares(servers []topology.ServerID) {
	var ids []segment.ID
	for _, s := range c.batch {
		ids = append(ids, s.id)
	}
	for _, server := range servers {
		require.NoError(c, c.getNode(server).Store.Delete(ids...))
	}
}

// deleteMovedShares undoes a move of which the catalog knows nothing. Its shares would split the scheduler's batches.
func (c *campaign) deleteMovedShares(plan repair.Plan) {
	if !slices.Contains(c.listHolders(c.batch[0]), plan.Targets[0]) {
		c.deleteShares(plan.Targets)
	}
}

// runRepair deletes the shares of the plan's targets, rebuilds them, and checks the result.
func (c *campaign) runRepair(plan repair.Plan) {
	c.deleteShares(plan.Targets)
	c.completeJob(plan, 0, c.analyseRecording)
	c.requireShares(c.batch, plan.Targets)
	c.deleteMovedShares(plan)
	c.analyseRecording()
}

// runAbortedAttempt cancels a job after a random number of its messages with symbols, most often in its last steps.
func (c *campaign) runAbortedAttempt(plan repair.Plan) {
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	keyMessageCount := len(plan.Helpers)*(len(plan.Helpers)-1)/2 + len(plan.Helpers)*len(plan.Targets)
	keyMessageCount += len(slices.DeleteFunc(slices.Clone(plan.Relays), func(s topology.ServerID) bool { return slices.Contains(plan.ListMembers(), s) }))
	padMessageCount := keyMessageCount + len(plan.Dealers)*(len(plan.Helpers)+len(plan.Targets)-1)
	count := padMessageCount + c.random.IntN((len(plan.Helpers)-1)*countLanes(&plan)+1)
	if c.random.IntN(3) == 0 {
		count = 1 + c.random.IntN(padMessageCount)
	}
	c.callAfterSymbols(count, cancel)
	if c.runJob(ctx, newJob(plan, c.batch)) != nil {
		c.mutex.Lock()
		c.counts["jobs that were aborted"]++
		c.mutex.Unlock()
	}
	c.waitUntilIdle()
	c.deleteMovedShares(plan)
	c.analyseRecording()
}

// runRepairs completes count repairs of the batch, precedes every third by an aborted attempt, and follows every fifth by a scrub.
// The adversaries take turns as the author of the plans.
func (c *campaign) runRepairs(count int) {
	for i := range count {
		author := c.views[i/len(repairShapes)%len(c.views)].adversary
		shape := repairShapes[i%len(repairShapes)]
		if i%3 == 0 {
			c.runAbortedAttempt(c.drawPlan(shape, author))
		}
		c.runRepair(c.drawPlan(shape, author))
		if i%len(repairShapes) == 1 {
			c.runScrub(c.drawScrubPlan(author))
		}
		if (i+1)%100 == 0 {
			c.Logf("%d of %d repairs", i+1, count)
		}
	}
}
