package clusterrules

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// RequestRenewal starts a round for an operator.
func (t *Rules) RequestRenewal(request *keyrenewal.RoundRequest) error {
	if err := t.checkShareCounts(); err != nil {
		return err
	}
	t.startRound()
	cluster, placementCount := t.EditCluster(), 0
	isAll := request.RenewsRows && len(request.Servers) == 0 && !request.SelectsRetiredDisks
	if isAll {
		cluster.Renewal.AllRowsStartTime = cluster.Renewal.StartTime
	}
	for _, placement := range cluster.Map.Placements {
		groups := t.listCopyGroups(placement.ID)
		if isAll || request.SelectsRetiredDisks && t.hasRetiredHolder(placement.ID) ||
			slices.ContainsFunc(request.Servers, func(server topology.ServerID) bool { return slices.Contains(groups, server.Group) }) {
			t.editTotals(placement.ID, func(totals *catalog.PlacementTotals) { totals.RowRound = cluster.Map.RenewalRound })
			placementCount++
		}
	}
	t.AppendAudit(catalog.AuditRequestRenewal, "", "", fmt.Sprint("row_placement_count=", placementCount))
	return nil
}

// checkShareCounts fails if the servers of some group have more than keyrenewal.MaxServerShareCount shares, counting those that are moving there.
func (t *Rules) checkShareCounts() error {
	shareCounts := map[topology.GroupID]int64{}
	for _, placement := range t.Cluster.Map.Placements {
		groups, segmentCount := slices.Clone(placement.Groups), t.GetPlacementTotals(placement.ID).SegmentCount
		if successor := t.Cluster.Map.FindPlacement(placement.Successor); successor != nil {
			groups = append(groups, slices.DeleteFunc(slices.Clone(successor.Groups), placement.HasGroup)...)
		}
		for _, group := range groups {
			if shareCounts[group] += segmentCount; shareCounts[group] > keyrenewal.MaxServerShareCount {
				return errcode.New(errcode.Precondition, "each server of group %s has at least %d shares, and the limit for a renewal is %d; "+
					"add groups, or merge the parts of older files with coset rewrite", group, shareCounts[group], keyrenewal.MaxServerShareCount)
			}
		}
	}
	return nil
}

// hasRetiredHolder reports whether a disk that has left the cluster may hold a share of the placement's oldest segment.
func (t *Rules) hasRetiredHolder(placement topology.PlacementID) bool {
	current := queries.CollectCurrentDisks(&t.Cluster.Map)
	for oldest := range queries.ScanAfter[schema.IndexRecord](&t.View, schema.TableIndex, uint64(placement), 0) {
		for id, lastSequence := range t.getPlacementHistory(placement).Disks {
			if !current[id] && schema.GetLastNumber(oldest) <= lastSequence {
				return true
			}
		}
		break
	}
	return false
}

// endRound also moves the disks that have only rows from before a placement's round out of the count of the present generation.
func (t *Rules) endRound() {
	round := &t.EditCluster().Renewal
	round.IsRunning, round.RunningSince, round.CompletedStartTime, round.CompletedRowsStartTime = false, 0, round.StartTime, round.AllRowsStartTime
	for _, placement := range t.Cluster.Map.Placements {
		if rowRound := t.GetPlacementTotals(placement.ID).RowRound; rowRound != 0 {
			if t.HasFormat6() && rowRound > t.Cluster.Map.EndedRenewalRound {
				t.recordSupersededGeneration(placement.ID, rowRound)
			}
			maps.DeleteFunc(t.getPlacementHistory(placement.ID).Disks, func(_ topology.DiskID, lastSequence uint64) bool { return lastSequence < rowRound })
		}
	}
}

func (t *Rules) startRound() {
	cluster := t.EditCluster()
	round := &cluster.Renewal
	cluster.Map.RenewalRound, round.StartClock, round.StartTime = t.AllocateSequence(), t.Counters.Clock, int64(t.Counters.Time)
	if !round.IsRunning {
		round.IsRunning, round.RunningSince = true, round.StartClock
	}
	for _, placement := range cluster.Map.Placements {
		t.editTotals(placement.ID, func(totals *catalog.PlacementTotals) { totals.DueCount = totals.SegmentCount })
	}
}

// AdvanceRenewal ends a round that has no work left, and starts one when the schedule calls for it.
func (t *Rules) AdvanceRenewal() {
	hasWork := func(placement topology.Placement) bool {
		totals := t.GetPlacementTotals(placement.ID)
		return totals.DueCount > 0 || totals.HasBatch
	}
	if t.Cluster.Renewal.IsRunning && !slices.ContainsFunc(t.Cluster.Map.Placements, hasWork) {
		t.endRound()
	}
	// This also covers a round that ended before format 6.
	if !t.Cluster.Renewal.IsRunning && t.Cluster.Map.IsRenewalRunning() {
		t.EditCluster().Map.EndedRenewalRound = t.Cluster.Map.RenewalRound
	}
	if interval := t.Config.Timing.GetRenewalInterval(); interval > 0 && t.Counters.Clock-t.Cluster.Renewal.StartClock >= interval {
		t.startRound()
	}
}

func (t *Rules) editTotals(placement topology.PlacementID, edit func(*catalog.PlacementTotals)) {
	totals := t.GetPlacementTotals(placement)
	edit(&totals)
	t.storePlacementTotals(placement, &totals)
}

func (t *Rules) getDueRounds(record *schema.SegmentRecord, generation *schema.GenerationRecord) schema.Rounds {
	return generation.GetDueRounds(record.Sequence, t.GetRounds(&t.Cluster.Map, record.Record.Placement))
}

