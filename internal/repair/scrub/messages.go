package scrub

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// startRequest lists the placements whose pass the receiver runs now.
type startRequest struct{ Placements []topology.PlacementID }

// ledgerUpdate changes the receiver's ledger.
type ledgerUpdate struct {
	ledgerContents
	// Cleared lists the findings whose segments have passed a complete check, or are dead.
	Cleared []segment.ID `cbor:",omitempty"`
}

var (
	// startEndpoint also makes the receiver check its group's findings and unverified shares at once. It is for operators.
	startEndpoint  = transport.Endpoint[startRequest, struct{}]{Method: transport.RepairMethods + 9, Priority: transport.Interactive}
	updateEndpoint = transport.Endpoint[ledgerUpdate, struct{}]{Method: transport.RepairMethods + 0x20, Priority: transport.Interactive}
	ledgerEndpoint = transport.Endpoint[struct{}, ledgerContents]{Method: transport.RepairMethods + 0x21, Priority: transport.Interactive}
)

// callServers calls all servers concurrently, and returns the first of their errors.
func callServers(ctx context.Context, servers []topology.ServerID, call func(context.Context, topology.ServerID) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	errs := make([]error, len(servers))
	var calls sync.WaitGroup
	for position, server := range servers {
		calls.Go(func() {
			if err := call(ctx, server); err != nil {
				errs[position] = fmt.Errorf("call the scrub on %s: %w", server, err)
			}
		})
	}
	calls.Wait()
	return cmp.Or(errs...)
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

// RecheckFindings makes the coordinators check all findings and unverified shares now. client needs an operator's grant.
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
	return callServers(ctx, coordinators, func(ctx context.Context, server topology.ServerID) error {
		_, err := startEndpoint.Call(ctx, client, server, &startRequest{Placements: assigned[server]})
		return err
	})
}

// ClearFindings removes any findings for segments whose shares an administrator has all authenticated.
func ClearFindings(ctx context.Context, client *transport.Client, clusterMap *topology.Map, segments []segment.ID) error {
	findings, err := FetchFindings(ctx, client, clusterMap)
	update := &ledgerUpdate{}
	for _, finding := range findings {
		if slices.Contains(segments, finding.Segment) {
			update.Cleared = append(update.Cleared, finding.Segment)
		}
	}
	if len(update.Cleared) == 0 {
		return err
	}
	servers := client.GetCredentials().GetConfig().ListServers()
	return callServers(ctx, slices.DeleteFunc(servers, func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up }),
		func(ctx context.Context, server topology.ServerID) error {
			_, err := updateEndpoint.Call(ctx, client, server, update)
			return err
		})
}

// FetchFindings returns the findings of all live coordinators. client needs an operator's grant.
func FetchFindings(ctx context.Context, client *transport.Client, clusterMap *topology.Map) ([]Finding, error) {
	merged, err := fetchLedgers(ctx, client, listCoordinators(clusterMap))
	return merged.Findings, err
}

// fetchLedgers returns all findings and the newest passes of the servers that answer, and the first error of the others.
func fetchLedgers(ctx context.Context, client *transport.Client, servers []topology.ServerID) (*ledgerContents, error) {
	var mutex sync.Mutex
	merged := &ledgerContents{}
	return merged, callServers(ctx, servers, func(ctx context.Context, server topology.ServerID) error {
		contents, err := ledgerEndpoint.Call(ctx, client, server, &struct{}{})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, finding := range contents.Findings {
			merged.addFinding(finding)
		}
		for _, fetched := range contents.Passes {
			if fetched.StepCount > merged.getPass(fetched.Placement).StepCount {
				merged.setPass(fetched)
			}
		}
		return nil
	})
}

// mergeLedgers gives each of members, which are the group's live servers, what any of them remembers.
func (c *CodewordChecker) mergeLedgers(ctx context.Context, members []topology.ServerID) {
	// The next merge covers a member that does not answer.
	merged, _ := fetchLedgers(ctx, c.options.Client, append(removeServers(members, []topology.ServerID{c.self}), c.self))
	merged.Passes = slices.DeleteFunc(merged.Passes, func(fetched pass) bool {
		return fetched.StepCount < c.ledger.getContents().getPass(fetched.Placement).StepCount
	})
	known := c.ledger.getContents()
	if len(merged.Findings)+len(merged.Passes) > 0 {
		c.publishUpdate(ctx, &ledgerUpdate{ledgerContents: *merged}, nil)
	}
	for _, finding := range merged.Findings {
		if _, exists := known.findFinding(finding.Segment); !exists {
			c.setDueTime(finding.Segment, time.Time{})
		}
	}
}

// publishUpdate applies update here, and on the live servers of this group and of otherGroups.
func (c *CodewordChecker) publishUpdate(ctx context.Context, update *ledgerUpdate, otherGroups []topology.GroupID) {
	c.applyUpdate(c.self, update)
	groups := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(otherGroups), c.self.Group))))
	servers := removeServers(c.listLiveServers(groups...), []topology.ServerID{c.self})
	// A server that misses the update gets it from mergeLedgers, or with the next check of the finding.
	_ = callServers(ctx, servers, func(ctx context.Context, server topology.ServerID) error {
		_, err := updateEndpoint.Call(ctx, c.options.Client, server, update)
		return err
	})
}

// applyUpdate takes findings from any server, and passes only from this group. So one lying server cannot clear a finding in
// another group, nor on a suspect: there, its claim only makes the finding due for a check.
func (c *CodewordChecker) applyUpdate(sender topology.ServerID, update *ledgerUpdate) {
	c.ledger.updateContents(func(contents *ledgerContents) {
		for _, finding := range update.Findings {
			if _, exists := contents.findFinding(finding.Segment); !exists && !contents.isFull() {
				c.setDueTime(finding.Segment, time.Now().Add(c.getDelay(verificationDelay)))
			}
			contents.addFinding(finding)
			// A liar can report maxSuspectCount other suspects first. This server's own entry then displaces the last of them.
			if position, exists := contents.findFinding(finding.Segment); exists && c.isSuspect(finding) && !c.isSuspect(contents.Findings[position]) {
				stored := &contents.Findings[position]
				stored.Suspects = slices.Concat([]topology.ServerID{c.self}, stored.Suspects[:maxSuspectCount-1])
			}
		}
		for _, id := range update.Cleared {
			position, exists := contents.findFinding(id)
			if !exists {
				continue
			}
			c.setDueTime(id, time.Time{})
			if sender == c.self || sender.Group == c.self.Group && !c.isSuspect(contents.Findings[position]) {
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

func (c *CodewordChecker) handleUpdate(_ context.Context, peer *identity.Peer, update *ledgerUpdate) (*struct{}, error) {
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
	for _, finding := range update.Findings {
		if err := catalog.ValidateBucketName(finding.Bucket); err != nil {
			return nil, err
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

func (c *CodewordChecker) handleLedger(_ context.Context, peer *identity.Peer, _ *struct{}) (*ledgerContents, error) {
	if !peer.IsServer() {
		if err := peer.RequireOperator(); err != nil {
			return nil, err
		}
	}
	return c.ledger.getContents(), nil
}

func (c *CodewordChecker) handleStart(_ context.Context, peer *identity.Peer, request *startRequest) (*struct{}, error) {
	if err := peer.RequireOperator(); err != nil {
		return nil, err
	}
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
	c.setFindingsDue()
	c.isMergeRequested.Store(true)
	wait.SendSignal(c.wakeup)
	return &struct{}{}, nil
}
