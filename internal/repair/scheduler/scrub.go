package scheduler

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// Scrubber is the part of *scrub.CodewordChecker that a Scheduler uses.
type Scrubber interface {
	QueueUnverified(placement topology.PlacementID, firstSequence, lastSequence uint64)
	VerifyEntries(ctx context.Context, placement topology.PlacementID, entries []*catalog.IndexEntry) error
	CheckEntries(ctx context.Context, placement topology.PlacementID, entries []*catalog.IndexEntry) error
}

// RunScrubJob runs a job of the Scrubber under the operator's limits, and cancels it if a participant goes down.
// A check counts as much as the rebuild of its ranges on one server.
func (s *Scheduler) RunScrubJob(ctx context.Context, job *repair.Job) error {
	byteCount := (job.Plan.KeyBytes + job.Plan.DataBytes) * max(1, len(job.Plan.Targets))
	if err := s.waitForLimits(ctx, int64(byteCount)); err != nil {
		return err
	}
	return s.runAttempt(ctx, job)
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
		s.options.Scrubber.QueueUnverified(task.source.ID, unverified[0].Sequence, unverified[len(unverified)-1].Sequence)
	}
}

// verifyMovedShares verifies what it can of the group's unverified shares among entries. The catalog refuses to move a
// segment whose shares could be verified and are not.
func (s *Scheduler) verifyMovedShares(ctx context.Context, task *task, entries []*catalog.IndexEntry, probe *survey.Result) error {
	unverified := s.selectUnverified(entries, probe)
	if len(unverified) == 0 {
		return nil
	}
	return s.options.Scrubber.VerifyEntries(ctx, task.source.ID, unverified)
}

// checkDoubtfulLosses has the Scrubber check the segments of a round in which a holder contradicted the others, and so report it.
func (s *Scheduler) checkDoubtfulLosses(ctx context.Context, task *task, losses []loss) {
	s.mutex.Lock()
	hasWrongHolder := task.hasWrongHolder
	task.hasWrongHolder = false
	s.mutex.Unlock()
	if !hasWrongHolder || s.options.Scrubber == nil {
		return
	}
	var entries []*catalog.IndexEntry
	for _, loss := range losses {
		entries = append(entries, loss.entry)
	}
	if err := s.options.Scrubber.CheckEntries(ctx, task.source.ID, entries); err != nil {
		s.options.Logger.Debug("check the holders of rebuilt shares", "placement", task.source.ID, "error", err)
	}
}
