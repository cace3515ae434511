// Package repairtest runs repair participants with real stores and connections in one process, without a catalog.
package repairtest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/shareservice"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// stallTimeout allows one process, under the race detector, to make both ends of a global job's 3,000 handshakes.
const stallTimeout = time.Minute

// NewSmallConfig returns a configuration with 5 zones, groups of 5, dimension 14 and 2 random symbols.
func NewSmallConfig(groupCount int) *topology.Config {
	config := identitytest.NewConfig(groupCount)
	SelectSmallCode(config)
	return config
}

// SelectSmallCode gives config the code of NewSmallConfig.
func SelectSmallCode(config *topology.Config) {
	config.Shape.GroupSize, config.Dimension, config.RandomCount = 5, 14, 2
	for index := range config.Groups {
		config.Groups[index].Addresses = config.Groups[index].Addresses[:config.Shape.GroupSize]
	}
	config.InitialVoters = config.SelectInitialVoters()
}

// Options configures a Fleet. All fields are optional.
type Options struct {
	Tap transport.Tap
	// IsRunning selects the servers that start.
	IsRunning func(topology.ServerID) bool
	// AdjustParticipant may change a server's options before it starts.
	AdjustParticipant func(topology.ServerID, *repair.Options)
}

// Node is one server of a Fleet.
type Node struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	Store       *store.Store
	Participant *repair.Participant
	// SkipsVerification makes the store return corrupt shares, as a lying server would. Set it while no job runs.
	SkipsVerification bool
}

// Fleet holds a Node for every server of a configuration.
type Fleet struct {
	Config   *topology.Config
	Identity *identitytest.Cluster
	Network  *transporttest.Network
	Nodes    map[topology.ServerID]*Node
	test     testing.TB
}

// NewFleet starts the servers of config. They stop when the test ends.
func NewFleet(test testing.TB, config *topology.Config, options Options) *Fleet {
	fleet := &Fleet{
		Config: config, Identity: identitytest.NewCluster(test, config), Network: transporttest.NewNetwork(test),
		Nodes: map[topology.ServerID]*Node{}, test: test,
	}
	for _, server := range config.ListServers() {
		if options.IsRunning == nil || options.IsRunning(server) {
			fleet.Nodes[server] = fleet.startNode(server, options)
		}
	}
	return fleet
}

func (f *Fleet) startNode(server topology.ServerID, options Options) *Node {
	node := &Node{Credentials: f.Identity.NewServerCredentials(server)}
	shareIndex, _ := f.Config.GetShareIndex(server)
	var err error
	node.Store, err = store.Open(store.Options{FS: vfs.NewMem(), Directory: "shares", Logger: slog.New(slog.DiscardHandler),
		VerifyBlocks: func(id segment.ID, dimension int, offset int64, data []byte) error {
			code, err := f.Config.GetCode(dimension)
			if err != nil || node.SkipsVerification {
				return err
			}
			return segment.VerifyBlocks(code, id, shareIndex, offset, data)
		}})
	require.NoError(f.test, err)
	node.Client = f.Network.NewClient(transport.ClientOptions{Credentials: node.Credentials, Tap: options.Tap, StallTimeout: stallTimeout})
	node.Server = f.Network.StartServer(transport.ServerOptions{Credentials: node.Credentials, Client: node.Client, Tap: options.Tap, StallTimeout: stallTimeout})
	participantOptions := repair.Options{Credentials: node.Credentials, Server: node.Server, Client: node.Client, Store: node.Store, Entropy: entropy.New(nil)}
	participantOptions.Catalog = fixedCatalog{f.Config}
	if options.AdjustParticipant != nil {
		options.AdjustParticipant(server, &participantOptions)
	}
	node.Participant = repair.NewParticipant(participantOptions)
	shareapi.Probe.Handle(node.Server, node.handleProbe)
	return node
}

func (n *Node) handleProbe(_ context.Context, _ *identity.Peer, request *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
	return shareapi.NewProbeResponse(request, n.Store.GetDiskID(), func(id segment.ID, decision segment.Decision) shareapi.ShareDetails {
		return shareservice.GetShareDetails(n.Store, id, decision)
	}), nil
}

// fixedCatalog has every segment at the first group of each zone. If zone 0 has a second group, the segments move to it.
type fixedCatalog struct{ config *topology.Config }

func (fixedCatalog) GetSegments(_ context.Context, ids []segment.ID) ([]topology.PlacementID, error) {
	return slices.Repeat([]topology.PlacementID{1}, len(ids)), nil
}

