package catalogclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// mockLeadership has voters that name leader, and a liar that names itself and answers at once as if it led.
type mockLeadership struct {
	leader, liar    atomic.Pointer[topology.ServerID]
	mapRequestCount atomic.Int64
}

func (m *mockLeadership) getHint(voter topology.ServerID) *topology.ServerID {
	if *m.liar.Load() == voter {
		return &voter
	}
	time.Sleep(voterDelay)
	return m.leader.Load()
}

// startVoters returns the voters, and a function that makes a new client of theirs.
func (m *mockLeadership) startVoters(t *testing.T) ([]topology.ServerID, func() *catalogclient.Client) {
	config := identitytest.NewConfig(5)
	identities, network := identitytest.NewCluster(t, config), transporttest.NewNetwork(t)
	for _, voter := range config.InitialVoters {
		server := network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(voter)})
		catalog.StatusEndpoint.Handle(server, func(context.Context, *identity.Peer, *catalog.Empty) (*catalog.Reply[catalog.Status], error) {
			reply := &catalog.Reply[catalog.Status]{Leader: m.getHint(voter)}
			if *reply.Leader == voter {
				reply.Value = &catalog.Status{Leader: voter}
			}
			return reply, nil
		})
		catalog.MapEndpoint.Handle(server, func(context.Context, *identity.Peer, *catalog.MapRequest) (*catalog.Reply[catalog.MapResponse], error) {
			m.mapRequestCount.Add(1)
			return &catalog.Reply[catalog.MapResponse]{Value: new(catalog.MapResponse), Leader: m.getHint(voter)}, nil
		})
	}
	credentials := identities.NewAdministratorCredentials()
	transportClient := network.NewClient(transport.ClientOptions{Credentials: credentials})
	return config.InitialVoters, func() *catalogclient.Client { return catalogclient.NewClient(transportClient, credentials) }
}

func fetchAnsweringLeader(t *testing.T, client *catalogclient.Client) topology.ServerID {
	status, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	return status.Leader
}

func TestFollowerCannotAnswerAsTheLeader(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		var mock mockLeadership
		voters, newClient := mock.startVoters(t)
		mock.leader.Store(&voters[0])
		mock.liar.Store(&voters[1])
		// Each voter is the first choice of some of these clients.
		for range 100 {
			require.Equal(t, voters[0], fetchAnsweringLeader(t, newClient()))
		}
	})
}

func TestFormerLeaderIsBelievedForTenSeconds(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		var mock mockLeadership
		voters, newClient := mock.startVoters(t)
		mock.leader.Store(&voters[0])
		mock.liar.Store(&voters[0])
		client := newClient()
		for range 5 {
			require.Equal(t, voters[0], fetchAnsweringLeader(t, client))
		}
		require.EqualValues(t, 1, mock.mapRequestCount.Load())
		mock.leader.Store(&voters[1])
		time.Sleep(10 * time.Second)
		require.Equal(t, voters[1], fetchAnsweringLeader(t, client))
	})
}
