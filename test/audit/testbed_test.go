package audit

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

var isFull = flag.Bool("full", false, "run the full audit")

// selectCount returns the number of repetitions for the form of the audit that is running.
func selectCount(short, full int) int {
	if *isFull {
		return full
	}
	return short
}

const (
	waitTimeout     = 3 * time.Minute
	maxAttemptCount = 10
	// batchSegmentCount and fileSize give a job enough columns to identify every coefficient: 160 for
	// the key blocks, and at least 122 for each of up to 5 lanes.
	batchSegmentCount = 32
	fileSize          = 5700
)

// testbed is a set of production servers under a recorder.
type testbed struct {
	*testing.T
	*recorder
	config *topology.Config
	random *rand.Rand
	// getNode returns nil for a stopped server.
	getNode func(topology.ServerID) *repairtest.Node
	// cluster is nil if the servers run only repair and the share store.
	cluster *clustertest.Cluster
	// metricsAddress is that of one catalog voter of cluster.
	metricsAddress string
	// allSegments holds every segment that a client has written to cluster.
	allSegments map[segment.ID]*writtenSegment
	// appendedParts holds the parts of the last writeFiles.
	appendedParts map[segment.Salt]catalog.AppendedPart
	// memoryLimit is that of the clients, or 0 for the default.
	memoryLimit int64
}

// startCluster starts whole servers, with automatic repair paused.
func startCluster(t *testing.T, groupCount int) *testbed {
	return startConfiguredCluster(t, clustertest.Options{GroupCount: groupCount, Timing: topology.Timing{GracePeriod: time.Hour}}, func(transport.TapEvent) {})
}

// startConfiguredCluster is startCluster that also passes each message to tap. It records a spare under the ID of its slot.
func startConfiguredCluster(t *testing.T, clusterOptions clustertest.Options, tap transport.Tap) *testbed {
	b := &testbed{T: t, recorder: newRecorder(), random: rand.New(rand.NewPCG(1, 2)), allSegments: map[segment.ID]*writtenSegment{}}
	if *isFull {
		saveRecordings(t, b.recorder, "")
	}
	metricsPort, releasePorts, err := devcluster.FindFreePorts(1)
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	b.metricsAddress = fmt.Sprintf("127.0.0.1:%d", metricsPort)
	clusterOptions.Timing.SweepInterval = time.Hour
	clusterOptions.ConfigureServer = func(_ topology.ServerID, settings *config.Server, options *server.Options) {
		id := settings.Credentials.GetSelf().Server
		options.Tap = func(event transport.TapEvent) { tap(event); b.recordMessage(event) }
		options.FS = recordingFS{options.FS, b.recorder, id}
		options.Entropy, options.Logger = recordingSource{b.recorder, id, entropy.New(nil)}, b.newLogger()
		if id == (topology.ServerID{Group: 4, Slot: 14}) {
			settings.MetricsAddress = b.metricsAddress
		}
		settings.RepairCPUShare = 1
	}
	b.cluster = clustertest.Start(t, clusterOptions)
	b.config = b.cluster.Session.Credentials.GetConfig()
	b.getNode = func(id topology.ServerID) *repairtest.Node {
		if s := b.getHolder(id); s != nil {
			return &repairtest.Node{Server: s.TransportServer, Client: s.TransportClient, Store: s.Store, Participant: s.Participant}
		}
		return nil
	}
	b.setRepairPaused(true)
	return b
}

// getHolder returns the running machine that serves as id, or nil.
func (b *testbed) getHolder(id topology.ServerID) *server.Server {
	return b.cluster.GetServer(b.cluster.Session.Catalog.GetCachedMap().GetHolder(id))
}

// largeFleetSlots limits the fleets of the default code that run at once. Each makes 3,000 handshakes, which compete with the clusters in real time.
var largeFleetSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/12))

// startFleet starts repair participants and stores without a catalog, which allows any code parameters.
// newSource, if set, replaces each server's entropy source and its health tests.
func startFleet(t *testing.T, clusterConfig *topology.Config, newSource func() entropy.Source) *testbed {
	if clusterConfig.Shape == topology.NewConfig(nil).Shape {
		largeFleetSlots <- struct{}{}
		t.Cleanup(func() { <-largeFleetSlots })
	}
	b := &testbed{T: t, recorder: newRecorder(), random: rand.New(rand.NewPCG(1, 2)), config: clusterConfig}
	fleet := repairtest.NewFleet(t, clusterConfig, repairtest.Options{
		Tap: b.recordMessage,
		AdjustParticipant: func(id topology.ServerID, options *repair.Options) {
			if newSource != nil {
				options.Entropy = newSource()
			}
			options.Entropy = recordingSource{b.recorder, id, options.Entropy}
		},
	})
	b.getNode = func(id topology.ServerID) *repairtest.Node { return fleet.Nodes[id] }
	return b
}

// runSubtest runs test with b reporting to a subtest, and ends the parent test if it fails.
func (b *testbed) runSubtest(name string, test func()) {
	parent := b.T
	isPassed := parent.Run(name, func(t *testing.T) {
		b.T = t
		test()
	})
	if b.T = parent; !isPassed {
		parent.FailNow()
	}
}

func (b *testbed) waitUntilEachServer(description string, condition func(topology.ServerID) bool) {
	b.Helper()
	deadline := time.Now().Add(waitTimeout)
	for _, id := range b.config.ListServers() {
		for b.getNode(id) != nil && !condition(id) {
			require.True(b, time.Now().Before(deadline), "timeout until server %s %s", id, description)
			time.Sleep(time.Millisecond)
		}
	}
}

