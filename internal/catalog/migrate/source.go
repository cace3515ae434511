package migrate

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// maxListedServerCount bounds the servers that an error names.
const maxListedServerCount = 8

const restartAdvice = "start the servers with the earlier release, stop the clients, wait for 'coset admin wait-healthy', stop the servers cleanly, and export them again"

// selectSource returns the export whose applied state has every acknowledged change.
//
// Such a change is in the logs of a quorum of the voters, so one of any other quorum has applied it or still has its entry. If no
// voter has applied it durably, only the release that wrote the entry knows its result.
func selectSource(exports []export) (*export, error) {
	members := slices.DeleteFunc(slices.Clone(exports), func(e export) bool { return e.Member == nil })
	if len(members) == 0 {
		return nil, errcode.New(errcode.Precondition, "no server has catalog state; restore a backup with the earlier release first")
	}
	// Log indexes grow across recoveries and restores.
	source := slices.MaxFunc(members, func(a, b export) int {
		return cmp.Compare(a.Member.Applied.Position.Index, b.Member.Applied.Position.Index)
	})
	applied := source.Member.Applied
	var present []quorum.MemberID
	for _, other := range exports {
		if topology.CountRecoveries(other.Lineage.GetIndex()) > source.Member.countRecoveries() {
			return nil, errcode.New(errcode.Precondition, "server %s knows a later catalog (%s) than any export has; finish that recovery or restore with the earlier release",
				other.Server, other.Lineage)
		}
		switch m := other.Member; {
		case m == nil || m.countRecoveries() < source.Member.countRecoveries():
		case m.Identity.ClusterID != source.Member.Identity.ClusterID:
			return nil, errcode.New(errcode.Precondition, "the servers %s and %s have different catalogs; move the obsolete one's directory \"catalog\" away, and export it again",
				source.Server, other.Server)
		case source.Member.isLegacy() && applied.Position.IsBefore(m.LastChange):
			return nil, errcode.New(errcode.Precondition, "server %s has entry %d in its log, which may be an acknowledged change, and no voter has applied more than %d; %s",
				other.Server, m.LastChange.Index, applied.Position.Index, restartAdvice)
		case m.isLegacy() == source.Member.isLegacy():
			present = append(present, m.Identity.Member)
		}
	}
	if !applied.Membership.HasQuorum(present) {
		return nil, errcode.New(errcode.Precondition, "only %v of the voters %v have the catalog's state, so an acknowledged change may be missing; export the others, "+
			"or run 'coset admin recover-catalog' with the earlier release", quorum.ListServers(present), quorum.ListServers(applied.Membership.Voters))
	}
	return &source, nil
}
