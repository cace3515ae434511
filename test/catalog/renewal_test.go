package catalog_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestUnauthenticatedRequestsDoNotBlockRenewal(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		credentials, server := cluster.Identity.NewClientCredentials("lab", "genomes:read"), topology.ServerID{}
		fetchRenewal := func(requester *identity.Credentials) []byte {
			address, _ := cluster.GetConfig().GetAddress(server)
			connection, err := cluster.Administrator.DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			defer connection.Close()
			config := credentials.NewRenewalTLSConfig(server)
			config.NextProtos, config.GetClientCertificate = []string{"coset-renewal/1"}, requester.NewRenewalTLSConfig(server).GetClientCertificate
			answer, _ := io.ReadAll(tls.Client(connection, config))
			return answer
		}
		otherCluster := identitytest.NewCluster(t, identitytest.NewConfig(5))
		certificate, err := credentials.NewRenewalTLSConfig(server).GetClientCertificate(nil)
		require.NoError(t, err)
		peer := *credentials.GetSelf()
		// The second renewal replaces a cached one.
		for range 2 {
			peer.Serial++
			renewal, err := cluster.Identity.Authority.IssueCertificate(peer, certificate.Leaf.PublicKey.(ed25519.PublicKey))
			require.NoError(t, err)
			require.NoError(t, cluster.Session.Catalog.PublishCertificates(t.Context(), []catalog.PublishedCertificate{
				{Subject: peer.GetSubject(), Serial: peer.Serial, NotAfter: catalog.NewTimestamp(peer.NotAfter), PEM: renewal},
			}))
			time.Sleep(time.Second)
			for index := range 100 {
				fetchRenewal(otherCluster.NewClientCredentials(fmt.Sprint("other", index), "genomes:read"))
			}
			for range 10 {
				require.Equal(t, "\x01"+string(renewal), string(fetchRenewal(credentials)))
			}
			require.Equal(t, []byte{1}, fetchRenewal(otherCluster.NewClientCredentials("lab", "genomes:read")), "another key gets no certificate")
		}
	})
}
