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
// This file has the whole rule. A standby gets its slot in three cases:
//
//   - It stores a share that an unreadable segment needs.
//   - The holder does not run, and the slot is overdue. A standby without room leaves the slot to one with room.
//   - It is preferred to the holder, which yields, and the other servers of the group are complete; see isPreferredLocked.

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
	// lacksRoom is set if the machine's disk cannot store the shares of a slot, and lacksShares if it has fewer than a slot has.
	lacksRoom, lacksShares bool
	// waitsForRepair is set once the holder has yielded for a grace period in which the other servers did not become complete.
	waitsForRepair bool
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
		update.AssignedSlot = leader.assignSlot(summary, machine, report, groupUpdate)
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

// recordFormerHolderLocked returns the record of the running machine that is about to lose the slot of server. It reports only once it
// has the new map.
func (c *controller) recordFormerHolderLocked(summary *state.Summary, server topology.ServerID) *standby {
	record := c.recordStandbyLocked(summary, summary.Map.GetHolder(server))
	record.Slot = &server.Slot
	record.Disk = summary.Map.GetServer(server).Disk
	return record
}

func (c *controller) expireStandbysLocked(summary *state.Summary) {
	timeout := catalog.GetStandbyTimeout(&summary.Config.Timing)
	maps.DeleteFunc(c.standbys, func(_ topology.ServerID, record *standby) bool {
		return c.now-record.receivedAt > timeout
	})
}

// assignSlot returns the slot that a spare without a takeover should take, or nil.
func (c *controller) assignSlot(summary *state.Summary, spare topology.ServerID, report *catalog.StandbyReport, update *catalog.GroupUpdate) *uint8 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	record := c.recordStandbyLocked(summary, spare)
	record.storeReport(report)
	record.Slot, record.Problem = report.ClaimedSlot, truncateText(report.Problem)
	record.storeSpace(report.Space, update)
	if status := summary.Map.FindSpare(spare); status != nil {
		record.Slot = &status.Slot // The spare has lost its takeover with its disk.
	}
	if record.Slot == nil && record.Problem == "" {
		record.Problem = explainMissingSigners(summary, spare.Group)
	}
	// In a new term, the other standbys need the time to report.
	if record.Slot == nil && c.now < 2*catalog.GetStandbyInterval(&summary.Config.Timing) {
		return nil
	}
	for _, slot := range report.OverdueSlots {
		server := topology.ServerID{Group: spare.Group, Slot: slot}
		if summary.Map.GetServer(server).Up || !record.canServe(summary, server) {
			continue
		}
		if record.Slot != nil || c.needsFreeSpareLocked(summary, server, record) {
			record.Slot = &slot
			return &slot
		}
	}
	return nil
}

// storeSpace compares the machine's disk with the shares that a server of its group must store.
func (s *standby) storeSpace(space *catalog.StandbySpace, update *catalog.GroupUpdate) {
	var required catalog.PlacementTotals
	for _, totals := range update.Placements {
		required.SegmentCount += totals.SegmentCount
		required.ShareBytes += totals.ShareBytes
	}
	s.lacksRoom = !space.HasRoomFor(required)
	s.lacksShares = space != nil && space.ShareCount < required.SegmentCount
}

// canServe reports whether the machine is bound to server, or is a free spare whose takeover enough primaries can sign.
func (s *standby) canServe(summary *state.Summary, server topology.ServerID) bool {
	if s.Machine.Group != server.Group {
		return false
	}
	if s.Slot != nil {
		return *s.Slot == server.Slot
	}
	return summary.Map.CountUpPrimaries(server.Group) >= summary.Config.CountTakeoverSigners()
}

// explainMissingSigners returns "" unless a slot of an active group is down, and too few primaries can sign a takeover.
func explainMissingSigners(summary *state.Summary, id topology.GroupID) string {
	group := summary.Map.FindGroup(id)
	signerCount := summary.Map.CountUpPrimaries(id)
	requiredCount := summary.Config.CountTakeoverSigners()
	if group.State != topology.GroupActive || group.CountUpServers() == len(group.Servers) || signerCount >= requiredCount {
		return ""
	}
	return fmt.Sprintf("%d servers of %s are up, and a takeover needs %d; spares do not count", signerCount, id, requiredCount)
}

// needsFreeSpareLocked reports whether server, which is overdue, is worth the permanent claim of a free spare.
func (c *controller) needsFreeSpareLocked(summary *state.Summary, server topology.ServerID, spare *standby) bool {
	for _, other := range c.standbys {
		if other.Slot != nil && other.canServe(summary, server) && (!other.lacksRoom || spare.lacksRoom) {
			return false
		}
	}
	if c.mayHolderRunLocked(server) {
		return c.isPreferredLocked(summary, server, spare)
	}
	return !c.hasBetterStandbyLocked(summary, server, spare)
}

// hasBetterStandbyLocked reports whether candidate lacks room for the shares of server, and another machine has it.
func (c *controller) hasBetterStandbyLocked(summary *state.Summary, server topology.ServerID, candidate *standby) bool {
	for machine, other := range c.standbys {
		if candidate.lacksRoom && !other.lacksRoom && machine != summary.Map.GetHolder(server) && other.canServe(summary, server) {
			return true
		}
	}
	return false
}

