package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/topology"
)

// settlingAllowance extends the timeout of a move: the catalog gives a group placements
// or voters only after it has been up for as much as a minute.
const settlingAllowance = time.Minute

// verificationInterval is the time without progress after which a drain asks the servers to verify their unverified shares.
// A source keeps its share until its successor's is verified, which the scrub otherwise defers for longer than a drain's timeout.
const verificationInterval = 10 * time.Second

// BeginDrain starts to move the placements and voters of one group to the other groups of its zone.
// It refuses if those groups lack the space or the servers, unless the drain has already begun.
func (o *Operator) BeginDrain(ctx context.Context, group topology.GroupID) error {
	initial, err := o.fetchState(ctx)
	if err != nil {
		return err
	}
	if initial.config.FindGroup(group) == nil {
		return errcode.New(errcode.NotFound, "group %s is not in the cluster", group)
	}
	return o.markGroups(ctx, initial.config.ListGroupServers(group), topology.GroupDraining, func(state *clusterState) (string, error) {
		verdict, err := state.describePossibleDrain(initial.config.FindGroup(group))
		if err != nil && initial.getGroupState(group) == topology.GroupDraining {
			return fmt.Sprintf("Warning: %v.", err), nil
		}
		return verdict, err
	})
}

// describePossibleDrain returns an error unless the zone has room for the shares of group, of its other draining groups,
// and of the unfinished moves from its lost or full groups.
func (s *clusterState) describePossibleDrain(group *topology.Group) (string, error) {
	load := s.getGroupLoad(group.ID)
	receivers, capacities := s.listReceivers(group)
	var freeBytes int64
	for _, capacity := range capacities {
		freeBytes += capacity
	}
	sizes := load.placementSizes
	for _, placement := range s.Map.Placements {
		other, successor := placement.Groups[group.Zone], s.Map.FindPlacement(placement.Successor)
		isLeaving := successor != nil && !successor.HasGroup(other) && !slices.Contains(receivers, other)
		if other != group.ID && (isLeaving || s.getGroupState(other) == topology.GroupDraining) {
			shareBytes := s.Placements[placement.ID].ShareBytes
			freeBytes, sizes = max(0, freeBytes-shareBytes), append(sizes, shareBytes)
		}
	}
	switch {
	case len(receivers) == 0:
		return "", errcode.New(errcode.Precondition, "no other group of the zone of %s is active with at most one server down or full; add or repair one first", group.ID)
	case load.shareBytes > freeBytes:
		return "", errcode.New(errcode.Precondition, "each server of %s holds %s, and the groups %v have room for %s; add a group first",
			group.ID, health.FormatBytes(load.shareBytes), receivers, health.FormatBytes(freeBytes))
	case load.shareBytes > 0 && !canFitPlacements(sizes, capacities):
		return "", errcode.New(errcode.Precondition, "a placement moves whole, and those of %s (up to %s per server) do not all fit on the groups %v, "+
			"of which the emptiest has room for %s; add a group first",
			group.ID, health.FormatBytes(slices.Max(sizes)), receivers, health.FormatBytes(slices.Max(capacities)))
	}
	return fmt.Sprintf("Drain %s: %s move to %v.", group.ID, load, receivers), nil
}

// canFitPlacements reports whether each of sizes, in descending order, fits in the largest remainder of capacities, which is not empty.
func canFitPlacements(sizes, capacities []int64) bool {
	remainders := slices.Clone(capacities)
	for _, size := range slices.Backward(slices.Sorted(slices.Values(sizes))) {
		index := slices.Index(remainders, slices.Max(remainders))
		if remainders[index] -= size; remainders[index] < 0 {
			return false
		}
	}
	return true
}

// listReceivers returns the groups that can take the placements of source, and for each its fullest server's free
// bytes beyond the reserve.
func (s *clusterState) listReceivers(source *topology.Group) (receivers []topology.GroupID, capacities []int64) {
	for _, status := range s.Map.Groups {
		group := s.config.FindGroup(status.ID)
		if group == nil || group.ID == source.ID || group.Zone != source.Zone || status.State != topology.GroupActive {
			continue
		}
		var free []int64
		// A new leader has no report of the group yet. The map and the servers' own answers then decide.
		reportIndex := slices.IndexFunc(s.Groups, func(report catalog.GroupStatus) bool { return report.Group == group.ID })
		for slot, member := range status.Servers {
			server := topology.ServerID{Group: group.ID, Slot: uint8(slot)}
			if member.Up && (reportIndex < 0 || s.Groups[reportIndex].Members[slot].Up) && s.isAccepting(server) {
				free = append(free, max(0, s.servers[server].FreeBytes-s.servers[server].ReservedBytes))
			}
		}
		if len(free) >= s.config.Shape.GroupSize-1 {
			receivers, capacities = append(receivers, group.ID), append(capacities, slices.Min(free))
		}
	}
	return receivers, capacities
}

