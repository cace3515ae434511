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
		keeperCount := len(listKeepers(config))
		require.GreaterOrEqual(t, countWriteQuorum(keeperCount)+countSurveyQuorum(keeperCount)-keeperCount, minCopyCount+13)
		zoneKeeperCount := keeperCount / groupCount * len(config.ListZoneGroups(0))
		require.GreaterOrEqual(t, keeperCount-zoneKeeperCount, countWriteQuorum(keeperCount), "%d groups must lock with a zone down", groupCount)
	}
}
