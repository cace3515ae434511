package simulation

import (
	"flag"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/mutation"
	"github.com/tinmoor/coset/test/faults/overlay"
)

var mutationsFlag = flag.Bool("mutations", false, "run TestMutations")

// mutationCase removes one safeguard.
type mutationCase struct {
	// episodeName is the episode that aims at the safeguard.
	episodeName string
	groupCount  int
	// expectedFailure is a regular expression for one of the causes of a seed's failure.
	expectedFailure string
	edits           []overlay.Edit
}

var mutations = map[string]mutationCase{
	"share-fsync":         {"cold-start", 5, `violation of (safety|liveness)`, []overlay.Edit{mutation.ShareFsync}},
	"catalog-fsync":       {"cold-start", 5, `violation of safety`, []overlay.Edit{mutation.CatalogFsync}},
	"linearizable-lookup": {"partition", 5, `not linearizable`, []overlay.Edit{mutation.LinearizableLookup}},
	"restart-gate":        {"cold-start", 5, `violation of safety`, []overlay.Edit{mutation.RestartGate}},
	"move-at-rank-k": {"rank-loss", 10, `violation of liveness: .*(has not ended|lack segment)`, []overlay.Edit{
		mutation.NewEdit("repair/planner/holders.go",
			"range []mrlrc.ShareSet{missing.Subtract(stored), missing.Intersect(stored)} {",
			`range []mrlrc.ShareSet{missing} {
				if first := mrlrc.NewShareSet(missing.ListIndexes()[0]); !code.CanDetermine(stored.Subtract(first), first) { break }`),
	}},
	"dead-zone-voters": {"zone-loss", 5, `violation of liveness: .*(catalog did not answer|of the membership|do not survive a group plus 2)`, []overlay.Edit{
		mutation.NewEdit("catalog/service/voter_plan.go",
			"return pool.selectVoters()", `if len(pool.countByZone(pool.preferred)) < pool.config.Shape.ZoneCount { return p.listVoters() }
				return pool.selectVoters()`),
	}},
	"cold-start-with-quorum": {"cold-start-delete", 5, `violation of safety`, []overlay.Edit{
		mutation.NewEdit("consensus/gate/answers.go",
			"count.total-count.maxClosedInGroup > count.voters-quorum.GetSize(count.voters)", "count.total >= quorum.GetSize(count.voters)"),
	}},
	"acknowledgement-before-restart": {"pending-commit", 5, `violation of safety`, []overlay.Edit{
		mutation.NewEdit("consensus/gate/gate.go",
			"if !HasLeader(membership, answers) && !g.fenceLeader(membership, answers, term) {", "if false {"),
	}},
	"restore-after-moves": {"restore", 10, `violation of (safety|liveness)`, []overlay.Edit{
		mutation.NewEdit("catalog/service/controller.go", "c.service.runLocator(ctx)", "_ = ctx"),
		mutation.NewEdit("catalog/state/queries/statements.go", "case v.IsUnconfirmed(record):", "case false:"),
	}},
	"cold-start-without-lineage": {"recovery-return", 5, `violation of safety`, []overlay.Edit{
		mutation.NewEdit("consensus/lease.go", "if !n.options.skipsCensus {", "if false {"),
	}},
	"map-of-one-server": {"liars", 5, `has accepted a forged map`, []overlay.Edit{
		mutation.NewEdit("catalog/catalogclient/map.go", "if err == nil && reply.Value.IsCached {",
			`_ = c.storeMap(reply.Value.Map, catalogID, 0)
			if err == nil && reply.Value.IsCached {`),
	}},
	"statement-of-one-voter": {"liars", 5, `has deleted its share`, []overlay.Edit{
		mutation.NewEdit("catalog/catalogclient/cluster.go", "statements, err := queryBatch(ctx, c, catalog.ClassifyEndpoint,",
			`if statements, err := queryVoter(ctx, c, catalog.ClassifyEndpoint, request); err == nil && len(*statements) == len(shares) {
				return *statements, nil
			}
			statements, err := queryBatch(ctx, c, catalog.ClassifyEndpoint,`),
	}},
	"holders-outside-placement": {"forged-plans", 10, `stores a wrong share`, []overlay.Edit{
		mutation.NewEdit("repair/verified_holders.go", "slices.Contains(a.holderGroups[position], group) {", "group == group {"),
		mutation.NewEdit("repair/verified_holders.go", "case info.UnverifiedSince.IsZero():",
			"case info.UnverifiedSince.IsZero() && config.CountSurvivableLosses(holders.claimed, dimension) < 6:"),
		mutation.NewEdit("share/store/repaired.go", "if len(previous) > 0 && previous[0].entry.unverifiedSince == 0 {", "if false {"),
	}},
	"findings-lower-no-margin": {"wrong-shares", 5, `have wrong shares of segment`, []overlay.Edit{
		mutation.NewEdit("admin/health/redundancy.go", "if r.Scrub.InconsistentSegmentCount > 0 {", "if false {"),
	}},
	"findings-in-memory": {"wrong-shares", 5, `have wrong shares of segment`, []overlay.Edit{
		mutation.NewEdit("repair/scrub/progress_store.go", "p.readFile(contents); err", "fs.ErrNotExist; err"),
	}},
	"ticket-check": {"late-requests", 5, `not linearizable`, []overlay.Edit{
		mutation.NewEdit("catalog/ordering/table.go", "if a.ticket.LeadershipID != leadershipID ||", "if false && (a.ticket.LeadershipID != leadershipID ||"),
		mutation.NewEdit("catalog/ordering/table.go", "(a.accesses, position) != nil {", "(a.accesses, position) != nil) {"),
	}},
	"child-replaces-parent": {"renewal", 5, `has erased the generation of decision`, []overlay.Edit{
		mutation.NewEdit("share/generation/decision.go", "state.Blocks = append(state.Blocks, children[index])",
			"state.Blocks, state.IsOriginalErased = []keytable.Block{children[index]}, true"),
	}},
	"purge-asks-no-server": {"purge", 5, `has a share of segment`, []overlay.Edit{
		mutation.NewEdit("../purge.go", "if !p.isConfirmationCurrent {", "if false {"),
	}},
	"purge-omits-replaced-disk": {"purge", 5, `its record omits the disk`, []overlay.Edit{
		mutation.NewEdit("../purge.go", `if disk.DestroyedBy == "" {`, "if false {"),
	}},
}

// TestMutations shows that the search finds defects by itself. Each case removes one safeguard from the source, for
// one build only, and searches from seed 1 until a seed fails, which must pass without it.
func TestMutations(t *testing.T) {
	for name, testCase := range mutations {
		t.Run(name, func(t *testing.T) {
			if overlay.Write(t, testCase.edits...); !*mutationsFlag {
				t.Skip("the edits still apply; the search needs -mutations")
			}
			s := newSearch(t, buildExecutable(t, testCase.edits...))
			s.episodeNames, s.groupCount = []string{testCase.episodeName}, testCase.groupCount
			s.outputDirectory, s.stopPattern = t.TempDir(), regexp.MustCompile(testCase.expectedFailure)
			failures := s.runSeeds(t, parseSeeds(t, "1-100"))
			index := slices.IndexFunc(failures, func(failure seedFailure) bool { return s.stopPattern.MatchString(failure.causes) })
			require.GreaterOrEqual(t, index, 0, "no seed has failed with %q", testCase.expectedFailure)
			s.executable, s.outputDirectory = buildExecutable(t), getOutputDirectory(t)
			require.Empty(t, s.runSeeds(t, []uint64{failures[index].seed}), "the seed also fails without the mutation")
		})
	}
}
