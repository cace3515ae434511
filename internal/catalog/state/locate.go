package state

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A restored segment is unconfirmed: moves that the restore has lost may have taken its shares to any group. No share
// of an unconfirmed segment is declared moved away. A segment becomes confirmed when a probe or a move has shown
// that its placement satisfies the write rule. It is unconfirmed while it is in its placement's unexamined range,
// or has a record in tableUnconfirmed.

// LocationUpdate is what the leader's probes have shown about unconfirmed segments of one placement.
type LocationUpdate struct {
	// Placement has the groups that were probed.
	Placement topology.Placement
	// ExaminedSequence, unless it is 0, confirms the unexamined segments up to it for which no update has had a location.
	ExaminedSequence uint64
	Locations        []SegmentLocation
	Merges           []SegmentMerge `cbor:",omitempty"`
}

// SegmentMerge says that only the union of two placements has enough shares of the segment of one index entry.
// A move from Source to Target reads both.
type SegmentMerge struct {
	Sequence       uint64
	Source, Target []topology.GroupID
}

// MatchesMove reports whether placement has the groups of Source, and its successor the other groups of Target.
func (m *SegmentMerge) MatchesMove(clusterMap *topology.Map, placement *topology.Placement) bool {
	successor := clusterMap.FindPlacement(placement.Successor)
	return successor != nil && slices.Equal(placement.Groups, m.Source) && !slices.ContainsFunc(m.Target, func(group topology.GroupID) bool {
		return !placement.HasGroup(group) && !successor.HasGroup(group)
	})
}

// SegmentLocation says which groups hold the segment of one index entry.
type SegmentLocation struct {
	_        struct{} `cbor:",toarray"`
	Sequence uint64
	// Groups is nil if the segment stays at its placement.
	Groups []topology.GroupID
	// IsConfirmed means that the shares in these groups satisfy the write rule.
	IsConfirmed bool
}

// ListUnconfirmedSegments returns a page of the examined but unconfirmed entries of placement above afterSequence.
func (v *View) ListUnconfirmedSegments(placement topology.PlacementID, afterSequence uint64) (entries []catalog.IndexEntry) {
	for key := range scanAfter[bool](v, tableUnconfirmed, uint64(placement), afterSequence) {
		record := new(indexRecord)
		v.requireRecord(makeIndexKey(placement, getLastNumber(key)), record)
		if entries = append(entries, record.makeEntry(getLastNumber(key))); len(entries) == catalog.MaxSegmentBatchSize {
			break
		}
	}
	return entries
}

func makeUnconfirmedKey(record *segmentRecord) []byte {
	return makeKey(tableUnconfirmed, uint64(record.Record.Placement), record.Sequence)
}

func (v *View) isUnconfirmed(record *segmentRecord) bool {
	totals := v.GetPlacementTotals(record.Record.Placement)
	return totals.ExaminedSequence < record.Sequence && record.Sequence <= totals.RestoredSequence ||
		totals.UnconfirmedCount > 0 && v.loadRecord(makeUnconfirmedKey(record), new(bool))
}

// setUnconfirmed adds or removes the segment's record in tableUnconfirmed.
func (t *transaction) setUnconfirmed(record *segmentRecord, isUnconfirmed bool) {
	totals, key := t.GetPlacementTotals(record.Record.Placement), makeUnconfirmedKey(record)
	if hasRecord := totals.UnconfirmedCount > 0 && t.loadRecord(key, new(bool)); hasRecord == isUnconfirmed {
		return
	}
	if isUnconfirmed {
		totals.UnconfirmedCount++
		t.storeRecord(key, true)
	} else {
		totals.UnconfirmedCount--
		t.deleteRecord(key)
	}
	t.storePlacementTotals(record.Record.Placement, &totals)
}

// markUnexamined makes all present segments of placement unconfirmed.
func (t *transaction) markUnexamined(placement topology.PlacementID) {
	totals := t.GetPlacementTotals(placement)
	totals.ExaminedSequence, totals.RestoredSequence = 0, totals.LastSequence
	t.storePlacementTotals(placement, &totals)
	t.editCluster().WasRestored = true
}

