//go:build unix

package faults

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/history"
	"github.com/tinmoor/coset/test/faults/overlay"
)

// TestMutations shows that the checks can fail. Each case removes one safeguard from the source, for one build only,
// and requires the campaign to report a broken promise.
func TestMutations(t *testing.T) {
	for name, mutation := range map[string]struct {
		faults string
		edits  []overlay.Edit
	}{
		"share-fsync": {"power-loss:all,power-loss:all", []overlay.Edit{
			overlay.NewEdit("../../internal/share/store/append.go", "return l.file.SyncData()", "return nil"),
		}},
		"catalog-fsync": {"power-loss:all,power-loss:all", []overlay.Edit{
			overlay.NewEdit("../../internal/consensus/storage/write.go", "pebble.Sync", "pebble.NoSync"),
		}},
		"linearizable-lookup": {"partition:zone,partition:two-zones", []overlay.Edit{
			overlay.NewEdit("../../internal/consensus/quorum/read.go", "quorumSize := GetSize(len(stamp.Voters))", "quorumSize := 2"),
		}},
		"restart-gate": {"stale-quorum:all", []overlay.Edit{
			overlay.NewEdit("../../internal/consensus/monitor.go", "err = n.passGate()",
				"err = n.withLock(func() error { n.gate.RequirePosition(n.log.Last); n.updateGateLocked(); return nil })"),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			// A short run checks only that the edits still apply.
			overlayPath := overlay.Write(t, mutation.edits...)
			requireLongRun(t)
			t.Parallel()
			command := exec.CommandContext(t.Context(), "go", "test", ".", "-count=1", "-run=TestCampaign", "-long", "-seeds=1", "-no-clock-jumps", "-faults="+mutation.faults)
			// GOFLAGS carries the overlay to the builds of the servers and the gateway too.
			command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath, "TMPDIR="+t.TempDir())
			output, err := command.CombinedOutput()
			t.Logf("%s", output[:min(len(output), 4000)])
			require.Error(t, err)
			require.Contains(t, string(output), history.ErrViolation.Error())
		})
	}
}
