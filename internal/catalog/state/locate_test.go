package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// restoreState acts as the first leader of a catalog that starts from the present state.
// restoreState also ends the survey of the locks, which finds none.
func (h *harness) restoreState() {
	h.startRestore()
	h.mergeLocks(nil)
}

func (h *harness) startRestore() {
	h.applyCommand(&commands.Command{InitializeFormat6: &commands.Initialization{ClusterID: h.machine.GetSummary().ClusterID + 1, FormatVersion: schema.FormatVersion}})
}

func (h *harness) getSegment(record catalog.SegmentRecord) *schema.SegmentRecord {
	return h.RequireSegment(record.Descriptor.ComputeID())
}

func (h *harness) updateLocations(placement topology.Placement, examinedSequence uint64, locations ...commands.SegmentLocation) {
	update := &commands.LocationUpdate{Placement: placement, ExaminedSequence: examinedSequence, Locations: locations}
	require.NoError(h, h.applyCommand(&commands.Command{UpdateLocations: update}).GetError())
}

// swapZones returns the groups of placement with the other group in each of zones.
func swapZones(placement topology.Placement, zones ...int) []topology.GroupID {
	groups := slices.Clone(placement.Groups)
	for _, zone := range zones {
		groups[zone] = (groups[zone] + 5) % 10
	}
	return groups
}

func TestOnlyConfirmedSegmentsAreDeclaredMovedAway(t *testing.T) {
	h := newHarness(t)
	placement := h.listWritablePlacements()[0]
	stayed, moved, movedWeakly, missing := h.commitKey("a", 1), h.commitKey("b", 1), h.commitKey("c", 1), h.commitKey("d", 1)
	unexamined := h.commitKey("e", 1)
	lastCommandTime := h.GetCounters().Time
	h.restoreState()
	require.Equal(t, lastCommandTime, h.GetCluster().RestoredTo)
	h.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	groups, outside := swapZones(placement, 0, 1), swapZones(placement, 2)[2]
	h.updateLocations(placement, h.getSegment(missing).Sequence,
		commands.SegmentLocation{Sequence: h.getSegment(moved).Sequence, Groups: groups, IsConfirmed: true},
		commands.SegmentLocation{Sequence: h.getSegment(movedWeakly).Sequence, Groups: groups},
		commands.SegmentLocation{Sequence: h.getSegment(missing).Sequence})
	requireShareStates := func(group topology.GroupID, expected catalog.ShareState, records ...catalog.SegmentRecord) {
		t.Helper()
		for position, record := range records {
			require.Equal(t, expected, h.classifyShare(group, record).State, "record %d", position)
		}
	}
	requireShareStates(groups[0], catalog.ShareLive, moved, movedWeakly)
	requireShareStates(outside, catalog.ShareMovedAway, stayed, moved, h.commitKey("new", 1))
	requireShareStates(outside, catalog.ShareUnknown, movedWeakly, missing, unexamined)

	// A move that is retargeted to its own groups commits without a probe.
	successor := h.replacePlacement(placement.ID)
	require.NoError(t, h.applyCommand(&commands.Command{ChangePlacement: &commands.PlacementChange{Replaces: successor.ID, Groups: placement.Groups}}).GetError())
	h.advanceClock(0)
	require.Nil(t, h.getMap().FindPlacement(placement.ID))
	requireShareStates(outside, catalog.ShareMovedAway, stayed)
	requireShareStates(outside, catalog.ShareUnknown, missing, unexamined)

	// A move shows that the write rule holds, and a deletion ends the search.
	current := h.getSegment(missing).Record.Placement
	require.Len(t, h.ListUnconfirmedSegments(current, 0), 2)
	h.requireCode(errcode.OK, h.makeMove(current, h.replacePlacement(current), unexamined.Descriptor.ComputeID()))
	requireShareStates(outside, catalog.ShareMovedAway, unexamined)
	h.requireCode(errcode.OK, makeDelete("d"))
	h.advanceClock(testRetention + 1)
	require.Empty(t, h.ListUnconfirmedSegments(current, 0))
	require.Zero(t, h.GetPlacementTotals(current).UnconfirmedCount)
}

func TestEmptiedPlacementIsReplacedByTheLocatedOne(t *testing.T) {
	h := newHarness(t)
	placement, placementCount := h.listWritablePlacements()[0], len(h.getMap().Placements)
	record := h.commitKey("key", 1)
	h.restoreState()
	h.updateLocations(placement, 0, commands.SegmentLocation{Sequence: h.getSegment(record).Sequence, Groups: swapZones(placement, 3), IsConfirmed: true})
	require.Len(t, h.getMap().Placements, placementCount)
	require.Equal(t, swapZones(placement, 3), h.getMap().FindPlacement(h.getSegment(record).Record.Placement).Groups)
}

func TestReferencesCoverVersionsAndUploadsAcrossPages(t *testing.T) {
	h := newHarness(t)
	var expected, actual []catalog.SegmentReference
	for number := range catalog.MaxListLimit + 1 {
		key := fmt.Sprintf("key%04d", number)
		expected = append(expected, catalog.SegmentReference{Key: key, Segments: []segment.ID{h.commitKey(key, 1).Descriptor.ComputeID()}})
	}
	reference, part := h.createUpload("a"), h.newSegment(1)
	h.requireCode(errcode.OK, makeRegisterPart(reference, 1, &part))
	upload, err := h.GetUpload(&reference)
	require.NoError(t, err)
	expected = append(expected, catalog.SegmentReference{
		Key: "a", Upload: &reference.ID, Segments: []segment.ID{upload.Metadata.Descriptor.ComputeID(), part.Record.Descriptor.ComputeID()},
	})
	request := &catalog.ReferencesRequest{Bucket: testBucket}
	for range 2 {
		page := h.ListSegmentReferences(request)
		actual, request.Cursor = append(actual, page.References...), page.NextCursor
	}
	require.Nil(t, request.Cursor)
	require.Equal(t, expected, actual)
}
