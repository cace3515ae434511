package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// A dead log keeps between deadLogCapacity and twice as many statements. A server that falls further
// behind classifies all its shares instead.
const deadLogCapacity = 1 << 18

// ListDeadSegments returns one page of a group's dead log, with consecutive cursors. The statements that precede a restore are
// below the log's start, and the gap after them counts as trimmed.
func (v *View) ListDeadSegments(request *catalog.DeadLogRequest) *catalog.DeadLogPage {
	bounds := v.getDeadLogBounds(request.Group)
	page := &catalog.DeadLogPage{NextCursor: request.Cursor}
	if page.WasTrimmed = request.Cursor > bounds.End; page.WasTrimmed {
		page.NextCursor = bounds.Start
	}
	for key, statement := range scanAfter[catalog.Statement](v, tableDeadLog, uint64(request.Group), page.NextCursor) {
		hasGap := getLastNumber(key) != page.NextCursor+1
		if len(page.Statements) == catalog.MaxSegmentBatchSize || hasGap && len(page.Statements) > 0 {
			break
		}
		page.Statements, page.NextCursor, page.WasTrimmed = append(page.Statements, *statement), getLastNumber(key), page.WasTrimmed || hasGap
	}
	if len(page.Statements) == 0 && page.NextCursor < bounds.Start {
		page.NextCursor, page.WasTrimmed = bounds.Start, true
	}
	page.IsTruncated = len(page.Statements) > 0 && page.NextCursor < bounds.End
	return page
}

// GetDeadLogCursor returns the cursor at the end of a group's dead log.
func (v *View) GetDeadLogCursor(group topology.GroupID) uint64 { return v.getDeadLogBounds(group).End }

func (v *View) getDeadLogBounds(group topology.GroupID) deadLogBounds {
	var bounds deadLogBounds
	v.loadRecord(makeKey(tableDeadLogBounds, uint64(group)), &bounds)
	return bounds
}

// ClassifyShares returns the state of each share in a group.
func (v *View) ClassifyShares(request *catalog.ClassifyRequest) []catalog.Statement {
	cluster := v.getCluster()
	statements := make([]catalog.Statement, len(request.Shares))
	for index, share := range request.Shares {
		statement := &statements[index]
		statement.ID = share.ID
		switch record := v.findSegment(share.ID); {
		case record == nil:
			statement.State = v.classifyUnregistered(cluster, share)
		case slices.Contains(listHoldingGroups(&cluster.Map, record.Record.Placement), request.Group):
			statement.State = catalog.ShareLive
		case v.isUnconfirmed(record):
			statement.State, statement.Placement = catalog.ShareUnknown, record.Record.Placement
		default:
			statement.State, statement.Placement = catalog.ShareMovedAway, record.Record.Placement
		}
	}
	return statements
}

// classifyUnregistered returns ShareDead only for a record: the segment's tombstone, or an operator's release of its epoch.
func (v *View) classifyUnregistered(cluster *clusterRecord, share catalog.ShareReference) catalog.ShareState {
	hasEpoch := func(epochs epochRange) bool {
		return epochs.First <= share.UploadEpoch && share.UploadEpoch < epochs.End
	}
	switch isOpen := share.UploadEpoch >= cluster.Map.FirstOpenEpoch; {
	case isOpen && v.loadRecord(makeTombstoneKey(share.ID, share.UploadEpoch), new(catalog.MutationResult)):
		return catalog.ShareDead
	case isOpen || slices.ContainsFunc(cluster.ProtectedEpochs, hasEpoch):
		return catalog.ShareUnknown
	case slices.ContainsFunc(cluster.ReleasedEpochs, hasEpoch):
		return catalog.ShareDead
	default:
		return catalog.ShareAbsent
	}
}

// listHoldingGroups returns the groups of a placement and of its successor.
func listHoldingGroups(clusterMap *topology.Map, id topology.PlacementID) []topology.GroupID {
	placement := clusterMap.FindPlacement(id)
	if placement == nil {
		return nil
	}
	successor := clusterMap.FindPlacement(placement.Successor)
	if successor == nil {
		return placement.Groups
	}
	groups := slices.Concat(placement.Groups, successor.Groups)
	slices.Sort(groups)
	return slices.Compact(groups)
}

// declareDead tells the groups that may hold shares of a segment that it will never be registered again.
func (t *transaction) declareDead(id segment.ID, placement topology.PlacementID) {
	for _, group := range t.listCopyGroups(placement) {
		t.appendStatement(group, catalog.Statement{ID: id, State: catalog.ShareDead})
	}
}

// declarePurged tells every group, so that each server erases any copy, refuses a later one, and can then confirm the erasure.
func (t *transaction) declarePurged(id segment.ID) {
	for _, group := range t.config.Groups {
		t.appendStatement(group.ID, catalog.Statement{ID: id, State: catalog.ShareDead})
	}
}

func (t *transaction) appendStatement(group topology.GroupID, statement catalog.Statement) {
	bounds := t.getDeadLogBounds(group)
	bounds.End++
	t.storeRecord(makeKey(tableDeadLog, uint64(group), bounds.End), &statement)
	if bounds.End-bounds.Start >= 2*deadLogCapacity {
		bounds.Start += deadLogCapacity
		t.trimDeadLog(group, bounds.Start)
	}
	t.storeRecord(makeKey(tableDeadLogBounds, uint64(group)), &bounds)
}

// trimDeadLog deletes the statements up to and including the cursor start.
func (t *transaction) trimDeadLog(group topology.GroupID, start uint64) {
	t.deleteRange(makeKey(tableDeadLog, uint64(group)), makeKey(tableDeadLog, uint64(group), start+1))
}
