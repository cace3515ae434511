package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// probeTimeout is the time after which a silent server counts as holding nothing.
const probeTimeout = 5 * time.Second

// loss is a segment that needs work: shares to rebuild, a move, or a member's answer.
type loss struct {
	entry *catalog.IndexEntry
	// targets are the members that answered and lack the share.
	targets mrlrc.ShareSet
	// members and others are the holders in this group and in the others. others is empty if the group can repair the loss alone.
	members mrlrc.ShareSet
	others  remoteHolders
	// margin is rank - k in this group and the source placement.
	margin int
	// missingCount counts the members that are up and lack the share, or do not answer.
	missingCount int
}

// needsOtherGroups reports whether the loss takes a global repair.
func (l *loss) needsOtherGroups(shape mrlrc.Shape, avoidsLocalRepair bool) bool {
	return !l.targets.IsEmpty() && (avoidsLocalRepair || l.members.Count() < shape.GroupSize-1)
}

type assessment struct {
	losses []loss
	// holders holds the members that store each entry.
	holders []mrlrc.ShareSet
	// failure is set if a member that is up did not answer. Every entry is then a loss.
	failure error
}

// assessEntries probes this group for entries, and other groups only for those that it cannot repair alone,
// or for all losses if avoidsLocalRepair is set.
func (s *Scheduler) assessEntries(ctx context.Context, task *task, entries []catalog.IndexEntry, avoidsLocalRepair bool) assessment {
	if len(entries) == 0 {
		return assessment{}
	}
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	all := make([]*catalog.IndexEntry, len(entries))
	for position := range entries {
		all[position] = &entries[position]
	}
	members := s.probeEntries(ctx, s.listLiveMembers(), task.destination.ID, all)
	s.queueUnverified(task, all, members)
	expected := s.getExpectedIndexes().Union(members.Answered)
	result := assessment{holders: members.Holders}
	for server, err := range members.Failures {
		result.failure = fmt.Errorf("%s does not answer probes: %w", server, err)
	}
	liveOthers := clusterMap.GetLiveShares(config, &task.source).Subtract(config.Shape.GetZoneShares(s.zone))
	for position, entry := range all {
		holders := members.Holders[position]
		if targets := members.Answered.Subtract(holders); !targets.IsEmpty() || task.isMove() || result.failure != nil {
			margin := config.Shape.GetRank(holders.Union(liveOthers)) - entry.Descriptor.Dimension
			result.losses = append(result.losses, loss{
				entry: entry, targets: targets, members: holders, margin: margin, missingCount: expected.Subtract(holders).Count(),
			})
		}
	}
	s.probeOtherGroups(ctx, task, result.losses, avoidsLocalRepair)
	return result
}

// probeOtherGroups sets others and margin of the losses that take a global repair.
func (s *Scheduler) probeOtherGroups(ctx context.Context, task *task, losses []loss, avoidsLocalRepair bool) {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	var globalLosses []*loss
	var entries []*catalog.IndexEntry
	for position := range losses {
		if loss := &losses[position]; loss.needsOtherGroups(config.Shape, avoidsLocalRepair) {
			globalLosses, entries = append(globalLosses, loss), append(entries, loss.entry)
		}
	}
	s.mutex.Lock()
	isSuspended := task.isSuspended
	s.mutex.Unlock()
	if len(entries) == 0 || isSuspended {
		return
	}
	// task.source has the successor that it had when the task began.
	successor := findSuccessor(config, clusterMap, cmp.Or(clusterMap.FindPlacement(task.source.ID), &task.source))
	sourceGroups, successorGroups := listOtherGroups(&task.source, successor, s.group)
	atSource := s.probeEntries(ctx, s.listLiveServers(sourceGroups), task.source.ID, entries)
	atSuccessor := s.probeEntries(ctx, s.listLiveServers(successorGroups), task.source.ID, entries)
	for position, loss := range globalLosses {
		loss.others = remoteHolders{atSource.Holders[position], atSuccessor.Holders[position], successor}
		loss.margin = config.Shape.GetRank(loss.members.Union(loss.others.atSource)) - loss.entry.Descriptor.Dimension
	}
}

// listOtherGroups returns the groups of source, and the further groups of successor, which may be nil. Both omit self.
func listOtherGroups(source, successor *topology.Placement, self topology.GroupID) (sourceGroups, successorGroups []topology.GroupID) {
	for zone, group := range source.Groups {
		if group != self {
			sourceGroups = append(sourceGroups, group)
		}
		if successor != nil && successor.Groups[zone] != group && successor.Groups[zone] != self {
			successorGroups = append(successorGroups, successor.Groups[zone])
		}
	}
	return sourceGroups, successorGroups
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
	request := &shareapi.ProbeRequest{Placement: placement}
	for _, entry := range entries {
		request.Segments = append(request.Segments, entry.ID)
	}
	return s.probeServers(ctx, servers, request)
}

func (s *Scheduler) probeServers(ctx context.Context, servers []topology.ServerID, request *shareapi.ProbeRequest) *survey.Result {
	return survey.ProbeServers(ctx, s.options.Client, s.options.Credentials.GetConfig(), servers, request, probeTimeout)
}
