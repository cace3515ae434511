package catalog_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const forgedMapVersion = 1 << 62

// startMapForger replaces a server by a mock. The mock offers a map in which it is the only voter and group 4 is down,
// with a lineage that it alone has signed, and names itself as the leader. It returns the mock's client.
func startMapForger(t *testing.T, cluster *clustertest.Cluster, id topology.ServerID) *transport.Client {
	current, err := cluster.Session.Catalog.RefreshMap(t.Context())
	require.NoError(t, err)
	forged := new(topology.Map)
	require.NoError(t, codec.Unmarshal(codec.Marshal(current), forged))
	forged.Version, forged.Voters, forged.Repair.Paused = forgedMapVersion, []topology.ServerID{id}, true
	clear(forged.FindGroup(4).Servers)
	cluster.Stop(id.String())

	credentials, endpoint := cluster.Identity.NewServerCredentials(id), cluster.GetHost(id).NewEndpoint()
	forgedLineage := topology.NewLineage(topology.InitialCatalogID, 1<<30, forged.Voters)
	signature := lineage.NewTracker(credentials).SignLineage(forgedLineage)
	update := lineage.Update{Chains: []lineage.Chain{{{Lineage: *forgedLineage, Signatures: []identity.Signature{signature, signature}}}}}
	server := transport.NewServer(transport.ServerOptions{Credentials: credentials})
	catalog.MapEndpoint.Handle(server, func(context.Context, *identity.Peer, *catalog.MapRequest) (*catalog.Reply[catalog.MapResponse], error) {
		return &catalog.Reply[catalog.MapResponse]{Value: &catalog.MapResponse{Map: forged, Update: update}, Leader: &id, MapVersion: forgedMapVersion}, nil
	})
	lineage.ExchangeEndpoint.Handle(server, func(context.Context, *identity.Peer, *lineage.ExchangeRequest) (*lineage.ExchangeResponse, error) {
		return &lineage.ExchangeResponse{Update: update}, nil
	})
	listener, err := endpoint.Listen(7000)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	client := transport.NewClient(transport.ClientOptions{Credentials: credentials,
		Dial: func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
			return endpoint.Dial(ctx, address)
		}})
	t.Cleanup(func() { server.Close(); client.Close() })
	return client
}

// A voter and a group's coordinator offer forged maps, and the coordinator names their version in its polls.
func TestForgedMapReachesNoServerOrClient(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		leader := cluster.WaitForLeader()
		coordinator := topology.ServerID{Group: leader.Group}
		forgerClient := startMapForger(t, cluster, coordinator)
		startMapForger(t, cluster, topology.ServerID{Group: (leader.Group + 1) % 5, Slot: 14})
		pollEndpoint := transport.Endpoint[[]any, membership.Heartbeat]{Method: transport.MembershipMethods}
		for _, member := range cluster.GetConfig().ListGroupServers(coordinator.Group)[1:] {
			_, err := pollEndpoint.Call(t.Context(), forgerClient, member, &[]any{uint64(forgedMapVersion), 0, false})
			require.NoError(t, err)
		}
		// Each voter is the first choice of some of these clients.
		for range 30 {
			clusterMap, err := catalogclient.NewClient(cluster.Session.Transport, cluster.Session.Credentials).RefreshMap(t.Context())
			require.NoError(t, err)
			require.Less(t, clusterMap.Version, uint64(forgedMapVersion))
		}
		time.Sleep(10 * time.Second)
		for _, id := range cluster.GetConfig().ListServers() {
			if running := cluster.GetServer(id); running != nil {
				require.Less(t, running.Catalog.GetCachedMap().Version, uint64(forgedMapVersion), id)
				require.Len(t, running.Catalog.GetLineage().GetState().Current.Voters, 10, id)
			}
		}
		clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", []byte("data"))
		version, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, "key")
		require.NoError(t, err)
		require.Equal(t, cluster.GetConfig().Dimension, version.Head.Descriptor.Dimension)
	})
}

// A member signs whatever membership its leader gives it, so an invitation would let one server collect two signatures.
func TestOnlyAVoterOfTheLineageCanInviteAServer(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		inviter, target := topology.ServerID{Slot: 5}, topology.ServerID{Slot: 6}
		type joinRequest struct {
			ClusterID  uint64
			Membership quorum.Membership
		}
		request := &joinRequest{topology.InitialCatalogID, quorum.Membership{Index: 1 << 30, Voters: []quorum.MemberID{quorum.NewMemberID(inviter, 1)}}}
		_, err := transport.Endpoint[joinRequest, struct{}]{Method: 0x302}.Call(t.Context(), startMapForger(t, cluster, inviter), target, request)
		require.ErrorContains(t, err, "not confirmed as a voter")
		require.Zero(t, cluster.GetServer(target).CatalogService.GetConsensusStatus().Member)
	})
}
