//go:build unix

package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/faults/hook"
)

// newDiskDegradation returns a fault of the targets' disks during which writes must be acknowledged.
func newDiskDegradation(settings hook.Settings) func(*campaign, []string) {
	return func(c *campaign, targets []string) {
		servers := c.resolveTargets(targets)
		c.setHooks(servers, settings)
		c.waitForAcknowledgement()
		c.holdDiskFault(servers, settings)
	}
}

// injectSlowLeader lets the leader run for a twentieth of the time, in pauses below the election timeout. Another
// voter must take over.
func (c *campaign) injectSlowLeader(targets []string) {
	const pauseDuration, runDuration = 380 * time.Millisecond, 20 * time.Millisecond
	ctx, stop := context.WithCancel(c.test.Context())
	var throttle sync.WaitGroup
	defer throttle.Wait()
	defer stop()
	throttle.Go(func() {
		for wait.Sleep(ctx, runDuration) == nil {
			assert.NoError(c.test, c.Pause(context.Background(), targets...))
			time.Sleep(pauseDuration)
			assert.NoError(c.test, c.Resume(context.Background(), targets...))
		}
	})
	c.waitUntil("another voter leads", func(ctx context.Context) error {
		status, err := c.session.Catalog.GetStatus(ctx)
		if err == nil && status.Leader.String() == targets[0] {
			return errors.New("the slow server still leads")
		}
		return err
	})
	c.waitForAcknowledgement()
}

// injectZoneThenGroupLoss takes a zone down, writes, and then takes down the group plus 2 servers that have the most
// voters. The catalog must keep its quorum, and the write must stay readable.
func (c *campaign) injectZoneThenGroupLoss(targets []string) {
	zoneServers := c.resolveTargets(targets)
	c.crashServers(zoneServers)
	c.waitForAcknowledgement()
	var key string
	c.waitUntil("a write without the zone is acknowledged", func(ctx context.Context) error {
		_, size := c.inspector.planWrite()
		key = fmt.Sprintf("once/zone-%07d", c.writeCount.Add(1))
		c.inspector.putValue(ctx, key, size, plainPutKind)
		_, err := c.session.Catalog.Lookup(ctx, bucket, key)
		return err
	})
	voters := excludeServers(c.fetchStatus().Map.Voters, zoneServers)
	var lost []topology.ServerID
	for _, voter := range c.selectAmong(voters, len(voters)) {
		if group := c.config.ListGroupServers(voter.Group); len(excludeServers(voters, group)) < len(excludeServers(voters, lost)) {
			lost = group
		}
	}
	require.NotEmpty(c.test, lost)
	lost = append(lost, c.selectAmong(excludeServers(voters, lost), topology.ExtraLossCount)...)
	c.logEvent("then %v", lost)
	c.crashServers(lost)
	c.fetchStatus()
	c.waitUntil(key+" is readable", func(ctx context.Context) error { return c.inspector.readObject(ctx, key, 0, -1) })
	c.startServers(append(zoneServers, lost...))
}
