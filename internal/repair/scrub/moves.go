package scrub

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/topology"
)

// CompareShares returns the keys of lengths, which have moved to placement, whose shares are equal up to those lengths on this server and on successor.
// It records a finding for each that differs. The evidence is a check of these two servers alone, which this server
// coordinates and decides. So a third server can fail it, as a dealer, but cannot make it pass.
func (c *CodewordChecker) CompareShares(ctx context.Context, placement topology.PlacementID, successor topology.ServerID, lengths map[segment.ID]int64) []segment.ID {
	contents := c.progressStore.getContents()
	var entries []*catalog.IndexEntry
	positions := map[segment.ID]uint64{}
	for id, shareLength := range lengths {
		position, hasFinding := contents.findFinding(id)
		if info, isStored := c.options.Store.Stat(id); isStored && (!hasFinding || !contents.Findings[position].IsOfMovedShare) {
			entries = append(entries, &catalog.IndexEntry{ID: id, Descriptor: info.Descriptor, ShareLength: shareLength})
			positions[id] = info.Generation
		}
	}
	slices.SortFunc(entries, func(a, b *catalog.IndexEntry) int { return cmp.Compare(positions[a.ID], positions[b.ID]) })
	if c.isPaused() || c.addDecisions(ctx, entries) != nil {
		return nil
	}
	run := c.newCheckRun(placement, nil)
	// Rows of another generation cannot be compared. Only a quorum's acknowledgements then let the source erase.
	entries = slices.DeleteFunc(entries, func(entry *catalog.IndexEntry) bool {
		share := generation.NewStore(c.options.Store).Stat(entry.ID, entry.Decision)
		if entry.Decision.Number != 0 && share.Length == 0 {
			run.passed = append(run.passed, entry.ID)
			return true
		}
		return false
	})
	run.comparedServers = []topology.ServerID{c.self, successor}
	if err := run.checkEntries(ctx, entries); err != nil {
		c.options.Logger.Debug("compare moved shares", "placement", placement, "successor", successor, "error", err)
	}
	return run.passed
}

// listComparisonBatches returns one batch of comparedServers for each dimension.
func (r *checkRun) listComparisonBatches(entries []*catalog.IndexEntry) (batches []*batch) {
	for _, dimension := range r.config.ListDimensions() {
		b := &batch{holders: r.comparedServers}
		b.code, _ = r.config.GetCode(dimension) // It accepts each of ListDimensions.
		for _, entry := range entries {
			if entry.Descriptor.Dimension == dimension {
				// Without a verified key block of the decided generation, only a quorum's acknowledgements let the source erase.
				part := planner.Segment{IndexEntry: entry}
				if share := generation.NewStore(r.options.Store).Stat(entry.ID, entry.Decision); share.LacksKey || share.VerifiedLength == 0 {
					part.Offset = segment.KeyBlockSize
				}
				b.entries, b.unverifiedParts = append(b.entries, entry), append(b.unverifiedParts, part)
			}
		}
		if len(b.entries) > 0 {
			batches = append(batches, b)
		}
	}
	return batches
}

// addDecisions completes entries that do not come from the catalog's index.
func (c *CodewordChecker) addDecisions(ctx context.Context, entries []*catalog.IndexEntry) error {
	if !c.options.Catalog.GetCachedMap().MayHaveGenerations() {
		return nil
	}
	ids := make([]segment.ID, len(entries))
	for position, entry := range entries {
		ids[position] = entry.ID
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	statements, err := c.options.Catalog.GetDecisions(ctx, ids)
	for position := range statements {
		entries[position].Decision = statements[position].Decision
	}
	return err
}
