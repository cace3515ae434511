package clusterrules

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A restored segment is unconfirmed: moves that the restore has lost may have taken its shares to any group. No share
// of an unconfirmed segment is declared moved away. A segment becomes confirmed when a probe or a move has shown
// that its placement satisfies the write rule. It is unconfirmed while it is in its placement's unexamined range,
// or has a record in TableUnconfirmed.

// setUnconfirmed adds or removes the segment's record in TableUnconfirmed.
func (t *Rules) setUnconfirmed(record *schema.SegmentRecord, isUnconfirmed bool) {
	totals, key := t.GetPlacementTotals(record.Record.Placement), schema.MakeUnconfirmedKey(record)
	if hasRecord := totals.UnconfirmedCount > 0 && t.LoadRecord(key, new(bool)); hasRecord == isUnconfirmed {
		return
	}
	if isUnconfirmed {
		totals.UnconfirmedCount++
		t.StoreRecord(key, true)
	} else {
		totals.UnconfirmedCount--
		t.DeleteRecord(key)
	}
	t.storePlacementTotals(record.Record.Placement, &totals)
}

// MarkUnexamined makes all present segments of placement unconfirmed.
func (t *Rules) MarkUnexamined(placement topology.PlacementID) {
	totals := t.GetPlacementTotals(placement)
	totals.ExaminedSequence, totals.RestoredSequence = 0, totals.LastSequence
	t.storePlacementTotals(placement, &totals)
	t.EditCluster().WasRestored = true
}

// RestoreSegment registers a segment of the lost history, or the further rows of an extent, as unconfirmed. If its placement is unknown,
// any other serves until the shares are located.
func (t *Rules) RestoreSegment(logged *catalog.SegmentRecord, shareLength int64) {
	id, record := logged.Descriptor.ComputeID(), &schema.SegmentRecord{Record: *logged, ShareLength: shareLength}
	shorter := t.FindSegment(id)
	if shorter != nil && shorter.ShareLength >= shareLength {
		return
	}
	if !t.Cluster.WasRestored {
		t.EditCluster().WasRestored = true
	}
	var generation schema.GenerationRecord
	if placements := t.Cluster.Map.Placements; shorter != nil {
		record.Record.Placement = shorter.Record.Placement
		generation = t.removeIndexEntry(shorter)
	} else if t.Cluster.Map.FindPlacement(logged.Placement) == nil {
		record.Record.Placement = placements[slices.IndexFunc(placements, func(placement topology.Placement) bool { return placement.Successor == 0 })].ID
	}
	t.insertSegment(id, record, 0, generation)
	if t.setUnconfirmed(record, true); shorter != nil {
		t.moveExposure(record.Record.Placement, shorter.Sequence, record, nil)
	}
}

func (t *Rules) UpdateLocations(update *commands.LocationUpdate) error {
	from := update.Placement
	if current := t.Cluster.Map.FindPlacement(from.ID); current == nil || !slices.Equal(current.Groups, from.Groups) {
		return errcode.New(errcode.Stale, "placement %d has changed since its segments were probed", from.ID)
	}
	for _, location := range update.Locations {
		if location.Groups != nil {
			if err := (&topology.Placement{Groups: location.Groups}).Validate(t.Config); err != nil {
				return err
			}
		}
	}
	for _, merge := range update.Merges {
		if err := cmp.Or((&topology.Placement{Groups: merge.Source}).Validate(t.Config), (&topology.Placement{Groups: merge.Target}).Validate(t.Config)); err != nil {
			return err
		}
	}
	t.exposeBeforeConfirmation(from.ID)
	for _, merge := range update.Merges {
		t.startMerge(&from, &merge)
	}
	var lastDestination topology.PlacementID
	for _, location := range update.Locations {
		if destination := t.applyLocation(&from, location); destination != from.ID {
			lastDestination = destination
		}
	}
	totals := t.GetPlacementTotals(from.ID)
	totals.ExaminedSequence = max(totals.ExaminedSequence, update.ExaminedSequence)
	t.storePlacementTotals(from.ID, &totals)
	// A placement that was replaced after the backup is replaced again, so that a restore does not add to their number.
	if to := t.Cluster.Map.FindPlacement(lastDestination); to != nil && to.Successor == 0 && totals.SegmentCount == 0 &&
		t.Cluster.Map.FindPlacement(from.ID).Successor == 0 {
		t.setSuccessor(from.ID, to.ID)
	}
	t.removeIfEmptied(from.ID)
	return nil
}

// applyLocation returns the placement that the segment is at afterwards. It ignores one that has left or is confirmed.
func (t *Rules) applyLocation(from *topology.Placement, location commands.SegmentLocation) topology.PlacementID {
	entry, record := t.FindUnconfirmedSegment(from.ID, location.Sequence)
	if record == nil {
		return from.ID
	}
	if location.Groups != nil {
		t.switchPlacement(entry.Descriptor.ComputeID(), record, from, t.findOrAddPlacement(location.Groups, from.ID), entry.MissingCount)
	}
	t.setUnconfirmed(record, !location.IsConfirmed)
	return record.Record.Placement
}

// startMerge switches a segment to a placement that matches merge. It stays unconfirmed.
func (t *Rules) startMerge(from *topology.Placement, merge *commands.SegmentMerge) {
	entry, record := t.FindUnconfirmedSegment(from.ID, merge.Sequence)
	if record == nil {
		return
	}
	index := slices.IndexFunc(t.Cluster.Map.Placements, func(placement topology.Placement) bool {
		return placement.ID > from.ID && merge.MatchesMove(&t.Cluster.Map, &placement)
	})
	if index < 0 {
		index = len(t.Cluster.Map.Placements)
		source := t.addPlacement(merge.Source)
		t.setSuccessor(source.ID, t.addPlacement(merge.Target).ID)
	}
	t.switchPlacement(entry.Descriptor.ComputeID(), record, from, &t.Cluster.Map.Placements[index], entry.MissingCount)
	t.setUnconfirmed(record, true)
}

// findOrAddPlacement returns the newest placement of groups with an ID above afterID, because segments only move to higher IDs.
func (t *Rules) findOrAddPlacement(groups []topology.GroupID, afterID topology.PlacementID) *topology.Placement {
	for _, placement := range slices.Backward(t.Cluster.Map.Placements) {
		if placement.ID > afterID && slices.Equal(placement.Groups, groups) {
			return &placement
		}
	}
	return t.addPlacement(groups)
}

// replaceRemovedGroups takes the groups that config lacks out of the restored placements. They were drained after the
// backup, so other groups have the shares, and any group of the zone serves until these are located.
func (t *Rules) replaceRemovedGroups(config *topology.Config) {
	placements := t.EditCluster().Map.Placements
	for position, placement := range placements {
		groups := slices.Clone(placement.Groups)
		for zone, group := range groups {
			if config.FindGroup(group) == nil {
				groups[zone] = topology.SelectGroup(placements, groups, config.ListZoneGroups(zone))
			}
		}
		if !slices.Equal(groups, placement.Groups) {
			placements[position].Groups = groups
			t.MarkUnexamined(placement.ID)
		}
	}
}
