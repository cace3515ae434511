package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// probeTimeout is the time after which a silent server counts as holding nothing.
const probeTimeout = 5 * time.Second

// loss is a segment that needs work: shares to rebuild, a move, or a member's answer.
type loss struct {
	planner.Loss
	// appending holds the members whose shares are too short, but may still get rows from the writer. They are no targets.
	appending mrlrc.ShareSet
	// missingCount counts the members that are up and lack the share, or do not answer.
	missingCount int
}

type assessOptions struct {
	// avoidsLocalRepair probes the other groups for all losses.
	avoidsLocalRepair bool
	// needsPositions is set if jobs follow.
	needsPositions bool
}

type assessment struct {
	losses []loss
	// holders holds the members that store each entry.
	holders []mrlrc.ShareSet
	// failure is set if a member that is up did not answer. Every entry is then a loss.
	failure error
}

// assessEntries probes this group for entries, and other groups only for those that it cannot repair alone.
func (s *Scheduler) assessEntries(ctx context.Context, task *task, entries []catalog.IndexEntry, options assessOptions) assessment {
	if len(entries) == 0 {
		return assessment{}
	}
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	all := survey.ListPointers(entries)
	request := survey.NewRequest(task.Destination.ID, all)
	request.IncludesDetails = options.needsPositions || len(request.Lengths) > 0
	members := s.probeServers(ctx, s.listLiveMembers(), request)
	s.queueUnverified(task, all, members)
	expected := s.getExpectedIndexes().Union(members.Answered)
	result := assessment{holders: members.Holders}
	for server, err := range members.Failures {
		result.failure = fmt.Errorf("%s does not answer probes: %w", server, err)
	}
	liveOthers := clusterMap.GetLiveShares(config, &task.Source).Subtract(config.Shape.GetZoneShares(s.zone))
	for position, entry := range all {
		holders := members.Holders[position]
		if targets := members.Answered.Subtract(holders); !targets.IsEmpty() || task.isMove() || result.failure != nil {
			found := loss{missingCount: expected.Subtract(holders).Count(), Loss: planner.Loss{
				Segment: planner.Segment{IndexEntry: entry, Position: cmp.Or(members.GetDiskPosition(position), entry.Sequence)},
				Targets: targets, Members: holders, Margin: config.Shape.GetRank(holders.Union(liveOthers)) - entry.Descriptor.Dimension,
			}}
			if entry.Descriptor.IsExtent {
				s.assessExtent(&found, func(index int) shareapi.ShareDetails { return members.GetDetails(index, position) })
			}
			if members.HaveOnlyRows(found.Targets, position) {
				found.Offset, found.IsKeyOnly = 0, true
			}
			result.losses = append(result.losses, found)
		}
	}
	s.probeOtherGroups(ctx, task, result.losses, options.avoidsLocalRepair)
	return result
}

// probeOtherGroups sets others and margin of the losses that take a global repair.
func (s *Scheduler) probeOtherGroups(ctx context.Context, task *task, losses []loss, avoidsLocalRepair bool) {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	var globalLosses []*loss
	var entries []*catalog.IndexEntry
	for position := range losses {
		if loss := &losses[position]; loss.NeedsOtherGroups(config.Shape, avoidsLocalRepair) {
			globalLosses, entries = append(globalLosses, loss), append(entries, loss.IndexEntry)
		}
	}
	s.mutex.Lock()
	isSuspended := task.isSuspended
	s.mutex.Unlock()
	if len(entries) == 0 || isSuspended {
		return
	}
	// task.Source has the successor that it had when the task began.
	successor := planner.FindSuccessor(config, clusterMap, cmp.Or(clusterMap.FindPlacement(task.Source.ID), &task.Source))
	sourceGroups, successorGroups := planner.ListOtherGroups(&task.Source, successor, s.group)
	atSource := s.probeEntries(ctx, s.listLiveServers(sourceGroups), task.Source.ID, entries)
	atSuccessor := s.probeEntries(ctx, s.listLiveServers(successorGroups), task.Source.ID, entries)
	for position, loss := range globalLosses {
		loss.Others = planner.RemoteHolders{AtSource: atSource.Holders[position], AtSuccessor: atSuccessor.Holders[position], Successor: successor}
		loss.Margin = config.Shape.GetRank(loss.Members.Union(loss.Others.AtSource)) - loss.Descriptor.Dimension
	}
}

// listLiveServers returns the servers of groups that are up according to the map.
func (s *Scheduler) listLiveServers(groups []topology.GroupID) (servers []topology.ServerID) {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	for _, group := range groups {
		servers = append(servers, config.ListGroupServers(group)...)
	}
	return slices.DeleteFunc(servers, func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
}

func (s *Scheduler) probeEntries(ctx context.Context, servers []topology.ServerID, placement topology.PlacementID, entries []*catalog.IndexEntry) *survey.Result {
	return s.probeServers(ctx, servers, survey.NewRequest(placement, entries))
}

func (s *Scheduler) probeServers(ctx context.Context, servers []topology.ServerID, request *shareapi.ProbeRequest) *survey.Result {
	// AdmitCalls fails only if ctx has ended, and each call then fails too.
	sendDuration, _ := repair.AdmitCalls(ctx, s.options.Throttle, len(servers), len(servers)*len(request.Segments))
	return survey.ProbeServersEvenly(ctx, s.options.Client, s.options.Credentials.GetConfig(), servers, request, probeTimeout, sendDuration)
}
