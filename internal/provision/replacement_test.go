package provision_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

func TestReplacementOfAnInitialVoterHasNoBootstrapFile(t *testing.T) {
	f, voter := newFixture(t), topology.ServerID{Group: 3, Slot: 13}
	path := filepath.Join(f.directory, "servers", voter.String(), "data", config.BootstrapFileName)
	require.FileExists(t, path)
	require.NoError(t, f.commitChange(provision.Options{}, func(issuer *provision.Issuer) error {
		return issuer.ReplaceServer(provision.ServerEntry{ID: voter})
	}))
	require.NoFileExists(t, path)
}