func (t *transaction) updateLocations(update *LocationUpdate) error {
	from := update.Placement
	if current := t.cluster.Map.FindPlacement(from.ID); current == nil || !slices.Equal(current.Groups, from.Groups) {
		return errcode.New(errcode.Stale, "placement %d has changed since its segments were probed", from.ID)
	}
	for _, location := range update.Locations {
		if location.Groups != nil {
			if err := (&topology.Placement{Groups: location.Groups}).Validate(t.config); err != nil {
				return err
			}
		}
	}
	for _, merge := range update.Merges {
		if err := cmp.Or((&topology.Placement{Groups: merge.Source}).Validate(t.config), (&topology.Placement{Groups: merge.Target}).Validate(t.config)); err != nil {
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
	if to := t.cluster.Map.FindPlacement(lastDestination); to != nil && to.Successor == 0 && totals.SegmentCount == 0 &&
		t.cluster.Map.FindPlacement(from.ID).Successor == 0 {
		t.setSuccessor(from.ID, to.ID)
	}
	t.removeIfEmptied(from.ID)
	return nil
}

// applyLocation returns the placement that the segment is at afterwards. It ignores one that has left or is confirmed.
func (t *transaction) applyLocation(from *topology.Placement, location SegmentLocation) topology.PlacementID {
	entry, record := t.findUnconfirmedSegment(from.ID, location.Sequence)
	if record == nil {
		return from.ID
	}
	if location.Groups != nil {
		t.switchPlacement(entry.Descriptor.ComputeID(), record, from, t.findOrAddPlacement(location.Groups, from.ID), entry.MissingCount)
	}
	t.setUnconfirmed(record, !location.IsConfirmed)
	return record.Record.Placement
}

// findUnconfirmedSegment returns nil for an index entry that has left placement or is confirmed.
func (v *View) findUnconfirmedSegment(placement topology.PlacementID, sequence uint64) (*indexRecord, *segmentRecord) {
	if entry := new(indexRecord); v.loadRecord(makeIndexKey(placement, sequence), entry) {
		if record := v.requireSegment(entry.Descriptor.ComputeID()); v.isUnconfirmed(record) {
			return entry, record
		}
	}
	return nil, nil
}

// startMerge switches a segment to a placement that matches merge. It stays unconfirmed.
func (t *transaction) startMerge(from *topology.Placement, merge *SegmentMerge) {
	entry, record := t.findUnconfirmedSegment(from.ID, merge.Sequence)
	if record == nil {
		return
	}
	index := slices.IndexFunc(t.cluster.Map.Placements, func(placement topology.Placement) bool {
		return placement.ID > from.ID && merge.MatchesMove(&t.cluster.Map, &placement)
	})
	if index < 0 {
		index = len(t.cluster.Map.Placements)
		source := t.addPlacement(merge.Source)
		t.setSuccessor(source.ID, t.addPlacement(merge.Target).ID)
	}
	t.switchPlacement(entry.Descriptor.ComputeID(), record, from, &t.cluster.Map.Placements[index], entry.MissingCount)
	t.setUnconfirmed(record, true)
}

// findOrAddPlacement returns the newest placement of groups with an ID above afterID, because segments only move to higher IDs.
func (t *transaction) findOrAddPlacement(groups []topology.GroupID, afterID topology.PlacementID) *topology.Placement {
	for _, placement := range slices.Backward(t.cluster.Map.Placements) {
		if placement.ID > afterID && slices.Equal(placement.Groups, groups) {
			return &placement
		}
	}
	return t.addPlacement(groups)
}

// replaceRemovedGroups takes the groups that config lacks out of the restored placements. They were drained after the
// backup, so other groups have the shares, and any group of the zone serves until these are located.
func (t *transaction) replaceRemovedGroups(config *topology.Config) {
	placements := t.editCluster().Map.Placements
	for position, placement := range placements {
		groups := slices.Clone(placement.Groups)
		for zone, group := range groups {
			if config.FindGroup(group) == nil {
				groups[zone] = topology.SelectGroup(placements, groups, config.ListZoneGroups(zone))
			}
		}
		if !slices.Equal(groups, placement.Groups) {
			placements[position].Groups = groups
			t.markUnexamined(placement.ID)
		}
	}
}
