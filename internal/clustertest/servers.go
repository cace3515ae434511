package clustertest

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// stopTimeout is how long a server may take to stop cleanly.
const stopTimeout = 90 * time.Second

// node is the machine of one server.
type node struct {
	id   topology.ServerID
	host *memnet.Host
	disk *memdisk.Disk
	// credentials last as long as the disk, which stores the newest signed configuration in production.
	credentials *identity.Credentials
	// newSpareCredentials is set for a spare, whose key the configuration names.
	newSpareCredentials func() *identity.Credentials
	// process is nil while the server is stopped on purpose.
	process *process
	// failure is the error with which the server last stopped itself or failed to start.
	failure error
}

// process is one run of a server.
type process struct {
	endpoint *memnet.Endpoint
	// server is nil before server.Start has returned and after the exit.
	server *server.Server
	stop   context.CancelFunc
	// started is closed when server.Start has returned, and exited when the server has closed.
	started, exited chan struct{}
}

// GetServer returns a running server, or nil. A spare is one only after its takeover.
func (c *Cluster) GetServer(id topology.ServerID) *server.Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if process := c.nodes[id].process; process != nil {
		return process.server
	}
	return nil
}

// GetFailure returns the error with which a server last stopped itself or failed to start, or nil.
func (c *Cluster) GetFailure(id topology.ServerID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[id].failure
}

// Launch starts the stopped servers among targets. It does not wait for the catalog, nor for a server whose disk is slow.
func (c *Cluster) Launch(targets ...string) {
	var launched []*process
	nodes := c.listNodes(targets)
	c.mutex.Lock()
	for _, node := range nodes {
		if node.process == nil || isClosed(node.process.exited) {
			node.failure = nil
			launched = append(launched, c.launchLocked(node))
		}
	}
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond)
	defer cancel()
	for _, process := range launched {
		select {
		case <-process.started:
		case <-ctx.Done():
		}
	}
}

func (c *Cluster) launchLocked(node *node) *process {
	if node.id.IsSpare() {
		node.credentials = node.newSpareCredentials() // Those of the last run have its takeover.
	} else if node.credentials == nil {
		peer := identity.NewServerPeer(node.id, node.host.Zone)
		peer.NotAfter = time.Now().Add(certificateLifetime)
		node.credentials = c.Identity.NewCredentials(peer)
	}
	ctx, stop := context.WithCancel(context.Background())
	launched := &process{endpoint: node.host.NewEndpoint(), stop: stop, started: make(chan struct{}), exited: make(chan struct{})}
	node.process = launched
	node.host.SetPoweredOff(false)
	settings := config.Server{DataDirectory: DataDirectory, Credentials: node.credentials}
	options := server.Options{
		Logger: c.options.Logger, FS: node.disk.GetFS(), Dial: newDial(launched.endpoint), SkipsBootstrapQuorum: true,
	}
	go func() {
		err := c.runServer(ctx, node.id, launched, settings, options)
		c.handleExit(ctx, node, launched, err)
	}()
	return launched
}

func newDial(endpoint *memnet.Endpoint) func(context.Context, topology.ServerID, string) (net.Conn, error) {
	return func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
		return endpoint.Dial(ctx, address)
	}
}

// runServer serves until ctx ends or the server fails.
func (c *Cluster) runServer(ctx context.Context, id topology.ServerID, run *process, settings config.Server, options server.Options) error {
	markStarted := sync.OnceValue(func() error { close(run.started); return nil })
	var started *server.Server
	settings, err := server.WaitForSlot(ctx, settings, options, markStarted)
	if err == nil {
		options.Listener, err = run.endpoint.Listen(serverPort)
	}
	if err == nil {
		if c.options.ConfigureServer != nil {
			c.options.ConfigureServer(id, &settings, &options)
		}
		started, err = server.Start(settings, options)
	}
	c.mutex.Lock()
	run.server = started
	c.mutex.Unlock()
	_ = markStarted()
	if err != nil {
		return err
	}
	return started.Wait(ctx)
}

// handleExit records the failure of a process that nobody stopped, and restarts it if Options.RestartDelay is set.
func (c *Cluster) handleExit(ctx context.Context, node *node, exited *process, err error) {
	exited.endpoint.Close()
	c.mutex.Lock()
	exited.server = nil
	if node.process == exited {
		c.options.Logger.Error("server exited", "server", node.id, "error", err)
		node.failure = errors.Join(errors.New("the server exited"), err)
		// The exit releases the file locks that the server still holds.
		node.disk.Crash(100, 0)
	}
	close(exited.exited)
	c.mutex.Unlock()
	if c.options.RestartDelay == 0 || wait.Sleep(ctx, c.options.RestartDelay) != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node.process == exited {
		c.launchLocked(node)
	}
}

// detachProcesses removes the processes of the targets from their nodes, and calls end for each under the cluster's mutex.
func (c *Cluster) detachProcesses(targets []string, end func(*node, *process)) {
	nodes := c.listNodes(targets)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range nodes {
		if detached := node.process; detached != nil {
			node.process = nil
			end(node, detached)
			detached.stop()
		}
	}
}

// Stop closes the running servers among targets cleanly, as SIGTERM does. It fails the test if one does not exit.
func (c *Cluster) Stop(targets ...string) {
	c.test.Helper()
	stopping := map[*node]*process{}
	c.detachProcesses(targets, func(node *node, detached *process) { stopping[node] = detached })
	timeout := time.After(stopTimeout)
	for node, process := range stopping {
		select {
		case <-process.exited:
		case <-timeout:
			require.FailNow(c.test, "a server did not stop", "%s is still running after %s", node.id, stopTimeout)
		}
	}
}

// Kill ends the running servers among targets at once, as SIGKILL does: their connections close and unsynced writes survive.
func (c *Cluster) Kill(targets ...string) {
	c.detachProcesses(targets, func(node *node, detached *process) {
		detached.endpoint.Close()
		node.disk.Crash(100, 0)
	})
}

// CutPower switches the running servers among targets off until they are started again. Their peers see only silence.
// Each disk keeps none, half or all of its unsynced writes.
func (c *Cluster) CutPower(targets ...string) {
	c.cutPower(targets, func() int { return 50 * c.random.IntN(3) })
}

// CutPowerAndDropWrites is CutPower in which no disk keeps an unsynced write.
func (c *Cluster) CutPowerAndDropWrites(targets ...string) {
	c.cutPower(targets, func() int { return 0 })
}

func (c *Cluster) cutPower(targets []string, drawUnsyncedPercent func() int) {
	c.detachProcesses(targets, func(node *node, detached *process) {
		node.host.SetPoweredOff(true)
		detached.endpoint.Close()
		node.disk.Crash(drawUnsyncedPercent(), c.random.Uint64())
	})
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
