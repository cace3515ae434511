package transport_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

// The spare has missed a rotation of the CA, so its takeover is valid only under its own configuration.
func TestRefusedSpareGetsTheConfiguration(t *testing.T) {
	f := &fixture{Network: transporttest.NewLoopbackNetwork(t), cluster: identitytest.NewCluster(t, identitytest.NewConfig(5))}
	spare := f.cluster.AddSpare(topology.NewSpareID(3, 0), "127.0.0.1:1")()
	takeover := &identity.Takeover{Claim: spare.SignSpareClaim(14)}
	for _, signer := range spare.GetConfig().ListGroupServers(3)[:spare.GetConfig().CountTakeoverSigners()] {
		takeover.Signatures = append(takeover.Signatures, f.cluster.NewServerCredentials(signer).SignTakeover(&takeover.Claim))
	}
	require.NoError(t, spare.SetTakeover(takeover))
	require.Equal(t, []string{spare.GetSelf().Issuer}, spare.ListTakeoverIssuers())

	f.cluster.Authority = identitytest.NewAuthority(t, f.cluster.Authority)
	f.cluster.UpdateConfig(func(config *topology.Config) { config.Authorities = [][]byte{f.cluster.Authority.GetCertificate()} })
	f.serverCredentials = f.cluster.NewServerCredentials(serverID)
	f.startServer(transport.ServerOptions{})

	_, err := f.newClient(transport.ClientOptions{Credentials: spare}).Call(t.Context(), serverID, transport.Message{Method: echoMethod})
	require.Error(t, err)
	require.Error(t, takeover.Verify(spare.GetConfig()))
}
