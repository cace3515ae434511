package scrub

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// startRequest lists the placements whose pass the receiver runs now.
type startRequest struct{ Placements []topology.PlacementID }

// startEndpoint also makes the receiver verify its group's unverified shares at once. It is for administrators.
var startEndpoint = transport.Endpoint[startRequest, struct{}]{Method: transport.RepairMethods + 9, Priority: transport.Interactive}

// StartPasses starts a pass over every placement of clusterMap, on one of its live coordinators, and the verification of all
// unverified shares. client needs an administrator's grant.
func StartPasses(ctx context.Context, client *transport.Client, clusterMap *topology.Map) error {
	if clusterMap.Repair.Paused {
		return errcode.New(errcode.Unavailable, "repair is paused, and so is the scrub; run coset admin repair resume")
	}
	coordinators, requests := map[topology.GroupID]topology.ServerID{}, map[topology.GroupID]*startRequest{}
	for _, group := range clusterMap.Groups {
		if slot := slices.IndexFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up }); slot >= 0 {
			coordinators[group.ID], requests[group.ID] = topology.ServerID{Group: group.ID, Slot: uint8(slot)}, &startRequest{}
		}
	}
	for _, placement := range clusterMap.Placements {
		live := slices.DeleteFunc(slices.Clone(placement.Groups), func(group topology.GroupID) bool { return requests[group] == nil })
		if len(live) > 0 {
			request := requests[live[int(placement.ID)%len(live)]]
			request.Placements = append(request.Placements, placement.ID)
		}
	}
	errs := make([]error, len(clusterMap.Groups))
	var calls sync.WaitGroup
	for position, group := range clusterMap.Groups {
		if request := requests[group.ID]; request != nil {
			calls.Go(func() {
				if _, err := startEndpoint.Call(ctx, client, coordinators[group.ID], request); err != nil {
					errs[position] = fmt.Errorf("start the scrub on %s: %w", coordinators[group.ID], err)
				}
			})
		}
	}
	calls.Wait()
	return cmp.Or(errs...)
}

func (s *Scrubber) handleStart(_ context.Context, peer *identity.Peer, request *startRequest) (*struct{}, error) {
	if err := cmp.Or(peer.RequireOperator(), s.checkActive()); err != nil {
		return nil, err
	}
	for _, placement := range s.listPlacements() {
		s.updateState(placement.ID, func(state *placementState) {
			state.isPassRequested = state.isPassRequested || slices.Contains(request.Placements, placement.ID)
			if state.pending != nil {
				state.pending.dueAt = time.Time{}
			}
		})
	}
	wait.SendSignal(s.wakeup)
	return &struct{}{}, nil
}
