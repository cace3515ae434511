package testcluster

import (
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/provision"
)

// EnrolClient issues credentials with grants such as "genomes:read", and returns the path of their configuration file.
func (c *Cluster) EnrolClient(name, grants string) string {
	entry, err := provision.ParseClientEntry(name, grants)
	require.NoError(c.test, err)
	issuer, err := provision.OpenIssuer(c.Files.GetAuthorityDirectory(), provision.Options{})
	require.NoError(c.test, err)
	defer issuer.Close()
	outputDirectory := c.test.TempDir()
	require.NoError(c.test, issuer.EnrolClients([]provision.ClientEntry{entry}))
	require.NoError(c.test, issuer.Commit(outputDirectory))
	return filepath.Join(provision.GetBundleDirectory(outputDirectory, identity.Client, name), provision.ClientConfigFileName)
}
