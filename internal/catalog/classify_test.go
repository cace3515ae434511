package catalog_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// The voter that is asked first calls both segments dead. The others know that the first segment is live.
func TestOneVoterCannotDeclareALiveShareDead(t *testing.T) {
	config := identitytest.NewConfig(5)
	identities, network := identitytest.NewCluster(t, config), transporttest.NewNetwork(t)
	var selectDamaged sync.Once
	var damaged topology.ServerID
	for _, voter := range config.InitialVoters {
		server := network.StartServer(transport.ServerOptions{Credentials: identities.NewServerCredentials(voter)})
		catalog.ClassifyEndpoint.Handle(server, func(context.Context, *identity.Peer, *catalog.ClassifyRequest) (*catalog.Reply[[]catalog.Statement], error) {
			selectDamaged.Do(func() { damaged = voter })
			statements := []catalog.Statement{{State: catalog.ShareLive}, {State: catalog.ShareDead}}
			if voter == damaged {
				statements[0].State = catalog.ShareDead
			}
			return &catalog.Reply[[]catalog.Statement]{Value: &statements}, nil
		})
	}
	credentials := identities.NewServerCredentials(topology.ServerID{})
	client := catalog.NewClient(network.NewClient(transport.ClientOptions{Credentials: credentials}), credentials)
	statements, err := client.ClassifyShares(t.Context(), 0, make([]catalog.ShareReference, 2))
	require.NoError(t, err)
	require.False(t, statements[0].PermitsDeletion(0))
	require.True(t, statements[1].PermitsDeletion(0))
}
