package catalogclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/changelog"
)

func TestOneVoterCannotAddHideOrCutChanges(t *testing.T) {
	newPage := func(next uint64, sequences ...uint64) *changelog.Page {
		page := &changelog.Page{Next: changelog.Cursor{Sequence: next}}
		for _, sequence := range sequences {
			page.Changes = append(page.Changes, changelog.Change{Sequence: sequence, Key: "key"})
		}
		return page
	}
	behind, ahead, renamed, gap := newPage(5, 2, 4), newPage(7, 2, 4, 7), newPage(7, 2, 4, 7), newPage(7)
	renamed.Changes[0].Key, gap.HasGap = "other", true
	for name, lie := range map[string]*changelog.Page{
		"old": newPage(2, 2), "hides": newPage(9, 2, 7), "adds": newPage(7, 2, 3, 4, 7), "renames": renamed, "skips": newPage(100, 2, 4), "gap": gap,
	} {
		require.Equal(t, behind, findAgreedChanges([]*changelog.Page{lie, behind, ahead}), name)
	}
	truncated := newPage(5, 2, 4)
	truncated.IsTruncated = true
	require.True(t, findAgreedChanges([]*changelog.Page{truncated, behind, truncated}).IsTruncated)
	require.True(t, findAgreedChanges([]*changelog.Page{behind, truncated, truncated}).IsTruncated)
}
