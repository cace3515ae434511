package service_test

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/service"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	testBucket  = "genomes"
	testTimeout = time.Minute
)

// testCluster runs a Service on some servers, without share stores. A goroutine stands in for each
// group's coordinator and reports every server as up unless the test has stopped it.
type testCluster struct {
	testing.TB
	ctx        context.Context
	identities *identitytest.Cluster
	config     *topology.Config
	network    *transporttest.Network
	admin      *catalogclient.Client
	log        logBuffer
	// A voter waits for i times delayStep before each write to the voter at index i of InitialVoters.
	delayStep time.Duration

	mutex   wait.Mutex
	running map[topology.ServerID]*testServer
	isDown  map[topology.ServerID]bool
	// stubs answer the lineage exchange for the servers without a Service.
	stubs map[topology.ServerID]*transport.Server
}

type testServer struct {
	service *service.Service
	stop    func()
}

func startCluster(t testing.TB, groupCount int, timing func(*topology.Timing)) *testCluster {
	return startClusterWithDelays(t, groupCount, timing, 0)
}

func startClusterWithDelays(t testing.TB, groupCount int, timing func(*topology.Timing), delayStep time.Duration) *testCluster {
	config := identitytest.NewConfig(groupCount)
	if timing != nil {
		timing(&config.Timing)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{
		TB: t, ctx: ctx, identities: identitytest.NewCluster(t, config), config: config, network: transporttest.NewNetwork(t), delayStep: delayStep,
		running: map[topology.ServerID]*testServer{}, isDown: map[topology.ServerID]bool{}, stubs: map[topology.ServerID]*transport.Server{},
	}
	for _, id := range config.ListServers() {
		if !slices.Contains(config.InitialVoters, id) {
			c.stubs[id] = c.network.StartServer(transport.ServerOptions{Credentials: c.identities.NewServerCredentials(id)})
			shareapi.MarkDelete.Handle(c.stubs[id], acknowledgeDeleteMark)
			lineage.ExchangeEndpoint.Handle(c.stubs[id], func(_ context.Context, _ *identity.Peer, request *lineage.ExchangeRequest) (*lineage.ExchangeResponse, error) {
				return &lineage.ExchangeResponse{ArbiterIndex: *cmp.Or(request.KnownArbiterIndex, new(uint64))}, nil
			})
		}
	}
	for _, voter := range config.InitialVoters {
		c.startServer(voter, consensus.BootstrapFileName, nil)
	}
	for _, group := range config.Groups {
		client := c.newServerClient(topology.ServerID{Group: group.ID})
		go c.reportGroup(client, group.ID)
	}
	c.admin = c.newClient(c.identities.NewAdministratorCredentials(), nil)
	require.NoError(t, c.admin.CreateBucket(ctx, testBucket, false))
	c.waitForMap(func(clusterMap *topology.Map) bool {
		return !slices.ContainsFunc(config.ListServers(), func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
	})
	return c
}

func acknowledgeDeleteMark(context.Context, *identity.Peer, *shareapi.MarkDeleteRequest) (*struct{}, error) {
	return &struct{}{}, nil
}

// startServer starts a Service on an empty disk, with one file in its data directory unless fileName is empty.
func (c *testCluster) startServer(id topology.ServerID, fileName string, contents []byte) {
	c.closeStub(id)
	fs := vfs.NewMem()
	require.NoError(c, fs.MkdirAll("data", 0o700))
	if fileName != "" {
		file, err := fs.Create("data/"+fileName, vfs.WriteCategoryUnspecified)
		require.NoError(c, err)
		_, err = file.Write(slices.Clone(contents))
		require.NoError(c, err)
		require.NoError(c, file.Close())
	}
	credentials := c.identities.NewServerCredentials(id)
	server := transport.NewServer(transport.ServerOptions{Credentials: credentials})
	client := c.newTransport(credentials, func(receiver topology.ServerID, conn net.Conn) net.Conn {
		if delay := time.Duration(slices.Index(c.config.InitialVoters, receiver)) * c.delayStep; delay > 0 {
			return delayedConn{conn, delay}
		}
		return conn
	})
	started, err := service.New(service.Options{
		Credentials: credentials, Server: server, Client: client, Catalog: catalogclient.NewClient(client, credentials),
		FS: fs, DataDirectory: "data", Logger: slog.New(slog.NewTextHandler(&c.log, nil)),
	})
	require.NoError(c, err)
	shareapi.Probe.Handle(server, func(_ context.Context, _ *identity.Peer, request *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
		response := &shareapi.ProbeResponse{Disk: getDiskID(id)}
		for position := range request.Segments {
			response.AddShare(position, false)
		}
		return response, nil
	})
	shareapi.MarkDelete.Handle(server, acknowledgeDeleteMark)
	listener := c.network.Listen(id)
	go func() { _ = server.Serve(listener) }()
	stop := sync.OnceFunc(func() {
		server.Close()
		client.Close()
		_ = started.Close()
	})
	c.Cleanup(stop)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running[id], c.isDown[id] = &testServer{service: started, stop: stop}, false
}

// delayedConn waits for delay before each write.
type delayedConn struct {
	net.Conn
	delay time.Duration
}

func (c delayedConn) Write(data []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(data)
}

func (c *testCluster) closeStub(id topology.ServerID) {
	if stub := c.stubs[id]; stub != nil {
		stub.Close()
	}
}

func (c *testCluster) setDown(isDown bool, servers ...topology.ServerID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range servers {
		if c.isDown[id] = isDown; isDown {
			c.closeStub(id)
		}
		if server := c.running[id]; server != nil && isDown {
			server.stop()
			delete(c.running, id)
		}
	}
}

func (c *testCluster) hasStoppedServer() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(slices.Collect(maps.Values(c.isDown)), true)
}

func getDiskID(server topology.ServerID) topology.DiskID {
	return topology.DiskID(1000*int(server.Group) + int(server.Slot) + 1)
}

func (c *testCluster) reportGroup(client *catalogclient.Client, group topology.GroupID) {
	for {
		report := catalog.GroupReport{Group: group}
		c.mutex.Lock()
		for _, server := range c.config.ListGroupServers(group) {
			report.Members = append(report.Members, catalog.MemberReport{Up: !c.isDown[server], DiskID: getDiskID(server)})
		}
		c.mutex.Unlock()
		if slices.ContainsFunc(report.Members, func(member catalog.MemberReport) bool { return member.Up }) {
			_, _ = client.ReportGroup(c.ctx, report)
		}
		if wait.Sleep(c.ctx, 200*time.Millisecond) != nil {
			return
		}
	}
}

// newClient returns a client whose connections pass through wrap, if that is set.
func (c *testCluster) newClient(credentials *identity.Credentials, wrap func(topology.ServerID, net.Conn) net.Conn) *catalogclient.Client {
	return catalogclient.NewClient(c.newTransport(credentials, wrap), credentials)
}

func (c *testCluster) newTransport(credentials *identity.Credentials, wrap func(topology.ServerID, net.Conn) net.Conn) *transport.Client {
	return c.network.NewClient(transport.ClientOptions{Credentials: credentials, Dial: func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
		conn, err := c.network.Dial(ctx, server, address)
		if err == nil && wrap != nil {
			conn = wrap(server, conn)
		}
		return conn, err
	}})
}

