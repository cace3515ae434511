package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// GetSegmentPlacements returns the placement of each segment. It is 0 for a segment that is not
// registered, or whose bucket isVisible does not accept.
func (v *View) GetSegmentPlacements(ids []segment.ID, isVisible func(bucket string) bool) []topology.PlacementID {
	placements := make([]topology.PlacementID, len(ids))
	for index, id := range ids {
		if found := v.findSegment(id); found != nil && isVisible(found.Record.Descriptor.Bucket) {
			placements[index] = found.Record.Placement
		}
	}
	return placements
}

// ListPlacementSegments returns one page of the per-placement index.
func (v *View) ListPlacementSegments(request *catalog.IndexRequest) *catalog.IndexPage {
	page, limit := &catalog.IndexPage{Totals: v.GetPlacementTotals(request.Placement)}, clampLimit(request.Limit, catalog.MaxSegmentBatchSize)
	if page.Totals.SegmentCount == 0 || page.Totals.LastSequence <= request.AfterSequence {
		return page
	}
	for key, record := range scanAfter[indexRecord](v, tableIndex, uint64(request.Placement), request.AfterSequence) {
		if page.IsTruncated = len(page.Entries) == limit; page.IsTruncated {
			break
		}
		page.Entries = append(page.Entries, record.makeEntry(getLastNumber(key)))
	}
	return page
}

// GetPlacementTotals returns the counts of a placement's index.
func (v *View) GetPlacementTotals(placement topology.PlacementID) catalog.PlacementTotals {
	totals := catalog.PlacementTotals{SegmentCounts: map[int]int64{}}
	v.loadRecord(makeKey(tablePlacementTotals, uint64(placement)), &totals)
	return totals
}

func (v *View) findSegment(id segment.ID) *segmentRecord {
	record := new(segmentRecord)
	if !v.loadRecord(makeSegmentKey(id), record) {
		return nil
	}
	return record
}

func (v *View) requireSegment(id segment.ID) *segmentRecord {
	record := new(segmentRecord)
	v.requireRecord(makeSegmentKey(id), record)
	return record
}

// registerSegment adds a segment if its placement is writable and its acknowledgements satisfy the write rule.
func (t *transaction) registerSegment(written *catalog.WrittenSegment) error {
	record := &written.Record
	placement := t.cluster.Map.FindPlacement(record.Placement)
	if placement == nil || placement.Successor != 0 {
		return errcode.New(errcode.Stale, "placement %d was replaced during the write; write again", record.Placement)
	}
	holders, possibleHolders := t.checkAcknowledgements(placement, written.Acknowledgements)
	if dimension := record.Descriptor.Dimension; !t.config.SatisfiesWriteRule(holders, dimension) {
		if t.config.SatisfiesWriteRule(possibleHolders, dimension) {
			return t.deferRequest(errcode.Unavailable, "%d of the acknowledging disks are not registered yet", possibleHolders.Count()-holders.Count())
		}
		return errcode.New(errcode.Stale, "%d acknowledgements from current disks do not satisfy the write rule at dimension %d; write again", holders.Count(), dimension)
	}
	registered := &segmentRecord{Record: *record, ShareLength: t.request.ShareLength}
	t.insertSegment(record.Descriptor.ComputeID(), registered, t.config.CountShares()-holders.Count())
	if written.HasResentShares {
		holders = mrlrc.ShareSet{}
	}
	t.exposeNewSegment(placement, registered, holders, written.StartMapVersion)
	t.exposeAcknowledgedShares(registered, t.listRetiredHolders(placement, written.Acknowledgements))
	return nil
}

// checkAcknowledgements returns the share indexes that a registered disk acknowledged. possibleHolders
// adds those of disks that the catalog has never seen, which their groups are about to report.
func (t *transaction) checkAcknowledgements(placement *topology.Placement, acknowledgements []topology.DiskID) (holders, possibleHolders mrlrc.ShareSet) {
	for index, disk := range acknowledgements {
		switch server := placement.GetServer(t.config, index); {
		case disk == 0 || t.mayBeRevoked(server):
		case disk == t.cluster.Map.GetServer(server).Disk:
			holders.Add(index)
			possibleHolders.Add(index)
		case !t.loadRecord(makeKey(tableRetiredDisk, uint64(disk)), new(bool)):
			possibleHolders.Add(index)
		}
	}
	return holders, possibleHolders
}

