package topology_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// A file goes whole to the first placement of its key. So a group's bytes deviate from the mean as those of a random choice do.
func TestFilesFillGroupsAsEvenlyAsARandomChoice(t *testing.T) {
	const groupCount, seedCount = 40, 20
	const minFileBytes, maxFileBytes = 50e6, 2e9
	placements := topology.GeneratePlacements(identitytest.NewConfig(groupCount))
	for _, fileCount := range []int{200, 2000, 20_000} {
		var squaredDeviations, expectedSquaredDeviations, meanFullest float64
		for seed := range uint64(seedCount) {
			random, groupBytes := rand.New(rand.NewPCG(seed, 0)), map[topology.GroupID]float64{}
			var totalBytes, squaredBytes float64
			for index := range fileCount {
				fileBytes := minFileBytes + (maxFileBytes-minFileBytes)*random.Float64()
				totalBytes, squaredBytes = totalBytes+fileBytes, squaredBytes+fileBytes*fileBytes
				ranked := topology.RankPlacements(placements, topology.HashKey("genomes", fmt.Sprintf("cohort%d/sample%06d.bam", seed, index)))
				for _, group := range placements[ranked[0]].Groups {
					groupBytes[group] += fileBytes
				}
			}
			require.Len(t, groupBytes, groupCount)
			probability := float64(len(placements[0].Groups)) / groupCount
			for _, byteCount := range groupBytes {
				deviation := byteCount - probability*totalBytes
				squaredDeviations += deviation * deviation
				expectedSquaredDeviations += probability * (1 - probability) * squaredBytes
			}
			meanFullest += slices.Max(slices.Collect(maps.Values(groupBytes))) / (probability * totalBytes) / seedCount
		}
		t.Logf("%d files: the fullest group has %.3f times the mean; deviation %.2f times that of a random choice", fileCount, meanFullest, math.Sqrt(squaredDeviations/expectedSquaredDeviations))
		require.InEpsilon(t, math.Sqrt(expectedSquaredDeviations), math.Sqrt(squaredDeviations), 0.15, "%d files", fileCount)
	}
}
