//go:build unix

package faults

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/devcluster/netfault"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/faults/hook"
)

// fault is one kind of failure. Its inject function also ends it: afterwards every server runs and is reachable.
type fault struct {
	name   string
	scope  scope
	inject func(c *campaign, targets []string)
	// isAvailable says whether the fault applies to a cluster.
	isAvailable func(*faultCluster) bool
	// needsRedundancy makes the campaign first wait for full redundancy. It is set if the fault destroys data or must
	// outlast a repair, because two losses together exceed what a write must survive. The other faults interrupt repairs.
	needsRedundancy bool
}

func isAnyCluster(*faultCluster) bool       { return true }
func hasHooks(c *faultCluster) bool         { return c.HasHooks }
func hasRealDisks(c *faultCluster) bool     { return !c.HasHooks }
func hasSpareGroups(c *faultCluster) bool   { return c.GroupCount >= 2*c.config.Shape.ZoneCount }
func hasJumpingClocks(c *faultCluster) bool { return c.HasHooks && c.canJumpClock }

// listFaults returns every fault that applies to the cluster.
func (c *faultCluster) listFaults() (faults []fault) {
	add := func(name string, inject func(*campaign, []string), isAvailable func(*faultCluster) bool, needsRedundancy bool, scopes ...scope) {
		for _, scope := range scopes {
			faults = append(faults, fault{name + ":" + scope.name, scope, inject, isAvailable, needsRedundancy})
		}
	}
	const atOnce, afterRepair = false, true
	add("crash", (*campaign).injectCrash, isAnyCluster, atOnce, someServers, leader, groupPlusTwo, leaderGroupPlusTwo, zonePlusTwo, twoZones, allServers)
	add("stop", (*campaign).injectStop, isAnyCluster, atOnce, leaderGroupPlusTwo, allServers)
	add("pause", (*campaign).injectPause, isAnyCluster, atOnce, someServers, leader, leaderGroupPlusTwo, zone, halfOfVoters, allServers)
	add("partition", newPartition(netfault.Both), isAnyCluster, atOnce, leader, leaderGroupPlusTwo, zone, twoZones, halfOfVoters)
	add("drop-outbound", newPartition(netfault.Outbound), isAnyCluster, atOnce, leader, zonePlusTwo)
	add("drop-inbound", newPartition(netfault.Inbound), isAnyCluster, atOnce, leader, zonePlusTwo)
	add("flap", (*campaign).injectFlapping, isAnyCluster, atOnce, leaderGroupPlusTwo, twoZones)
	add("move", (*campaign).injectMove, hasSpareGroups, afterRepair, groupPlusTwo, leaderGroupPlusTwo)
	add("move-during-repair", (*campaign).injectMoveDuringRepair, hasSpareGroups, afterRepair, groupPlusTwo)
	add("cold-start", (*campaign).injectColdStart, isAnyCluster, atOnce, zonePlusTwo, zonePlusTwoVoters)
	add("then-group+2", (*campaign).injectZoneThenGroupLoss, isAnyCluster, atOnce, zone)
	add("slow", (*campaign).injectSlowLeader, isAnyCluster, atOnce, leader)
	add("gateway-crash", (*campaign).injectGatewayCrashes, isAnyCluster, atOnce, oneServer)
	add("client-crash", (*campaign).injectClientCrashes, isAnyCluster, atOnce, oneServer)

	add("wipe", (*campaign).injectWipe, isAnyCluster, afterRepair, oneServer, groupPlusTwo, leaderGroupPlusTwo)
	add("rollback", (*campaign).injectRollback, isAnyCluster, afterRepair, leader, groupPlusTwo, leaderGroupPlusTwo)
	add("cold-rollback", (*campaign).injectColdRollback, isAnyCluster, afterRepair, leader)
	add("stale-quorum", (*campaign).injectStaleQuorum, isAnyCluster, afterRepair, allServers)
	add("damage-stopped", (*campaign).injectDamageWhileStopped, isAnyCluster, afterRepair, groupPlusTwo, leaderGroupPlusTwo)
	add("damage-running", (*campaign).injectDamageWhileRunning, hasRealDisks, afterRepair, groupPlusTwo)

	add("power-loss", (*campaign).injectPowerLoss, hasHooks, atOnce, allServers)
	add("crash-at-disk-operation", (*campaign).injectCrashAtDiskOperation, hasHooks, atOnce, leaderGroupPlusTwo, allServers)
	add("fsync-failure", (*campaign).injectSyncFailure, hasHooks, atOnce, leader, zonePlusTwo, allServers)
	add("full-disk", (*campaign).injectFullDisk, hasHooks, atOnce, leaderGroupPlusTwo, allServers)
	add("slow-disk", newDiskDegradation(hook.Settings{DiskDelay: 300 * time.Millisecond}), hasHooks, atOnce, leader, leaderGroupPlusTwo)
	add("blocked-disk", newDiskDegradation(hook.Settings{BlocksDisk: true}), hasHooks, atOnce, leader, leaderGroupPlusTwo)
	add("failed-disk", newDiskDegradation(hook.Settings{FailsDisk: true}), hasHooks, afterRepair, leaderGroupPlusTwo)
	add("clock-jump", (*campaign).injectClockJumps, hasJumpingClocks, atOnce, leader, zonePlusTwo, allServers)
	add("crash-at-repair-step", (*campaign).injectCrashAtRepairStep, hasHooks, afterRepair, groupPlusTwo, groupPlusTwo)
	add("lie", (*campaign).injectLies, hasHooks, afterRepair, groupPlusTwo)
	return slices.DeleteFunc(faults, func(f fault) bool { return !f.isAvailable(c) })
}

