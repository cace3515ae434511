package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

// moveChunkLength is the number of segments in one catalog entry. Client commits wait behind the entry while it is applied.
const moveChunkLength = 48

// moveSegments switches the segments whose shares this group now holds to the task's destination, and returns the
// losses that remain. With acceptsMissingShares it also switches those that some member still lacks, if the write rule holds.
func (s *Scheduler) moveSegments(ctx context.Context, task *task, losses []loss, acceptsMissingShares bool) ([]loss, error) {
	var entries []*catalog.IndexEntry
	for _, loss := range losses {
		if loss.Targets.Union(loss.appending).IsEmpty() || acceptsMissingShares {
			entries = append(entries, loss.IndexEntry)
		}
	}
	if len(entries) == 0 {
		return losses, nil
	}
	// Only answers to a probe that names the destination count, because that probe fences earlier deletion statements.
	otherGroups, _ := planner.ListOtherGroups(&task.Destination, nil, s.group)
	result := s.probeEntries(ctx, append(s.listLiveMembers(), s.listLiveServers(otherGroups)...), task.Destination.ID, entries)
	config := s.options.Credentials.GetConfig()
	segmentsByHolders := map[mrlrc.ShareSet][]segment.ID{}
	failure := s.verifyMovedShares(ctx, task, entries, result)
	for position, entry := range entries {
		holders, dimension := result.Holders[position], entry.Descriptor.Dimension
		if config.SatisfiesWriteRule(holders, dimension) ||
			s.options.Catalog.GetCachedMap().IsRebuiltAt(config, &task.Source, &task.Destination, holders, dimension) {
			segmentsByHolders[holders] = append(segmentsByHolders[holders], entry.ID)
		} else {
			failure = fmt.Errorf("placement %d holds %d shares of segment %s, too few for the write rule", task.Destination.ID, holders.Count(), entry.ID)
		}
	}
	isMoved := map[segment.ID]bool{}
	for holders, segments := range segmentsByHolders {
		failure = cmp.Or(s.commitMoves(ctx, task, result.ListAcknowledgements(holders), segments, isMoved), failure)
	}
	return slices.DeleteFunc(losses, func(loss loss) bool { return isMoved[loss.ID] }), failure
}

// commitMoves sets isMoved for each of segments that the catalog switches, or no longer has at the task's source.
func (s *Scheduler) commitMoves(ctx context.Context, task *task, acknowledgements []topology.DiskID, segments []segment.ID, isMoved map[segment.ID]bool) error {
	var failure error
	for chunk := range slices.Chunk(segments, moveChunkLength) {
		requestContext, cancel := context.WithTimeout(ctx, catalogTimeout)
		response, err := s.options.Catalog.MoveSegments(requestContext, catalog.MoveRequest{
			From: task.Source.ID, To: task.Destination.ID, Acknowledgements: acknowledgements, Segments: chunk,
		})
		cancel()
		if err != nil {
			return err
		}
		for _, id := range chunk {
			if isMoved[id] = !slices.Contains(response.Refused, id); !isMoved[id] {
				failure = fmt.Errorf("the catalog refused to move segment %s to placement %d", id, task.Destination.ID)
			}
		}
	}
	return failure
}