// WaitForDrain waits until the group is in no placement and has no voter, and its servers have erased their moved shares.
func (o *Operator) WaitForDrain(ctx context.Context, group topology.GroupID) error {
	var unchecked []topology.ServerID
	lastRemainder, verifyAt := "", time.Time{}
	err := o.waitForMoves(ctx, func(state *clusterState) (remainder string) {
		if remainder = state.describeDrain(group); remainder == "" {
			remainder, unchecked = o.describeKeptShares(ctx, state, group)
			if remainder != lastRemainder {
				lastRemainder, verifyAt = remainder, time.Now().Add(verificationInterval)
			} else if remainder != "" && time.Now().After(verifyAt) {
				_ = scrub.RecheckFindings(ctx, o.Session.Transport, state.Map) // The next call repeats a failed one.
				verifyAt = time.Now().Add(verificationInterval)
			}
		}
		return remainder
	})
	if err != nil {
		return err
	}
	if len(unchecked) == 0 {
		o.printLine("Group %s holds no live share and no voter, so its disks can be wiped.", group)
	} else {
		o.printLine("Group %s is in no placement and has no voter. Down, and so not compared with the new servers: %s.", group, formatServers(unchecked))
		o.printLine("Keep any working disk of those until 'coset admin scrub' has completed without a finding.")
	}
	o.printLine("Next: coset cluster remove-group %s --receipt %s", group, provision.ComputeDrainReceipt(o.Session.Credentials.GetConfig(), group))
	return nil
}

// describeKeptShares returns "" if each server and standby of group has no share, or is down. Such a share may be the only right one of its index.
func (o *Operator) describeKeptShares(ctx context.Context, state *clusterState, group topology.GroupID) (remainder string, down []topology.ServerID) {
	var holders []topology.ServerID
	var shareCount int64
	servers := state.config.ListGroupServers(group)
	statuses := o.inspectServers(ctx, servers)
	for _, server := range servers {
		switch status := statuses[server]; {
		case status == nil && state.Map.GetServer(server).Up:
			return fmt.Sprintf("server %s does not answer", server), nil
		case status == nil || status.DiskFailure != "":
			down = append(down, server)
		case status.RegisteredCount > 0:
			holders, shareCount = append(holders, server), shareCount+status.RegisteredCount
		}
	}
	for _, machine := range state.listFormerHolders(group) {
		switch standby := state.FindStandby(machine); {
		case standby == nil && !state.HasAllStandbys(state.config):
			return fmt.Sprintf("standby %s has not reported yet", machine), nil
		// Neither a spare that has lost its takeover nor release 0.5.0 reports its shares.
		case standby == nil || standby.Disk == 0 || standby.Details.BootID == 0:
			down = append(down, machine)
		case standby.Details.RegisteredCount > 0:
			holders = append(holders, machine)
			shareCount += standby.Details.RegisteredCount
		}
	}
	if len(holders) > 0 {
		remainder = fmt.Sprintf("%s remain on %s until the new servers have equal, verified ones", health.FormatCount(shareCount, "share", "shares"), formatServers(holders))
		if absent := state.Map.ListAbsentServers(); len(absent) > 0 {
			remainder += fmt.Sprintf("; shares from a repair without redundancy wait for a scrub interval while servers are down, so start, replace or remove %s", formatServers(absent))
		}
		if state.Map.HasProtectedShares {
			remainder += "; those of commits that a restore has lost remain until 'coset admin release-lost-shares --confirm'"
		}
	}
	return remainder, down
}

// WaitForBalance waits until no placement moves and the active groups of each zone have equally many, within one.
// The catalog balances by itself: this only watches.
func (o *Operator) WaitForBalance(ctx context.Context) error {
	if !o.IsDryRun {
		if err := o.waitForMoves(ctx, (*clusterState).describeImbalanceWithRoom); err != nil {
			return err
		}
	}
	state, err := o.fetchState(ctx)
	if err != nil {
		return err
	}
	for _, group := range state.Map.Groups {
		load := state.getGroupLoad(group.ID)
		o.printLine("%s %s: %s", group.ID, group.State, load)
	}
	imbalance := state.describeImbalance(func(topology.GroupID) bool { return false })
	if imbalance != state.describeImbalanceWithRoom() {
		imbalance += "; groups with fewer placements lack the disk space for more"
	}
	o.printLine("%s", cmp.Or(imbalance, "Every zone is balanced."))
	return nil
}

