package state

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// maxSupersededScanLength limits the tasks and parts that ListSupersededSegments reads.
const maxSupersededScanLength = 1 << 17

// ListSupersededSegments returns the segments whose death retireSegments has scheduled.
func (v *View) ListSupersededSegments() *catalog.SupersededSegments {
	result := &catalog.SupersededSegments{RemainingCounts: map[topology.PlacementID]map[int]int64{}}
	for _, placement := range v.getCluster().Map.Placements {
		result.RemainingCounts[placement.ID] = v.GetPlacementTotals(placement.ID).SegmentCounts
	}
	// A purge schedules a second task for a segment that is already superseded.
	isListed, scanLength := map[segment.ID]bool{}, 0
	// addSegment reports whether the scan may continue.
	addSegment := func(id segment.ID) bool {
		if found := v.findSegment(id); found != nil && !isListed[id] && result.RemainingCounts[found.Record.Placement] != nil {
			isListed[id], result.Tags = true, append(result.Tags, catalog.GetTag(id))
			result.RemainingCounts[found.Record.Placement][found.Record.Descriptor.Dimension]--
		}
		scanLength++
		result.IsTruncated = scanLength == maxSupersededScanLength
		return !result.IsTruncated
	}
	start := makeKey(tableQueue)
	if cursor := v.getCounters().QueueCursor; cursor != nil {
		start = cursor
	}
	for _, scheduled := range scanRecords[task](v, start, makePrefixEnd(makeKey(tableQueue))) {
		if !addSegment(scheduled.Segment) {
			break
		}
		if scheduled.Upload != nil || scheduled.PartList == 0 {
			continue
		}
		for _, part := range scanAfter[partRecord](v, tablePart, scheduled.PartList, 0) {
			if !addSegment(part.ID) {
				return result
			}
		}
	}
	return result
}
