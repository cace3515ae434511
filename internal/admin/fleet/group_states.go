package fleet

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// BeginMaintenance marks the groups of servers, so that their placements stay however long
// they are down. It refuses if stopping those groups is not safe with margin.
func (o *Operator) BeginMaintenance(ctx context.Context, servers []topology.ServerID, margin int) error {
	if err := o.CheckStop(ctx, servers, margin); err != nil {
		return err
	}
	return o.setGroupStates(ctx, servers, topology.GroupActive, topology.GroupMaintenance)
}

// EndMaintenance returns the groups of servers to service.
func (o *Operator) EndMaintenance(ctx context.Context, servers []topology.ServerID) error {
	return o.setGroupStates(ctx, servers, topology.GroupMaintenance, topology.GroupActive)
}

// CancelDrain returns a draining group to service. Moves that have begun run to their end.
func (o *Operator) CancelDrain(ctx context.Context, group topology.GroupID) error {
	servers, err := o.ResolveTargets(ctx, []string{group.String()})
	if err != nil {
		return err
	}
	return o.setGroupStates(ctx, servers, topology.GroupDraining, topology.GroupActive)
}

// setGroupStates changes the groups of servers, which must be whole groups, from one state to another.
func (o *Operator) setGroupStates(ctx context.Context, servers []topology.ServerID, from, to topology.GroupState) error {
	state, err := o.fetchState(ctx)
	if err != nil {
		return err
	}
	groups, err := state.listWholeGroups(servers)
	if err != nil {
		return err
	}
	for _, group := range groups {
		if group.State != from && group.State != to {
			return errcode.New(errcode.Precondition, "group %s is in the state %s; end that first", group.ID, group.State)
		}
	}
	return o.commitChange(ctx, func(ctx context.Context) error {
		for _, group := range groups {
			if err := o.Session.Catalog.SetGroupState(ctx, group.ID, to); err != nil {
				return err
			}
			o.printLine("Group %s: %s.", group.ID, to)
		}
		return nil
	})
}

// listWholeGroups returns the groups of servers, which is sorted and has no duplicates.
func (s *clusterState) listWholeGroups(servers []topology.ServerID) ([]*topology.GroupStatus, error) {
	var groups []*topology.GroupStatus
	for members := range slices.Chunk(servers, s.config.Shape.GroupSize) {
		group := s.Map.FindGroup(members[0].Group)
		if group == nil || !slices.Equal(members, s.config.ListGroupServers(group.ID)) {
			return nil, errcode.New(errcode.Invalid, "this command applies to whole groups of the running cluster, such as %s; for one server use 'coset admin can-stop'", members[0].Group)
		}
		groups = append(groups, group)
	}
	return groups, nil
}
