package scheduler

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// Scrubber is the part of *scrub.Scrubber that a Scheduler uses.
type Scrubber interface {
	QueueUnverified(placement topology.PlacementID, firstSequence, lastSequence uint64)
	VerifyEntries(ctx context.Context, placement *topology.Placement, entries []*catalog.IndexEntry) error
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
	source := task.source
	source.Successor = task.destination.ID
	return s.options.Scrubber.VerifyEntries(ctx, &source, unverified)
}
