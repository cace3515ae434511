package simulation

import (
	"bytes"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// TestShortSet runs seed 1 with each episode alone, on the smallest cluster that the episode allows.
func TestShortSet(t *testing.T) {
	if testing.Short() {
		t.Skip("runs a cluster for each episode")
	}
	for _, name := range slices.Sorted(maps.Keys(episodes)) {
		t.Run(name, func(t *testing.T) {
			if episodes[name].weight == 0 {
				t.Skip("the episode is not among the default ones")
			}
			t.Parallel()
			scenario := generateScenario(1, episodes[name].minGroupCount, []string{name})
			scenario.clusterOptions.Timing, scenario.minOperationCount = shortTiming, 0
			var log bytes.Buffer
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("%s\n%s", scenario, log.Bytes())
				}
			})
			runScenario(t, scenario, slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{ReplaceAttr: shortenTime})), getOutputDirectory(t))
		})
	}
}

// TestIndependentMarginEqualsProductMargin checks the two formulas against each other, on every count of 12 to 15 or 0 per zone.
func TestIndependentMarginEqualsProductMargin(t *testing.T) {
	config, choices := topology.NewConfig(nil), []int{0, 12, 13, 14, 15}
	for combination := range 5 * 5 * 5 * 5 * 5 {
		var holders mrlrc.ShareSet
		var counts []int
		for zone, digits := 0, combination; zone < config.Shape.ZoneCount; zone, digits = zone+1, digits/len(choices) {
			counts = append(counts, choices[digits%len(choices)])
			for slot := range counts[zone] {
				holders.Add(config.Shape.GetIndex(zone, slot))
			}
		}
		for _, dimension := range config.ListDimensions() {
			require.Equal(t, config.CountSurvivableLosses(holders, dimension), countSurvivableLosses(counts, dimension), "counts %v", counts)
		}
	}
}
