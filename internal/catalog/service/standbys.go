package service

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// The leader decides which machine serves a slot, but only among those that have shown that share index in their handshake.

// maxTakeoverIssuerCount is the number of CAs that are trusted during a rotation.
const maxTakeoverIssuerCount = 2

// standby is the leader's record of a machine that holds no slot.
type standby struct {
	catalog.StandbyStatus
	receivedAt time.Duration
	// sequences holds the last index entry of each placement when this primary first found its slot down at mapVersion, or is nil.
	sequences  map[topology.PlacementID]uint64
	mapVersion uint64
	// unreadableSince is the time since which the machine's group has reported an unreadable segment, or nil.
	unreadableSince *time.Duration
	// nextTurnAt is the earliest time at which a machine that has lost its slot for an unreadable segment can get it back for another.
	nextTurnAt time.Duration
}

// registerStandbyReports makes the leader refuse a machine that accepts no connection, which would take a slot and not serve it.
func (s *Service) registerStandbyReports() {
	serve := newReplyHandler(s, s.admission.requestEntry, catalog.ReportStandbyEndpoint, s.handleStandbyReport)
	s.options.Server.Handle(catalog.ReportStandbyEndpoint.Method, func(ctx context.Context, request *transport.Request) (transport.Response, error) {
		if request.Peer.IsServer() && s.controller.Load() != nil {
			if err := request.CheckOrigin(ctx); err != nil {
				return transport.Response{}, errcode.New(errcode.Unavailable, "the leader cannot connect to %s: %v", request.Peer.GetMachine(), err)
			}
		}
		return serve(ctx, request)
	})
}

func (s *Service) handleStandbyReport(ctx context.Context, peer *identity.Peer, report *catalog.StandbyReport) (*catalog.StandbyUpdate, error) {
	leader, summary := s.controller.Load(), s.machine.GetSummary()
	if leader == nil || summary == nil {
		return nil, errNotServing
	}
	machine := peer.GetMachine()
	if _, exists := summary.Config.GetMachineAddress(machine); peer.Kind != identity.Server || !exists {
		return nil, errcode.New(errcode.Permission, "%s is neither a server nor a spare of the applied configuration", peer.GetSubject())
	}
	groupUpdate, err := s.makeGroupUpdate(machine.Group, nil)
	if err != nil {
		return nil, err
	}
	update := &catalog.StandbyUpdate{DeadLogCursor: groupUpdate.DeadLogCursor, HasUnreadableSegment: leader.hasUnreadableSegment(machine.Group)}
	if !peer.IsServer() {
		update.AssignedSlot = leader.assignSlot(summary, machine, report)
	} else if change := leader.planHolderChange(summary, peer, report, groupUpdate); change != nil {
		s.options.Logger.Info("changing the machine of a server", "member", change.Server, "from", change.PreviousMachine, "to", machine)
		if _, err := s.proposeCommand(ctx, &commands.Command{ChangeHolder: change}); err != nil {
			return nil, errNotServing
		}
	} else if err := s.updateStandbyDisk(ctx, summary, peer, report); err != nil {
		return nil, errNotServing
	}
	return update, nil
}

// updateStandbyDisk keeps the count of exposed shares true for the retired disk that peer reports.
func (s *Service) updateStandbyDisk(ctx context.Context, summary *state.Summary, peer *identity.Peer, report *catalog.StandbyReport) error {
	if !summary.Map.HasFormat6() || summary.Map.GetHolder(peer.Server) == peer.GetMachine() {
		return nil
	}
	update := &commands.StandbyDiskUpdate{Server: peer.Server, Disk: report.Disk, ErasedRound: min(report.Details.ErasedRound, summary.Map.EndedRenewalRound)}
	disk, err := readLocal(s, func(view *queries.View) *catalog.RetiredDisk { return view.GetRetiredDisk(report.Disk) })
	if err != nil || !update.Changes(disk) {
		return err
	}
	_, err = s.proposeCommand(ctx, &commands.Command{UpdateStandbyDisk: update})
	return err
}

// checkStandbyDisks refuses the record that a disk is destroyed while a standby reports it. After a later report, updateStandbyDisk undoes that record.
func (s *Service) checkStandbyDisks(ids *[]topology.DiskID) error {
	leader, summary := s.controller.Load(), s.machine.GetSummary()
	if ids == nil || leader == nil || summary == nil {
		return nil
	}
	for _, standby := range leader.listStandbys(summary) {
		if standby.Disk != 0 && slices.Contains(*ids, standby.Disk) {
			return catalog.NewStandbyDiskError(standby.Disk, standby.Machine)
		}
	}
	return nil
}

