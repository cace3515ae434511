// Package testcluster runs production servers inside a test process, on loopback sockets and in-memory disks.
package testcluster

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/health"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/session"
	"github.com/tinmoor/coset/internal/topology"
)

// Bucket exists in every cluster.
const Bucket = devcluster.Bucket

// waitTimeout bounds each wait. It allows for the race detector on a small, busy machine.
const waitTimeout = 3 * time.Minute

// Options describe a cluster. The zero value gives 5 groups with devcluster.DefaultTiming.
type Options struct {
	GroupCount int
	Timing     topology.Timing
	// ConfigureServer, if set, is called before each start of a server, concurrently. It may wrap options.FS and set
	// the other options.
	ConfigureServer func(id topology.ServerID, settings *config.Server, options *server.Options)
}

// Cluster is a running cluster. Targets are those of coset dev. Calls that start or stop servers must not overlap.
type Cluster struct {
	// Files holds the CA, the credentials and the partition table. Its process methods do not apply.
	Files *devcluster.Cluster
	// Session is an administrator's.
	Session *session.Session

	test    testing.TB
	options Options
	mutex   sync.Mutex
	servers map[topology.ServerID]*server.Server
	disks   map[topology.ServerID]*vfs.MemFS
}

// Start returns a cluster that accepts writes to Bucket. It is stopped when the test ends.
func Start(test testing.TB, options Options) *Cluster {
	test.Helper()
	groupCount := max(options.GroupCount, devcluster.DefaultGroupCount)
	basePort, releasePorts, err := devcluster.FindFreePorts(groupCount * topology.NewConfig(nil).Shape.GroupSize)
	require.NoError(test, err)
	test.Cleanup(releasePorts)
	c := &Cluster{test: test, options: options, servers: map[topology.ServerID]*server.Server{}, disks: map[topology.ServerID]*vfs.MemFS{}}
	c.Files, err = devcluster.Provision(devcluster.Options{Directory: test.TempDir(), GroupCount: groupCount, BasePort: basePort, Timing: options.Timing})
	require.NoError(test, err)
	c.Session, err = c.Files.OpenSession()
	require.NoError(test, err)
	test.Cleanup(c.Session.Close)
	test.Cleanup(func() { c.Stop(devcluster.AllServers) })
	c.Start(devcluster.AllServers)

	ctx, cancel := context.WithTimeout(test.Context(), waitTimeout)
	defer cancel()
	require.NoError(test, c.Session.Catalog.CreateBucket(ctx, Bucket, false))
	return c
}

// GetClientConfigPath returns the client configuration with an administrator's grant.
func (c *Cluster) GetClientConfigPath() string { return c.Files.GetClientConfigPath() }

// GetServer returns a running server, or nil.
func (c *Cluster) GetServer(id topology.ServerID) *server.Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.servers[id]
}

// GetDisk returns a server's disk. A new one holds only the bootstrap file of an initial voter that has never run.
func (c *Cluster) GetDisk(id topology.ServerID) *vfs.MemFS {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.disks[id] == nil {
		disk, directory := vfs.NewCrashableMem(), c.Files.GetDataDirectory(id)
		require.NoError(c.test, disk.MkdirAll(directory, 0o700))
		if path := filepath.Join(directory, config.BootstrapFileName); os.Remove(path) == nil {
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(c.test, err)
			require.NoError(c.test, file.Close())
		}
		for path := directory; path != filepath.Dir(path); path = filepath.Dir(path) {
			c.syncDirectory(disk, path)
		}
		c.syncDirectory(disk, "/")
		c.disks[id] = disk
	}
	return c.disks[id]
}

func (c *Cluster) syncDirectory(disk vfs.FS, path string) {
	directory, err := disk.OpenDir(path)
	require.NoError(c.test, err)
	require.NoError(c.test, directory.Sync())
	require.NoError(c.test, directory.Close())
}

// SetDisk replaces the disk of a stopped server, for example with an old clone.
func (c *Cluster) SetDisk(id topology.ServerID, disk *vfs.MemFS) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.Nil(c.test, c.servers[id], "server %s is running", id)
	c.disks[id] = disk
}

// ResolveTargets returns the servers that targets name.
func (c *Cluster) ResolveTargets(targets ...string) []topology.ServerID {
	servers, err := c.Files.ResolveTargets(targets...)
	require.NoError(c.test, err)
	return servers
}

// Launch starts the stopped servers among targets, and does not wait for the catalog.
func (c *Cluster) Launch(targets ...string) {
	var starts errgroup.Group
	for _, id := range c.ResolveTargets(targets...) {
		if c.GetServer(id) == nil {
			disk := c.GetDisk(id)
			starts.Go(func() error { return c.startServer(id, disk) })
		}
	}
	require.NoError(c.test, starts.Wait())
}

func (c *Cluster) startServer(id topology.ServerID, disk vfs.FS) error {
	settings, err := config.LoadServer(filepath.Join(c.Files.GetServerDirectory(id), provision.ServerConfigFileName))
	if err != nil {
		return err
	}
	options := server.Options{FS: unlimitedDisk{disk}}
	if c.options.ConfigureServer != nil {
		c.options.ConfigureServer(id, &settings, &options)
	}
	started, err := server.Start(settings, options)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.servers[id] = started
	return err
}

// unlimitedDisk reports ample free space, which vfs.MemFS does not.
type unlimitedDisk struct{ vfs.FS }

func (unlimitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40}, nil
}

// Start is Launch, and then waits until the servers serve clients and the map has them up with their disks.
func (c *Cluster) Start(targets ...string) {
	c.test.Helper()
	c.Launch(targets...)
	ids := c.ResolveTargets(targets...)
	require.Eventually(c.test, func() bool {
		ctx, cancel := context.WithTimeout(c.test.Context(), 5*time.Second)
		defer cancel()
		clusterMap, err := c.Session.Catalog.RefreshMap(ctx)
		for _, id := range ids {
			running := c.GetServer(id)
			if err != nil || running.Catalog.GetCachedMap() == nil || !clusterMap.GetServer(id).Up || clusterMap.GetServer(id).Disk != running.Store.GetDiskID() {
				return false
			}
		}
		return true
	}, waitTimeout, 50*time.Millisecond, "servers %v did not come up", targets)
}

// Stop closes the running servers among targets. A server that had failed is no error.
func (c *Cluster) Stop(targets ...string) {
	var stops sync.WaitGroup
	for _, id := range c.ResolveTargets(targets...) {
		c.mutex.Lock()
		running := c.servers[id]
		delete(c.servers, id)
		c.mutex.Unlock()
		if running != nil {
			stops.Go(func() {
				if err := running.Close(); err != nil {
					c.test.Logf("server %s: %v", id, err)
				}
			})
		}
	}
	stops.Wait()
}

// Wipe gives stopped servers empty disks.
func (c *Cluster) Wipe(targets ...string) {
	for _, id := range c.ResolveTargets(targets...) {
		c.SetDisk(id, nil)
	}
	require.NoError(c.test, c.Files.Wipe(targets...))
}

// WaitUntilHealthy is coset admin wait-healthy.
func (c *Cluster) WaitUntilHealthy() {
	c.test.Helper()
	require.NoError(c.test, health.WaitUntilHealthy(c.test.Context(), c.Session, waitTimeout, func(*health.Report) {}))
}
