package coset_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestListingVerifiesThePrefixesThatTheCatalogCouldNot(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: "genomes:read+write"}), coset.Options{})
		_, err := client.Put(t.Context(), "genomes", "readable/key", strings.NewReader("ACGT"), coset.PutOptions{})
		require.NoError(t, err)
		page := &catalog.ListResponse{CommonPrefixes: []string{"readable/", "verified/", "withdrawn/"}, UnverifiedPrefixes: []string{"readable/", "withdrawn/"}}
		require.NoError(t, coset.OmitWithdrawn(client, t.Context(), "genomes", page))
		require.Equal(t, []string{"readable/", "verified/"}, page.CommonPrefixes)
	})
}
