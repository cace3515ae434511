package identity_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestDamagedStoredConfigIsReplaced(t *testing.T) {
	cluster := newCluster(t)
	files := writeCredentialFiles(t, cluster)
	signed := cluster.UpdateConfig(func(*topology.Config) {})
	damaged := bytes.Clone(signed)
	damaged[len(damaged)/2] ^= 1
	credentials, err := identity.LoadCredentials(files)
	require.NoError(t, err)
	require.NoError(t, credentials.ApplySignedConfig(signed))
	require.NoError(t, os.WriteFile(files.StoredConfig, damaged, 0o600))

	credentials, err = identity.LoadCredentials(files)
	require.NoError(t, err)
	require.NoError(t, credentials.ApplySignedConfig(signed))
	stored, err := os.ReadFile(files.StoredConfig)
	require.NoError(t, err)
	require.Equal(t, signed, stored)
}
