package catalogclient_test

import (
	"cmp"
	"context"
	"sync"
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
	"github.com/tinmoor/coset/internal/wait"
)

// delayedVoters answer each listing after the result of getDelay.
type delayedVoters struct {
	client *catalogclient.Client

	mutex    sync.Mutex
	getDelay func(topology.ServerID) time.Duration
	leader   *topology.ServerID
	// isChanging gives each answer another last sequence.
	isChanging bool
	// refusal, if set, replaces each answer.
	refusal error
	// asked holds the voter of each request of the current listing.
	asked []topology.ServerID
}

func startDelayedVoters(t *testing.T) *delayedVoters {
	v, config := new(delayedVoters), identitytest.NewConfig(5)
	identities, network := identitytest.NewCluster(t, config), transporttest.NewNetwork(t)
	for _, voter := range config.InitialVoters {
		server := network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(voter)})
		catalog.IndexEndpoint.Handle(server, func(ctx context.Context, _ *identity.Peer, _ *catalog.IndexRequest) (*catalog.Reply[catalog.IndexPage], error) {
			v.mutex.Lock()
			v.asked = append(v.asked, voter)
			delay, leader, refusal := v.getDelay(voter), v.leader, v.refusal
			page := new(catalog.IndexPage)
			if v.isChanging {
				page.Totals.LastSequence = uint64(len(v.asked))
			}
			v.mutex.Unlock()
			return &catalog.Reply[catalog.IndexPage]{Value: page, Leader: leader}, cmp.Or(wait.Sleep(ctx, delay), refusal)
		})
	}
	credentials := identities.NewAdministratorCredentials()
	v.client = catalogclient.NewClient(network.NewClient(transport.ClientOptions{Credentials: credentials}), credentials)
	return v
}

// runListing returns the voters that one listing asks, and its duration.
func (v *delayedVoters) runListing(t *testing.T, leader *topology.ServerID, getDelay func(topology.ServerID) time.Duration) ([]topology.ServerID, time.Duration) {
	v.mutex.Lock()
	v.asked, v.leader, v.getDelay = nil, leader, getDelay
	v.mutex.Unlock()
	start := time.Now()
	_, err := v.client.ListPlacementSegments(t.Context(), 1, 0, 0)
	require.NoError(t, err)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.asked, time.Since(start)
}

func TestQueryThatIsSlowOnEveryVoterRunsOnTwo(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		voters := startDelayedVoters(t)
		getLongDelay := func(topology.ServerID) time.Duration { return time.Second }
		voters.runListing(t, nil, getLongDelay)
		for range 5 {
			asked, _ := voters.runListing(t, nil, getLongDelay)
			require.Len(t, asked, 2)
		}

		// Once the overload has ended, a voter that is slow alone delays a query as little as before.
		asked, _ := voters.runListing(t, nil, func(topology.ServerID) time.Duration { return time.Millisecond })
		for range 5 {
			_, duration := voters.runListing(t, nil, func(voter topology.ServerID) time.Duration {
				return map[bool]time.Duration{true: time.Second, false: time.Millisecond}[voter == asked[0]]
			})
			require.Less(t, duration, 200*time.Millisecond)
		}
	})
}

func TestQueryThatEveryVoterRefusesBacksOff(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		const overloadDuration = 20 * time.Second
		voters := startDelayedVoters(t)
		voters.refusal = errcode.ErrOverloaded
		time.AfterFunc(overloadDuration, func() {
			voters.mutex.Lock()
			defer voters.mutex.Unlock()
			voters.refusal = nil
		})
		asked, duration := voters.runListing(t, nil, func(topology.ServerID) time.Duration { return time.Millisecond })
		require.Less(t, len(asked), 25)
		require.Less(t, duration, overloadDuration+5*time.Second)
	})
}

func TestQueriesAvoidTheLeader(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		voters, getDelay := startDelayedVoters(t), func(topology.ServerID) time.Duration { return time.Millisecond }
		preferred, _ := voters.runListing(t, nil, getDelay)
		voters.runListing(t, &preferred[0], getDelay)
		asked, _ := voters.runListing(t, &preferred[0], getDelay)
		require.NotContains(t, asked, preferred[0])
	})
}

func TestListingOfAChangingPlacementTakesOneRound(t *testing.T) {
	clustertest.RunBubble(t, func(t *testing.T) {
		voters, getDelay := startDelayedVoters(t), func(topology.ServerID) time.Duration { return 100 * time.Millisecond }
		voters.isChanging = true
		voters.runListing(t, nil, getDelay)
		asked, duration := voters.runListing(t, nil, getDelay)
		require.Len(t, asked, 3)
		require.Less(t, duration, 150*time.Millisecond)

		voters.mutex.Lock()
		voters.isChanging = false
		voters.mutex.Unlock()
		voters.runListing(t, nil, getDelay)
		asked, _ = voters.runListing(t, nil, getDelay)
		require.Len(t, asked, 2)
	})
}
