package simulation

import (
	"cmp"
	"flag"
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
			if overlay.Write(t, mutation.edits...); !*mutationsFlag {
				t.Skip("the edits still apply; the search needs -mutations")
			}
			s := newSearch(t, buildExecutable(t, mutation.edits...))
			s.outputDirectory, s.stopsAtFailure = t.TempDir(), true
			failures := s.runSeeds(t, parseSeeds(t, cmp.Or(*seedsFlag, "1-2000")))
			require.NotEmpty(t, failures, "no seed has failed")
			require.Regexp(t, mutation.expectedFailure, failures[0].cause)
			require.Empty(t, newSearch(t, buildExecutable(t)).runSeeds(t, []uint64{failures[0].seed}), "the seed also fails without the mutation")
		})
	}
}
