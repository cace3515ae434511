package scrub

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// startRequest lists the placements whose pass the receiver runs now.
type startRequest struct{ Placements []topology.PlacementID }

// progressUpdate changes the receiver's progress store.
type progressUpdate struct {
	progressContents
	// Cleared lists the findings whose segments have passed a complete check, or are dead.
	Cleared []segment.ID `cbor:",omitempty"`
}

var (
	// startEndpoint also makes the receiver check its findings and its group's unverified shares at once. It is for operators.
	startEndpoint    = transport.Endpoint[startRequest, struct{}]{Method: transport.RepairMethods + 9, Priority: transport.Interactive}
	updateEndpoint   = transport.Endpoint[progressUpdate, struct{}]{Method: transport.RepairMethods + 0x20, Priority: transport.Interactive}
	progressEndpoint = transport.Endpoint[struct{}, progressContents]{Method: transport.RepairMethods + 0x21, Priority: transport.Interactive}
)

// sendUpdate ignores failures. A server that misses update gets it from mergeProgressStores, or with the next check of the finding.
func sendUpdate(ctx context.Context, client *transport.Client, servers []topology.ServerID, update *progressUpdate) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	updateEndpoint.CallServers(ctx, client, servers, update, func(topology.ServerID, *struct{}, error) bool { return true })
}

// listCoordinators returns the lowest live slot of each group that has one.
func listCoordinators(clusterMap *topology.Map) (coordinators []topology.ServerID) {
	for _, group := range clusterMap.Groups {
		if slot := slices.IndexFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up }); slot >= 0 {
			coordinators = append(coordinators, topology.ServerID{Group: group.ID, Slot: uint8(slot)})
		}
	}
	return coordinators
}

// StartPasses is RecheckFindings, and also starts a pass over every placement of clusterMap on one of its live coordinators.
func StartPasses(ctx context.Context, client *transport.Client, clusterMap *topology.Map) error {
	return startChecks(ctx, client, clusterMap, clusterMap.Placements)
}

// RecheckFindings makes the servers check all findings and unverified shares now. client needs an operator's grant.
func RecheckFindings(ctx context.Context, client *transport.Client, clusterMap *topology.Map) error {
	return startChecks(ctx, client, clusterMap, nil)
}

