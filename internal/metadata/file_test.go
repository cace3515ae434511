package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSealedModificationTimeIsExactInEveryYear(t *testing.T) {
	for _, year := range []int{1601, 1969, 2027, 2400} {
		expected := time.Date(year, 1, 2, 3, 4, 5, 6, time.UTC)
		actual, _ := ParseModificationTime(map[string]string{ModificationTimeName: FormatModificationTime(expected)})
		require.Equal(t, expected, actual.UTC())
	}
}

func TestModificationTimeForms(t *testing.T) {
	expected := time.Unix(1_700_000_001, 250_000_000)
	for _, text := range []string{"1700000001.25", "1700000001250", "1700000001250000", "1700000001250000000ns", "2023-11-14T23:13:21.25+01:00"} {
		parsed, isFound := ParseModificationTime(map[string]string{ModificationTimeName: text})
		require.True(t, isFound && parsed.Equal(expected), "%s gave %s", text, parsed)
	}
	for _, text := range []string{"", "yesterday"} {
		_, isFound := ParseModificationTime(map[string]string{ModificationTimeName: text})
		require.False(t, isFound, text)
	}
	require.Equal(t, "-4.750000000", FormatModificationTime(time.Unix(-5, 250_000_000)))

	exact := time.Unix(1_700_000_001, 123_456_789)
	for milliseconds, isSame := range map[int64]bool{1120: true, 1130: true, 0: true, 2000: true, 1110: false, 1125: false, 4000: false} {
		rounded := time.UnixMilli(1_700_000_000_000 + milliseconds)
		require.True(t, IsSameTime(exact, rounded) == isSame && IsSameTime(rounded, exact) == isSame, "%d ms", milliseconds)
	}
}
