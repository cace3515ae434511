package queries

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// ListDeadSegments returns one page of a group's dead log, with consecutive cursors. The statements that precede a restore are
// below the log's start, and the gap after them counts as trimmed.
func (v *View) ListDeadSegments(request *catalog.DeadLogRequest) *catalog.DeadLogPage {
	bounds := v.GetDeadLogBounds(request.Group)
	page := &catalog.DeadLogPage{NextCursor: request.Cursor}
	if page.WasTrimmed = request.Cursor > bounds.End; page.WasTrimmed {
		page.NextCursor = bounds.Start
	}
	for key, statement := range ScanAfter[catalog.Statement](v, schema.TableDeadLog, uint64(request.Group), page.NextCursor) {
		hasGap := schema.GetLastNumber(key) != page.NextCursor+1
		if len(page.Statements) == catalog.MaxSegmentBatchSize || hasGap && len(page.Statements) > 0 {
			break
		}
		page.Statements, page.NextCursor, page.WasTrimmed = append(page.Statements, *statement), schema.GetLastNumber(key), page.WasTrimmed || hasGap
	}
	if len(page.Statements) == 0 && page.NextCursor < bounds.Start {
		page.NextCursor, page.WasTrimmed = bounds.Start, true
	}
	page.IsTruncated = len(page.Statements) > 0 && page.NextCursor < bounds.End
	return page
}

// GetDeadLogCursor returns the cursor at the end of a group's dead log.
func (v *View) GetDeadLogCursor(group topology.GroupID) uint64 { return v.GetDeadLogBounds(group).End }

func (v *View) GetDeadLogBounds(group topology.GroupID) schema.DeadLogBounds {
	var bounds schema.DeadLogBounds
	v.LoadRecord(schema.MakeKey(schema.TableDeadLogBounds, uint64(group)), &bounds)
	return bounds
}

// ClassifyShares returns the state of each share in a group.
func (v *View) ClassifyShares(request *catalog.ClassifyRequest) []catalog.Statement {
	cluster := v.GetCluster()
	statements := make([]catalog.Statement, len(request.Shares))
	for index, share := range request.Shares {
		statement := &statements[index]
		statement.ID = share.ID
		record := v.FindSegment(share.ID)
		switch {
		case record == nil:
			statement.State = v.classifyUnregistered(cluster, share)
		case slices.Contains(ListHoldingGroups(&cluster.Map, record.Record.Placement), request.Group):
			statement.State = catalog.ShareLive
		case v.IsUnconfirmed(record):
			statement.State, statement.Placement = catalog.ShareUnknown, record.Record.Placement
		default:
			statement.State, statement.Placement = catalog.ShareMovedAway, record.Record.Placement
		}
		// Two voters must agree on a statement, and would seldom do so on the length of an extent that still grows.
		if statement.State != catalog.ShareLive || share.UploadEpoch < cluster.GetProtectedEpochEnd() {
			statement.ShareLength = record.GetExtentLength()
		}
	}
	return statements
}

// classifyUnregistered returns ShareDead only for a record: the segment's tombstone, or an operator's release of its epoch.
func (v *View) classifyUnregistered(cluster *schema.ClusterRecord, share catalog.ShareReference) catalog.ShareState {
	hasEpoch := func(epochs schema.EpochRange) bool {
		return epochs.First <= share.UploadEpoch && share.UploadEpoch < epochs.End
	}
	switch isOpen := share.UploadEpoch >= cluster.Map.FirstOpenEpoch; {
	case isOpen && v.LoadRecord(schema.MakeTombstoneKey(share.ID, share.UploadEpoch), new(catalog.MutationResult)):
		return catalog.ShareDead
	case isOpen || slices.ContainsFunc(cluster.ProtectedEpochs, hasEpoch) || v.NeedsLockSurvey(&cluster.Map):
		return catalog.ShareUnknown
	case cluster.Map.HasFormat6() && cluster.Map.ProtectsEpoch(share.UploadEpoch):
		return catalog.ShareUnknown
	case slices.ContainsFunc(cluster.ReleasedEpochs, hasEpoch):
		return catalog.ShareDead
	default:
		return catalog.ShareAbsent
	}
}

// ListHoldingGroups returns the groups of a placement and of its successor.
func ListHoldingGroups(clusterMap *topology.Map, id topology.PlacementID) []topology.GroupID {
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
