// Package monitoring tests what operators observe, on a cluster of real processes.
package monitoring

import (
	"archive/zip"
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	patientKey = "genomes/patient-4711.bam"
	alertsPath = "../../deploy/monitoring/alerts.yml"
)

func TestMonitoring(t *testing.T) {
	if testing.Short() {
		t.Skip("the servers are separate processes, which the race detector does not cover")
	}
	metricsPort := devclustertest.ReservePorts(t, 75)
	cluster := devclustertest.StartCluster(t, devcluster.Options{MetricsBasePort: metricsPort, Timing: topology.Timing{ScrubInterval: time.Hour}})
	content, err := io.ReadAll(bench.Content{Seed: 1, Size: 12_000_000}.NewReader())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	devclustertest.RequireSuccess(t, cluster, "put", path, patientKey)
	devclustertest.RequireSuccess(t, cluster, "admin", "wait-healthy", "--timeout", "2m")
	report := fetchStatus(t, cluster)
	require.True(t, report.Healthy)
	for server := range report.AllServers() {
		require.Equal(t, runtime.GOOS == "linux", server.IsEncrypted != nil, "whether %s knows if its disk is encrypted", server.ID)
	}
	require.Equal(t, []int{18, 4, 4}, []int{report.FileSurvivableLosses, report.CatalogSurvivableLosses, report.SurvivableLosses})
	require.EqualValues(t, len(content), report.LogicalBytes)

	t.Run("CheckFindsBitRotInAParity", func(t *testing.T) { checkBitRot(t, cluster) })

	require.NoError(t, cluster.Kill(t.Context(), "g01", "g00s03"))
	t.Run("StatusShowsTheLossAtOnce", func(t *testing.T) {
		report := fetchStatus(t, cluster)
		require.False(t, report.Healthy)
		// The file has two segments: an extent and a head.
		require.Equal(t, []int{59, 2, 2}, []int{report.ServersUp, report.FileSurvivableLosses, int(report.DegradedSegmentCount)})
		require.Equal(t, 4, devclustertest.RunCommand(t, cluster, "status", "--check").ExitCode)
		require.Equal(t, 4, devclustertest.RunCommand(t, cluster, "admin", "wait-healthy", "--timeout", "1s").ExitCode)
	})
	t.Run("Doctor", func(t *testing.T) { checkDoctor(t, cluster) })
	t.Run("Metrics", func(t *testing.T) { checkMetrics(t, fmt.Sprintf("http://127.0.0.1:%d", metricsPort)) })
	t.Run("Dashboard", func(t *testing.T) { checkDashboard(t, cluster) })

	require.NoError(t, cluster.Kill(t.Context(), "z2", "z3"))
	t.Run("StatusWorksWithoutQuorum", func(t *testing.T) {
		result := devclustertest.RunCommand(t, cluster, "status")
		require.Equal(t, 4, result.ExitCode)
		require.Contains(t, result.Stdout, "29 of 75 up")
	})
}

func fetchStatus(t *testing.T, cluster *devcluster.Cluster) (report health.Report) {
	require.NoError(t, json.Unmarshal([]byte(devclustertest.RequireSuccess(t, cluster, "status", "--json")), &report))
	return report
}

func checkBitRot(t *testing.T, cluster *devcluster.Cluster) {
	paths, err := filepath.Glob(filepath.Join(cluster.GetDataDirectory(topology.ServerID{Group: 4, Slot: 14}), "shares", "share-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	info, err := os.Stat(paths[0])
	require.NoError(t, err)
	require.Greater(t, info.Size(), int64(200_000), "the file must hold the share of the extent")
	require.NoError(t, os.Truncate(paths[0], 200_000))
	result := devclustertest.RunCommand(t, cluster, "admin", "check", patientKey)
	require.Equal(t, 4, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "74 right shares, lacking [g04s14]")
	devclustertest.RequireSuccess(t, cluster, "admin", "wait-healthy", "--timeout", "2m")
	require.Equal(t, 2, strings.Count(devclustertest.RequireSuccess(t, cluster, "admin", "check", patientKey), "75 right shares"))
}

func checkDoctor(t *testing.T, cluster *devcluster.Cluster) {
	bundlePath := filepath.Join(t.TempDir(), "support.zip")
	result := devclustertest.RunCommand(t, cluster, "doctor", "--bundle", bundlePath)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stdout, "unreachable: g00s03, g01 (whole group)")
	require.Contains(t, result.Stdout, "corrupt shares dropped since start: g04s14 (1)")
	bundle, err := zip.OpenReader(bundlePath)
	require.NoError(t, err)
	defer bundle.Close()
	require.Len(t, bundle.File, 4)
	for _, member := range bundle.File {
		reader, err := member.Open()
		require.NoError(t, err)
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, json.Valid(text))
		require.NotRegexp(t, "patient|PRIVATE", string(text))
	}
}

