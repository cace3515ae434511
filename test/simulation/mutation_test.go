package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/overlay"
)

var mutationsFlag = flag.Bool("mutations", false, "run TestMutations")

// mutation removes one safeguard.
type mutation struct {
	// expectedFailure is a regular expression for the result line of a seed that has found the defect.
	expectedFailure string
	edits           []overlay.Edit
}

var mutations = map[string]mutation{
	"move-at-rank-k": {`violation of liveness: .*(has not ended|lack segment)`, []overlay.Edit{
		overlay.NewEdit("../../internal/repair/scheduler/holders.go",
			"range []mrlrc.ShareSet{missing.Subtract(stored), missing.Intersect(stored)} {",
			`range []mrlrc.ShareSet{missing} {
				if first := mrlrc.NewShareSet(missing.ListIndexes()[0]); !code.CanDetermine(stored.Subtract(first), first) { break }`),
	}},
	"dead-zone-voters": {`violation of liveness: .*(catalog did not answer|of the membership|do not survive a group plus 2)`, []overlay.Edit{
		overlay.NewEdit("../../internal/catalog/service/voter_plan.go",
			"for len(selected) < voterCount && len(pool) > 0 {", "for len(selected) < voterCount && len(pool) > 0 && slices.Min(poolCounts) > 0 {"),
	}},
	"cold-start-with-quorum": {`violation of safety`, []overlay.Edit{
		overlay.NewEdit("../../internal/consensus/gate/answers.go",
			"count.total-count.maxClosedInGroup > count.voters-quorum.GetSize(count.voters)", "count.total >= quorum.GetSize(count.voters)"),
	}},
	"acknowledgement-before-restart": {`violation of safety`, []overlay.Edit{
		overlay.NewEdit("../../internal/consensus/gate/gate.go",
			"if !HasLeader(membership, answers) && !g.fenceLeader(membership, answers, term) {", "if false {"),
	}},
	"restore-after-moves": {`violation of (safety|liveness)`, []overlay.Edit{
		overlay.NewEdit("../../internal/catalog/service/controller.go", "c.service.runLocator(ctx)", "_ = ctx"),
		overlay.NewEdit("../../internal/catalog/state/statements.go", "|| v.isUnconfirmed(record)", ""),
	}},
}

// TestMutations shows that the search finds defects by itself. Each case removes one safeguard from the source, for
// one build only, and searches the ordinary seeds in order until one fails, which must pass without it.
func TestMutations(t *testing.T) {
	for name, mutation := range mutations {
		t.Run(name, func(t *testing.T) {
			overlayPath, directory := overlay.Write(t, mutation.edits...), t.TempDir()
			if !*mutationsFlag {
				t.Skip("the edits still apply; the search needs -mutations")
			}
			executable := filepath.Join(directory, "simulation.test")
			build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", executable, ".")
			output, err := build.CombinedOutput()
			require.NoError(t, err, "%s", output)
			output, err = exec.CommandContext(t.Context(), executable, "-test.run=TestSearch", "-seeds=1-2000", "-stop",
				fmt.Sprint("-jobs=", *jobsFlag), "-ignore="+*ignoreFlag, "-output="+directory).CombinedOutput()
			require.Error(t, err, "no seed has failed")
			failure := regexp.MustCompile(`(?m)^FAIL seed=(\d+).*`).FindSubmatch(output)
			require.NotNil(t, failure, "%s", output)
			t.Logf("%s", failure[0])
			require.Regexp(t, mutation.expectedFailure, string(failure[0]))
			output, err = exec.CommandContext(t.Context(), os.Args[0], "-test.run=TestSearch", "-seeds="+string(failure[1])).CombinedOutput()
			require.NoError(t, err, "the seed also fails without the mutation: %s", output)
		})
	}
}