func startChecks(ctx context.Context, client *transport.Client, clusterMap *topology.Map, placements []topology.Placement) error {
	if clusterMap.Repair.Paused {
		return errcode.New(errcode.Unavailable, "repair is paused, and so is the scrub; run coset admin repair resume")
	}
	coordinators, assigned := listCoordinators(clusterMap), map[topology.ServerID][]topology.PlacementID{}
	for _, placement := range placements {
		live := slices.DeleteFunc(slices.Clone(coordinators), func(server topology.ServerID) bool { return !placement.HasGroup(server.Group) })
		if len(live) > 0 {
			coordinator := live[int(placement.ID)%len(live)]
			assigned[coordinator] = append(assigned[coordinator], placement.ID)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, server := range listUpServers(client, clusterMap) {
		calls.Go(func() error {
			_, err := startEndpoint.Call(ctx, client, server, &startRequest{Placements: assigned[server]})
			if err != nil && slices.Contains(coordinators, server) {
				return fmt.Errorf("start the scrub on %s: %w", server, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func listUpServers(client *transport.Client, clusterMap *topology.Map) []topology.ServerID {
	return slices.DeleteFunc(client.GetCredentials().GetConfig().ListServers(), func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
}

// ClearFindings removes any findings for segments whose shares in the placement an administrator has all authenticated.
func ClearFindings(ctx context.Context, client *transport.Client, clusterMap *topology.Map, segments []segment.ID) {
	for cleared := range slices.Chunk(segments, maxFindingCount) {
		sendUpdate(ctx, client, listUpServers(client, clusterMap), &progressUpdate{Cleared: cleared})
	}
}

// FetchFindings returns one finding for each segment that any server reports. It asks all servers, because a lying coordinator
// can omit a finding, or call its author down. It fails only if none answers. client needs an operator's grant.
func FetchFindings(ctx context.Context, client *transport.Client) ([]Finding, error) {
	findings := map[segment.ID]Finding{}
	err := fetchProgressStores(ctx, client, client.GetCredentials().GetConfig().ListServers(), func(contents *progressContents) {
		for _, finding := range contents.Findings {
			findings[finding.Segment] = finding
		}
	})
	return slices.Collect(maps.Values(findings)), err
}

// fetchProgressStores calls visit with the progress store of each server that answers, and fails if none does.
func fetchProgressStores(ctx context.Context, client *transport.Client, servers []topology.ServerID, visit func(*progressContents)) (failure error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	hasAnswer := false
	progressEndpoint.CallServers(ctx, client, servers, &struct{}{}, func(server topology.ServerID, contents *progressContents, err error) bool {
		if err == nil {
			hasAnswer, failure, contents.Findings = true, nil, selectValidFindings(contents.Findings)
			visit(contents)
		} else if !hasAnswer {
			failure = fmt.Errorf("fetch the scrub's findings from %s: %w", server, err)
		}
		return true
	})
	return failure
}

// mergeProgressStores gives each of members, which are the group's live servers, what any of them remembers.
// A finding that one of them lacks becomes due, because the others may have missed the update that cleared it.
func (c *CodewordChecker) mergeProgressStores(ctx context.Context, members []topology.ServerID) {
	merged, copies := &progressContents{}, []*progressContents{}
	// The next merge covers a member that does not answer.
	_ = fetchProgressStores(ctx, c.options.Client, append(planner.RemoveServers(members, []topology.ServerID{c.self}), c.self), func(contents *progressContents) {
		// A full progress store lacks findings after every merge.
		if len(contents.Findings) < maxFindingCount {
			copies = append(copies, contents)
		}
		for _, finding := range contents.Findings {
			merged.addFinding(finding)
		}
		for _, fetched := range contents.Passes {
			if fetched.StepCount > merged.getPass(fetched.Placement).StepCount {
				merged.setPass(fetched)
			}
		}
	})
	c.passUpdateMutex.Lock()
	defer c.passUpdateMutex.Unlock()
	merged.Passes = slices.DeleteFunc(merged.Passes, func(fetched pass) bool {
		return fetched.StepCount < c.progressStore.getContents().getPass(fetched.Placement).StepCount
	})
	copies = append(copies, c.progressStore.getContents())
	if len(merged.Findings)+len(merged.Passes) > 0 {
		c.publishUpdate(ctx, &progressUpdate{progressContents: *merged}, nil)
	}
	for _, finding := range merged.Findings {
		for _, contents := range copies {
			if _, exists := contents.findFinding(finding.Segment); !exists {
				c.setDueTime(finding.Segment, time.Time{})
			}
		}
	}
}

// publishUpdate applies update here, and on the live servers of this group and of otherGroups.
func (c *CodewordChecker) publishUpdate(ctx context.Context, update *progressUpdate, otherGroups []topology.GroupID) {
	c.applyUpdate(c.self, update)
	groups := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(otherGroups), c.self.Group))))
	sendUpdate(ctx, c.options.Client, planner.RemoveServers(c.listLiveServers(groups...), []topology.ServerID{c.self}), update)
}

// applyUpdate takes findings from any server, and passes only from this group. So a lying server cannot clear a finding in
// another group, nor on its author: there, its claim only makes the finding due for a check.
func (c *CodewordChecker) applyUpdate(sender topology.ServerID, update *progressUpdate) {
	c.progressStore.updateContents(func(contents *progressContents) {
		for _, finding := range update.Findings {
			if contents.addFinding(finding) {
				c.setDueTime(finding.Segment, time.Now().Add(c.getDelay(verificationDelay)))
			}
		}
		for _, id := range update.Cleared {
			position, exists := contents.findFinding(id)
			if !exists {
				continue
			}
			c.setDueTime(id, time.Time{})
			if sender == c.self || sender.Group == c.self.Group && !contents.Findings[position].IsOwn {
				contents.Findings = slices.Delete(contents.Findings, position, position+1)
			}
		}
		for _, updated := range update.Passes {
			if sender.Group == c.self.Group {
				contents.setPass(updated)
			}
		}
	})
}

func (c *CodewordChecker) handleUpdate(_ context.Context, peer *identity.Peer, update *progressUpdate) (*struct{}, error) {
	sender := peer.Server
	if !peer.IsServer() {
		if err := peer.RequireAdministrator(); err != nil {
			return nil, err
		}
		// An administrator can read the segments, so its word counts as this server's own.
		sender = c.self
	}
	if len(update.Findings)+len(update.Cleared) > maxFindingCount || len(update.Passes) > maxPassCount {
		return nil, errcode.New(errcode.Invalid, "a ledger update exceeds %d findings or %d passes", maxFindingCount, maxPassCount)
	}
	update.Findings = selectValidFindings(update.Findings)
	for _, id := range update.Cleared {
		contents := c.progressStore.getContents()
		if position, exists := contents.findFinding(id); exists && sender == c.self && contents.Findings[position].IsOfMovedShare {
			c.options.Store.DropCorrupt(id, fmt.Errorf("it differs from the share of its successor, which %s has authenticated", peer.Name))
		}
	}
	previousCount := c.GetFindingCount()
	c.applyUpdate(sender, update)
	if count := c.GetFindingCount(); count > previousCount {
		// Any server can report a false finding, which lasts until its next check.
		c.options.Logger.Warn("a server reported inconsistent segments", "sender", peer.Name, "finding_count", count)
	}
	return &struct{}{}, nil
}

func (c *CodewordChecker) handleProgressStore(_ context.Context, peer *identity.Peer, _ *struct{}) (*progressContents, error) {
	if !peer.IsServer() {
		if err := peer.RequireOperator(); err != nil {
			return nil, err
		}
	}
	return c.progressStore.getContents(), nil
}

func (c *CodewordChecker) handleStart(_ context.Context, peer *identity.Peer, request *startRequest) (*struct{}, error) {
	if err := peer.RequireOperator(); err != nil {
		return nil, err
	}
	c.setFindingsDue()
	defer wait.SendSignal(c.findingWakeup)
	defer wait.SendSignal(c.passWakeup)
	if c.isPaused() || !c.options.IsCoordinator() {
		return nil, errcode.New(errcode.Unavailable, "repair is paused, or this server is not its group's coordinator")
	}
	for _, placement := range c.listPlacements() {
		c.updateState(placement.ID, func(state *placementState) {
			state.isPassRequested = state.isPassRequested || slices.Contains(request.Placements, placement.ID)
			if state.retryAt = (time.Time{}); state.pending != nil {
				state.pending.dueAt = time.Time{}
			}
		})
	}
	c.isMergeRequested.Store(true)
	return &struct{}{}, nil
}