// takeGenerationRecord removes the generation of an index entry, and returns what the segment's next entry must carry.
func (t *Rules) takeGenerationRecord(record *schema.SegmentRecord) schema.GenerationRecord {
	taken := t.GetGenerationRecord(&t.Cluster.Map, record)
	if taken != (schema.GenerationRecord{}) {
		t.DeleteRecord(schema.MakeGenerationKey(record))
	}
	if taken.Due = t.getDueRounds(record, &taken); taken.Due != (schema.Rounds{}) {
		t.editTotals(record.Record.Placement, func(totals *catalog.PlacementTotals) { totals.DueCount-- })
	}
	return taken
}

// storeGenerationRecord reports whether the segment is due.
func (t *Rules) storeGenerationRecord(record *schema.SegmentRecord, stored schema.GenerationRecord) (isDue bool) {
	if stored == (schema.GenerationRecord{}) {
		return false
	}
	stored.Due = t.getDueRounds(record, &stored)
	t.StoreRecord(schema.MakeGenerationKey(record), &stored)
	if isDue = stored.Due != (schema.Rounds{}); isDue {
		t.editTotals(record.Record.Placement, func(totals *catalog.PlacementTotals) { totals.DueCount++ })
	}
	return isDue
}

// findRenewedPlacement returns the placement, if the caller is in the group that renews it.
func (t *Rules) findRenewedPlacement(id topology.PlacementID) (*topology.Placement, error) {
	placement := t.Cluster.Map.FindPlacement(id)
	if placement == nil || !t.Cluster.Map.MayHaveGenerations() {
		return nil, errcode.New(errcode.Stale, "placement %d is not in the map, or no renewal has begun", id)
	}
	if group, exists := keyrenewal.SelectGroup(&t.Cluster.Map, placement); !exists || group != t.Request.Server.Group {
		return nil, errcode.New(errcode.Stale, "the group of server %s does not renew placement %d now", t.Request.Server, id)
	}
	return placement, nil
}

// StartRenewalBatch gives the batch a number above all decisions, so that only a later one can reject its generation.
func (t *Rules) StartRenewalBatch(request *keyrenewal.StartRequest) error {
	placement, err := t.findRenewedPlacement(request.Placement)
	if err != nil {
		return err
	}
	if previous := t.GetRenewalBatch(placement.ID); previous.Number != 0 && !previous.IsDecided {
		return errcode.New(errcode.Stale, "batch %d of placement %d is not decided", previous.Number, placement.ID)
	}
	if request.RenewsRows && t.Cluster.Map.HasProtectedShares {
		return errcode.New(errcode.Stale, "no rows are renewed until release-lost-shares, because an extent may be longer than the restored catalog knows")
	}
	if len(request.Segments) > 0 {
		if err := t.checkShareCounts(); err != nil {
			return err
		}
	}
	batch := &keyrenewal.Batch{Coordinator: *t.Request.Server, Groups: placement.Groups, RenewsRows: request.RenewsRows}
	for position, id := range request.Segments {
		record := t.FindSegment(id)
		if placement.Successor != 0 || record == nil || record.Record.Placement != placement.ID || slices.Contains(request.Segments[:position], id) {
			continue
		}
		generation := t.GetGenerationRecord(&t.Cluster.Map, record)
		if due := t.getDueRounds(record, &generation); (request.RenewsRows && due.Rows != 0 || !request.RenewsRows && due.Keys != 0) &&
			(len(batch.Parents) == 0 || batch.Parents[0].Dimension == record.Record.Descriptor.Dimension) {
			batch.Parents = append(batch.Parents, record.MakeStatement(id, generation.Decision))
		}
	}
	t.editTotals(placement.ID, func(totals *catalog.PlacementTotals) { totals.HasBatch = len(batch.Parents) > 0 })
	if len(batch.Parents) == 0 {
		t.DeleteRecord(schema.MakeRenewalBatchKey(placement.ID))
		return nil
	}
	batch.Number = t.AllocateSequence()
	t.StoreRecord(schema.MakeRenewalBatchKey(placement.ID), batch)
	return nil
}

// DecideGenerations gives a new decision to each segment that is unchanged since the leader's choice.
func (t *Rules) DecideGenerations(request *keyrenewal.DecideRequest) error {
	placement, err := t.findRenewedPlacement(request.Placement)
	if err != nil {
		return err
	}
	number, hasProgress := t.AllocateSequence(), false
	for position, choice := range request.Choices[:min(len(request.Choices), len(request.Segments))] {
		record := t.FindSegment(request.Segments[position])
		if record == nil || record.Record.Placement != placement.ID || record.Sequence != choice.Sequence ||
			t.GetGenerationRecord(&t.Cluster.Map, record).Decision.Number != choice.DecisionNumber {
			continue
		}
		generation := t.takeGenerationRecord(record)
		// The successor's groups may have rebuilt the previous generation, and their move could commit.
		if generation.Decision.Number = number; placement.Successor == 0 || choice.IsRecovery {
			if choice.Generation.RowHash != generation.Decision.Generation.RowHash {
				generation.RowNumber = choice.Generation.Number
			}
			generation.Decision.Generation = choice.Generation
		}
		hasProgress = !t.storeGenerationRecord(record, generation) || hasProgress
	}
	if hasProgress {
		t.editTotals(placement.ID, func(totals *catalog.PlacementTotals) { totals.RenewedAt = t.Counters.Clock })
	}
	if batch := t.GetRenewalBatch(placement.ID); batch.Number != 0 && !batch.IsDecided {
		batch.IsDecided = true
		t.StoreRecord(schema.MakeRenewalBatchKey(placement.ID), batch)
	}
	return nil
}