func (c *testCluster) newServerClient(server topology.ServerID) *catalogclient.Client {
	return c.newClient(c.identities.NewServerCredentials(server), nil)
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.Helper()
	for !condition() {
		require.NoError(c, wait.Sleep(c.ctx, 20*time.Millisecond))
	}
}

func (c *testCluster) waitForMap(condition func(*topology.Map) bool) (clusterMap *topology.Map) {
	c.Helper()
	c.waitUntil(func() bool {
		clusterMap = c.getStatus().Map
		return condition(clusterMap)
	})
	return clusterMap
}

func (c *testCluster) getStatus() *catalog.Status {
	status, err := c.admin.GetStatus(c.ctx)
	require.NoError(c, err)
	return status
}

// newSegment returns a segment of the client "admin" that all servers of a writable placement acknowledged.
func (c *testCluster) newSegment(dataLength int64) catalog.WrittenSegment {
	clusterMap, err := c.admin.GetMap(c.ctx)
	require.NoError(c, err)
	placement := clusterMap.Placements[slices.IndexFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.Successor == 0 })]
	descriptor := segment.Descriptor{Writer: "admin", Bucket: testBucket, Dimension: c.config.Dimension, UploadEpoch: clusterMap.UploadEpoch}
	_, _ = rand.Read(descriptor.Nonce[:])
	return catalog.WrittenSegment{
		Record:           catalog.SegmentRecord{Descriptor: descriptor, Placement: placement.ID, DataLength: dataLength, TrailerLength: 128},
		Acknowledgements: c.listDisks(&placement),
	}
}

func (c *testCluster) listDisks(placement *topology.Placement) []topology.DiskID {
	var disks []topology.DiskID
	for _, server := range placement.ListServers(c.config) {
		disks = append(disks, getDiskID(server))
	}
	return disks
}

func (c *testCluster) commitKey(key string, dataLength int64) catalog.SegmentRecord {
	c.Helper()
	head := c.newSegment(dataLength)
	_, err := c.admin.Commit(c.ctx, catalog.CommitRequest{Key: key, Head: head})
	if errors.Is(err, errcode.ErrStale) && c.hasStoppedServer() {
		// The leader does not count stopped servers, so a client writes again at a lower dimension.
		head = c.newSegment(dataLength)
		head.Record.Descriptor.Dimension = slices.Min(c.config.ListWriteDimensions())
		_, err = c.admin.Commit(c.ctx, catalog.CommitRequest{Key: key, Head: head})
	}
	require.NoError(c, err)
	return head.Record
}

func (c *testCluster) requireSize(client *catalogclient.Client, key string, expected int64) {
	c.Helper()
	version, err := client.Lookup(c.ctx, testBucket, key)
	require.NoError(c, err)
	require.Equal(c, expected, version.Size)
}