// isPreferredLocked reports whether the holder of server should yield to candidate. A spare yields to its primary, and to another
// spare if its own disk is full. A primary never yields.
func (c *controller) isPreferredLocked(summary *state.Summary, server topology.ServerID, candidate *standby) bool {
	holder := summary.Map.GetHolder(server)
	if !holder.IsSpare() || holder == candidate.Machine || !candidate.canServe(summary, server) || candidate.explainWait(summary.Map) != "" {
		return false
	}
	return !candidate.Machine.IsSpare() || c.isHolderFullLocked(server)
}

// explainWait returns the reason for which no holder yields to the machine, or "".
func (s *standby) explainWait(clusterMap *topology.Map) string {
	switch {
	case s.lacksRoom:
		return "its disk has no room for the shares of its slot"
	case s.lacksShares && clusterMap.Repair.Paused:
		return "it lacks shares, and repair is paused"
	case s.waitsForRepair:
		return "other servers of its group lack shares, which the spare helps to repair"
	default:
		return ""
	}
}

// getFreshReportLocked returns nil unless the coordinator of group has just reported.
func (c *controller) getFreshReportLocked(group topology.GroupID) *receivedReport {
	report := c.reports[group]
	if report == nil || c.now-report.receivedAt > maxReportAge {
		return nil
	}
	return report
}

// isHolderFullLocked includes a nearly full disk, because Full lasts only for some seconds after a refused share.
func (c *controller) isHolderFullLocked(server topology.ServerID) bool {
	report := c.reports[server.Group]
	return report != nil && (report.Members[server.Slot].Full || report.Members[server.Slot].SpareBytes < 0)
}

// mayHolderRunLocked tells a holder that yields from a dead one. The map shows both as down.
func (c *controller) mayHolderRunLocked(server topology.ServerID) bool {
	report := c.reports[server.Group]
	if report == nil {
		return c.now <= catalog.GroupReportTimeout
	}
	member := report.Members[server.Slot]
	return c.now-report.receivedAt <= catalog.GroupReportTimeout && (member.Up || member.IsYielding)
}

// isRepairIdleLocked reports whether the servers of group that are up have all their shares.
func (c *controller) isRepairIdleLocked(group topology.GroupID) bool {
	report := c.getFreshReportLocked(group)
	return report != nil && report.Repair.IsSurveyComplete && report.Repair.DegradedSegmentCount == 0
}

// planHolderChange returns the change that gives peer its slot, or nil. A machine with a share that an unreadable segment needs
// replaces a running holder, because reads and repair reach only holders.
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
	record.storeSpace(report.Space, update)
	if summary.Map.GetServer(server).Up && (c.isRepairIdleLocked(server.Group) || c.isHolderFullLocked(server)) {
		record.waitsForRepair = false
	}
	if !machine.IsSpare() {
		record.Problem = record.explainWait(summary.Map)
	}
	change := &commands.HolderChange{Server: server, PreviousMachine: holder, Machine: machine, Disk: report.Disk}
	if holder == machine || !c.hasUnreadableSegmentLocked(server.Group) {
		record.unreadableSince = nil
	} else if record.unreadableSince == nil {
		record.unreadableSince = new(c.now)
	} else if timing := &summary.Config.Timing; report.HasNeededShare &&
		c.now >= max(record.nextTurnAt, *record.unreadableSince+catalog.GetStandbyTimeout(timing)) {
		record.unreadableSince, record.sequences, change.IsForced = nil, nil, true
		c.recordFormerHolderLocked(summary, server).nextTurnAt = c.now + getAlternationDelay(timing, holder)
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
	isOverdue := slices.Contains(report.OverdueSlots, server.Slot)
	// The signers of a new takeover have found the slot overdue.
	isNewTakeover := machine.IsSpare() && summary.Map.FindSpare(machine) == nil
	mayHolderRun := c.mayHolderRunLocked(server)
	if (isOverdue || isNewTakeover) && !mayHolderRun && !c.hasBetterStandbyLocked(summary, server, record) {
		return change
	}
	if !c.isPreferredLocked(summary, server, record) {
		return nil
	}
	if !c.isCompleteWithoutLocked(summary.Map, server, record.sequences) {
		record.waitsForRepair = isOverdue
		return nil
	}
	if mayHolderRun {
		c.recordFormerHolderLocked(summary, server).lacksRoom = c.isHolderFullLocked(server)
	}
	change.MapVersion = record.mapVersion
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
	report := c.getFreshReportLocked(group)
	return report != nil && report.Repair.DegradedSegmentCount > 0 && report.Repair.MinimumMargin < 0
}

// isCompleteWithoutLocked reports whether the other servers of server's group are up, and hold all their shares up to sequences.
func (c *controller) isCompleteWithoutLocked(clusterMap *topology.Map, server topology.ServerID, sequences map[topology.PlacementID]uint64) bool {
	report := c.getFreshReportLocked(server.Group)
	if report == nil || len(report.Repair.Generations) != len(report.Members) {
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
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasUnreadableSegmentLocked(group) {
		return nil
	}
	c.expireStandbysLocked(summary)
	for _, spare := range summary.Map.FindGroup(group).Spares {
		for _, candidate := range c.standbys {
			if spare.IsHolder && c.isPreferredLocked(summary, topology.ServerID{Group: group, Slot: spare.Slot}, candidate) {
				slots = append(slots, spare.Slot)
				break
			}
		}
	}
	return slots
}