func fetchURL(t *testing.T, url, token string) (status int, body string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func findProgram(t *testing.T, name string) string {
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}

// checkMetrics scrapes a coordinator whose group is degraded, which exports every metric.
func checkMetrics(t *testing.T, baseURL string) {
	for _, path := range []string{"/livez", "/readyz"} {
		status, _ := fetchURL(t, baseURL+path, "")
		require.Equal(t, http.StatusOK, status)
	}
	var metrics string
	require.Eventually(t, func() bool {
		_, metrics = fetchURL(t, baseURL+"/metrics", "")
		return strings.Contains(metrics, "coset_group_minimum_margin{")
	}, time.Minute, 200*time.Millisecond)
	require.Contains(t, metrics, `coset_shares{group="g00",server="g00s00",zone="0"} 2`)
	require.NotRegexp(t, "patient|genomes", metrics)
	for _, path := range []string{alertsPath, "../../deploy/monitoring/grafana.json"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`coset_\w+`).FindAllString(string(text), -1) {
			require.Contains(t, metrics, "\n"+name+"{", "%s uses a metric that is not exported", path)
		}
	}
	t.Run("Promtool", func(t *testing.T) {
		for _, arguments := range [][]string{{"check", "rules", alertsPath}, {"check", "metrics"}, {"test", "rules", "testdata/alerts_test.yml"}} {
			command := exec.CommandContext(t.Context(), findProgram(t, "promtool"), arguments...)
			command.Stdin = strings.NewReader(metrics)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
	})
}

func checkDashboard(t *testing.T, cluster *devcluster.Cluster) {
	require.Equal(t, 2, devclustertest.RunCommand(t, cluster, "dashboard", "--listen", "0.0.0.0:0").ExitCode)
	directory := cluster.GetDirectory()
	devclustertest.RequireSuccess(t, cluster, "cluster", "enrol", "--dir", directory, "on-call", "--grants", "operate")
	devclustertest.RequireSuccess(t, cluster, "cluster", "enrol", "--dir", directory, "visitor", "--grants", "genomes:read", "--lifetime", "24h")
	devclustertest.RequireSuccess(t, cluster, "admin", "publish-certificates", filepath.Join(directory, "ca/issued"))
	configPath := filepath.Join(directory, "clients/on-call/client.toml")
	command := exec.CommandContext(t.Context(), cluster.GetExecutable(), "dashboard", "--config", configPath, "--listen", "127.0.0.1:0")
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	pageURL := strings.TrimSpace(line)
	baseURL, token, _ := strings.Cut(pageURL, "#")

	status, body := fetchURL(t, baseURL+"state", "wrong")
	require.Equal(t, http.StatusUnauthorized, status)
	require.NotContains(t, body, "g00")
	status, body = fetchURL(t, baseURL+"state", token)
	require.Equal(t, http.StatusOK, status)
	require.Contains(t, body, `"servers_up":59`)

	t.Run("Browser", func(t *testing.T) {
		page := renderPage(t, pageURL)
		require.Contains(t, page, ">Degraded: 16 of 75 servers are down<")
		require.Contains(t, page, "59 of 75")
		require.Contains(t, page, "lab certificate expires within 30 days: visitor (")
		require.Len(t, regexp.MustCompile(`class="server down" type="button" data-server="g\d\ds\d\d`).FindAllString(page, -1), 16)
		require.Equal(t, 3, strings.Count(page, "<svg"))
		require.NotContains(t, renderPage(t, baseURL), "g00")
	})
}

func renderPage(t *testing.T, url string) string {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=1500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	page, err := exec.CommandContext(t.Context(), findProgram(t, "chromium"), arguments...).Output()
	require.NoError(t, err)
	return string(page)
}
