package disks

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/overlay"
)

var runsMutations = flag.Bool("mutations", false, "run TestStoreSearchFindsMutations")

// TestStoreSearchFindsMutations removes one safeguard of the store at a time, and requires its fault search to fail.
func TestStoreSearchFindsMutations(t *testing.T) {
	const directory = "../../internal/share/store/"
	edit := func(name, oldText, newText string) overlay.Edit {
		return overlay.NewEdit(directory+name, oldText, newText)
	}
	for name, edits := range map[string][]overlay.Edit{
		"index with lost commits is trusted": {
			edit("index/read.go", "len(numbers) != 2 || numbers[0] != 0", "false"), edit("index/read.go", "numbers[1]", "numbers[len(numbers)-1]"),
		},
		"old index is trusted": {edit("load_index.go", "hasStamps && stamps[number]", "false && stamps[number]")},
		"files of a missing log are removed": {
			edit("reindex.go", "found = *former", "return false, nil"),
			edit("reindex.go", "current.fileNumber == fileNumber", "current.fileNumber == fileNumber && former == nil"),
		},
		"unlisted files are removed": {edit("reindex.go", "return s.reindexRecord(&found)", "return false, nil")},
		"scan ends at an unreadable block": {
			edit("log.go", "maxUnreadableBlockCount = 256", "maxUnreadableBlockCount = 1"),
		},
		"quarantine is not synced": {edit("quarantine.go", "file.SyncData(), ", "")},
		"removal is not synced":    {edit("erase.go", "len(erased.files) > 0", "false")},
	} {
		t.Run(name, func(t *testing.T) {
			overlayPath := overlay.Write(t, edits...)
			if !*runsMutations {
				t.Skip("without -mutations, this only checks that the edits apply")
			}
			output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, directory, "-count=1", "-run=TestSearch",
				"-samples=10").CombinedOutput()
			t.Logf("%s", output[:min(len(output), 1000)])
			require.Error(t, err)
			require.Contains(t, string(output), "the store broke a promise")
		})
	}
}
