package simulation

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// shortSet holds the episodes of each cluster. They share clusters, because the first handshakes are most of their cost.
// The other episodes have regression tests of their own in other packages.
var shortSet = [][]string{
	{"restore", "partition"},
	{"pending-commit", "cold-start", "transient-faults"},
	{"replacement", "zone-loss"},
	{"rank-loss", "disk-faults"},
	{"move"},
	{"late-requests"},
	{"sequential-shutdown"},
	{"purge"},
	{"wrong-rows"},
	{"restore-return"},
}

// TestShortSet runs seed 1 on the smallest clusters that the episodes allow, with the ordinary runtime.
func TestShortSet(t *testing.T) {
	if testing.Short() {
		t.Skip("runs several clusters")
	}
	for _, names := range shortSet {
		t.Run(strings.Join(names, "+"), func(t *testing.T) {
			t.Parallel()
			scenario := generateScenario(1, episodes[names[0]].minGroupCount, names, false)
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
