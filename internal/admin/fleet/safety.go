package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"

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
	// rankLossCount counts the segments whose rank the stop lowers.
	rankLossCount int
	// hasFindings means that the scrub has found wrong shares. The right ones of such a segment may have rank k exactly.
	hasFindings bool
	// lacksLockKeepers means that too few servers would store a lock for its acknowledgement.
	lacksLockKeepers bool
}

func (a stopAssessment) String() string {
	if a.hasFindings {
		return "a file has wrong shares and may survive no loss until 'coset admin check --reported' has corrected it"
	}
	writes := "writes are refused"
	if a.dimension > 0 {
		writes = fmt.Sprintf("writes use dimension %d", a.dimension)
	}
	if a.dimension > 0 && a.lacksLockKeepers {
		writes = "writes with a lock are refused"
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
	return min(a.fileMargin, a.voterMargin) >= margin && a.dimension > 0 && !a.hasFindings && !a.lacksLockKeepers
}

// CheckStop returns errcode.ErrUnavailable unless, with servers stopped, writes succeed and every
// affected file and the catalog survive margin more losses. Groups in maintenance count as stopped.
func (o *Operator) CheckStop(ctx context.Context, servers []topology.ServerID, margin int) error {
	state, err := o.fetchLiveState(ctx)
	if err != nil {
		return err
	}
	verdict, err := o.describeSafeStop(ctx, state, servers, margin)
	if err == nil {
		o.printLine("%s", verdict)
	}
	return err
}

// CheckTargetStop is CheckStop for the targets of ResolveTargets. No read or write uses a spare that holds no slot.
func (o *Operator) CheckTargetStop(ctx context.Context, targets []string, margin int) error {
	servers, err := o.resolveSlots(ctx, targets)
	if err != nil {
		return err
	}
	if len(servers) == 0 {
		o.printLine("Safe to stop %s: no slot is served there.", strings.Join(targets, ", "))
		return nil
	}
	return o.CheckStop(ctx, servers, margin)
}

func (o *Operator) describeSafeStop(ctx context.Context, state *clusterState, servers []topology.ServerID, margin int) (string, error) {
	assessment, err := o.assessStop(ctx, state, servers)
	if err != nil {
		return "", err
	}
	if !assessment.isSafe(margin) {
		return "", errcode.New(errcode.Unavailable, "not safe to stop %s with a margin of %d: %s; stop fewer servers, or wait for 'coset admin wait-healthy'",
			formatServers(servers), margin, assessment)
	}
	return fmt.Sprintf("Safe to stop %s: %s.", formatServers(servers), assessment), nil
}

// assessStop asks the servers which shares they hold now, for every placement that servers are in.
func (o *Operator) assessStop(ctx context.Context, state *clusterState, servers []topology.ServerID) (stopAssessment, error) {
	running, remaining := state.selectRemainingServers(nil), state.selectRemainingServers(servers)
	assessment := state.assessLiveness(remaining)
	for _, placement := range state.Map.Placements {
		if !slices.ContainsFunc(servers, func(server topology.ServerID) bool { return placement.HasGroup(server.Group) }) {
			continue
		}
		if err := placement.Validate(state.config); err != nil {
			return assessment, err
		}
		members := placement.ListServers(state.config)
		kept := selectShareIndexes(members, remaining)
		// A file may be written between this check and the stop, also to groups in maintenance.
		if accepting := state.selectAcceptingIndexes(members, state.servers); placement.Successor == 0 && state.config.SelectDimension(accepting) > 0 {
			assessment.fileMargin = min(assessment.fileMargin, state.config.CountSurvivableLosses(accepting.Intersect(kept), state.config.SelectDimension(accepting)))
		}
		holders := slices.DeleteFunc(members, func(server topology.ServerID) bool { return running[server] == nil })
		err := health.VisitIndexPages(ctx, o.Session, placement.ID, func(entries []catalog.IndexEntry, request *shareapi.ProbeRequest) error {
			result := survey.ProbeServers(ctx, o.Session.Transport, state.config, holders, request, o.Timeout)
			for index, entry := range entries {
				keptHolders := result.Holders[index].Intersect(kept)
				assessment.fileMargin = min(assessment.fileMargin, state.config.CountSurvivableLosses(keptHolders, entry.Descriptor.Dimension))
				if state.config.Shape.GetRank(keptHolders) < state.config.Shape.GetRank(result.Holders[index]) {
					assessment.rankLossCount++
				}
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
		assessment.dimension = max(assessment.dimension, s.config.SelectDimension(s.selectAcceptingIndexes(placement.ListServers(s.config), remaining)))
	}
	assessment.hasFindings = slices.ContainsFunc(s.Groups, func(group catalog.GroupStatus) bool { return group.Repair.Scrub.InconsistentSegmentCount > 0 })
	for _, details := range s.servers {
		assessment.hasFindings = assessment.hasFindings || details.FindingCount > 0
	}
	if s.Map.Arbiters != nil {
		assessment.lacksLockKeepers = slices.ContainsFunc(s.Map.Arbiters.ListSets(), func(groups []topology.GroupID) bool {
			keepers := s.config.ListLockKeepers(groups)
			return selectShareIndexes(keepers, remaining).Count() < topology.CountLockWriteQuorum(len(keepers))
		})
	}
	return assessment
}

// selectShareIndexes returns the indexes of a placement's members that are in servers.
func selectShareIndexes(members []topology.ServerID, servers detailsByServer) (indexes mrlrc.ShareSet) {
	for index, server := range members {
		if servers[server] != nil {
			indexes.Add(index)
		}
	}
	return indexes
}

// selectAcceptingIndexes is selectShareIndexes without the servers that are full, failed or excluded as slow.
func (s *clusterState) selectAcceptingIndexes(members []topology.ServerID, servers detailsByServer) (indexes mrlrc.ShareSet) {
	for index := range selectShareIndexes(members, servers).All() {
		if s.isAccepting(members[index]) {
			indexes.Add(index)
		}
	}
	return indexes
}

// isAccepting reports whether server gets the shares of a new segment.
func (s *clusterState) isAccepting(server topology.ServerID) bool {
	details := s.servers[server]
	return details != nil && !details.Full && details.DiskFailure == "" && !slices.ContainsFunc(s.Groups, func(group catalog.GroupStatus) bool {
		return group.Group == server.Group && int(server.Slot) < len(group.Members) && group.Members[server.Slot].Slow && !group.Members[server.Slot].Up
	})
}
