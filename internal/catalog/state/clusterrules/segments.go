package clusterrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// RegisterSegment adds a segment if its placement is writable and its acknowledgements satisfy the write rule.
func (t *Rules) RegisterSegment(written *catalog.WrittenSegment) error {
	return t.StoreWrittenSegment(written, t.Request.ShareLength)
}

// StoreWrittenSegment is RegisterSegment for shares of shareLength bytes. If the segment is a registered extent, it replaces the
// shorter record and gives it a new sequence, so that coordinators see it again.
func (t *Rules) StoreWrittenSegment(written *catalog.WrittenSegment, shareLength int64) error {
	record, id := &written.Record, written.Record.Descriptor.ComputeID()
	var shorter *schema.SegmentRecord
	if record.Descriptor.IsExtent {
		shorter = t.FindSegment(id)
	}
	// The acknowledgements do not say which servers have the decided generation.
	if shorter != nil && t.GetGenerationRecord(&t.Cluster.Map, shorter).Decision.Number != 0 {
		return errcode.New(errcode.Stale, "the extent was closed and renewed during the write; write again")
	}
	placement, holders, err := t.CheckWrittenSegment(written, shorter)
	if err != nil {
		return err
	}
	registered := &schema.SegmentRecord{Record: *record, ShareLength: shareLength}
	var generation schema.GenerationRecord
	if shorter != nil {
		// The acknowledgements cover all rows, so they also confirm a restored extent.
		t.exposeBeforeConfirmation(placement.ID)
		generation = t.removeIndexEntry(shorter)
	}
	t.insertSegment(id, registered, t.Config.CountShares()-holders.Count(), generation)
	if shorter != nil {
		t.moveExposure(placement.ID, shorter.Sequence, registered, nil)
	} else {
		t.storeWrittenName(id, written)
	}
	if written.HasResentShares {
		holders = mrlrc.ShareSet{}
	}
	t.exposeNewSegment(placement, registered, holders, written.StartMapVersion)
	t.exposeAcknowledgedShares(registered, t.listRetiredHolders(placement, written.Acknowledgements))
	return nil
}

// CheckWrittenSegment returns the refusal of StoreWrittenSegment, and stores nothing. shorter is the record of a registered extent, or nil.
func (t *Rules) CheckWrittenSegment(written *catalog.WrittenSegment, shorter *schema.SegmentRecord) (placement *topology.Placement, holders mrlrc.ShareSet, err error) {
	record := &written.Record
	placement = t.Cluster.Map.FindPlacement(record.Placement)
	if placement == nil || placement.Successor != 0 || shorter != nil && shorter.Record.Placement != placement.ID {
		return nil, holders, errcode.New(errcode.Stale, "placement %d was replaced during the write; write again", record.Placement)
	}
	holders, possibleHolders := t.checkAcknowledgements(placement, written.Acknowledgements)
	if dimension := record.Descriptor.Dimension; !t.Config.SatisfiesWriteRule(holders, dimension) {
		if t.Config.SatisfiesWriteRule(possibleHolders, dimension) {
			return nil, holders, t.DeferRequest(errcode.Unavailable, "%d of the acknowledging disks are not registered yet", possibleHolders.Count()-holders.Count())
		}
		return nil, holders, errcode.New(errcode.Stale, "%d acknowledgements from current disks do not satisfy the write rule at dimension %d; write again", holders.Count(), dimension)
	}
	return placement, holders, nil
}

// checkAcknowledgements returns the share indexes that a registered disk acknowledged. possibleHolders
// adds those of disks that the catalog has never seen, which their groups are about to report.
func (t *Rules) checkAcknowledgements(placement *topology.Placement, acknowledgements []topology.DiskID) (holders, possibleHolders mrlrc.ShareSet) {
	for index, disk := range acknowledgements {
		switch server := placement.GetServer(t.Config, index); {
		case disk == 0 || t.mayBeRevoked(server) || t.isSpareDown(server):
		case disk == t.Cluster.Map.GetServer(server).Disk:
			holders.Add(index)
			possibleHolders.Add(index)
		case !t.LoadRecord(schema.MakeKey(schema.TableRetiredDisk, uint64(disk)), new(bool)):
			possibleHolders.Add(index)
		}
	}
	return holders, possibleHolders
}