// storeReport copies the part of report that the status shows. It bounds what a lying machine adds to that.
func (s *standby) storeReport(report *catalog.StandbyReport) {
	s.Disk = report.Disk
	s.Details = report.Details
	s.Details.TakeoverIssuers = nil
	for _, issuer := range report.Details.TakeoverIssuers[:min(len(report.Details.TakeoverIssuers), maxTakeoverIssuerCount)] {
		s.Details.TakeoverIssuers = append(s.Details.TakeoverIssuers, truncateText(issuer))
	}
}

// recordStandbyLocked returns the record of machine, which has just reported.
func (c *controller) recordStandbyLocked(summary *state.Summary, machine topology.ServerID) *standby {
	c.expireStandbysLocked(summary)
	if c.standbys[machine] == nil {
		c.standbys[machine] = &standby{StandbyStatus: catalog.StandbyStatus{Machine: machine}}
	}
	c.standbys[machine].receivedAt = c.now
	return c.standbys[machine]
}

func (c *controller) expireStandbysLocked(summary *state.Summary) {
	timeout := catalog.GetStandbyTimeout(&summary.Config.Timing)
	maps.DeleteFunc(c.standbys, func(_ topology.ServerID, record *standby) bool {
		return c.now-record.receivedAt > timeout
	})
}

// assignSlot returns the slot that a spare without a takeover should take, or nil.
func (c *controller) assignSlot(summary *state.Summary, spare topology.ServerID, report *catalog.StandbyReport) *uint8 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.recordStandbyLocked(summary, spare)
	record.storeReport(report)
	record.Slot, record.Problem = report.ClaimedSlot, truncateText(report.Problem)
	if status := summary.Map.FindSpare(spare); status != nil {
		record.Slot = &status.Slot // The spare has lost its takeover with its disk.
	}
	// In a new term, the other standbys need the time to report.
	if record.Slot == nil && c.now < 2*catalog.GetStandbyInterval(&summary.Config.Timing) {
		return nil
	}
	for _, slot := range report.OverdueSlots {
		isTaken := false
		for machine, other := range c.standbys {
			isTaken = isTaken || machine != spare && machine.Group == spare.Group && other.Slot != nil && *other.Slot == slot
		}
		isDown := !summary.Map.GetServer(topology.ServerID{Group: spare.Group, Slot: slot}).Up
		if isDown && (record.Slot == nil && !isTaken || record.Slot != nil && *record.Slot == slot) {
			record.Slot = &slot
			return &slot
		}
	}
	return nil
}

// planHolderChange returns the change that gives peer its slot, or nil. Any machine gets a slot that is overdue. A primary also gets
// it once the coordinator has excluded the spare, and no segment needs the spare's share. A machine with a share that an unreadable
// segment needs replaces a running holder, because reads and repair reach only holders.
func (c *controller) planHolderChange(summary *state.Summary, peer *identity.Peer, report *catalog.StandbyReport,
	update *catalog.GroupUpdate,
) *commands.HolderChange {
	server, machine, holder := peer.Server, peer.GetMachine(), summary.Map.GetHolder(peer.Server)
	isVoter := slices.ContainsFunc(c.service.host.GetBriefStatus().Membership.ListMembers(), func(member quorum.MemberID) bool { return member.GetServer() == server })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The record of a new holder keeps the free spares from its slot until that is up.
	record := c.recordStandbyLocked(summary, machine)
	record.storeReport(report)
	record.Slot, record.Problem = &server.Slot, ""
	change := &commands.HolderChange{Server: server, PreviousMachine: holder, Machine: machine, Disk: report.Disk}
	if holder == machine || !c.hasUnreadableSegmentLocked(server.Group) {
		record.unreadableSince = nil
	} else if record.unreadableSince == nil {
		record.unreadableSince = new(c.now)
	} else if timing := &summary.Config.Timing; report.HasNeededShare &&
		c.now >= max(record.nextTurnAt, *record.unreadableSince+catalog.GetStandbyTimeout(timing)) {
		record.unreadableSince, record.sequences, change.IsForced = nil, nil, true
		previous := c.recordStandbyLocked(summary, holder)
		previous.Slot, previous.nextTurnAt = &server.Slot, c.now+getAlternationDelay(timing, holder)
		return change
	}
	if holder == machine || summary.Map.GetServer(server).Up {
		record.sequences = nil
		return nil
	}
	// Raft's messages go to the holder, so the primary could not restore a quorum if it returned.
	if isVoter && machine.IsSpare() {
		record.Problem = fmt.Sprintf("%s is still a catalog voter, and must first be replaced as that", server)
		return nil
	}
	// No commit counts a spare that is down. Under another map version it may have been up, so sequences would omit those commits.
	if record.sequences == nil || record.mapVersion != summary.Map.Version {
		record.sequences, record.mapVersion = map[topology.PlacementID]uint64{}, summary.Map.Version
		for id, totals := range update.Placements {
			record.sequences[id] = totals.LastSequence
		}
	}
	// The signers of a new takeover have found the slot overdue.
	isOverdue := slices.Contains(report.OverdueSlots, server.Slot) || machine.IsSpare() && summary.Map.FindSpare(machine) == nil
	if !isOverdue && (machine.IsSpare() || !c.isCompleteWithoutLocked(summary.Map, server, record.sequences)) {
		return nil
	}
	if !isOverdue {
		c.recordStandbyLocked(summary, holder).Slot = &server.Slot // The spare reports only once it has the new map.
		change.MapVersion = record.mapVersion
	}
	return change
}

