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
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// requestCounts are those of all mock voters.
type requestCounts struct{ leaderMutations, followerMutations, maps atomic.Int64 }

// sendRefusedMutation sends a mutation for 30 s to mock voters, of which one refuses for overload and names itself as the leader.
// The others name it only if isConfirmed.
func sendRefusedMutation(t *testing.T, isConfirmed bool) *requestCounts {
	config := identitytest.NewConfig(5)
	identities := identitytest.NewCluster(t, config)
	network := transporttest.NewNetwork(t)
	leader := config.InitialVoters[0]
	counts := new(requestCounts)
	for _, voter := range config.InitialVoters {
		server := network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(voter)})
		var namedLeader *topology.ServerID
		if isConfirmed || voter == leader {
			namedLeader = &leader
		}
		catalog.MutateEndpoint.Handle(server, func(context.Context, *identity.Peer, *catalog.Mutation) (*catalog.Reply[catalog.MutationResult], error) {
			if voter != leader {
				counts.followerMutations.Add(1)
			} else if counts.leaderMutations.Add(1) > 1 {
				return nil, errcode.ErrOverloaded
			}
			return &catalog.Reply[catalog.MutationResult]{Leader: namedLeader}, nil
		})
		catalog.MapEndpoint.Handle(server, func(context.Context, *identity.Peer, *catalog.MapRequest) (*catalog.Reply[catalog.MapResponse], error) {
			counts.maps.Add(1)
			return &catalog.Reply[catalog.MapResponse]{Value: new(catalog.MapResponse)}, nil
		})
	}
	credentials := identities.NewAdministratorCredentials()
	client := catalogclient.NewClient(network.NewClient(transport.ClientOptions{Credentials: credentials, Dial: network.Dial}), credentials)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := catalogclient.SendMutation(ctx, client, new(catalog.Mutation))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	time.Sleep(time.Minute) // A search for a newer map ends.
	t.Logf("%d mutations to the leader, %d to followers, %d requests for the map", counts.leaderMutations.Load(), counts.followerMutations.Load(), counts.maps.Load())
	return counts
}

func TestMutationThatAConfirmedLeaderRefusesOnlyWaits(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		counts := sendRefusedMutation(t, true)
		require.Zero(t, counts.maps.Load())
		require.Less(t, counts.leaderMutations.Load(), int64(32))
		require.Less(t, counts.followerMutations.Load(), int64(20))
	})
}

func TestRefusalsOfAnUnconfirmedLeaderDoNotStopTheSearchForOtherVoters(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		require.Positive(t, sendRefusedMutation(t, false).maps.Load())
	})
}