// insertSegment stores record, with a new entry in its placement's index.
func (t *Rules) insertSegment(id segment.ID, record *schema.SegmentRecord, missingCount int, generation schema.GenerationRecord) {
	record.Sequence = t.AllocateSequence()
	t.StoreRecord(schema.MakeSegmentKey(id), record)
	t.StoreRecord(schema.MakeIndexKey(record.Record.Placement, record.Sequence),
		&schema.IndexRecord{Descriptor: record.Record.Descriptor, ShareLength: record.ShareLength, MissingCount: missingCount})
	t.countSegment(record, +1)
	t.storeGenerationRecord(record, generation)
}

// removeIndexEntry returns what the segment's next entry must carry.
func (t *Rules) removeIndexEntry(record *schema.SegmentRecord) schema.GenerationRecord {
	t.DeleteRecord(schema.MakeIndexKey(record.Record.Placement, record.Sequence))
	if t.Cluster.WasRestored {
		t.setUnconfirmed(record, false)
	}
	t.countSegment(record, -1)
	return t.takeGenerationRecord(record)
}

func (t *Rules) countSegment(record *schema.SegmentRecord, sign int64) {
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

func (t *Rules) storePlacementTotals(placement topology.PlacementID, totals *catalog.PlacementTotals) {
	t.StoreRecord(schema.MakeKey(schema.TablePlacementTotals, uint64(placement)), totals)
}

func (t *Rules) MoveSegments(request *catalog.MoveRequest) error {
	from, to := t.Cluster.Map.FindPlacement(request.From), t.Cluster.Map.FindPlacement(request.To)
	if from == nil || to == nil || from.Successor != to.ID {
		return errcode.New(errcode.Stale, "placement %d is not the successor of placement %d", request.To, request.From)
	}
	if server := t.Request.Server; !to.HasGroup(server.Group) {
		return errcode.New(errcode.Permission, "server %s is not in placement %d", server, to.ID)
	}
	holders, _ := t.checkAcknowledgements(to, request.Acknowledgements)
	survivingRank, retiredHolders := t.Config.GetSurvivingRank(holders), t.listRetiredHolders(to, request.Acknowledgements)
	response := new(catalog.MoveResponse)
	t.exposeBeforeConfirmation(from.ID)
	for _, id := range request.Segments {
		switch record := t.FindSegment(id); {
		case record == nil || record.Record.Placement != from.ID:
			response.AbsentCount++
		case survivingRank < record.Record.Descriptor.Dimension &&
			!t.Cluster.Map.IsRebuiltAt(t.Config, from, to, holders, record.Record.Descriptor.Dimension):
			response.Refused = append(response.Refused, id)
		default:
			t.switchPlacement(id, record, from, to, t.Config.CountShares()-holders.Count())
			t.exposeAcknowledgedShares(record, retiredHolders)
			response.MovedCount++
		}
	}
	t.Result.Move = response
	t.removeIfEmptied(from.ID)
	return nil
}

func (t *Rules) switchPlacement(id segment.ID, record *schema.SegmentRecord, from, to *topology.Placement, missingCount int) {
	oldSequence := record.Sequence
	generation := t.removeIndexEntry(record)
	record.Record.Placement = to.ID
	t.insertSegment(id, record, missingCount, generation)
	leftGroups := slices.DeleteFunc(t.appendFormerTargets(slices.Clone(from.Groups), from.ID), to.HasGroup)
	for _, group := range leftGroups {
		t.appendStatement(group, catalog.Statement{ID: id, State: catalog.ShareMovedAway, Placement: to.ID, ShareLength: record.GetExtentLength()})
	}
	t.moveExposure(from.ID, oldSequence, record, leftGroups)
}

// UnregisterSegment is the only end of a registered segment. isPurged means that a purge causes it, and isErasureAwaited that some
// purge waits for it, which may be that of an earlier user of the segment.
func (t *Rules) UnregisterSegment(id segment.ID, record *schema.SegmentRecord, isPurged, isErasureAwaited bool) {
	t.DeleteRecord(schema.MakeSegmentKey(id))
	for key := range t.ScanNames(id) {
		t.DeleteRecord(key)
		t.ExtraCost++
	}
	t.removeIndexEntry(record)
	uploadEpoch := record.Record.Descriptor.UploadEpoch
	switch {
	case !isPurged && t.HasFormat6() && t.Cluster.Map.ProtectsEpoch(uploadEpoch):
		t.declareProtected(id)
	// A move that a restore has lost may have left shares in any group.
	case isErasureAwaited || uploadEpoch < t.Cluster.Map.RestoreEpoch:
		t.DeclarePurged(id)
	default:
		t.DeclareDead(id, record.Record.Placement)
	}
}