func (fixedCatalog) GetDecisions(_ context.Context, ids []segment.ID) (statements []keyrenewal.Statement, _ error) {
	for _, id := range ids {
		statements = append(statements, keyrenewal.Statement{ID: id, Placement: 1})
	}
	return statements, nil
}

func (c fixedCatalog) RefreshMap(context.Context) (*topology.Map, error) {
	return c.GetCachedMap(), nil
}

func (c fixedCatalog) GetCachedMap() *topology.Map {
	source := topology.Placement{ID: 1}
	for zone := range c.config.Shape.ZoneCount {
		source.Groups = append(source.Groups, c.config.ListZoneGroups(zone)[0])
	}
	firstZone := c.config.ListZoneGroups(0)
	if len(firstZone) == 1 {
		return &topology.Map{Placements: []topology.Placement{source}}
	}
	source.Successor = 2
	successor := topology.Placement{ID: 2, Groups: slices.Concat(firstZone[1:2], source.Groups[1:])}
	return &topology.Map{Placements: []topology.Placement{source, successor}}
}

// Segment is a random codeword with valid fingerprints.
type Segment struct {
	ID         segment.ID
	Descriptor segment.Descriptor
	// Shares is indexed by share index.
	Shares [][]byte
}

// GetShareLength returns the length of each share.
func (s *Segment) GetShareLength() int64 { return int64(len(s.Shares[0])) }

// WriteSegment creates a segment and stores its shares on holders.
func (f *Fleet) WriteSegment(dimension, shareLength int, holders []topology.ServerID) *Segment {
	code, err := f.Config.GetCode(dimension)
	require.NoError(f.test, err)
	written := &Segment{Descriptor: segment.Descriptor{Writer: "lab", Bucket: "genomes", Dimension: dimension}}
	rand.Read(written.Descriptor.Nonce[:])
	written.ID = written.Descriptor.ComputeID()
	for range f.Config.CountShares() {
		written.Shares = append(written.Shares, make([]byte, shareLength))
	}
	require.NoError(f.test, code.NewSampler(f.Config.Shape.GetAllShares()).Sample(written.Shares, entropy.New(nil)))
	for index, share := range written.Shares {
		require.NoError(f.test, segment.WriteFingerprints(code, written.ID, index, 0, share))
	}
	for _, server := range holders {
		index, _ := f.Config.GetShareIndex(server)
		_, err := f.Nodes[server].Store.Write(written.Descriptor, store.FromClient, 0, written.Shares[index], int64(shareLength))
		require.NoError(f.test, err)
	}
	return written
}

// CorruptShare replaces the share on server with one whose last bit is flipped, and makes the server skip verification.
func (f *Fleet) CorruptShare(server topology.ServerID, written *Segment) {
	node := f.Nodes[server]
	node.SkipsVerification = true
	index, _ := f.Config.GetShareIndex(server)
	share := bytes.Clone(written.Shares[index])
	share[len(share)-1] ^= 1
	require.NoError(f.test, node.Store.Delete(written.ID))
	_, err := node.Store.Write(written.Descriptor, store.FromClient, 0, share, int64(len(share)))
	require.NoError(f.test, err)
}

// CheckShares returns an error unless each of servers holds its exact share of each of segments.
func (f *Fleet) CheckShares(servers []topology.ServerID, segments ...*Segment) error {
	for _, server := range servers {
		index, _ := f.Config.GetShareIndex(server)
		for _, expected := range segments {
			share := make([]byte, expected.GetShareLength())
			if err := f.Nodes[server].Store.ReadAt(expected.ID, share, 0); err != nil {
				return fmt.Errorf("%s: %w", server, err)
			}
			if !bytes.Equal(share, expected.Shares[index]) {
				return fmt.Errorf("%s holds a wrong share of segment %s", server, expected.ID)
			}
		}
	}
	return nil
}

// CountRepairBytes returns the repair bytes that all servers have sent on one class of links.
func (f *Fleet) CountRepairBytes(link transport.LinkClass) int64 {
	var total int64
	for _, node := range f.Nodes {
		total += transport.SumTraffic(node.Server, node.Client, transport.RepairMethods, link).SentBytes
	}
	return total
}

// WaitUntilIdle fails the test unless every server ends all its jobs and frees their memory.
func (f *Fleet) WaitUntilIdle() {
	for server, node := range f.Nodes {
		isIdle := func() bool {
			statistics := node.Participant.GetStatistics()
			return statistics.JobCount == 0 && statistics.ReservedBytes == 0
		}
		if !isIdle() {
			require.Eventually(f.test, isIdle, 10*time.Second, time.Millisecond, "%s still holds a job", server)
		}
	}
}
