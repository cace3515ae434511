package health_test

import (
	"encoding/json"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRefusedConnectionsAreAnOutage(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Kill("z0", "z1", "z2")
		time.Sleep(10 * time.Second)
		report := cluster.FetchReport()
		require.Contains(t, report.GetVerdict().Cause, "no catalog quorum")
		encoded, err := json.Marshal(report)
		require.NoError(t, err)
		require.Contains(t, string(encoded), `"catalog_survivable_losses":null`)
	})
}

func TestSlowServersAreNotAnOutage(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		// This server is no voter, so the catalog answers in time.
		voters := cluster.FetchReport().Voters
		slow := slices.DeleteFunc(cluster.ResolveTargets("g01"), func(id topology.ServerID) bool { return slices.Contains(voters, id) })[0]
		connection := cluster.NewLab(clustertest.LabOptions{Name: "on-call", Grants: "operate"}).OpenSession()
		cluster.DropTraffic([]string{slow.String()}, []string{"on-call"})
		report, err := health.FetchReportWithRetry(t.Context(), connection)
		require.NoError(t, err)
		require.Equal(t, 74, report.ServersUp)
		require.Contains(t, report.GetVerdict().Cause, "cannot be reached from here")

		connection = cluster.NewLab(clustertest.LabOptions{Name: "second", Grants: "operate"}).OpenSession()
		cluster.DropTraffic([]string{slow.String()}, []string{"second"})
		time.AfterFunc(4*time.Second, cluster.Heal)
		report, err = health.FetchReportWithRetry(t.Context(), connection)
		require.NoError(t, err)
		require.Equal(t, 75, report.ServersUp)
		require.True(t, report.Healthy)
	})
}

func TestExpiredCertificateIsCalledExpired(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := identity.NewClientPeer("lab", identity.Grants{"genomes": identity.Read})
		lab.NotAfter = time.Now().Add(5 * time.Second)
		text, _ := cluster.Identity.IssueKeyPair(lab)
		issued, err := cluster.Session.Credentials.VerifyCertificate(text)
		require.NoError(t, err)
		require.NoError(t, cluster.Session.Catalog.PublishCertificates(t.Context(), []catalog.PublishedCertificate{
			{Subject: issued.GetSubject(), Serial: issued.Serial, NotAfter: catalog.Timestamp(issued.NotAfter.UnixNano()), PEM: text},
		}))
		time.Sleep(6 * time.Second)
		findings := health.CheckLabCertificates(t.Context(), cluster.Session, time.Minute)
		require.Len(t, findings, 1)
		require.Contains(t, findings[0].Problem, "has expired: lab")
	})
}

func TestSupersededVersionDoesNotCountAsUnreadable(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutData(t, client, "key", []byte("old"))
		cluster.Kill("g01")
		time.Sleep(15 * time.Second)
		clienttest.PutData(t, client, "key", []byte("new"))
		require.Equal(t, 3, cluster.FetchReport().FileSurvivableLosses, "the margin covers a superseded version while it is readable")
		cluster.Kill("g02s01", "g02s02", "g02s03", "g02s04")
		time.Sleep(10 * time.Second)
		clienttest.RequireData(t, client, "key", []byte("new"))
		report := cluster.FetchReport()
		require.GreaterOrEqual(t, report.SurvivableLosses, 0)
		require.False(t, report.IsMarginUnknown)
		require.Equal(t, 14, report.FileSurvivableLosses)
	})
}

// Every server is up, so only the probes show the loss.
func TestLostSharesCountUntilTheirKeyIsDeleted(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "lost", 2, 100)
		clienttest.PutData(t, client, "intact", []byte("data"))
		cluster.WaitUntilHealthy()
		for key := range objects {
			version, err := cluster.Session.Catalog.Lookup(t.Context(), clustertest.Bucket, key)
			require.NoError(t, err)
			for _, id := range cluster.ResolveTargets("g01", "g02") {
				cluster.GetServer(id).Store.DropCorrupt(version.Head.Descriptor.ComputeID(), io.ErrUnexpectedEOF)
			}
		}
		for key := range objects {
			require.Negative(t, cluster.FetchReport().FileSurvivableLosses)
			require.NoError(t, client.Delete(t.Context(), clustertest.Bucket, key))
		}
		require.Equal(t, 18, cluster.FetchReport().FileSurvivableLosses)
	})
}

func TestStoppedClusterGetsOneSentence(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Kill(clustertest.AllServers)
		_, err := health.FetchReport(t.Context(), cluster.Session)
		require.EqualError(t, err, "none of the 75 servers answers: their machines refuse connections, so start the servers")
	})
}
