package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
	"github.com/tinmoor/coset/internal/vfsfile"
)

const (
	voterCount        = 10
	testTickInterval  = 50 * time.Millisecond
	testTimeout       = 60 * time.Second
	testDataDirectory = "/data"
)

// keyValueMachine applies commands of the form key=value. A command without "=" is a key that must exist.
type keyValueMachine struct{}

// Load reads one key and, like the catalog, does not wrap the error.
func (keyValueMachine) Load(reader pebble.Reader) error {
	if err := newValueReader("loaded", new(string))(reader); err != nil {
		return errors.New(err.Error())
	}
	return nil
}

func (keyValueMachine) Publish() {}

func (keyValueMachine) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	key, value, isAssignment := bytes.Cut(command, []byte("="))
	if !isAssignment {
		_, closer, err := batch.Get(key)
		if err != nil {
			return nil, err
		}
		return index, closer.Close()
	}
	return index, batch.Set(key, value, nil)
}

func (keyValueMachine) GetConflictKeys(command []byte) []string {
	key, _, _ := bytes.Cut(command, []byte("="))
	return []string{string(key)}
}

// newValueReader returns a read function that stores the value of key, or "" if there is none.
func newValueReader(key string, value *string) func(pebble.Reader) error {
	return func(reader pebble.Reader) error {
		data, closer, err := reader.Get([]byte(key))
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		*value = string(data)
		return closer.Close()
	}
}

// testServer is one server of a testCluster. Only the test's goroutine starts and stops it.
type testServer struct {
	id         topology.ServerID
	disk       vfs.FS
	directory  string
	host       atomic.Pointer[Host]
	server     *transport.Server
	client     *transport.Client
	failsSyncs atomic.Bool
	// logSyncDelay is added to each fsync of the write-ahead log. A change ends the delays in progress.
	logSyncDelay atomic.Int64
	failure      atomic.Pointer[error]
}

// testCluster has voterCount initial voters and 4 spare servers, connected by the real transport.
type testCluster struct {
	test       testing.TB
	identities *identitytest.Cluster
	network    testNetwork
	// memoryNetwork is nil in a benchmark.
	memoryNetwork *memoryNetwork
	servers       []*testServer
	options       Options
}

