package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// MaxBatchBytes ends a batch, per share index. One segment may exceed it. A target must still have a batch in
	// its page cache when it is verified, and a group works on one for each of its placements.
	MaxBatchBytes = 64 << 20
	// smallBatchBytes is the size, per share index, below which the messages of a global job cost more than
	// rebuilding the batch on every member of the group.
	smallBatchBytes = 1 << 20
	// tinyBatchBytes is the size below which a batch delays no more urgent one that it joins.
	tinyBatchBytes = 128 << 10
)

// Loss is a segment of which members of a group lack shares.
type Loss struct {
	Segment
	// Targets are the members that answered and lack the share.
	Targets mrlrc.ShareSet
	// Members and Others are the holders in this group and in the others. Others is empty if the group can repair the loss alone.
	Members mrlrc.ShareSet
	Others  RemoteHolders
	// Margin is rank - k in this group and the source placement.
	Margin int
}

// NeedsOtherGroups reports whether the loss takes a global repair. A key block from a local one would need a check of its whole share.
func (l *Loss) NeedsOtherGroups(shape mrlrc.Shape, avoidsLocalRepair bool) bool {
	return !l.Targets.IsEmpty() && (avoidsLocalRepair || l.IsKeyOnly || l.Members.Count() < shape.GroupSize-1)
}

// Route names the placement whose index has some segments, and that for which a group must hold them. They differ in a move.
type Route struct {
	Source, Destination topology.Placement
	// Ordinal is the result of GetOrdinal for Source.
	Ordinal int
}

// lossGroup is a set of losses with one dimension, the same targets and common holders that determine them.
type lossGroup struct {
	config  *topology.Config
	code    *mrlrc.Code
	targets mrlrc.ShareSet
	// members and others are the possible helpers in this group and in the others. They share no index with each
	// other or with targets.
	members mrlrc.ShareSet
	others  RemoteHolders
	// allMembers and allOthers also have the holders that cannot help. All take part in the check.
	allMembers mrlrc.ShareSet
	allOthers  RemoteHolders
	margin     int
	segments   []Segment
	byteCount  int64
}

// BuildBatches groups losses, lowest margin first and then in the order of the disks. The error describes a loss that cannot be repaired now.
func (r *Route) BuildBatches(config *topology.Config, losses []Loss, avoidsLocalRepair bool) (batches []*Batch, failure error) {
	var groups []*lossGroup
	losses = slices.Clone(losses)
	slices.SortStableFunc(losses, func(a, b Loss) int {
		return cmp.Or(cmp.Compare(a.Margin, b.Margin), cmp.Compare(a.Position, b.Position))
	})
	for _, loss := range losses {
		if loss.Targets.IsEmpty() {
			continue
		}
		single, err := newLossGroup(config, loss, avoidsLocalRepair)
		if err != nil {
			failure = err
		} else if !slices.ContainsFunc(groups, func(existing *lossGroup) bool { return existing.tryMerge(single) }) {
			groups = append(groups, single)
		}
	}
	for _, group := range combineSmallGroups(groups) {
		batches = append(batches, &Batch{
			Kind: Rebuild, Code: group.code, Placement: r.Source.ID, Segments: group.segments, Margin: group.margin,
			Holders: r.listHolders(config, group.allMembers, group.allOthers), Candidates: r.listHolders(config, group.members, group.others),
			Targets: r.listHolders(config, group.targets, RemoteHolders{}),
		})
	}
	return batches, failure
}

// combineSmallGroups joins small global groups with different targets. Scattered damage gives almost every segment
// its own set of targets, and so its own job. A target that already holds a share ignores the rebuilt one.
func combineSmallGroups(groups []*lossGroup) (result []*lossGroup) {
	var combined []*lossGroup
	for _, next := range groups {
		tryJoin := func(existing *lossGroup) bool {
			// Only their margins separate groups with equal targets, and the jobs of next would delay the more urgent one.
			isLessUrgent := next.targets == existing.targets && next.margin > existing.margin
			return (!isLessUrgent || next.byteCount < tinyBatchBytes) && existing.tryCombine(next)
		}
		if next.others.IsEmpty() || next.byteCount >= smallBatchBytes {
			result = append(result, next)
		} else if !slices.ContainsFunc(combined, tryJoin) {
			result, combined = append(result, next), append(combined, next)
		}
	}
	return result
}

