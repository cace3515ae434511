package scrub

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// maxInconsistentCount limits the inconsistent segments that are remembered for one placement.
	maxInconsistentCount = 4096
)

// pendingSpan covers the segments of a placement that have unverified shares in this group, or are inconsistent.
type pendingSpan struct {
	firstSequence, lastSequence uint64
	dueAt                       time.Time
}

// QueueUnverified tells the scrubber that this group holds unverified shares of segments in the index of placement, with
// sequences from firstSequence to lastSequence.
func (s *Scrubber) QueueUnverified(placement topology.PlacementID, firstSequence, lastSequence uint64) {
	s.queueSpan(placement, pendingSpan{firstSequence, lastSequence, time.Now().Add(s.getDelay(verificationDelay))})
}

func (s *Scrubber) queueSpan(placement topology.PlacementID, added pendingSpan) {
	s.updateState(placement, func(state *placementState) {
		if queued := state.pending; queued != nil {
			added.firstSequence, added.lastSequence = min(added.firstSequence, queued.firstSequence), max(added.lastSequence, queued.lastSequence)
			added.dueAt = slices.MinFunc([]time.Time{added.dueAt, queued.dueAt}, time.Time.Compare)
		}
		state.pending = &added
	})
}

// checkPendingSpan checks the placement's pending span if it is due, queues what remains, and reports whether it was due.
func (s *Scrubber) checkPendingSpan(ctx context.Context, placement *topology.Placement) bool {
	var span *pendingSpan
	var inconsistent map[uint64]bool
	s.updateState(placement.ID, func(state *placementState) {
		if state.pending != nil && !time.Now().Before(state.pending.dueAt) {
			span, state.pending, inconsistent = state.pending, nil, maps.Clone(state.inconsistent)
		}
	})
	if span == nil {
		return false
	}
	for cursor := span.firstSequence - 1; cursor < span.lastSequence; {
		entries, err := s.listEntries(ctx, placement.ID, cursor, span.lastSequence)
		if err != nil {
			s.QueueUnverified(placement.ID, cursor+1, span.lastSequence)
			return true
		}
		if len(entries) == 0 {
			break
		}
		cursor = entries[len(entries)-1].Sequence
		s.checkPendingEntries(ctx, placement, entries, inconsistent)
	}
	s.updateState(placement.ID, func(state *placementState) {
		// The segments that remain in inconsistent have been deleted or moved.
		maps.DeleteFunc(state.inconsistent, func(sequence uint64, _ bool) bool { return inconsistent[sequence] })
	})
	return true
}

// checkPendingEntries checks the entries that have unverified shares in this group, and those in inconsistent, from which it
// removes them.
func (s *Scrubber) checkPendingEntries(ctx context.Context, placement *topology.Placement, entries []*catalog.IndexEntry,
	inconsistent map[uint64]bool) {
	var repeated []*catalog.IndexEntry
	for _, entry := range entries {
		if inconsistent[entry.Sequence] {
			repeated = append(repeated, entry)
			delete(inconsistent, entry.Sequence)
		}
	}
	err := s.checkEntries(ctx, placement, repeated, checkAll)
	unverified := s.selectUnverified(ctx, entries)
	err = cmp.Or(err, s.checkEntries(ctx, placement, unverified, checkVerifiable))
	if err != nil {
		s.options.Logger.Debug("verify shares", "placement", placement.ID, "error", err)
		s.QueueUnverified(placement.ID, entries[0].Sequence, entries[len(entries)-1].Sequence)
	} else if remaining := s.selectUnverified(ctx, unverified); len(remaining) > 0 {
		s.queueLater(placement.ID, remaining)
	}
}

// queueLater queues entries whose check can succeed only after servers return or an operator acts.
func (s *Scrubber) queueLater(placement topology.PlacementID, entries []*catalog.IndexEntry) {
	s.queueSpan(placement, pendingSpan{entries[0].Sequence, entries[len(entries)-1].Sequence, time.Now().Add(s.getDelay(idleDelay))})
}

// selectUnverified returns the entries of which a member of this group holds an unverified share.
func (s *Scrubber) selectUnverified(ctx context.Context, entries []*catalog.IndexEntry) (selected []*catalog.IndexEntry) {
	for _, held := range s.probeGroups(ctx, []topology.GroupID{s.group}, newHoldings(entries)) {
		if len(held.unverified) > 0 {
			selected = append(selected, held.entry)
		}
	}
	return selected
}

// recordResult notes whether the shares of entries form a codeword now.
func (s *Scrubber) recordResult(placement topology.PlacementID, entries []*catalog.IndexEntry, isConsistent bool) {
	s.updateState(placement, func(state *placementState) {
		for _, entry := range entries {
			if delete(state.inconsistent, entry.Sequence); !isConsistent && len(state.inconsistent) < maxInconsistentCount {
				state.inconsistent[entry.Sequence] = true
			}
		}
	})
	if !isConsistent {
		s.queueLater(placement, entries)
	}
}
