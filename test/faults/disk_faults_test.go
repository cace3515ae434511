//go:build unix

package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

func (c *campaign) injectWipe(targets []string) {
	servers := c.resolveTargets(targets)
	c.crashServers(servers)
	require.NoError(c.test, c.Wipe(targets...))
	c.sleepBetween(0, time.Second)
	c.startServers(servers)
}

func (c *faultCluster) getCopyDirectory(server topology.ServerID) string {
	return filepath.Join(c.GetServerDirectory(server), "old-data")
}

// copyDisks gives each server an old copy of its disk, and restarts it to do so. With keepsEarlier, a copy from an
// earlier fault stays.
func (c *faultCluster) copyDisks(servers []topology.ServerID, keepsEarlier bool) {
	servers = slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool {
		_, err := os.Stat(c.getCopyDirectory(server))
		return keepsEarlier && err == nil
	})
	if len(servers) == 0 {
		return
	}
	c.crashServers(servers)
	for _, server := range servers {
		c.replaceDirectory(c.getCopyDirectory(server), c.GetDataDirectory(server))
	}
	c.startServers(servers)
	c.waitForVoters()
}

func (c *faultCluster) replaceDirectory(destination, source string) {
	require.NoError(c.test, os.RemoveAll(destination))
	require.NoError(c.test, os.CopyFS(destination, os.DirFS(source)))
}

func (c *faultCluster) rollBackDisks(servers []topology.ServerID) {
	for _, server := range servers {
		c.replaceDirectory(c.GetDataDirectory(server), c.getCopyDirectory(server))
	}
}

func (c *campaign) injectRollback(targets []string) {
	servers := c.resolveTargets(targets)
	c.copyDisks(servers, true)
	c.waitForAcknowledgement()
	c.crashServers(servers)
	c.rollBackDisks(servers)
	c.startServers(servers)
}

// injectColdRollback restarts everything, with the targets on old disks.
func (c *campaign) injectColdRollback(targets []string) {
	servers := c.resolveTargets(targets)
	c.copyDisks(servers, true)
	c.waitForAcknowledgement()
	c.crashServers(c.config.ListServers())
	c.rollBackDisks(servers)
	c.startServers(c.config.ListServers())
}

// injectStaleQuorum leaves six voters running that all lack acknowledged writes: four missed them and two are rolled
// back. The latter have reached one voter with the writes, so the restart gate must keep the six from serving.
func (c *campaign) injectStaleQuorum([]string) {
	rolledBack := c.selectAmong(c.waitForVoters(), 2)
	c.copyDisks(rolledBack, false)
	voters := c.waitForVoters()
	// The voters that miss the writes are in different groups, so that the write rule still holds.
	var lagging []topology.ServerID
	for _, voter := range excludeServers(c.selectAmong(voters, len(voters)), rolledBack) {
		if len(lagging) < 4 && !slices.ContainsFunc(lagging, func(other topology.ServerID) bool { return other.Group == voter.Group }) {
			lagging = append(lagging, voter)
		}
	}
	holders := excludeServers(voters, slices.Concat(lagging, rolledBack))
	ctx, key := c.test.Context(), fmt.Sprintf("once/stale-quorum-%d", c.countFaults())
	reader := &worker{c.workload, workerCount, c.openClient(0, clientTimeout), c.inspector.random}
	c.inspector.putValue(ctx, key, 1, plainPutKind)
	c.waitForAcknowledgement()
	c.crashServers(lagging)
	// The leader replaces the four after 2 s, even in groups in maintenance. A put waits for that, and a delete does not.
	c.inspector.deleteObject(ctx, key)
	c.crashServers(slices.Concat(holders[1:], rolledBack))
	c.rollBackDisks(rolledBack)
	c.startServers(rolledBack)
	time.Sleep(2 * time.Second)
	c.crashServers(holders[:1])
	c.startServers(lagging)
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(operationInterval) {
		_ = reader.readObject(ctx, key, 0, -1) // A refusal is counted.
	}
	c.startServers(holders)
}

// damageFiles flips bits in the files under directory, and truncates some.
func (c *faultCluster) damageFiles(directory string) {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && c.random.IntN(3) > 0 {
			err = c.damageFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The running server has deleted the file.
		}
		return err
	})
	require.NoError(c.test, err)
}

func (c *faultCluster) damageFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	if c.random.IntN(4) == 0 {
		return file.Truncate(c.random.Int64N(info.Size()))
	}
	for range 1 + info.Size()/(8<<10) {
		offset, value := c.random.Int64N(info.Size()), make([]byte, 1)
		if _, err := file.ReadAt(value, offset); err != nil {
			return err
		}
		value[0] ^= 1 << c.random.IntN(8)
		if _, err := file.WriteAt(value, offset); err != nil {
			return err
		}
	}
	return nil
}

// injectDamageWhileStopped damages the shares and the catalog.
func (c *campaign) injectDamageWhileStopped(targets []string) {
	servers := c.resolveTargets(targets)
	c.crashServers(servers)
	for _, id := range servers {
		c.damageFiles(filepath.Join(c.GetDataDirectory(id), config.ShareDirectoryName))
		c.damageFiles(filepath.Join(c.GetDataDirectory(id), "catalog"))
	}
	c.startServers(servers)
	c.waitForScrub(servers)
}

func (c *campaign) injectDamageWhileRunning(targets []string) {
	servers := c.resolveTargets(targets)
	for _, id := range servers {
		c.damageFiles(filepath.Join(c.GetDataDirectory(id), config.ShareDirectoryName))
	}
	c.waitForScrub(servers)
}

// waitForScrub returns once each of servers has completed a scrub that began after the call. Until then
// a damaged share counts as present.
func (c *faultCluster) waitForScrub(servers []topology.ServerID) {
	since := time.Now()
	c.waitUntil("the servers have scrubbed", func(ctx context.Context) error {
		for _, inspection := range membership.InspectServers(ctx, c.session.Transport, servers, 2*time.Second) {
			if inspection.Err != nil {
				return inspection.Err
			}
			if at := inspection.Status.ScrubbedAt; at.Before(since) || at.After(time.Now()) {
				return fmt.Errorf("%s last scrubbed at %s", inspection.Server, at)
			}
		}
		return nil
	})
}