func (b *testbed) waitUntilIdle() {
	b.waitUntilEachServer("has no repair job", func(id topology.ServerID) bool { return b.getNode(id).Participant.GetStatistics().JobCount == 0 })
	// The response to a key pad can outlast its job.
	b.waitUntilEachServer("has no request", func(id topology.ServerID) bool { return b.getNode(id).Server.GetStats().RequestMemory == 0 })
}

// waitUntilMap waits until condition holds for the map that each running server gives to a new client.
func (b *testbed) waitUntilMap(condition func(*topology.Map) bool) {
	b.waitUntilEachServer("serves the expected map", func(id topology.ServerID) bool {
		reply, err := catalog.MapEndpoint.Call(b.Context(), b.cluster.Session.Transport, id, new(catalog.MapRequest))
		return err == nil && reply.Value != nil && reply.Value.Map != nil && condition(reply.Value.Map)
	})
}

func (b *testbed) setRepairPaused(isPaused bool) {
	ctx, cancel := context.WithTimeout(b.Context(), waitTimeout)
	defer cancel()
	require.NoError(b, b.cluster.Session.Catalog.SetRepairLimits(ctx, topology.RepairLimits{Paused: isPaused}))
	b.waitUntilEachServer("has the new repair limits", func(id topology.ServerID) bool {
		clusterMap, err := b.getHolder(id).Catalog.RefreshMap(ctx)
		return err == nil && clusterMap.Repair.Paused == isPaused
	})
}

// runClient runs operations on a production client, whose entropy is recorded, and waits for its last shares.
func (b *testbed) runClient(source entropy.Source, operations func(*coset.Client)) {
	client, err := coset.Open(b.Context(), b.cluster.Administrator.ConfigPath, coset.Options{
		DialContext: b.cluster.Administrator.DialContext,
		Entropy:     entropy.NewUnmixed(recordingSource{b.recorder, clientID, source}), Timeout: waitTimeout, MemoryLimit: b.memoryLimit,
	})
	require.NoError(b, err)
	defer client.Close()
	operations(client)
}

func (b *testbed) putFile(client *coset.Client, key string, contents []byte, metadata coset.Metadata) {
	_, err := client.Put(b.Context(), clustertest.Bucket, key, bytes.NewReader(contents), coset.PutOptions{Metadata: metadata})
	require.NoError(b, err)
}

func (b *testbed) drawBytes(length int) []byte {
	data := make([]byte, length)
	for i := range data {
		data[i] = byte(b.random.Uint32())
	}
	return data
}

// encodeSegments runs the production encoder without a client. The segments are on the first group of each zone.
func encodeSegments(t *testing.T, clusterConfig *topology.Config, code *mrlrc.Code, source entropy.Source) (segments []*writtenSegment, draws [][]byte) {
	recorder := newRecorder()
	for i := range batchSegmentCount {
		s := &writtenSegment{groups: map[int]topology.GroupID{}}
		var servers []topology.ServerID
		for zone := range clusterConfig.Shape.ZoneCount {
			s.groups[zone] = clusterConfig.ListZoneGroups(zone)[0]
			servers = append(servers, clusterConfig.ListGroupServers(s.groups[zone])...)
		}
		descriptor := segment.Descriptor{Dimension: code.GetDimension()}
		encoder, err := segment.NewEncoder(code, descriptor, servers, segment.Binding{}, recordingSource{recorder, clientID, source})
		require.NoError(t, err)
		s.descriptor, s.id = encoder.GetDescriptor(), encoder.GetDescriptor().ComputeID()
		// The data block has 18 symbols and its fingerprint, as that of a file of fileSize bytes.
		payload := make([]byte, 18*8*code.GetDataCount()-128)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(payload)
		s.shares = allocateBuffers(clusterConfig.CountShares(), int(segment.NewLayout(code, s.descriptor, int64(len(payload))).GetShareLength()))
		rows := make([][]byte, len(s.shares))
		for index, share := range s.shares {
			rows[index] = share[segment.KeyBlockSize:]
		}
		require.NoError(t, encoder.EncodeKey(s.shares))
		require.NoError(t, encoder.EncodeRows(rows, payload, 0, true))
		segments = append(segments, s)
	}
	return segments, recorder.takeRecording().draws[clientID]
}

// listHolders returns the servers of the groups that s was written to.
func (b *testbed) listHolders(s *writtenSegment) (servers []topology.ServerID) {
	for zone := range b.config.Shape.ZoneCount {
		if group, isWritten := s.groups[zone]; isWritten {
			servers = append(servers, b.config.ListGroupServers(group)...)
		}
	}
	return servers
}

func (b *testbed) getShareIndex(server topology.ServerID) int {
	index, _ := b.config.GetShareIndex(server)
	return index
}

// storeShares writes the shares that servers lack directly to their stores.
func (b *testbed) storeShares(segments []*writtenSegment, servers []topology.ServerID) {
	for _, server := range servers {
		for _, s := range segments {
			share := s.shares[b.getShareIndex(server)]
			_, err := b.getNode(server).Store.Write(s.descriptor, store.FromClient, 0, share, int64(len(share)))
			require.NoError(b, err)
		}
	}
}

func (b *testbed) requireShares(segments []*writtenSegment, servers []topology.ServerID) {
	for _, server := range servers {
		for _, s := range segments {
			stored := make([]byte, len(s.shares[0]))
			require.NoError(b, b.getNode(server).Store.ReadAt(s.id, stored, 0), "server %s", server)
			require.True(b, bytes.Equal(s.shares[b.getShareIndex(server)], stored), "server %s holds a wrong share", server)
		}
	}
}