func (o *Operator) waitForMoves(ctx context.Context, describeRemainder func(*clusterState) string) error {
	return o.waitUntilDone(ctx, o.Timeout+settlingAllowance, func() (string, error) {
		state, err := o.fetchState(ctx)
		if err != nil {
			return "", err
		}
		remainder := describeRemainder(state)
		if remainder == "" {
			return "", ctx.Err()
		}
		var rebuiltBytes int64
		for _, group := range state.Groups {
			rebuiltBytes += group.Repair.RebuiltBytes
		}
		if state.Map.Repair.Paused {
			remainder += "; repair is paused"
		}
		return fmt.Sprintf("%s; %s bytes rebuilt", remainder, humanize.Comma(rebuiltBytes)), nil
	})
}

// groupLoad sums the placements of a group.
type groupLoad struct {
	placementCount           int
	segmentCount, shareBytes int64
	placementSizes           []int64
}

func (l groupLoad) String() string {
	return fmt.Sprintf("%s with %s (%s per server)", health.FormatCount(l.placementCount, "placement", "placements"),
		health.FormatCount(l.segmentCount, "segment", "segments"), health.FormatBytes(l.shareBytes))
}

func (s *clusterState) getGroupLoad(group topology.GroupID) groupLoad {
	var load groupLoad
	for _, placement := range s.Map.Placements {
		if placement.HasGroup(group) {
			load.placementCount++
			load.placementSizes = append(load.placementSizes, s.Placements[placement.ID].ShareBytes)
			load.segmentCount += s.Placements[placement.ID].SegmentCount
			load.shareBytes += s.Placements[placement.ID].ShareBytes
		}
	}
	return load
}

// describeDrain returns what the group still holds, or "".
func (s *clusterState) describeDrain(group topology.GroupID) string {
	if load := s.getGroupLoad(group); load.placementCount > 0 {
		return fmt.Sprintf("group %s is in %s", group, load)
	}
	if index := slices.IndexFunc(s.Map.Voters, func(voter topology.ServerID) bool { return voter.Group == group }); index >= 0 {
		return fmt.Sprintf("server %s is a catalog voter", s.Map.Voters[index])
	}
	if arbiters := s.Map.Arbiters; arbiters.HasGroup(group) {
		return fmt.Sprintf("group %s counts for a cold start of the catalog, which changes once %d servers of the groups %v have run for 11 s "+
			"(start lost ones with empty disks)", group, topology.CountArbiterQuorum(len(arbiters.Groups), s.config.Shape.GroupSize), arbiters.Groups)
	}
	return ""
}

// describeImbalance returns the moves in progress and the zones that need one, or "".
func (s *clusterState) describeImbalance(mayHaveFewer func(topology.GroupID) bool) string {
	var findings []string
	for _, placement := range s.Map.Placements {
		if placement.Successor != 0 {
			findings = append(findings, fmt.Sprintf("placement %d has %s to move", placement.ID,
				health.FormatCount(s.Placements[placement.ID].SegmentCount, "segment", "segments")))
		}
	}
	for zone := range s.config.Shape.ZoneCount {
		var counts, receiverCounts []int
		for _, group := range s.config.ListZoneGroups(zone) {
			if status := s.Map.FindGroup(group); status != nil && status.State == topology.GroupActive {
				count := s.getGroupLoad(group).placementCount
				if counts = append(counts, count); !mayHaveFewer(group) {
					receiverCounts = append(receiverCounts, count)
				}
			}
		}
		if len(receiverCounts) > 0 && (slices.Min(receiverCounts) == 0 || slices.Max(counts)-slices.Min(receiverCounts) > 1) {
			findings = append(findings, fmt.Sprintf("the groups of zone %d have %v placements", zone, counts))
		}
	}
	return strings.Join(findings, "; ")
}

// lacksRoom reports whether some placement does not fit on group, so that the catalog may leave it with fewer.
func (s *clusterState) lacksRoom(group topology.GroupID) bool {
	var maxDiskBytes int64
	for _, totals := range s.Placements {
		maxDiskBytes = max(maxDiskBytes, totals.EstimateDiskBytes())
	}
	return slices.ContainsFunc(s.Groups, func(report catalog.GroupStatus) bool {
		return report.Group == group && report.GetMinSpareBytes() != 0 && report.GetMinSpareBytes() < maxDiskBytes
	})
}

// describeImbalanceWithRoom is describeImbalance without the deficits of the groups that lack room.
func (s *clusterState) describeImbalanceWithRoom() string { return s.describeImbalance(s.lacksRoom) }