func newLossGroup(config *topology.Config, loss Loss, avoidsLocalRepair bool) (*lossGroup, error) {
	code, err := config.GetCode(loss.Descriptor.Dimension)
	if err == nil {
		err = segment.ValidateShareLength(loss.ShareLength)
	}
	if err != nil {
		return nil, fmt.Errorf("segment %s: %w", loss.ID, err)
	}
	g := &lossGroup{
		config: config, code: code, members: loss.Members, allMembers: loss.Members, allOthers: loss.Others,
		margin: loss.Margin, segments: []Segment{loss.Segment}, byteCount: loss.GetByteCount(),
	}
	if (avoidsLocalRepair || loss.IsKeyOnly) && code.CanDetermine(loss.Others.GetIndexes().Subtract(loss.Targets), loss.Targets) {
		g.members = mrlrc.ShareSet{}
	}
	stored := g.members.Union(loss.Others.GetIndexes())
	g.targets = selectTargets(code, stored, loss.Targets)
	g.others = loss.Others.Subtract(g.targets.Union(g.members))
	if g.targets.IsEmpty() {
		return nil, fmt.Errorf("segment %s has shares of rank %d on the servers that answer, apart from the indexes to rebuild, and needs %d",
			loss.ID, config.Shape.GetRank(stored.Subtract(loss.Targets)), code.GetDimension())
	}
	return g, nil
}

// tryMerge is tryCombine for groups with equal targets and margins.
func (g *lossGroup) tryMerge(other *lossGroup) bool {
	return g.targets == other.targets && g.margin == other.margin && g.others.IsEmpty() == other.others.IsEmpty() && g.tryCombine(other)
}

// tryCombine adds the segments and targets of other if one set of holders serves both groups, and reports whether it did.
func (g *lossGroup) tryCombine(other *lossGroup) bool {
	if g.code != other.code || len(g.segments)+len(other.segments) > repair.MaxItemCount || g.byteCount >= MaxBatchBytes {
		return false
	}
	// Neither group's helpers include its own targets, so the common helpers include none.
	members, others, targets := g.members.Intersect(other.members), g.others.Intersect(other.others), g.targets.Union(other.targets)
	if (members != g.members || others != g.others || targets != g.targets) && !g.code.CanDetermine(members.Union(others.GetIndexes()), targets) {
		return false
	}
	allMembers, allOthers := g.allMembers.Intersect(other.allMembers), g.allOthers.Intersect(other.allOthers)
	if (allMembers != g.allMembers || allOthers != g.allOthers || allMembers != other.allMembers || allOthers != other.allOthers) &&
		!g.canVerify(allMembers, allOthers) && (g.canVerify(g.allMembers, g.allOthers) || g.canVerify(other.allMembers, other.allOthers)) {
		return false
	}
	g.members, g.others, g.targets, g.allMembers, g.allOthers = members, others, targets, allMembers, allOthers
	g.segments, g.byteCount = append(g.segments, other.segments...), g.byteCount+other.byteCount
	return true
}

// canVerify reports whether a check among the given holders can verify the group's shares.
func (g *lossGroup) canVerify(members mrlrc.ShareSet, others RemoteHolders) bool {
	return repair.CanVerify(g.config, members.Union(others.GetIndexes()), g.code.GetDimension())
}

// listHolders returns this group's holders, then the fuller group of each zone, then the zones' other groups, so that
// few masked values cross groups.
func (r *Route) listHolders(config *topology.Config, members mrlrc.ShareSet, others RemoteHolders) []topology.ServerID {
	listServers := func(placement *topology.Placement, indexes mrlrc.ShareSet) (servers []topology.ServerID) {
		for index := range indexes.All() {
			servers = append(servers, placement.GetServer(config, index))
		}
		return servers
	}
	first, last := listServers(&r.Destination, members), []topology.ServerID(nil)
	for zoneStep := range config.Shape.ZoneCount {
		zone := config.Shape.GetZoneShares((r.Ordinal + zoneStep) % config.Shape.ZoneCount)
		larger, smaller := listServers(&r.Source, others.AtSource.Intersect(zone)), listServers(others.Successor, others.AtSuccessor.Intersect(zone))
		if len(larger) < len(smaller) {
			larger, smaller = smaller, larger
		}
		first, last = append(first, larger...), append(last, smaller...)
	}
	return append(first, last...)
}
