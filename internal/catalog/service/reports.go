package service

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/clusterrules"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// maxReportTextLength bounds the strings of a report, which the leader keeps in memory.
const maxReportTextLength = 1024

// voterProbeTimeout is the time within which a voter must store an entry to count in a status.
const voterProbeTimeout = time.Second

// receivedReport is the last accepted report of a group.
type receivedReport struct {
	catalog.GroupReport
	reporter topology.ServerID
	// receivedAt is on the controller's clock.
	receivedAt time.Duration
}

func (s *Service) handleGroupReport(ctx context.Context, peer *identity.Peer, report *catalog.GroupReport) (*catalog.GroupUpdate, error) {
	if err := requireGroupMember(peer, report.Group); err != nil {
		return nil, err
	}
	leader, summary := s.controller.Load(), s.machine.GetSummary()
	if leader == nil || summary == nil {
		return nil, errNotServing
	}
	group := summary.Map.FindGroup(report.Group)
	if group == nil || len(report.Members) != len(group.Servers) {
		return nil, errcode.New(errcode.Invalid, "the configuration has no group %s with %d servers", report.Group, len(report.Members))
	}
	maps.DeleteFunc(report.Spares, func(slot uint8, _ topology.ServerID) bool {
		return int(slot) >= len(group.Servers)
	})
	// A machine that has lost its slot learns that from the map, whose version the reply names.
	if summary.Map.GetHolder(peer.Server) == peer.GetMachine() && leader.acceptReport(peer.Server, report) {
		reported := listReportedStatuses(leader.markNearlyFullServers(report, summary.Map))
		if !slices.Equal(clusterrules.MergeReportedStatuses(summary.Map, group.ID, reported, report.Spares), group.Servers) {
			update := &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{group.ID: reported}, Spares: report.Spares}
			if _, err := s.proposeCommand(ctx, &commands.Command{UpdateServers: update}); err != nil {
				return nil, errNotServing
			}
		}
	}
	leader.mutex.Lock()
	expectedChanges, serviceTime, rebuild := leader.expectedChanges, leader.computeMedianServiceTime(), leader.rebuilds[report.Group]
	leader.mutex.Unlock()
	update, err := s.makeGroupUpdate(report.Group, expectedChanges)
	if err == nil {
		update.DiskServiceTime, update.Rebuild, update.ReturningSlots = serviceTime, rebuild, leader.listReturningSlots(summary, report.Group)
		update.UnansweredSlots = leader.listUnansweredSlots(summary, report.Group)
	}
	return update, err
}

// computeMedianServiceTime covers the groups that still report. The caller holds the mutex.
func (c *controller) computeMedianServiceTime() time.Duration {
	var serviceTimes []time.Duration
	for _, report := range c.reports {
		if c.now-report.receivedAt <= catalog.GroupReportTimeout {
			serviceTimes = append(serviceTimes, report.DiskServiceTime)
		}
	}
	if len(serviceTimes) == 0 {
		return 0
	}
	slices.Sort(serviceTimes)
	return serviceTimes[len(serviceTimes)/2]
}

// listReportedStatuses takes disks only from servers that are up: a coordinator's knowledge of the
// others may be older than the catalog's.
func listReportedStatuses(report *catalog.GroupReport) []topology.ServerStatus {
	servers := make([]topology.ServerStatus, len(report.Members))
	for slot, member := range report.Members {
		if member.Up {
			servers[slot] = topology.ServerStatus{Up: true, Disk: member.DiskID, Full: member.Full}
		}
	}
	return servers
}

// makeGroupUpdate reads the local state without a barrier, because the update only prompts further calls.
func (s *Service) makeGroupUpdate(group topology.GroupID, expectedChanges []*commands.PlacementChange) (update *catalog.GroupUpdate, err error) {
	clusterMap := s.getMap()
	if clusterMap == nil {
		return nil, errNotServing
	}
	err = s.host.ReadLocal(func(reader pebble.Reader) (err error) {
		update, err = queries.Read(reader, func(view *queries.View) (*catalog.GroupUpdate, error) {
			update := view.GetGroupUpdate(clusterMap, group)
			for _, change := range expectedChanges {
				source := clusterMap.FindPlacement(change.Replaces)
				if source == nil || source.HasGroup(group) || !slices.Contains(change.Groups, group) {
					continue
				}
				if shareBytes := view.GetPlacementTotals(source.ID).ShareBytes; shareBytes > 0 {
					update.ExpectedMoves = append(update.ExpectedMoves, catalog.ExpectedMove{Source: source.ID, Groups: change.Groups, ShareBytes: shareBytes})
				}
			}
			return update, nil
		})
		return err
	})
	return update, err
}

