package health

import (
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A caller cannot tell a dead server from a broken path to it. The functions here use what other servers observe.

// isCallerCutOff reports whether a catalog that did not answer may work all the same: a voter hears from a leader, or the
// voters that time out, or of whose groups no server answers, are a majority. If no server knows the voters, any server may be one.
func (r *Report) isCallerCutOff() bool {
	silentVoterCount, voterCount := 0, 0
	for _, group := range r.Groups {
		isSilent := !slices.ContainsFunc(group.Servers, ServerReport.isMachineReachable)
		for _, server := range group.Servers {
			if server.HasCatalogLeader {
				return true
			}
			if len(r.Voters) == 0 || slices.Contains(r.Voters, server.ID) {
				if voterCount++; isSilent || server.hasTimedOut {
					silentVoterCount++
				}
			}
		}
	}
	return silentVoterCount > voterCount/2
}

func (s ServerReport) hasAnswered() bool { return s.Up || s.DiskFailure != "" }

// isMachineReachable includes a refused connection, which shows that the path works.
func (s ServerReport) isMachineReachable() bool { return s.hasAnswered() || s.hasRefused }

// markUnconfirmedOutages sets IsOutageUnconfirmed for each server with a timeout that mayBeUp accepts.
func (r *Report) markUnconfirmedOutages(mayBeUp func(topology.ServerID) bool) {
	for server := range r.AllServers() {
		server.IsOutageUnconfirmed = server.hasTimedOut && mayBeUp(server.ID)
	}
}

func (r *Report) countUnconfirmedOutages() (count int) {
	for server := range r.AllServers() {
		if server.IsOutageUnconfirmed {
			count++
		}
	}
	return count
}

// explainSilence returns the error of a report without any answer. The next step depends on how the servers failed.
func (r *Report) explainSilence() error {
	advice := "check this machine's network, and that the servers run"
	for server := range r.AllServers() {
		if server.hasRefused {
			advice = "their machines refuse connections, so start the servers"
		} else if !server.hasTimedOut {
			advice = server.Error
			break
		}
	}
	return errcode.New(errcode.Unavailable, "none of the %d servers answers: %s", r.ServersTotal, advice)
}
