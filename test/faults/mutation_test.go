//go:build unix

package faults

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/history"
	"github.com/tinmoor/coset/test/faults/mutation"
	"github.com/tinmoor/coset/test/faults/overlay"
)

// TestMutations shows that the checks can fail. Each case removes one safeguard from the source, for one build only,
// and requires the campaign to report a broken promise. It does not run beside the seeds: with too few cores,
// a case completes too few operations during its faults to show the violation.
func TestMutations(t *testing.T) {
	var subtests []clusterTest
	for name, testCase := range map[string]struct {
		faults string
		edit   overlay.Edit
	}{
		"share-fsync":         {"power-loss:all,power-loss:all", mutation.ShareFsync},
		"catalog-fsync":       {"power-loss:all,power-loss:all", mutation.CatalogFsync},
		"linearizable-lookup": {"partition:zone,partition:two-zones", mutation.LinearizableLookup},
		"restart-gate":        {"stale-quorum:all", mutation.RestartGate},
	} {
		subtests = append(subtests, clusterTest{name, 5, func(t *testing.T) {
			// A short run checks only that the edits still apply.
			overlayPath := overlay.Write(t, testCase.edit)
			requireLongRun(t)
			command := exec.CommandContext(t.Context(), "go", "test", ".", "-count=1", "-run=TestCampaign", "-long", "-seeds=1", "-no-clock-jumps", "-faults="+testCase.faults)
			// GOFLAGS carries the overlay to the builds of the servers and the gateway too.
			command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath, "TMPDIR="+t.TempDir())
			output, err := command.CombinedOutput()
			t.Logf("%s", output[:min(len(output), 4000)])
			require.Error(t, err)
			require.Contains(t, string(output), history.ErrViolation.Error())
		}})
	}
	runClusterTests(t, subtests)
}
