package locks

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func makeEntry(sequence uint64, key string) objectlock.LogEntry {
	return objectlock.LogEntry{Sequence: sequence, Record: codec.Marshal(schema.LockRecord{Key: key})}
}

func makeCopies(count int, entries ...objectlock.LogEntry) []*copiedPage {
	return slices.Repeat([]*copiedPage{{objectlock.LogPage{Entries: entries}, entries[len(entries)-1].Sequence}}, count)
}

func TestSixServersCannotForgeAnEntry(t *testing.T) {
	forged := makeEntry(12, "forged")
	pages := slices.Concat(
		makeCopies(6, makeEntry(11, "altered"), forged, forged, makeEntry(math.MaxUint64, "last")),
		makeCopies(7, makeEntry(11, "first"), makeEntry(13, "second")), slices.Repeat([]*copiedPage{{}}, 32))
	survey, err := mergeCopies(pages, objectlock.LogRange{After: 10, Through: math.MaxUint64})
	require.NoError(t, err)
	require.Equal(t, []schema.LockRecord{{Key: "first"}, {Key: "second"}}, survey.Records)
	require.True(t, survey.IsComplete)
	require.EqualValues(t, 13+sequenceGap, survey.SkippedSequence)

	survey, err = mergeCopies(pages, objectlock.LogRange{After: 10, Through: 12})
	require.NoError(t, err)
	require.Equal(t, []schema.LockRecord{{Key: "first"}}, survey.Records)
	require.False(t, survey.IsComplete)
}

func TestQuorumsShareEnoughKeepers(t *testing.T) {
	for groupCount := 5; groupCount <= 100; groupCount++ {
		config := identitytest.NewConfig(groupCount)
		keepers := config.ListLockKeepers(config.ListGroupIDs())
		writeQuorum := topology.CountLockWriteQuorum(len(keepers))
		require.GreaterOrEqual(t, writeQuorum+countSurveyQuorum(len(keepers))-len(keepers), minCopyCount+13)
		countOthers := func(isStopped func(topology.ServerID) bool) int {
			return len(slices.DeleteFunc(slices.Clone(keepers), isStopped))
		}
		isInZone := func(server topology.ServerID) bool { return config.FindGroup(server.Group).Zone == 0 }
		require.GreaterOrEqual(t, countOthers(isInZone), writeQuorum, "%d groups must lock with a zone down", groupCount)
		isInRestartBatch := func(server topology.ServerID) bool { return server.Slot >= 12 }
		require.GreaterOrEqual(t, countOthers(isInRestartBatch), writeQuorum, "%d groups must lock during a restart", groupCount)
	}
}

func TestSurveyNeedsAQuorumOfEachSetOfKeepers(t *testing.T) {
	config := identitytest.NewConfig(10)
	sets := listKeeperSets(config, &topology.Arbiters{Groups: []topology.GroupID{5, 6, 7, 8, 9}, OutgoingGroups: []topology.GroupID{0, 1, 2, 3, 4}})
	copies := map[topology.ServerID]*copiedPage{}
	addCopies := func(servers []topology.ServerID, through uint64) {
		for _, server := range servers {
			copies[server] = &copiedPage{Page: objectlock.LogPage{LogRange: objectlock.LogRange{Through: through}}}
		}
	}
	addCopies(sets[0], math.MaxUint64)
	addCopies(sets[1][:44], 20)
	_, err := findCoveredEnd(copies, sets)
	require.ErrorContains(t, err, "44 of 75 keepers")

	// The pages of former keepers limit the range too.
	through, err := findCoveredEnd(copies, sets[:1])
	require.NoError(t, err)
	require.EqualValues(t, 20, through)
}
