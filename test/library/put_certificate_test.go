package library

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestStreamSurvivesTheWithdrawalOfAnotherGrant(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":read+write"})
		credentials := lab.OpenSession().Credentials
		replaceCertificate := callbackReader(func() {
			certificate, err := credentials.NewRenewalTLSConfig(topology.ServerID{}).GetClientCertificate(nil)
			require.NoError(t, err)
			peer := *credentials.GetSelf()
			peer.Serial++
			renewal, err := cluster.Identity.Authority.IssueCertificate(peer, certificate.Leaf.PublicKey.(ed25519.PublicKey))
			require.NoError(t, err)
			require.NoError(t, cluster.Session.Catalog.PublishCertificates(t.Context(), []catalog.PublishedCertificate{
				{Subject: peer.GetSubject(), Serial: peer.Serial, NotAfter: catalog.NewTimestamp(peer.NotAfter), PEM: renewal},
			}))
			require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), cluster.Identity.RevokePeer(credentials.GetSelf())))
			time.Sleep(2 * time.Second)
		})
		client, data := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: 2 << 20}), generateData(4<<20, 1)
		input := io.MultiReader(bytes.NewReader(data[:3<<20]), replaceCertificate, bytes.NewReader(data[3<<20:]))
		_, err := client.Put(t.Context(), bucket, "key", input, coset.PutOptions{})
		require.NoError(t, err)
		requireObjectData(t, client, "key", data)
	})
}
