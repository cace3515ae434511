package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

func TestCatalogMarginFollowsMembershipAndNotMap(t *testing.T) {
	config := identitytest.NewConfig(5)
	servers := config.ListGroupServers(0)
	group := GroupReport{ID: topology.GroupID(0).String()}
	var members []quorum.MemberID
	for slot, id := range servers {
		members = append(members, quorum.NewMemberID(id, 1))
		group.Servers = append(group.Servers, ServerReport{ID: id, Up: slot < 12, Status: membership.Status{IsVoting: true}})
	}
	for expected, applied := range map[int]quorum.Membership{
		5: {Voters: members[:12]},
		4: {Voters: members[:10]},
		1: {Voters: members[:12], OutgoingVoters: members[5:]},
	} {
		report := &Report{Leader: &servers[0], Voters: servers[:12], Groups: []GroupReport{group}, FileSurvivableLosses: 18}
		report.addVoters(config, applied)
		require.Equal(t, expected, report.SurvivableLosses)
	}
}

func TestServerWithAReplacedMemberIsNoLiveVoter(t *testing.T) {
	config := identitytest.NewConfig(5)
	servers := config.ListGroupServers(0)[:10]
	group := GroupReport{ID: topology.GroupID(0).String()}
	var members []quorum.MemberID
	for _, id := range servers {
		members = append(members, quorum.NewMemberID(id, 1))
		group.Servers = append(group.Servers, ServerReport{ID: id, Up: true, Status: membership.Status{IsVoting: true, Member: quorum.NewMemberID(id, 1)}})
	}
	members[3] = quorum.NewMemberID(servers[3], 2)
	report := &Report{Leader: &servers[0], Groups: []GroupReport{group}, FileSurvivableLosses: 18, Healthy: true}
	report.addVoters(config, quorum.Membership{Voters: members})
	require.Equal(t, 3, report.CatalogSurvivableLosses)
	require.Equal(t, servers[3:4], report.MissingVoters)
	require.False(t, report.Healthy)
}

func TestVotersInOneGroupAreNotHealthy(t *testing.T) {
	config := identitytest.NewConfig(5)
	group := GroupReport{ID: topology.GroupID(0).String()}
	var members []quorum.MemberID
	for _, id := range config.ListGroupServers(0)[:10] {
		members = append(members, quorum.NewMemberID(id, 1))
		group.Servers = append(group.Servers, ServerReport{ID: id, Up: true, Status: membership.Status{IsVoting: true}})
	}
	report := &Report{Leader: &group.Servers[0].ID, Groups: []GroupReport{group}, Healthy: true}
	report.addVoters(config, quorum.Membership{Voters: members})
	require.False(t, report.Healthy)
	require.Contains(t, fmt.Sprint(report.listVoterFindings(config)), "would not survive the loss of a group")
}

func TestQuorumAdviceNamesAVoterThatWasOnceReplaced(t *testing.T) {
	voter := topology.ServerID{}
	group := GroupReport{ID: voter.Group.String(), Servers: []ServerReport{{ID: voter, HasRevocation: true}}}
	report := &Report{Voters: []topology.ServerID{voter}, Groups: []GroupReport{group}}
	require.Contains(t, report.AdviseOnQuorum(), "start the voters [g00s00]")
}
