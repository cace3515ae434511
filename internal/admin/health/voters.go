package health

import (
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// addVoters counts the catalog in the report's margin and health. It runs after the shares have been counted.
func (r *Report) addVoters(config *topology.Config, membership quorum.Membership, unconfirmed ...quorum.MemberID) {
	r.Voters = slices.SortedFunc(slices.Values(quorum.ListServers(membership.Voters)), topology.ServerID.Compare)
	var unresponsive []topology.ServerID
	if leader := r.FindServer(*r.Leader); leader != nil {
		r.SlowVoters, unresponsive = leader.SlowVoters, leader.UnresponsiveVoters
	}
	unresponsive = slices.Concat(unresponsive, quorum.ListServers(unconfirmed))
	isLiveIn := func(members []quorum.MemberID) func(topology.ServerID) bool {
		return func(voter topology.ServerID) bool {
			server := r.FindServer(voter)
			return server != nil && server.Up && server.IsVoting && (server.Member == 0 || slices.Contains(members, server.Member)) &&
				!slices.Contains(unresponsive, voter)
		}
	}
	r.MissingVoters = slices.DeleteFunc(slices.Clone(r.Voters), isLiveIn(membership.Voters))
	margin := quorum.CountSurvivableLosses(r.Voters, isLiveIn(membership.Voters))
	if outgoing := membership.OutgoingVoters; membership.IsJoint() {
		margin = min(margin, quorum.CountSurvivableLosses(quorum.ListServers(outgoing), isLiveIn(outgoing)))
	}
	// The catalog has answered, so it had a quorum, even if some voters have not answered this caller.
	r.CatalogSurvivableLosses = max(0, margin)
	r.SurvivableLosses = min(r.FileSurvivableLosses, r.CatalogSurvivableLosses)
	r.Healthy = r.Healthy && len(r.MissingVoters) == 0 && len(r.Voters) >= topology.VotersPerZone*config.Shape.ZoneCount &&
		quorum.SurvivesGroupLoss(r.Voters, quorum.AssumeLive)
}

func (r *Report) listVoterFindings(config *topology.Config) (findings []Finding) {
	expectedCount := max(len(r.Voters), topology.VotersPerZone*config.Shape.ZoneCount)
	if liveCount := len(r.Voters) - len(r.MissingVoters); liveCount < expectedCount {
		findings = append(findings, Finding{
			fmt.Sprintf("%d of %d catalog voters are up; missing: %v", liveCount, expectedCount, r.MissingVoters),
			"check the disk of each that is running; the catalog replaces dead voters by itself from live servers that have free space",
		})
	} else if !quorum.SurvivesGroupLoss(r.Voters, quorum.AssumeLive) {
		findings = append(findings, Finding{
			fmt.Sprintf("the catalog voters %v would not survive the loss of a group plus 2 servers", r.Voters),
			"start the servers of the other zones and give them free space; the voters then spread out by themselves",
		})
	}
	var slow []string
	for _, voter := range r.SlowVoters {
		slow = append(slow, voter.String())
	}
	return appendFinding(findings, "slow catalog voter", slow,
		"check its disk, load and network; it hands the leadership over while it is slow")
}
