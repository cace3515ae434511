package identity_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

func TestApplySignedConfig(t *testing.T) {
	cluster := newCluster(t)
	credentials := cluster.NewAdministratorCredentials()
	first := cluster.GetSignedConfig()
	second := cluster.UpdateConfig(func(config *topology.Config) { config.Timing.Retention = time.Hour })

	for index := 0; index < len(second); index += 7 {
		damaged := slices.Clone(second)
		damaged[index] ^= 1
		if config, err := credentials.VerifySignedConfig(damaged); err == nil {
			// Only the names of unused envelope fields are outside the signature.
			require.Equal(t, cluster.GetConfig(), config, "byte %d", index)
		}
	}
	foreign := newCluster(t).UpdateConfig(func(config *topology.Config) { config.ClusterID = cluster.GetConfig().ClusterID })
	require.ErrorIs(t, credentials.ApplySignedConfig(foreign), errcode.ErrPermission)
	require.EqualValues(t, 1, credentials.GetConfig().Serial)

	require.NoError(t, credentials.ApplySignedConfig(second))
	require.NoError(t, credentials.ApplySignedConfig(second))
	require.ErrorIs(t, credentials.ApplySignedConfig(first), errcode.ErrStale)
	require.Equal(t, time.Hour, credentials.GetConfig().Timing.Retention)
}

func TestAuthorityRotation(t *testing.T) {
	cluster := newCluster(t)
	server, oldClient, offlineClient := cluster.NewServerCredentials(testServer), cluster.NewAdministratorCredentials(), cluster.NewAdministratorCredentials()
	previous := cluster.Authority
	cluster.Authority = identitytest.NewAuthority(t, previous)
	require.NoError(t, server.ApplySignedConfig(cluster.UpdateConfig(func(config *topology.Config) {
		config.Authorities = [][]byte{cluster.Authority.GetCertificate(), previous.GetCertificate()}
	})))

	// A client that knows only the previous CA accepts a renewed server through the cross-certificate.
	require.NoError(t, server.ReplaceCertificate(cluster.IssueKeyPair(identity.NewServerPeer(testServer, 3))))
	oldPeer := requireConnection(t, oldClient, server)
	newPeer := requireConnection(t, cluster.NewAdministratorCredentials(), server)

	finished := cluster.UpdateConfig(func(config *topology.Config) { config.Authorities = config.Authorities[:1] })
	require.NoError(t, server.ApplySignedConfig(finished))
	require.NoError(t, offlineClient.ApplySignedConfig(finished), "a configuration may be skipped")
	require.NoError(t, server.CheckPeer(newPeer))
	require.ErrorContains(t, server.CheckPeer(oldPeer), "retired CA")
	require.ErrorIs(t, runHandshake(t, oldClient.NewClientTLSConfig(testServer), server.NewServerTLSConfig()).serverErr, errcode.ErrPermission)

	for _, signer := range []*identity.Authority{previous, identitytest.NewAuthority(t, previous)} {
		cluster.Authority = signer
		signed := cluster.UpdateConfig(func(config *topology.Config) { config.Authorities = [][]byte{signer.GetCertificate()} })
		require.ErrorIs(t, server.ApplySignedConfig(signed), errcode.ErrPermission, "a retired CA signs nothing")
	}
}

func writeCredentialFiles(t *testing.T, cluster *identitytest.Cluster) identity.Files {
	directory := t.TempDir()
	files := identity.Files{
		Certificate:  filepath.Join(directory, "certificate.pem"),
		Key:          filepath.Join(directory, "key.pem"),
		SignedConfig: filepath.Join(directory, "cluster.signed"),
		StoredConfig: filepath.Join(directory, "data", "cluster.signed"),
	}
	require.NoError(t, os.WriteFile(files.SignedConfig, cluster.GetSignedConfig(), 0o600))
	replaceKeyPair(t, cluster, files, identity.NewServerPeer(testServer, 3))
	return files
}

func replaceKeyPair(t *testing.T, cluster *identitytest.Cluster, files identity.Files, peer identity.Peer) {
	certificatePEM, keyPEM := cluster.IssueKeyPair(peer)
	require.NoError(t, os.WriteFile(files.Certificate, certificatePEM, 0o600))
	require.NoError(t, os.WriteFile(files.Key, keyPEM, 0o600))
}

func TestReplacedCertificateIsReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newCluster(t)
		files := writeCredentialFiles(t, cluster)
		credentials, err := identity.LoadCredentials(files)
		require.NoError(t, err)
		requireSerial := func(expected uint64) {
			t.Helper()
			time.Sleep(textfile.ReloadInterval)
			require.Equal(t, expected, credentials.GetSelf().Serial)
		}

		require.NoError(t, os.WriteFile(files.Certificate, []byte("-----BEGIN CERT"), 0o600))
		requireSerial(1)
		replaceKeyPair(t, cluster, files, identity.NewServerPeer(topology.ServerID{Group: 3, Slot: 8}, 3))
		requireSerial(1)
		replaceKeyPair(t, cluster, files, identity.NewServerPeer(testServer, 3))
		requireSerial(3)

		time.Sleep(25 * time.Hour)
		require.ErrorContains(t, credentials.CheckPeer(credentials.GetSelf()), "expired")
		// A process loads an expired certificate only to ask for its renewal.
		credentials, err = identity.LoadCredentials(files)
		require.NoError(t, err)
		require.ErrorIs(t, credentials.CheckSelf(), errcode.ErrPermission)
	})
}

func TestAppliedConfigSurvivesRestart(t *testing.T) {
	cluster := newCluster(t)
	files := writeCredentialFiles(t, cluster)
	credentials, err := identity.LoadCredentials(files)
	require.NoError(t, err)
	require.NoError(t, credentials.ApplySignedConfig(cluster.UpdateConfig(func(*topology.Config) {})))
	credentials, err = identity.LoadCredentials(files)
	require.NoError(t, err)
	require.EqualValues(t, 2, credentials.GetConfig().Serial)

	require.NoError(t, os.WriteFile(files.StoredConfig, newCluster(t).GetSignedConfig(), 0o600))
	_, err = identity.LoadCredentials(files)
	require.ErrorContains(t, err, "different clusters")
}
