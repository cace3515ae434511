package fleet

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// BeginMaintenance marks the groups of servers, so that their placements stay however long
// they are down. It refuses if stopping those groups is not safe with margin.
func (o *Operator) BeginMaintenance(ctx context.Context, servers []topology.ServerID, margin int) error {
	return o.markGroups(ctx, servers, topology.GroupMaintenance, func(state *clusterState) (string, error) {
		return o.describeSafeStop(ctx, state, servers, margin)
	})
}

// markGroups changes the groups of servers from active to the state to if check passes, and prints its verdict. If another
// group's state has changed meanwhile, it checks again, and undoes its change on a failure. Of two concurrent
// commands, the one that marks last sees the other's mark, so they do not both pass.
func (o *Operator) markGroups(ctx context.Context, servers []topology.ServerID, to topology.GroupState, check func(*clusterState) (string, error)) error {
	before, err := o.fetchLiveState(ctx)
	if err != nil {
		return err
	}
	verdict, err := check(before)
	if err != nil {
		return err
	}
	// Nothing is printed before the second check, because an operator would act on it.
	var output strings.Builder
	buffered := *o
	buffered.Output = &output
	if err := buffered.setGroupStates(ctx, servers, topology.GroupActive, to); err != nil {
		return err
	}
	marked := slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return before.getGroupState(server.Group) == to })
	after, err := o.fetchLiveState(ctx)
	if err == nil && slices.ContainsFunc(after.Map.Groups, func(group topology.GroupStatus) bool {
		return group.State != before.getGroupState(group.ID) && !slices.Contains(servers, topology.ServerID{Group: group.ID})
	}) {
		verdict, err = check(after)
	}
	if err != nil {
		return errors.Join(err, buffered.setGroupStates(context.WithoutCancel(ctx), marked, to, topology.GroupActive))
	}
	o.printLine("%s\n%s", verdict, strings.TrimSpace(output.String()))
	for members := range slices.Chunk(servers, after.config.Shape.GroupSize) {
		o.printDelayEnd("maintenance of "+members[0].Group.String(), after.DelayEnds.Maintenance[members[0].Group])
	}
	return nil
}

// getGroupState returns topology.GroupActive for a group that the map lacks.
func (s *clusterState) getGroupState(id topology.GroupID) topology.GroupState {
	if group := s.Map.FindGroup(id); group != nil {
		return group.State
	}
	return topology.GroupActive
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
