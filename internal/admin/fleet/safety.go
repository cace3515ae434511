package fleet

import (
	"context"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// DefaultMargin is the number of further server losses that a planned stop must leave room for.
const DefaultMargin = topology.ExtraLossCount

// stopAssessment describes the cluster without some servers.
type stopAssessment struct {
	// fileMargin and voterMargin are the further server losses that the worst
	// affected file and the catalog's quorum survive. They are negative below that.
	fileMargin, voterMargin int
	// dimension is the best at which a write can succeed, or 0.
	dimension int
}

func (a stopAssessment) String() string {
	writes := "writes are refused"
	if a.dimension > 0 {
		writes = fmt.Sprintf("writes use dimension %d", a.dimension)
	}
	return fmt.Sprintf("%s; %s; %s", formatMargin(a.fileMargin, "the worst affected file", "is unreadable"),
		formatMargin(a.voterMargin, "the catalog", "has no quorum"), writes)
}

func formatMargin(margin int, subject, failure string) string {
	if margin < 0 {
		return subject + " " + failure
	}
	return subject + " survives " + health.FormatCount(margin, "more loss", "more losses")
}

func (a stopAssessment) isSafe(margin int) bool {
	return min(a.fileMargin, a.voterMargin) >= margin && a.dimension > 0
}

// CheckStop returns errcode.ErrUnavailable unless, with servers stopped, writes succeed and every
// affected file and the catalog survive margin more losses. Groups in maintenance count as stopped.
func (o *Operator) CheckStop(ctx context.Context, servers []topology.ServerID, margin int) error {
	state, err := o.fetchLiveState(ctx)
	if err != nil {
		return err
	}
	assessment, err := o.assessStop(ctx, state, servers)
	if err != nil {
		return err
	}
	if !assessment.isSafe(margin) {
		return errcode.New(errcode.Unavailable, "not safe to stop %s with a margin of %d: %s; stop fewer servers, or wait for 'coset admin wait-healthy'",
			formatServers(servers), margin, assessment)
	}
	o.printLine("Safe to stop %s: %s.", formatServers(servers), assessment)
	return nil
}

// assessStop asks the remaining servers which shares they hold now, for every placement that servers are in.
func (o *Operator) assessStop(ctx context.Context, state *clusterState, servers []topology.ServerID) (stopAssessment, error) {
	remaining := state.selectRemainingServers(servers)
	assessment := state.assessLiveness(remaining)
	for _, placement := range state.Map.Placements {
		if !slices.ContainsFunc(servers, func(server topology.ServerID) bool { return placement.HasGroup(server.Group) }) {
			continue
		}
		if err := placement.Validate(state.config); err != nil {
			return assessment, err
		}
		holders := slices.DeleteFunc(placement.ListServers(state.config), func(server topology.ServerID) bool { return remaining[server] == nil })
		err := health.VisitIndexPages(ctx, o.Session, placement.ID, func(entries []catalog.IndexEntry, request *shareapi.ProbeRequest) error {
			result := survey.ProbeServers(ctx, o.Session.Transport, state.config, holders, request, o.Timeout)
			for index, entry := range entries {
				assessment.fileMargin = min(assessment.fileMargin, state.config.CountSurvivableLosses(result.Holders[index], entry.Descriptor.Dimension))
			}
			return nil
		})
		if err != nil {
			return assessment, err
		}
	}
	return assessment, nil
}

// selectRemainingServers returns the servers that serve now, less stopped and the groups in maintenance.
func (s *clusterState) selectRemainingServers(stopped []topology.ServerID) detailsByServer {
	remaining := detailsByServer{}
	for server, details := range s.servers {
		group := s.Map.FindGroup(server.Group)
		if details.MapVersion != 0 && details.DiskFailure == "" && group != nil && group.State != topology.GroupMaintenance && !slices.Contains(stopped, server) {
			remaining[server] = details
		}
	}
	return remaining
}

// assessLiveness returns the assessment of a cluster without files.
func (s *clusterState) assessLiveness(remaining detailsByServer) stopAssessment {
	assessment := stopAssessment{voterMargin: -(len(s.Map.Voters)/2 + 1)}
	for _, voter := range s.Map.Voters {
		if details := remaining[voter]; details != nil && details.IsVoting {
			assessment.voterMargin++
		}
	}
	assessment.fileMargin = s.config.CountShares() - s.config.Dimension
	for _, placement := range s.Map.Placements {
		if placement.Successor != 0 || placement.Validate(s.config) != nil {
			continue
		}
		var live mrlrc.ShareSet
		for index, server := range placement.ListServers(s.config) {
			if remaining[server] != nil {
				live.Add(index)
			}
		}
		assessment.dimension = max(assessment.dimension, s.config.SelectDimension(live))
	}
	return assessment
}