func listIndexes(first, last int) []int {
	var indexes []int
	for index := first; index <= last; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

// newCluster provisions the servers in memory, or under directory and on loopback ports if it is not empty, and starts none.
func newCluster(test testing.TB, directory string) *testCluster {
	return newClusterOfGroups(test, directory, 5)
}

// newClusterOfGroups puts the server with index i into group i mod groupCount.
func newClusterOfGroups(test testing.TB, directory string, groupCount int) *testCluster {
	config := identitytest.NewConfig(groupCount)
	c := &testCluster{test: test}
	if directory == "" {
		c.memoryNetwork = newMemoryNetwork(test)
		c.network = c.memoryNetwork
	} else {
		c.network = transporttest.NewNetwork(test)
	}
	c.options = Options{StateMachine: keyValueMachine{}, TickInterval: testTickInterval, allowsUnsafeVoterChanges: true, skipsCensus: true}
	for index := range voterCount + 4 {
		server := &testServer{id: topology.ServerID{Group: topology.GroupID(index % groupCount), Slot: uint8(index / groupCount)}}
		c.servers = append(c.servers, server)
		if directory == "" {
			c.wipe(index)
		} else {
			server.disk, server.directory = vfs.Default, filepath.Join(directory, server.id.String())
			require.NoError(test, server.disk.MkdirAll(server.directory, 0o700))
		}
		if index < voterCount {
			c.options.InitialVoters = append(c.options.InitialVoters, server.id)
			c.writeFile(index, BootstrapFileName, nil)
		}
	}
	config.InitialVoters = c.options.InitialVoters
	c.identities = identitytest.NewCluster(test, config)
	test.Cleanup(func() { c.crash(listIndexes(0, len(c.servers)-1)...) })
	return c
}

func startCluster(test testing.TB) *testCluster {
	c := newCluster(test, "")
	c.startAll()
	return c
}

// startAll starts every server and commits a first command.
func (c *testCluster) startAll() {
	c.start(listIndexes(0, len(c.servers)-1)...)
	c.write("first", "1")
	c.waitUntilHealthy()
}

func (c *testCluster) newAdministratorTracker() *lineage.Tracker {
	return lineage.NewTracker(c.identities.NewAdministratorCredentials())
}

func (c *testCluster) getGatePhase(index int) gate.Phase {
	n := c.getHost(index).current.Load()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.gate.GetPhase()
}

func (c *testCluster) wipe(indexes ...int) {
	for _, index := range indexes {
		server := c.servers[index]
		server.disk, server.directory = vfs.NewCrashableMem(), testDataDirectory
		require.NoError(c.test, server.disk.MkdirAll(testDataDirectory, 0o700))
		require.NoError(c.test, vfsfile.SyncDirectory(server.disk, "/"))
	}
}

func (c *testCluster) writeFile(index int, name string, content []byte) {
	server := c.servers[index]
	file, err := server.disk.Create(server.disk.PathJoin(server.directory, name), vfs.WriteCategoryUnspecified)
	require.NoError(c.test, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(c.test, errors.Join(err, file.Sync(), file.Close(), vfsfile.SyncDirectory(server.disk, server.directory)))
}

// copyDisk returns what a power loss would leave of the server's disk now.
func (c *testCluster) copyDisk(index int) vfs.FS {
	if disk, isInMemory := c.servers[index].disk.(*vfs.MemFS); isInMemory {
		return disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return c.servers[index].disk
}

func (c *testCluster) openHost(index int, injector errorfs.Injector) error {
	server := c.servers[index]
	credentials := c.identities.NewServerCredentials(server.id)
	logger := slog.New(slog.NewTextHandler(c.test.Output(), nil)).With("server", server.id)
	server.server = transport.NewServer(transport.ServerOptions{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)})
	server.client = c.network.NewClient(transport.ClientOptions{Credentials: credentials})
	options := c.options
	options.Self, options.Server, options.Client, options.Logger = server.id, server.server, server.client, logger
	options.FS, options.DataDirectory = errorfs.Wrap(server.disk, injector), server.directory
	options.Lineage = lineage.NewTracker(credentials)
	options.OnFailure = func(err error) { server.failure.Store(&err) }
	host, err := Open(options)
	if err != nil {
		server.server.Close()
		return err
	}
	rpcServer, listener := server.server, c.network.Listen(server.id)
	go func() { _ = rpcServer.Serve(listener) }()
	server.host.Store(host)
	return nil
}

func (c *testCluster) start(indexes ...int) {
	for _, index := range indexes {
		server := c.servers[index]
		require.NoError(c.test, c.openHost(index, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileSync && operation.Kind != errorfs.OpFileSyncData {
				return nil
			}
			for start := time.Now(); strings.HasSuffix(operation.Path, ".log") && time.Since(start) < time.Duration(server.logSyncDelay.Load()); {
				time.Sleep(5 * time.Millisecond)
			}
			if server.failsSyncs.Load() {
				return syscall.EIO
			}
			return nil
		})))
	}
}

func (c *testCluster) setSyncDelay(delay time.Duration, indexes ...int) {
	for _, index := range indexes {
		c.servers[index].logSyncDelay.Store(int64(delay))
	}
}

// crash cuts the power of servers: the network goes first, and then every unsynced write is dropped.
func (c *testCluster) crash(indexes ...int) {
	hosts := map[int]*Host{}
	for _, index := range indexes {
		if host := c.servers[index].host.Swap(nil); host != nil {
			hosts[index] = host
			c.servers[index].client.Close()
		}
	}
	for index, host := range hosts {
		c.servers[index].server.Close()
		c.servers[index].disk = c.copyDisk(index)
		c.servers[index].logSyncDelay.Store(0)
		_ = host.Close() // Fails after an injected disk error.
	}
}

func (c *testCluster) getHost(index int) *Host { return c.servers[index].host.Load() }

func (c *testCluster) getStatus(index int) Status {
	if host := c.getHost(index); host != nil {
		return host.GetStatus()
	}
	return Status{}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.test.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for index := range c.servers {
				c.test.Logf("server %d: %+v", index, c.getStatus(index))
			}
			c.test.Fatalf("timeout: %s", description)
		}
	}
}