// getAlternationDelay returns the time that machine leaves to the holder that has replaced it, in which repair can use that holder's shares.
func getAlternationDelay(timing *topology.Timing, machine topology.ServerID) time.Duration {
	if machine.IsSpare() {
		return timing.GracePeriod
	}
	return timing.GracePeriod / 4
}

func (c *controller) hasUnreadableSegment(group topology.GroupID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hasUnreadableSegmentLocked(group)
}

// hasUnreadableSegmentLocked reports whether a segment that lacks a share in group has a rank below its dimension.
func (c *controller) hasUnreadableSegmentLocked(group topology.GroupID) bool {
	report := c.reports[group]
	return report != nil && c.now-report.receivedAt <= maxReportAge && report.Repair.DegradedSegmentCount > 0 && report.Repair.MinimumMargin < 0
}

// isCompleteWithoutLocked reports whether the other servers of server's group are up, and hold all their shares up to sequences.
func (c *controller) isCompleteWithoutLocked(clusterMap *topology.Map, server topology.ServerID, sequences map[topology.PlacementID]uint64) bool {
	report := c.reports[server.Group]
	if report == nil || c.now-report.receivedAt > maxReportAge || len(report.Repair.Generations) != len(report.Members) {
		return false
	}
	for slot, member := range report.Members {
		if slot != int(server.Slot) && (!member.Up || report.Repair.Generations[slot] == 0) {
			return false
		}
	}
	return !slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool {
		survey, isSurveyed := report.Repair.Surveys[placement.ID]
		return placement.HasGroup(server.Group) && (!isSurveyed || survey.MaxMissingCount > 0 || survey.Sequence < sequences[placement.ID])
	})
}

// listStandbys returns, in ascending order, the machines that stand by.
func (c *controller) listStandbys(summary *state.Summary) (statuses []catalog.StandbyStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expireStandbysLocked(summary)
	for machine, record := range c.standbys {
		if record.Slot == nil || summary.Map.GetHolder(topology.ServerID{Group: machine.Group, Slot: *record.Slot}) != machine {
			statuses = append(statuses, record.StandbyStatus)
		}
	}
	slices.SortFunc(statuses, func(a, b catalog.StandbyStatus) int { return a.Machine.Compare(b.Machine) })
	return statuses
}

// listReturningSlots returns the GroupUpdate.ReturningSlots of group. No spare is excluded while a segment is unreadable.
func (c *controller) listReturningSlots(summary *state.Summary, group topology.GroupID) (slots []uint8) {
	if c.hasUnreadableSegment(group) || len(summary.Map.FindGroup(group).Spares) == 0 {
		return nil
	}
	for _, status := range c.listStandbys(summary) {
		if status.Machine.Group == group && !status.Machine.IsSpare() {
			slots = append(slots, status.Machine.Slot)
		}
	}
	return slots
}
