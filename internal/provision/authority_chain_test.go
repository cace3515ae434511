package provision_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/provision"
)

func TestIssuerCompletesChainThatEarlierReleaseTruncated(t *testing.T) {
	f := newFixture(t)
	_, outdated := f.loadServer("g00s00")
	for range 5 {
		f.requireChange((*provision.Issuer).BeginRotation)
		paths, err := filepath.Glob(filepath.Join(f.directory, "ca", "coset-ca-*.pem"))
		require.NoError(t, err)
		for _, path := range paths {
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			blocks := bytes.SplitAfter(contents, []byte("-----END CERTIFICATE-----\n"))
			require.NoError(t, os.WriteFile(path, bytes.Join(blocks[:min(len(blocks), 5)], nil), 0o600))
		}
		f.requireChange(func(issuer *provision.Issuer) error {
			records, err := issuer.ListRecords(nil)
			for _, record := range records {
				require.NoError(t, issuer.RenewCertificate(record))
			}
			return err
		})
		f.requireChange((*provision.Issuer).FinishRotation)
	}
	signed, _, err := provision.ReadSignedConfig(filepath.Join(f.directory, "ca", "cluster.signed"))
	require.NoError(t, err)
	require.NoError(t, outdated.ApplySignedConfig(signed))
}
