package repository

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesCiteExactlyTheTestsOfKnownBugs(t *testing.T) {
	pattern := regexp.MustCompile(`TestKnownBug\w+`)
	listNames := func(patterns ...string) (names []string) {
		for _, name := range listDocuments(t, patterns...) {
			names = append(names, pattern.FindAllString(readFile(t, name), -1)...)
		}
		return slices.Compact(slices.Sorted(slices.Values(names)))
	}
	require.Equal(t, listNames("*_test.go", "test/*/*_test.go", "test/*/*/*_test.go", "internal/*/*_test.go", "internal/*/*/*_test.go", "internal/*/*/*/*_test.go"), listNames("README.md"))
}
