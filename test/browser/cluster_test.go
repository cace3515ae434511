package browser

import (
	"bytes"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

const reservedBytes = 10_000_000

// runCluster calls test with a healthy cluster that has one file of 5 kB. It runs in virtual time, so the test keeps its
// reports and shows them afterwards.
func runCluster(t *testing.T, test func(*testing.T, *clustertest.Cluster, *coset.Client)) {
	findBrowser(t)
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.ReservedSpace = reservedBytes
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutData(t, client, "small", make([]byte, 5000))
		cluster.WaitUntilHealthy()
		test(t, cluster, client)
	})
}

func (f *fixture) showReport(report *health.Report, expectedState string) {
	f.setReport(func(shown *health.Report) { *shown = *report })
	f.waitForText("state", expectedState)
}

// requirePage waits until the tiles have expectedTiles, such as "down 45, up 30", and the figures match the pattern expectedFigures.
func (f *fixture) requirePage(expectedTiles, expectedFigures string) {
	f.Helper()
	expected := regexp.MustCompile("^" + expectedTiles + "; " + expectedFigures)
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(100 * time.Millisecond) {
		actual := f.evaluate(`Object.entries(Object.groupBy(document.querySelectorAll("#zones .server"), (tile) => tile.classList[1]))
			.map(([state, tiles]) => state + " " + tiles.length).sort().join(", ") + "; " + document.getElementById("figures").textContent`)
		if expected.MatchString(actual) {
			return
		}
		require.True(f, time.Now().Before(deadline), "the page has %q; expected %q", actual, expected)
	}
}

func TestFullDisksShowFifteenSecondsAfterTheLastRefusal(t *testing.T) {
	var full, freed *health.Report
	runCluster(t, func(t *testing.T, cluster *clustertest.Cluster, client *coset.Client) {
		for _, group := range []string{"g01", "g02"} {
			cluster.SetFreeBytes(reservedBytes+150_000, clustertest.FormatTargets(cluster.ResolveTargets(group)[:12]...)...)
		}
		time.Sleep(3 * time.Second)
		_, err := client.Put(t.Context(), clustertest.Bucket, "large", bytes.NewReader(make([]byte, 10_000_000)), coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrNoSpace)
		time.Sleep(15 * time.Second)
		full = cluster.FetchReport()
		cluster.SetFreeBytes(1e9, "g01", "g02")
		cluster.WaitUntil(time.Minute, "the status is healthy", func() bool { freed = cluster.FetchReport(); return freed.Healthy })
	})
	f := startDashboard(t, tokenFragment)
	f.showReport(full, "Writes are refused: too many servers are so full that only small files fit")
	require.Equal(t, "critical", f.evaluate(`document.getElementById("state").className`))
	f.requirePage("full 24, up 51", "Safety margin4 servers.*Servers up75 of 75.*Degraded segments0.*Files15 kB")
	f.showReport(freed, "Healthy")
	f.requirePage("up 75", "Safety margin4 servers")
}

func TestPartitionAndOutageShowDifferently(t *testing.T) {
	var partitioned, killed *health.Report
	runCluster(t, func(t *testing.T, cluster *clustertest.Cluster, _ *coset.Client) {
		lab := cluster.NewLab(clustertest.LabOptions{Zone: new(0)})
		operator := lab.OpenSession()
		fetchLaterReport := func() *health.Report {
			time.Sleep(15 * time.Second)
			report, err := health.FetchReport(t.Context(), operator)
			require.NoError(t, err)
			return report
		}
		require.True(t, fetchLaterReport().Healthy)
		cluster.Partition("z0", lab.Name)
		partitioned = fetchLaterReport()
		cluster.Heal()
		cluster.WaitUntilHealthy()
		cluster.Kill("z1", "z2", "z3")
		killed = fetchLaterReport()
		require.False(t, killed.IsCallerCutOff)
	})
	f := startDashboard(t, tokenFragment)
	f.showReport(partitioned, "The catalog cannot be reached from here")
	f.requirePage("unknown 60, up 15",
		"Safety marginunknown.*Servers upat least 15 of 7560 unknownDegraded segmentsunknown.*FilesunknownunknownStoredunknownunknown$")
	require.NotContains(t, f.getText("findings"), "recover-catalog")
	f.showReport(killed, "No catalog quorum")
	f.requirePage("down 45, up 30", `Safety marginunknown.*Servers up30 of 75in 5 groupsDegraded segmentsunknown.*FilesunknownunknownStored\d`)
}
