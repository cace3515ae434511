package gate

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// newMembers returns count members, of which the one with index i is in group i mod groupCount.
func newMembers(count, groupCount int) (members []quorum.MemberID) {
	for index := range count {
		members = append(members, quorum.NewMemberID(topology.ServerID{Group: topology.GroupID(index % groupCount), Slot: uint8(index)}, 1))
	}
	return members
}

// scenario runs the commands of one file in testdata. go test -rewrite regenerates the expected output.
//
//	restart voters=N groups=G [outgoing=(INDEX,...)]  starts a new gate
//	answers                                           one per line: INDEXES term=T last=TERM/INDEX [open] [leader]
//	applied|log|require at=TERM/INDEX                 ObserveApplied, ObserveLog, RequirePosition
//	candidate term=T at=TERM/INDEX                    AdmitsCandidate
type scenario struct {
	gate       Gate
	members    []quorum.MemberID
	membership quorum.Membership
}

func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) { datadriven.RunTest(t, path, new(scenario).runCommand) })
}

func (s *scenario) runCommand(t *testing.T, data *datadriven.TestData) string {
	var position quorum.LogPosition
	if text := ""; data.MaybeScanArgs(t, "at", &text) {
		_, err := fmt.Sscanf(text, "%d/%d", &position.Term, &position.Index)
		require.NoError(t, err)
	}
	switch data.Cmd {
	case "restart":
		s.restart(t, data)
	case "answers":
		answers := s.parseAnswers(t, data.Input)
		isSufficient := s.gate.ObserveAnswers(s.membership, answers)
		return fmt.Sprintf("sufficient=%t conclusive=%t\n%s", isSufficient, IsConclusive(s.membership, answers), s.describeGate())
	case "applied":
		s.gate.ObserveApplied(position)
	case "log":
		s.gate.ObserveLog(position)
	case "require":
		s.gate.RequirePosition(position)
	case "candidate":
		var term uint64
		data.ScanArgs(t, "term", &term)
		return fmt.Sprintf("admitted=%t", s.gate.AdmitsCandidate(term, position))
	default:
		t.Fatalf("%s: unknown command %q", data.Pos, data.Cmd)
	}
	return s.describeGate()
}

func (s *scenario) restart(t *testing.T, data *datadriven.TestData) {
	var voterCount, groupCount int
	var outgoingIndexes []int
	data.ScanArgs(t, "voters", &voterCount)
	data.ScanArgs(t, "groups", &groupCount)
	data.MaybeScanArgs(t, "outgoing", &outgoingIndexes)
	*s = scenario{members: newMembers(2*voterCount, groupCount)}
	s.membership.Voters = s.members[:voterCount]
	for _, index := range outgoingIndexes {
		s.membership.OutgoingVoters = append(s.membership.OutgoingVoters, s.members[index])
	}
}

func (s *scenario) parseAnswers(t *testing.T, input string) (answers []Answer) {
	for line := range strings.Lines(input) {
		answer := Answer{IsOpen: strings.Contains(line, "open"), IsLeader: strings.Contains(line, "leader")}
		var indexes string
		_, err := fmt.Sscanf(line, "%s term=%d last=%d/%d", &indexes, &answer.Term, &answer.Last.Term, &answer.Last.Index)
		require.NoError(t, err)
		for text := range strings.SplitSeq(indexes, ",") {
			var index int
			_, err := fmt.Sscan(text, &index)
			require.NoError(t, err)
			answer.Member = s.members[index]
			answers = append(answers, answer)
		}
	}
	return answers
}

func (s *scenario) describeGate() string {
	phase := []string{"probing", "catching-up", "open"}[s.gate.GetPhase()]
	return fmt.Sprintf("%s minimum=%d/%d term=%d fence=%d", phase, s.gate.minimum.Term, s.gate.minimum.Index, s.gate.GetTerm(),
		s.gate.GetFenceTerm())
}

// For every set of restarted voters, the rule must accept exactly if no quorum of holders and no rolled-back group
// leave that set without a holder.
func TestRuleMatchesExhaustiveSearch(t *testing.T) {
	for _, layout := range [][2]int{{10, 5}, {10, 10}, {10, 8}, {12, 4}} {
		voterCount, groupCount := layout[0], layout[1]
		membership := quorum.Membership{Voters: newMembers(voterCount, groupCount)}
		groupMasks := make([]uint, groupCount)
		for index := range voterCount {
			groupMasks[index%groupCount] |= 1 << index
		}
		for answered := range uint(1) << voterCount {
			var answers []Answer
			for index, voter := range membership.Voters {
				if answered>>index&1 == 1 {
					answers = append(answers, Answer{Member: voter})
				}
			}
			isSafe := true
			for holders := uint(0); holders < 1<<voterCount && isSafe; holders++ {
				for _, rolledBack := range groupMasks {
					isSafe = isSafe && (bits.OnesCount(holders) != voterCount/2+1 || holders&answered&^rolledBack != 0)
				}
			}
			require.Equal(t, isSafe, IncludesEveryCommit(membership, answers), "layout %v, answers %b", layout, answered)
		}
	}
}
