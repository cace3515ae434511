package objectpath

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefixesEndAtSlashes(t *testing.T) {
	require.Equal(t, []string{"", "A", "A/", "A/B", "A/B/", "A/B/x"}, slices.Collect(ListCoveringPrefixes("A/B/x")))
	names := []string{""}
	for index := 0; len(names[index]) < 4; index++ {
		names = append(names, names[index]+"A", names[index]+"B", names[index]+"/")
	}
	for _, prefix := range names {
		for _, name := range names {
			require.Equal(t, slices.Contains(slices.Collect(ListCoveringPrefixes(name)), prefix), CoversKey(prefix, name), "%q %q", prefix, name)
			require.Equal(t, CoversKey(prefix, name) && CoversKey(prefix, name+"C"), CoversListing(prefix, name), "%q %q", prefix, name)
		}
	}
}
