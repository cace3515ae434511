package scheduler

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/segment"
)

// moveSegments switches the segments whose shares this group now holds to the task's destination, and returns the
// losses that remain. With acceptsMissingShares it also switches those that some member still lacks, if the write rule holds.
func (s *Scheduler) moveSegments(ctx context.Context, task *task, losses []loss, acceptsMissingShares bool) ([]loss, error) {
	var entries []*catalog.IndexEntry
	for _, loss := range losses {
		if loss.targets.IsEmpty() || acceptsMissingShares {
			entries = append(entries, loss.entry)
		}
	}
	if len(entries) == 0 {
		return losses, nil
	}
	// Only answers to a probe that names the destination count, because that probe fences earlier deletion statements.
	result := s.probeEntries(ctx, append(s.listLiveMembers(), s.listLiveOthers(&task.destination)...), task.destination.ID, entries)
	config := s.options.Credentials.GetConfig()
	segmentsByHolders := map[mrlrc.ShareSet][]segment.ID{}
	var failure error
	for position, entry := range entries {
		if holders := result.Holders[position]; config.SatisfiesWriteRule(holders, entry.Descriptor.Dimension) {
			segmentsByHolders[holders] = append(segmentsByHolders[holders], entry.ID)
		} else {
			failure = fmt.Errorf("placement %d holds %d shares of segment %s, too few for the write rule", task.destination.ID, holders.Count(), entry.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	isMoved := map[segment.ID]bool{}
	for holders, segments := range segmentsByHolders {
		response, err := s.options.Catalog.MoveSegments(ctx, catalog.MoveRequest{
			From: task.source.ID, To: task.destination.ID, Acknowledgements: result.ListAcknowledgements(holders), Segments: segments,
		})
		if err != nil {
			failure = err
			break
		}
		for _, id := range segments {
			isMoved[id] = true
		}
		for _, id := range response.Refused {
			isMoved[id], failure = false, fmt.Errorf("the catalog refused to move segment %s to placement %d", id, task.destination.ID)
		}
	}
	return slices.DeleteFunc(losses, func(loss loss) bool { return isMoved[loss.entry.ID] }), failure
}