// acceptReport stores a report, unless another coordinator of the group has just seen more servers.
// Two coordinators on either side of a partition would otherwise change the map with every report.
func (c *controller) acceptReport(reporter topology.ServerID, report *catalog.GroupReport) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.reports[report.Group]
	if previous != nil && previous.reporter != reporter && c.now-previous.receivedAt < catalog.GroupReportInterval*3/2 &&
		countUpMembers(&previous.GroupReport) > countUpMembers(report) {
		return false
	}
	if previous != nil {
		inheritSpareBytes(report, &previous.GroupReport)
	}
	if rebuild := report.Repair.Rebuild; rebuild != nil {
		c.rebuilds[report.Group] = *rebuild
	}
	report.Repair.StallReason, report.Repair.Bottleneck = truncateText(report.Repair.StallReason), truncateText(report.Repair.Bottleneck)
	c.reports[report.Group] = &receivedReport{GroupReport: *report, reporter: reporter, receivedAt: c.now}
	return true
}

func truncateText(text string) string { return text[:min(len(text), maxReportTextLength)] }

func countUpMembers(report *catalog.GroupReport) int {
	count := 0
	for _, member := range report.Members {
		if member.Up {
			count++
		}
	}
	return count
}

// findSilentGroups returns new statuses for the groups that have stopped reporting and are not down yet.
func (c *controller) findSilentGroups(clusterMap *topology.Map) map[topology.GroupID][]topology.ServerStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	silent := map[topology.GroupID][]topology.ServerStatus{}
	for _, group := range clusterMap.Groups {
		// A coordinator needs some time to find a new leader.
		lastContact := catalog.GroupReportInterval
		if report := c.reports[group.ID]; report != nil {
			lastContact = report.receivedAt
		} else if c.isUnreachable(group.ID) {
			lastContact = -catalog.GroupReportInterval // Its silence began before the election.
		}
		if c.now-lastContact > catalog.GroupReportTimeout && group.CountUpServers() > 0 {
			silent[group.ID] = make([]topology.ServerStatus, len(group.Servers))
		}
	}
	return silent
}

// isUnreachable reports whether every server of group has failed to answer this server, which calls them all for its lease.
func (c *controller) isUnreachable(group topology.GroupID) bool {
	return !slices.ContainsFunc(c.service.options.Credentials.GetConfig().ListGroupServers(group), c.isReachable)
}

// listUnansweredSlots returns nothing if most live servers are unanswered. The cause is then this leader, as under overload, and
// the checks of all groups would load the voters further.
func (c *controller) listUnansweredSlots(summary *state.Summary, group topology.GroupID) (slots []uint8) {
	for _, server := range summary.Config.ListGroupServers(group) {
		if !c.isReachable(server) {
			slots = append(slots, server.Slot)
		}
	}
	if len(slots) == 0 {
		return nil
	}
	liveServers := slices.DeleteFunc(summary.Config.ListServers(), func(server topology.ServerID) bool { return !summary.Map.GetServer(server).Up })
	liveCount := len(liveServers)
	if unanswered := slices.DeleteFunc(liveServers, c.isReachable); 2*len(unanswered) > liveCount {
		return nil
	}
	return slots
}

// isReachable reports whether server has answered the last call of this server, or has only just got it.
func (c *controller) isReachable(server topology.ServerID) bool {
	load := c.service.options.Client.GetLoad(server)
	return !load.IsDown && load.UnresponsiveDuration < catalog.GroupReportInterval
}

func (s *Service) handleStatus(ctx context.Context, peer *identity.Peer, _ *catalog.Empty) (*catalog.Status, error) {
	if err := requireServerOrAuditor(peer); err != nil {
		return nil, err
	}
	leader := s.controller.Load()
	if leader == nil {
		return nil, errNotServing
	}
	unconfirmed, err := s.host.ListUnconfirmedVoters(ctx, encodeEmptyCommand(), voterProbeTimeout)
	if err != nil {
		return nil, errNotServing
	}
	status, err := readLinearizable(ctx, s, func(view *queries.View) (*catalog.Status, error) { return view.GetStatus(), nil })
	if err != nil {
		return nil, err
	}
	status.Leader, status.Groups = s.getSelf(), leader.listGroupStatuses(status.Map)
	if summary := s.machine.GetSummary(); summary != nil {
		status.Standbys = leader.listStandbys(summary)
	}
	leader.mutex.Lock()
	status.TermDuration = leader.now
	leader.mutex.Unlock()
	status.Membership, status.UnconfirmedVoters = s.host.GetStatus().Membership, unconfirmed
	return status, nil
}

func encodeEmptyCommand() []byte {
	return codec.Marshal(&commands.Command{Time: getWallTime(), UpdateServers: new(commands.ServerUpdate)})
}

func (c *controller) listGroupStatuses(clusterMap *topology.Map) []catalog.GroupStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var statuses []catalog.GroupStatus
	for _, group := range slices.Sorted(maps.Keys(c.reports)) {
		if report := c.reports[group]; clusterMap.FindGroup(group) != nil {
			statuses = append(statuses, catalog.GroupStatus{GroupReport: report.GroupReport, Age: c.now - report.receivedAt})
		}
	}
	return statuses
}
