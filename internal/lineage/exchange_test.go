package lineage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
)

func TestConfigurationFromInstalledFilesIsNotPassedOn(t *testing.T) {
	cluster, directory := identitytest.NewCluster(t, identitytest.NewConfig(5)), t.TempDir()
	outdated := lineage.NewTracker(cluster.NewServerCredentials(topology.ServerID{Slot: 1}))
	applied := cluster.UpdateConfig(func(*topology.Config) {})
	peer := lineage.NewTracker(cluster.NewServerCredentials(topology.ServerID{Slot: 2}))
	unapplied := cluster.UpdateConfig(func(*topology.Config) {})
	writeFile := func(name string, contents []byte) string {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), contents, 0o600))
		return filepath.Join(directory, name)
	}
	certificate, key := cluster.IssueKeyPair(identity.NewServerPeer(topology.ServerID{}, 0))
	credentials, err := identity.LoadCredentials(identity.Files{
		Certificate: writeFile("certificate", certificate), Key: writeFile("key", key),
		SignedConfig: writeFile("installed", unapplied), StoredConfig: filepath.Join(directory, "stored"),
	})
	require.NoError(t, err)
	installed := lineage.NewTracker(credentials)
	require.Nil(t, installed.AnswerQuery(new(peer.NewQuery())).SignedConfig)

	require.NoError(t, installed.ApplyUpdate(new(peer.AnswerQuery(new(installed.NewQuery())))))
	require.Nil(t, installed.AnswerQuery(new(peer.NewQuery())).SignedConfig)
	require.Equal(t, applied, installed.AnswerQuery(new(outdated.NewQuery())).SignedConfig)

	require.NoError(t, credentials.ApplySignedConfig(unapplied))
	require.Equal(t, unapplied, installed.AnswerQuery(new(peer.NewQuery())).SignedConfig)
}
