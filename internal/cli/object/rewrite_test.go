package object

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRewriteAndLabDoctor(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Grants: "genomes:read+write", Link: memnet.Link{BitsPerSecond: 10e6}})
		t.Setenv(base.ConfigVariable, lab.ConfigPath)
		useTemporaryCache(t)
		clitest.ClusterDialContext = lab.DialContext
		clitest.RunWithInput(t, base.ExitSuccess, "full", "put", "-", "genomes/run/full")
		cluster.Kill("g03")
		for _, key := range []string{"run", "run/reduced", "runs/other"} {
			clitest.RunWithInput(t, base.ExitSuccess, key, "put", "-", "genomes/"+key)
		}
		clitest.RunWithInput(t, base.ExitRefused, "", "rewrite", "-r", "--reduced-only", "genomes")
		cluster.Start("g03")

		output, _ := clitest.RunWithInput(t, base.ExitFailure, "", "doctor")
		require.Contains(t, output, "15 of 15 servers answer")
		require.Contains(t, output, "3 files of bucket genomes are stored below dimension 54")
		requireRewrite(t, 2, "-r", "--reduced-only", "genomes/run")
		require.Regexp(t, `^\S+ +10 runs/other\n$`, clitest.RunSuccessfully(t, "ls", "--reduced", "genomes"))
		requireRewrite(t, 4, "-r", "genomes")
		require.Equal(t, "run/reduced", clitest.RunSuccessfully(t, "get", "genomes/run/reduced", "-"))
		clitest.RunWithInput(t, base.ExitNotFound, "", "rewrite", "-r", "genomes/absent")
		require.Contains(t, clitest.RunSuccessfully(t, "doctor"), "problems: 0")
	})
}

func requireRewrite(t *testing.T, expectedCount int, arguments ...string) {
	t.Helper()
	stdout, stderr := clitest.RunWithInput(t, base.ExitSuccess, "", append([]string{"rewrite"}, arguments...)...)
	require.Equal(t, fmt.Sprintf("Files rewritten: %d\n", expectedCount), stdout)
	require.Contains(t, stderr, "back up again")
}

func TestRewriteCoversKeptVersions(t *testing.T) {
	clitest.RunOnClusterWith(t, clustertest.Options{Timing: topology.Timing{Retention: 10 * time.Second}}, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		cluster.Kill("g03")
		clitest.PutText(t, "reduced", "genomes/overwritten")
		clitest.PutText(t, "deleted", "genomes/deleted")
		cluster.Start("g03")
		cluster.WaitUntilHealthy()
		clitest.PutText(t, "full", "genomes/overwritten")
		clitest.RunSuccessfully(t, "rm", "-r", "--force", "genomes")
		clitest.RunSuccessfully(t, "undelete", "genomes/overwritten")
		versionID := regexp.MustCompile(`[0-9a-f]{32} (kept|alias|current)`)
		before := clitest.RunSuccessfully(t, "ls", "--versions", "genomes")

		requireRewrite(t, 2, "-r", "--reduced-only", "genomes")
		requireRewrite(t, 2, "genomes/overwritten")
		after := clitest.RunSuccessfully(t, "ls", "--versions", "genomes")
		require.Equal(t, versionID.ReplaceAllString(before, "$1"), versionID.ReplaceAllString(after, "$1"))
		var contents []string
		for _, entry := range regexp.MustCompile(`(\w{32}) (?:kept|alias|current) .* (\w+)\n`).FindAllStringSubmatch(after, -1) {
			require.NotContains(t, before, entry[1])
			contents = append(contents, clitest.RunSuccessfully(t, "get", "--version", entry[1], "genomes/"+entry[2], "-"))
		}
		require.Equal(t, []string{"deleted", "full", "full", "reduced"}, contents)
		cluster.WaitUntil(time.Minute, "no segment is reduced", func() bool { return cluster.FetchReport().ReducedDimensionSegmentCount == 0 })
	})
}

// useTemporaryCache covers the variables from which os.UserCacheDir gets its result on every system.
func useTemporaryCache(t *testing.T) {
	for _, name := range []string{"XDG_CACHE_HOME", "HOME", "LocalAppData"} {
		t.Setenv(name, t.TempDir())
	}
}

func TestRewriteResumesAndRefusesALockedVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("rewrites a tree six times")
	}
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		const fileCount = 8
		useTemporaryCache(t)
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		for index := range fileCount {
			clitest.PutText(t, strings.Repeat("x", 1+index*30_000), fmt.Sprint("genomes/", index))
		}
		client := clitest.OpenClient(t)
		listVersions := func() (versions []coset.VersionID) {
			for object, err := range client.ListAll(t.Context(), "genomes", "") {
				require.NoError(t, err)
				versions = append(versions, object.Version)
			}
			return versions
		}
		countUnchanged := func(previous []coset.VersionID) int {
			return len(slices.DeleteFunc(listVersions(), func(id coset.VersionID) bool { return !slices.Contains(previous, id) }))
		}
		// On this link the files end one after another.
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{BitsPerSecond: 2e6}})
		interruptRewrite := func() (finishedCount int) {
			original := listVersions()
			ctx, cancel := context.WithCancel(base.WithDialContext(t.Context(), lab.DialContext))
			var output bytes.Buffer
			exitCode := make(chan int)
			go func() {
				exitCode <- clitest.RunCommand(ctx, []string{"rewrite", "-r", "genomes", "--config", lab.ConfigPath}, nil, &output, io.Discard)
			}()
			cluster.WaitUntil(time.Minute, "half of the files are rewritten", func() bool { return countUnchanged(original) <= fileCount/2 })
			cancel()
			require.NotZero(t, <-exitCode)
			_, err := fmt.Sscanf(output.String(), "Files rewritten: %d", &finishedCount)
			require.NoError(t, err)
			require.NotZero(t, countUnchanged(original))
			return finishedCount
		}

		original := listVersions()
		finishedCount, interrupted := interruptRewrite(), listVersions()
		requireRewrite(t, fileCount-finishedCount, "-r", "genomes")
		require.Zero(t, countUnchanged(original))
		require.Equal(t, finishedCount, countUnchanged(interrupted))
		interruptRewrite()
		requireRewrite(t, fileCount, "-r", "--restart", "genomes")

		clitest.RunSuccessfully(t, "legal-hold", "on", "genomes/3")
		for range 2 {
			previous := listVersions()
			_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", "rewrite", "-r", "genomes")
			require.Regexp(t, "genomes/3: .* is locked", stderr)
			require.Equal(t, 1, countUnchanged(previous))
		}
	})
}
