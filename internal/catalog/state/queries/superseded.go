package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// maxSupersededScanLength limits the tasks and parts that ListSupersededSegments reads.
	maxSupersededScanLength = 1 << 17
	// maxSupersededReadCount also counts their references.
	maxSupersededReadCount = 4 * maxSupersededScanLength
)

// ListSupersededSegments returns the segments whose death retireSegments has scheduled.
func (v *View) ListSupersededSegments() *catalog.SupersededSegments {
	result := &catalog.SupersededSegments{RemainingCounts: map[topology.PlacementID]map[int]int64{}}
	for _, placement := range v.GetCluster().Map.Placements {
		result.RemainingCounts[placement.ID] = v.GetPlacementTotals(placement.ID).SegmentCounts
	}
	// A purge schedules a second task for a segment that is already superseded.
	isListed, scanLength := map[segment.ID]bool{}, 0
	// addSegment reports whether the scan may continue.
	addSegment := func(id segment.ID) bool {
		if found := v.FindSegment(id); found != nil && !isListed[id] && result.RemainingCounts[found.Record.Placement] != nil {
			isListed[id], result.Tags = true, append(result.Tags, catalog.GetTag(id))
			result.RemainingCounts[found.Record.Placement][found.Record.Descriptor.Dimension]--
		}
		scanLength++
		result.IsTruncated = scanLength == maxSupersededScanLength
		return !result.IsTruncated
	}
	// The copies of a file have the same references.
	v.cacheReferences()
	defer v.dropReferenceCache()
	readLimit := v.Work.ReadCount + maxSupersededReadCount
	start := schema.MakeKey(schema.TableQueue)
	if cursor := v.GetCounters().QueueCursor; cursor != nil {
		start = cursor
	}
	for _, scheduled := range ScanRecords[schema.Task](v, start, schema.MakePrefixEnd(schema.MakeKey(schema.TableQueue))) {
		if v.Work.ReadCount > readLimit {
			result.IsTruncated = true
			break
		}
		lastSource := v.FindLastSource(scheduled.Segment, scheduled.PartList)
		isShared := HasOtherUser(v.ListReferences(lastSource), scheduled.Segment)
		if isShared && lastSource == scheduled.Segment {
			continue
		}
		if !addSegment(scheduled.Segment) {
			break
		}
		if scheduled.Upload != nil || isShared {
			continue
		}
		for id := range v.ScanListedSegments(scheduled.PartList) {
			if !addSegment(id) {
				return result
			}
		}
	}
	return result
}
