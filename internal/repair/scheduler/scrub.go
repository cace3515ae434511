package scheduler

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// Scrubber is the part of *scrub.CodewordChecker that a Scheduler uses.
type Scrubber interface {
	QueueUnverified(placement topology.PlacementID, firstSequence, lastSequence uint64)
	VerifyEntries(ctx context.Context, placement topology.PlacementID, entries []*catalog.IndexEntry) error
	CheckEntries(ctx context.Context, placement topology.PlacementID, entries []*catalog.IndexEntry) error
}

const (
	// minVerifiedBytes is the size of a local batch, per share index, from which it is worth a check of its own. Smaller ones wait
	// for the scrub, in which many share the messages and handshakes.
	minVerifiedBytes = 4 << 20
	// maxVerificationCount is the number of a task's batches that are verified at once. Further ones wait for the scrub too, so that
	// the slowest disk of another group does not delay a rebuild.
	maxVerificationCount = 2
)

// RunBatch runs the jobs of the Scrubber's batch under the operator's limits, and returns the first failure. A check counts as much as
// the rebuild of its ranges on one server. Its *repair.MismatchError names only the holders that two attempts with different dealers named.
func (s *Scheduler) RunBatch(ctx context.Context, batch *planner.Batch) error {
	if batch.Kind == planner.Replacement && batch.Targets[0].Group == s.group {
		s.withLock(func() { s.lastReplacementTime = time.Now() })
	}
	run := s.newBatchRun(ctx, batch, nil)
	s.startJobs(run)
	return run.waitForJobs()
}

// verifyBatch starts the check of a local batch's new shares, while their targets have them in the page cache.
func (s *Scheduler) verifyBatch(ctx context.Context, task *task, batch *planner.Batch, workers *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.options.Scrubber == nil || task.isMove() || !batch.IsLocal() || batch.GetByteCount() < minVerifiedBytes || task.verificationCount == maxVerificationCount {
		return
	}
	task.verificationCount++
	workers.Go(func() {
		defer s.withLock(func() { task.verificationCount-- })
		if err := s.options.Scrubber.VerifyEntries(ctx, batch.Placement, planner.ListEntries(batch.Segments)); err != nil {
			s.options.Logger.Debug("verify rebuilt shares", "placement", batch.Placement, "error", err)
		}
	})
}

// selectUnverified returns the entries of which this group holds an unverified share, according to their probe.
func (s *Scheduler) selectUnverified(entries []*catalog.IndexEntry, probe *survey.Result) (unverified []*catalog.IndexEntry) {
	own := s.options.Credentials.GetConfig().Shape.GetZoneShares(s.zone)
	for position, entry := range entries {
		if s.options.Scrubber != nil && !probe.Unverified[position].Intersect(own).IsEmpty() {
			unverified = append(unverified, entry)
		}
	}
	return unverified
}

// queueUnverified passes the group's unverified shares among entries to the scrubber. Those of a move are verified before it commits.
func (s *Scheduler) queueUnverified(task *task, entries []*catalog.IndexEntry, probe *survey.Result) {
	if unverified := s.selectUnverified(entries, probe); len(unverified) > 0 && !task.isMove() {
		s.options.Scrubber.QueueUnverified(task.Source.ID, unverified[0].Sequence, unverified[len(unverified)-1].Sequence)
	}
}

// verifyMovedShares verifies what it can of the group's unverified shares among entries. The catalog refuses to move a
// segment whose shares could be verified and are not.
func (s *Scheduler) verifyMovedShares(ctx context.Context, task *task, entries []*catalog.IndexEntry, probe *survey.Result) error {
	unverified := s.selectUnverified(entries, probe)
	if len(unverified) == 0 {
		return nil
	}
	return s.options.Scrubber.VerifyEntries(ctx, task.Source.ID, unverified)
}

// checkDoubtfulLosses has the Scrubber check the segments of a round in which a holder contradicted the others, and so report it.
func (s *Scheduler) checkDoubtfulLosses(ctx context.Context, r *round) {
	if !r.hasWrongHolder || s.options.Scrubber == nil {
		return
	}
	var entries []*catalog.IndexEntry
	for _, loss := range r.initial.losses {
		entries = append(entries, loss.IndexEntry)
	}
	if err := s.options.Scrubber.CheckEntries(ctx, r.task.Source.ID, entries); err != nil {
		s.options.Logger.Debug("check the holders of rebuilt shares", "placement", r.task.Source.ID, "error", err)
	}
}
