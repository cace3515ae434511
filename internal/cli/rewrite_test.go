package cli

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRewriteAndLabDoctor(t *testing.T) {
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Grants: "genomes:read+write", Link: memnet.Link{BitsPerSecond: 10e6}})
		t.Setenv(configVariable, lab.ConfigPath)
		clusterDialContext = lab.DialContext
		runWithInput(t, exitSuccess, "full", "put", "-", "genomes/run/full")
		cluster.Kill("g03")
		for _, key := range []string{"run", "run/reduced", "runs/other"} {
			runWithInput(t, exitSuccess, key, "put", "-", "genomes/"+key)
		}
		runWithInput(t, exitRefused, "", "rewrite", "-r", "--reduced-only", "genomes")
		cluster.Start("g03")

		output, _ := runWithInput(t, exitFailure, "", "doctor")
		require.Contains(t, output, "15 of 15 servers answer")
		require.Contains(t, output, "3 files of bucket genomes are stored below dimension 54")
		requireRewrite(t, 2, "-r", "--reduced-only", "genomes/run")
		require.Regexp(t, `^\S+ +10 runs/other\n$`, runSuccessfully(t, "ls", "--reduced", "genomes"))
		requireRewrite(t, 4, "-r", "genomes")
		require.Equal(t, "run/reduced", runSuccessfully(t, "get", "genomes/run/reduced", "-"))
		runWithInput(t, exitNotFound, "", "rewrite", "-r", "genomes/absent")
		require.Contains(t, runSuccessfully(t, "doctor"), "problems: 0")
	})
}

func requireRewrite(t *testing.T, expectedCount int, arguments ...string) {
	t.Helper()
	stdout, stderr := runWithInput(t, exitSuccess, "", append([]string{"rewrite"}, arguments...)...)
	require.Equal(t, fmt.Sprintf("Files rewritten: %d\n", expectedCount), stdout)
	require.Contains(t, stderr, "back up again")
}

func TestRewriteCoversKeptVersions(t *testing.T) {
	runOnClusterWith(t, clustertest.Options{Timing: topology.Timing{Retention: 10 * time.Second}}, func(t *testing.T, cluster *clustertest.Cluster) {
		runSuccessfully(t, "bucket", "versioning", "genomes", "on")
		cluster.Kill("g03")
		putText(t, "reduced", "genomes/overwritten")
		putText(t, "deleted", "genomes/deleted")
		cluster.Start("g03")
		cluster.WaitUntilHealthy()
		putText(t, "full", "genomes/overwritten")
		runSuccessfully(t, "rm", "-r", "--force", "genomes")
		runSuccessfully(t, "undelete", "genomes/overwritten")
		versionID := regexp.MustCompile(`[0-9a-f]{32} (kept|alias|current)`)
		before := runSuccessfully(t, "ls", "--versions", "genomes")

		requireRewrite(t, 2, "-r", "--reduced-only", "genomes")
		requireRewrite(t, 2, "genomes/overwritten")
		after := runSuccessfully(t, "ls", "--versions", "genomes")
		require.Equal(t, versionID.ReplaceAllString(before, "$1"), versionID.ReplaceAllString(after, "$1"))
		var contents []string
		for _, entry := range regexp.MustCompile(`(\w{32}) (?:kept|alias|current) .* (\w+)\n`).FindAllStringSubmatch(after, -1) {
			require.NotContains(t, before, entry[1])
			contents = append(contents, runSuccessfully(t, "get", "--version", entry[1], "genomes/"+entry[2], "-"))
		}
		require.Equal(t, []string{"deleted", "full", "full", "reduced"}, contents)
		cluster.WaitUntil(time.Minute, "no segment is reduced", func() bool { return cluster.FetchReport().ReducedDimensionSegmentCount == 0 })
	})
}
