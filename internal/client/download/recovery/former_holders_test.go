package recovery

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func TestZoneSelectionsIncludeOldestHolderOfEachIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 200 {
		groups, oldestHolders := make([]map[int]topology.ServerID, 1+trial%5), map[int]topology.ServerID{}
		orderCount := 1
		for position, group := range random.Perm(len(groups)) {
			groups[group], orderCount = map[int]topology.ServerID{}, orderCount*(position+1)
			for _, slot := range random.Perm(15)[:1+random.IntN(15)] {
				holder := topology.ServerID{Group: topology.GroupID(group), Slot: uint8(slot)}
				groups[group][slot], oldestHolders[slot] = holder, holder
			}
		}
		selections := listZoneSelections(groups)
		require.Contains(t, selections, oldestHolders)
		require.LessOrEqual(t, len(selections), orderCount)
	}
	require.Empty(t, listZoneSelections(nil))
}
