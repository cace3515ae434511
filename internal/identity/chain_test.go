package identity_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestClientCatchesUpOverManyRotations(t *testing.T) {
	cluster := newCluster(t)
	client, retiredServer := cluster.NewAdministratorCredentials(), cluster.NewServerCredentials(testServer)
	for range 120 { // More than the 100 signatures that crypto/x509 checks.
		cluster.Authority = identitytest.NewAuthority(t, cluster.Authority)
	}
	signed := cluster.UpdateConfig(func(config *topology.Config) { config.Authorities = [][]byte{cluster.Authority.GetCertificate()} })
	server := cluster.NewServerCredentials(testServer)

	result := runHandshake(t, client.NewClientTLSConfig(testServer), server.NewServerTLSConfig())
	require.NoError(t, result.clientErr)
	require.ErrorIs(t, result.serverErr, errcode.ErrPermission, "the client's CA is retired")
	require.Error(t, runHandshake(t, newCluster(t).NewAdministratorCredentials().NewClientTLSConfig(testServer), server.NewServerTLSConfig()).clientErr)

	require.NoError(t, client.ReplaceCertificate(cluster.IssueKeyPair(*client.GetSelf())))
	requireConnection(t, client, server)
	require.NoError(t, client.ApplySignedConfig(signed))
	requireConnection(t, client, server)
	require.Error(t, runHandshake(t, client.NewClientTLSConfig(testServer), retiredServer.NewServerTLSConfig()).clientErr)
}

func TestAuthoritySignsNoUnreadableConfig(t *testing.T) {
	cluster := newCluster(t)
	config := cluster.GetConfig()
	config.Revocations = map[string]uint64{}
	for index := range identity.MaxSignedConfigSize / 64 {
		config.Revocations[fmt.Sprintf("client/lab%060d", index)] = 1
	}
	_, err := cluster.Authority.SignConfig(config)
	require.ErrorContains(t, err, "the limit is")
}
