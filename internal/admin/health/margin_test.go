package health

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// A placement with too many segments to probe has only the bound of its groups' surveys.
func TestSurveysBoundTheMarginOfALargePlacement(t *testing.T) {
	const segmentCount, unknown = 1_000_000, -1
	config := identitytest.NewConfig(5)
	setMissingCount := func(progress *catalog.RepairProgress, count int) {
		progress.Surveys[1] = catalog.PlacementSurvey{Sequence: segmentCount, MaxMissingCount: count}
	}
	for name, example := range map[string]struct {
		change   func(zone int, progress *catalog.RepairProgress)
		expected int
	}{
		"complete":         {func(int, *catalog.RepairProgress) {}, 18},
		"a negative count": {func(_ int, progress *catalog.RepairProgress) { setMissingCount(progress, -1) }, unknown},
		"losses in two groups add up": {func(zone int, progress *catalog.RepairProgress) {
			setMissingCount(progress, map[int]int{1: 15, 2: 2}[zone])
		}, 1},
		"a survey of the previous disks": {func(zone int, progress *catalog.RepairProgress) {
			if zone == 1 {
				clear(progress.Generations)
			}
		}, 3},
		"two unfinished surveys": {func(zone int, progress *catalog.RepairProgress) { progress.IsSurveyComplete = zone > 1 }, unknown},
		"a restarted server in each of two groups": {func(zone int, progress *catalog.RepairProgress) {
			if zone < 2 {
				progress.IsSurveyComplete, progress.PartialSurveys, progress.UnsurveyedSlots = false, progress.Surveys, []int{7}
			}
		}, 16},
		"unsurveyed segments": {func(_ int, progress *catalog.RepairProgress) {
			progress.Surveys[1] = catalog.PlacementSurvey{Sequence: 5}
		}, unknown},
	} {
		state := placementState{placement: topology.Placement{ID: 1}, surveyedSequence: math.MaxUint64, totals: catalog.PlacementTotals{
			SegmentCount: segmentCount, LastSequence: segmentCount, SegmentCounts: map[int]int64{config.Dimension: segmentCount},
		}}
		for zone := range config.Shape.ZoneCount {
			group := GroupReport{Zone: zone, Servers: make([]ServerReport, config.Shape.GroupSize)}
			progress := catalog.RepairProgress{IsSurveyComplete: true, Surveys: map[topology.PlacementID]catalog.PlacementSurvey{}}
			for slot := range group.Servers {
				group.Servers[slot].ID.Slot = uint8(slot)
				progress.Generations = append(progress.Generations, group.Servers[slot].GetGeneration())
			}
			setMissingCount(&progress, 0)
			example.change(zone, &progress)
			state.live = state.live.Union(config.Shape.GetZoneShares(zone))
			state.addSurvey(config, &group, &progress)
		}
		measured := measureMargin(t.Context(), nil, config, []placementState{state}, false)
		require.Equal(t, example.expected, max(unknown, measured.lowerBound), name)
		require.False(t, measured.isUnreadable, name)
	}
}