// insertSegment stores record, with a new entry in its placement's index.
func (t *transaction) insertSegment(id segment.ID, record *segmentRecord, missingCount int) {
	record.Sequence = t.allocateSequence()
	t.storeRecord(makeSegmentKey(id), record)
	t.storeRecord(makeIndexKey(record.Record.Placement, record.Sequence),
		&indexRecord{Descriptor: record.Record.Descriptor, ShareLength: record.ShareLength, MissingCount: missingCount})
	t.countSegment(record, +1)
}

func (t *transaction) removeIndexEntry(record *segmentRecord) {
	t.deleteRecord(makeIndexKey(record.Record.Placement, record.Sequence))
	if t.cluster.WasRestored {
		t.setUnconfirmed(record, false)
	}
	t.countSegment(record, -1)
}

func (t *transaction) countSegment(record *segmentRecord, sign int64) {
	totals := t.GetPlacementTotals(record.Record.Placement)
	totals.SegmentCount += sign
	totals.ShareBytes += sign * record.ShareLength
	totals.LastSequence = max(totals.LastSequence, record.Sequence)
	dimension := record.Record.Descriptor.Dimension
	if totals.SegmentCounts[dimension] += sign; totals.SegmentCounts[dimension] == 0 {
		delete(totals.SegmentCounts, dimension)
	}
	t.storePlacementTotals(record.Record.Placement, &totals)
}

func (t *transaction) storePlacementTotals(placement topology.PlacementID, totals *catalog.PlacementTotals) {
	t.storeRecord(makeKey(tablePlacementTotals, uint64(placement)), totals)
}

func (t *transaction) moveSegments(request *catalog.MoveRequest) error {
	from, to := t.cluster.Map.FindPlacement(request.From), t.cluster.Map.FindPlacement(request.To)
	if from == nil || to == nil || from.Successor != to.ID {
		return errcode.New(errcode.Stale, "placement %d is not the successor of placement %d", request.To, request.From)
	}
	if server := t.request.Server; !to.HasGroup(server.Group) {
		return errcode.New(errcode.Permission, "server %s is not in placement %d", server, to.ID)
	}
	holders, _ := t.checkAcknowledgements(to, request.Acknowledgements)
	survivingRank, retiredHolders := t.config.GetSurvivingRank(holders), t.listRetiredHolders(to, request.Acknowledgements)
	response := new(catalog.MoveResponse)
	t.exposeBeforeConfirmation(from.ID)
	for _, id := range request.Segments {
		switch record := t.findSegment(id); {
		case record == nil || record.Record.Placement != from.ID:
			response.AbsentCount++
		case survivingRank < record.Record.Descriptor.Dimension &&
			!t.cluster.Map.IsRebuiltAt(t.config, from, to, holders, record.Record.Descriptor.Dimension):
			response.Refused = append(response.Refused, id)
		default:
			t.switchPlacement(id, record, from, to, t.config.CountShares()-holders.Count())
			t.exposeAcknowledgedShares(record, retiredHolders)
			response.MovedCount++
		}
	}
	t.result.Move = response
	t.removeIfEmptied(from.ID)
	return nil
}

func (t *transaction) switchPlacement(id segment.ID, record *segmentRecord, from, to *topology.Placement, missingCount int) {
	oldSequence := record.Sequence
	t.removeIndexEntry(record)
	record.Record.Placement = to.ID
	t.insertSegment(id, record, missingCount)
	leftGroups := slices.DeleteFunc(t.appendFormerTargets(slices.Clone(from.Groups), from.ID), to.HasGroup)
	for _, group := range leftGroups {
		t.appendStatement(group, catalog.Statement{ID: id, State: catalog.ShareMovedAway, Placement: to.ID})
	}
	t.moveExposure(from.ID, oldSequence, record, leftGroups)
}
