package clustertest

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// startTimeout bounds the waits for servers and for a leader. progressTimeout bounds a wait for repair without progress.
	startTimeout    = 2 * time.Minute
	progressTimeout = 3 * time.Minute
	// The interval between two checks of a condition doubles from minPollInterval to maxPollInterval.
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// firstLeaseTimeout bounds the wait of Start for the voters' leases.
	firstLeaseTimeout = 5 * time.Second
)

// PollUntil reports whether condition becomes true within timeout.
func PollUntil(timeout time.Duration, condition func() bool) bool {
	deadline := time.Now().Add(timeout)
	for interval := minPollInterval; !condition(); interval = min(2*interval, maxPollInterval) {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(interval)
	}
	return true
}

// WaitUntil fails the test unless condition becomes true within timeout. description completes "waiting until".
func (c *Cluster) WaitUntil(timeout time.Duration, description string, condition func() bool) {
	c.test.Helper()
	require.True(c.test, PollUntil(timeout, condition), "timeout after %s of waiting until %s", timeout, description)
}

// Start is Launch, and then waits until the servers serve clients and the map has them up with their disks.
func (c *Cluster) Start(targets ...string) {
	c.test.Helper()
	c.Launch(targets...)
	ids := slices.DeleteFunc(c.ResolveTargets(targets...), topology.ServerID.IsSpare)
	var pending topology.ServerID
	isUp := PollUntil(startTimeout, func() bool {
		ctx, cancel := context.WithTimeout(c.test.Context(), 5*time.Second)
		defer cancel()
		clusterMap, err := c.Session.Catalog.RefreshMap(ctx)
		for _, pending = range ids {
			running := c.GetServer(pending)
			if err != nil || running == nil || !running.Monitor.IsDiskRegistered() {
				return false
			}
			if status := clusterMap.GetServer(pending); !status.Up || status.Disk != running.Store.GetDiskID() {
				return false
			}
		}
		return true
	})
	require.True(c.test, isUp, "server %s is not up after %s; its last failure: %v", pending, startTimeout, c.GetFailure(pending))
}

// WaitUntilHealthy is coset admin wait-healthy.
func (c *Cluster) WaitUntilHealthy() {
	c.test.Helper()
	require.NoError(c.test, health.WaitUntilHealthy(c.test.Context(), c.Session, progressTimeout, func(*health.Report) {}))
}

// FetchReport is coset status.
func (c *Cluster) FetchReport() *health.Report {
	c.test.Helper()
	report, err := health.FetchReport(c.test.Context(), c.Session)
	require.NoError(c.test, err)
	return report
}

// FindLeader returns the running server that is the catalog leader of the highest term, if there is one.
func (c *Cluster) FindLeader() (leader topology.ServerID, exists bool) {
	var highestTerm uint64
	for id := range c.nodes {
		if running := c.GetServer(id); running != nil {
			if status := running.CatalogService.GetConsensusStatus(); status.IsLeader && status.Term >= highestTerm {
				leader, highestTerm, exists = id, status.Term, true
			}
		}
	}
	return leader, exists
}

// WaitForLeader is FindLeader that waits for an election.
func (c *Cluster) WaitForLeader() (leader topology.ServerID) {
	c.test.Helper()
	c.WaitUntil(startTimeout, "the catalog has a leader", func() (exists bool) {
		leader, exists = c.FindLeader()
		return exists
	})
	return leader
}