// findLeader returns the index of a server that considers itself the leader, or -1.
func (c *testCluster) findLeader() int {
	return slices.IndexFunc(listIndexes(0, len(c.servers)-1), func(index int) bool { return c.getStatus(index).IsLeader })
}

func (c *testCluster) waitForLeader() (leader int) {
	c.waitUntil("a leader exists", func() bool { leader = c.findLeader(); return leader >= 0 })
	return leader
}

// listFollowers returns the initial voters except the leader.
func (c *testCluster) listFollowers() []int {
	leader := c.waitForLeader()
	return slices.DeleteFunc(listIndexes(0, voterCount-1), func(index int) bool { return index == leader })
}

// waitUntilHealthy waits until exactly voterCount servers are members, with open gates and equal states.
func (c *testCluster) waitUntilHealthy() {
	c.test.Helper()
	c.waitUntil("all voters agree", func() bool {
		var members []quorum.MemberID
		expected := c.getStatus(c.waitForLeader())
		for index := range c.servers {
			if status := c.getStatus(index); status.Member != 0 {
				if !status.IsGateOpen || status.AppliedIndex != expected.AppliedIndex || status.Leader != expected.Member {
					return false
				}
				members = append(members, status.Member)
			}
		}
		slices.Sort(members)
		return len(members) == voterCount && slices.Equal(members, expected.Membership.ListMembers())
	})
}

// runOnLeader repeats operation on the current leader until it succeeds.
func (c *testCluster) runOnLeader(description string, operation func(context.Context, *Host) error) {
	c.test.Helper()
	c.waitUntil(description, func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
		defer cancel()
		return operation(ctx, c.getHost(c.waitForLeader())) == nil
	})
}

func (c *testCluster) write(key, value string) {
	c.test.Helper()
	c.runOnLeader("write "+key, func(ctx context.Context, host *Host) error {
		_, err := host.Propose(ctx, fmt.Appendf(nil, "%s=%s", key, value))
		return err
	})
}

// readByQuorum makes one attempt at a leaderless read.
func (c *testCluster) readByQuorum(ctx context.Context, key string) (result string, isAccepted bool) {
	var answers quorum.ReadQuorum[string]
	var mutex sync.Mutex
	var group sync.WaitGroup
	for index, server := range c.servers {
		if host := c.getHost(index); host != nil {
			group.Go(func() {
				var value string
				stamp, err := host.ReadStamped(ctx, []string{key}, newValueReader(key, &value))
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil && !isAccepted {
					var agreeingVoters []topology.ServerID
					result, agreeingVoters = answers.Add(server.id, stamp, value, voterCount)
					isAccepted = agreeingVoters != nil
				}
			})
		}
	}
	group.Wait()
	return result, isAccepted
}

// requireValue checks key by both kinds of linearizable read.
func (c *testCluster) requireValue(key, expected string) {
	c.test.Helper()
	var value string
	c.waitUntil("a leaderless read is accepted", func() (isAccepted bool) {
		value, isAccepted = c.readByQuorum(context.Background(), key)
		return isAccepted
	})
	require.Equal(c.test, expected, value)
	value = ""
	c.runOnLeader("read "+key, func(ctx context.Context, host *Host) error {
		return host.ReadLinearizable(ctx, newValueReader(key, &value))
	})
	require.Equal(c.test, expected, value)
}

func (c *testCluster) requireLocalValue(index int, key, expected string) {
	c.test.Helper()
	var value string
	require.NoError(c.test, c.getHost(index).ReadLocal(newValueReader(key, &value)))
	require.Equal(c.test, expected, value)
}

// requireNoService checks for several election timeouts that no server leads or accepts a leaderless read.
func (c *testCluster) requireNoService() {
	c.test.Helper()
	for deadline := time.Now().Add(10 * electionTickCount * testTickInterval); time.Now().Before(deadline); time.Sleep(testTickInterval) {
		require.Equal(c.test, -1, c.findLeader())
		_, isAccepted := c.readByQuorum(context.Background(), "first")
		require.False(c.test, isAccepted)
	}
}
