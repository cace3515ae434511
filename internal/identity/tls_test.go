package identity_test

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

var testServer = topology.ServerID{Group: 3, Slot: 7}

func newCluster(test testing.TB) *identitytest.Cluster {
	return identitytest.NewCluster(test, identitytest.NewConfig(5))
}

type handshakeResult struct {
	state                tls.ConnectionState // as the server sees it
	clientErr, serverErr error
}

func runHandshake(test testing.TB, clientConfig, serverConfig *tls.Config) (result handshakeResult) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(test, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(test, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(test, err)
	defer serverSocket.Close()

	clientDone := make(chan error)
	go func() { clientDone <- tls.Client(clientSocket, clientConfig).Handshake() }()
	connection := tls.Server(serverSocket, serverConfig)
	result.serverErr = connection.Handshake()
	result.state, result.clientErr = connection.ConnectionState(), <-clientDone
	return result
}

func requireConnection(t *testing.T, client, server *identity.Credentials) *identity.Peer {
	t.Helper()
	result := runHandshake(t, client.NewClientTLSConfig(testServer), server.NewServerTLSConfig())
	require.NoError(t, result.clientErr)
	require.NoError(t, result.serverErr)
	peer, err := server.GetPeer(result.state)
	require.NoError(t, err)
	return peer
}

// presentCertificate returns the server's verdict on a client that makes no checks of its own.
func presentCertificate(t *testing.T, server *identity.Credentials, certificatePEM, keyPEM []byte) error {
	certificate, err := tls.X509KeyPair(certificatePEM, keyPEM)
	require.NoError(t, err)
	client := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}
	return runHandshake(t, client, server.NewServerTLSConfig()).serverErr
}

func TestHandshakeCarriesClaims(t *testing.T) {
	cluster := newCluster(t)
	server := cluster.NewServerCredentials(testServer)

	peer := requireConnection(t, cluster.NewClientCredentials("lab1", "a:read+write,b:read"), server)
	require.Equal(t, "client/lab1", peer.GetSubject())
	require.Equal(t, identity.Grants{"a": identity.Read | identity.Write, "b": identity.Read}, peer.Grants)

	other := topology.ServerID{Group: 4, Slot: 14}
	peer = requireConnection(t, cluster.NewServerCredentials(other), server)
	require.True(t, peer.IsServer())
	require.Equal(t, other, peer.Server)
	require.Equal(t, 4, peer.Zone)
}

func TestServerRefusesInvalidCertificates(t *testing.T) {
	cluster := newCluster(t)
	server := cluster.NewServerCredentials(testServer)
	lab := identity.NewClientPeer("lab1", identity.Grants{"a": identity.Read})
	requireRefusal := func(expected string, certificatePEM, keyPEM []byte) {
		t.Helper()
		err := presentCertificate(t, server, certificatePEM, keyPEM)
		require.ErrorIs(t, err, errcode.ErrPermission)
		require.ErrorContains(t, err, expected)
	}

	certificatePEM, keyPEM := newCluster(t).IssueKeyPair(lab)
	requireRefusal("not valid under this cluster's CA", certificatePEM, keyPEM)

	expired := lab
	expired.NotAfter = time.Now().Add(-time.Minute)
	certificatePEM, keyPEM = cluster.IssueKeyPair(expired)
	requireRefusal("expired", certificatePEM, keyPEM)

	certificatePEM, keyPEM = cluster.IssueKeyPair(lab)
	require.NoError(t, presentCertificate(t, server, certificatePEM, keyPEM))
	connected := requireConnection(t, cluster.NewCredentials(lab), server)
	require.NoError(t, server.ApplySignedConfig(cluster.RevokePeer(connected)))
	require.ErrorIs(t, server.CheckPeer(connected), errcode.ErrPermission)
	requireRefusal("revoked", certificatePEM, keyPEM)
	requireConnection(t, cluster.NewCredentials(lab), server)

	require.Error(t, runHandshake(t, &tls.Config{InsecureSkipVerify: true}, server.NewServerTLSConfig()).serverErr)
}

func TestClientChecksShareIndex(t *testing.T) {
	cluster := newCluster(t)
	client := cluster.NewAdministratorCredentials()
	for name, server := range map[string]*identity.Credentials{
		"other slot":    cluster.NewServerCredentials(topology.ServerID{Group: 3, Slot: 8}),
		"other zone":    cluster.NewCredentials(identity.NewServerPeer(testServer, 2)),
		"a client":      cluster.NewClientCredentials(testServer.String(), "*:admin"),
		"other cluster": newCluster(t).NewServerCredentials(testServer),
	} {
		result := runHandshake(t, client.NewClientTLSConfig(testServer), server.NewServerTLSConfig())
		require.ErrorIs(t, result.clientErr, errcode.ErrUnavailable, name)
	}
}

func BenchmarkHandshake(b *testing.B) {
	cluster := newCluster(b)
	client, server := cluster.NewAdministratorCredentials(), cluster.NewServerCredentials(testServer)
	for _, curve := range []tls.CurveID{tls.X25519MLKEM768, tls.X25519} {
		for name, isCached := range map[string]bool{"cached": true, "first": false} {
			b.Run(curve.String()+"/"+name, func(b *testing.B) {
				for b.Loop() {
					if !isCached {
						// A new configuration empties the cache of verified certificates.
						b.StopTimer()
						signed := cluster.UpdateConfig(func(*topology.Config) {})
						require.NoError(b, client.ApplySignedConfig(signed))
						require.NoError(b, server.ApplySignedConfig(signed))
						b.StartTimer()
					}
					config := client.NewClientTLSConfig(testServer)
					config.CurvePreferences = []tls.CurveID{curve}
					require.NoError(b, runHandshake(b, config, server.NewServerTLSConfig()).serverErr)
				}
			})
		}
	}
}