// sleepBetween sleeps for a random time.
func (c *faultCluster) sleepBetween(shortest, longest time.Duration) {
	time.Sleep(shortest + time.Duration(c.random.Int64N(int64(longest-shortest))))
}

// holdFault lets a fault last. One in five outlasts the clients' timeout, the grace period and the voters' replacement.
func (c *faultCluster) holdFault() {
	if c.random.IntN(5) == 0 {
		c.sleepBetween(5*time.Second, 10*time.Second)
	} else {
		c.sleepBetween(100*time.Millisecond, 3*time.Second)
	}
}

func (c *campaign) injectCrash(targets []string) {
	servers := c.resolveTargets(targets)
	c.crashServers(servers)
	c.holdFault()
	c.startServers(servers)
}

func (c *campaign) injectStop(targets []string) {
	require.NoError(c.test, c.Stop(c.test.Context(), targets...))
	c.startServers(c.resolveTargets(targets))
}

func (c *campaign) injectPause(targets []string) {
	require.NoError(c.test, c.Pause(c.test.Context(), targets...))
	c.holdFault()
	require.NoError(c.test, c.Resume(c.test.Context(), targets...))
}

func newPartition(direction netfault.Direction) func(*campaign, []string) {
	return func(c *campaign, targets []string) {
		require.NoError(c.test, c.PartitionOneWay(direction, targets...))
		c.sleepBetween(time.Second, 2*time.Second)
		c.holdFault()
		require.NoError(c.test, c.Heal())
	}
}

func (c *campaign) injectFlapping(targets []string) {
	for range 6 {
		require.NoError(c.test, c.PartitionOneWay(netfault.Direction(1+c.random.IntN(int(netfault.Both))), targets...))
		c.sleepBetween(20*time.Millisecond, 1200*time.Millisecond)
		require.NoError(c.test, c.Heal())
		c.sleepBetween(20*time.Millisecond, 500*time.Millisecond)
	}
}

// injectMove keeps a group down until its placements start to move. The group returns during or after the move.
func (c *campaign) injectMove(targets []string) {
	servers := c.resolveTargets(targets)
	group, err := topology.ParseGroupID(targets[len(targets)-1])
	require.NoError(c.test, err)
	c.crashServers(servers)
	returnsEarly := c.random.IntN(2) == 0
	if c.areAllReceiversDegraded(group, servers) {
		// No placement could satisfy the write rule, so the move is due only once one of the two servers returns.
		time.Sleep(3 * campaignTiming.GracePeriod)
		c.startServers(excludeServers(servers, c.config.ListGroupServers(group))[:1])
	}
	c.waitUntil("the placements of "+group.String()+" move", func(ctx context.Context) error {
		status, err := c.session.Catalog.GetStatus(ctx)
		if err == nil && slices.ContainsFunc(status.Map.Placements, func(placement topology.Placement) bool {
			return slices.Contains(placement.Groups, group) && (!returnsEarly || placement.Successor == 0)
		}) {
			err = errors.New("a placement still has the group")
		}
		return err
	})
	c.startServers(servers)
}

// areAllReceiversDegraded reports whether every other group of the zone of lost has two or more servers among down.
func (c *campaign) areAllReceiversDegraded(lost topology.GroupID, down []topology.ServerID) bool {
	for _, group := range c.config.Groups {
		if group.Zone == c.config.FindGroup(lost).Zone && len(excludeServers(c.config.ListGroupServers(group.ID), down)) >= c.config.Shape.GroupSize-1 {
			return false
		}
	}
	return true
}

// injectMoveDuringRepair wipes the two servers, so that the group is lost while their repair is pending.
func (c *campaign) injectMoveDuringRepair(targets []string) {
	c.injectWipe(targets[:topology.ExtraLossCount])
	c.injectMove(targets[topology.ExtraLossCount:])
}

// injectColdStart restarts everything except the targets, and requires service before they return. If the voters that
// start could be a rolled-back group and four voters that missed a commit, it first requires a refusal, and then has
// the operator confirm.
func (c *campaign) injectColdStart(targets []string) {
	all, late := c.config.ListServers(), c.resolveTargets(targets)
	voters := c.waitForVoters()
	c.crashServers(all)
	c.startServers(excludeServers(all, late))
	started := excludeServers(voters, late)
	isAmbiguous := slices.ContainsFunc(started, func(voter topology.ServerID) bool {
		return len(excludeServers(started, c.config.ListGroupServers(voter.Group))) < len(voters)/2
	})
	if isAmbiguous {
		options := recovery.Options{Timeout: recoveryTimeout, Output: io.Discard}
		require.ErrorContains(c.test, recovery.RecoverCatalog(c.test.Context(), c.session, options), "--confirm", "the catalog must refuse to serve")
		options.IsConfirmed = true
		require.NoError(c.test, recovery.RecoverCatalog(c.test.Context(), c.session, options))
		c.waitUntil("the operator has accepted the possible loss", c.session.Catalog.AcceptLostCommits)
	}
	c.waitForAcknowledgement()
	c.startServers(late)
	if isAmbiguous {
		c.waitUntil("the operator has released the shares of interrupted writes", c.session.Catalog.ReleaseLostShares)
	}
}

// waitForAcknowledgement returns once the clients have completed further changes.
func (c *campaign) waitForAcknowledgement() {
	c.test.Helper()
	// An operation in flight may have been committed earlier, and each client has one.
	expectedCount := c.acknowledgedCount.Load() + workerCount + 1
	c.waitUntil("writes are acknowledged", func(context.Context) error {
		if c.acknowledgedCount.Load() < expectedCount {
			return errors.New("too few acknowledgements")
		}
		return nil
	})
}
