package catalogclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

func TestLookupsAvoidAVoterThatCannotServeYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewAdministratorCredentials()
		client := NewClient(transporttest.NewNetwork(t).NewClient(transport.ClientOptions{Credentials: credentials}), credentials)
		preferred, lookup := client.listVotersNearestFirst()[0], leaderlessLookup{client: client}
		refusal := transport.Response{Header: codec.Marshal(new(catalog.Reply[catalog.StampedLookupResponse]))}
		require.False(t, lookup.recordAnswer(&transport.Call{Server: preferred, Tag: versionTag, Response: refusal}))
		require.NotEqual(t, preferred, client.listVotersNearestFirst()[0])
		time.Sleep(refusalLifetime)
		require.Equal(t, preferred, client.listVotersNearestFirst()[0])
	})
}
