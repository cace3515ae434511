package filesync

import (
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestSyncOnLinux(t *testing.T) {
	runSyncCases(t, checkConcurrentDownloads, checkOpenFileIsSkipped, checkModes, checkSwappedDownloads)
}

func checkConcurrentDownloads(t *testing.T) {
	contents := strings.Repeat("0123456", 300_000)
	clitest.PutText(t, contents, "genomes/concurrent/large")
	var downloads sync.WaitGroup
	for range 3 {
		downloads.Go(func() {
			clitest.RunCommand(base.WithDialContext(t.Context(), clitest.ClusterDialContext), []string{"sync", "genomes/concurrent", "./output"}, nil, t.Output(), t.Output())
		})
	}
	downloads.Wait()
	files := clitest.ReadTree(t, "output")
	require.True(t, len(files) == 1 && files["large"] == contents)
}

func checkOpenFileIsSkipped(t *testing.T) {
	clitest.WriteFile(t, "input/reads", "first cycle", time.Now().Add(-time.Hour))
	writer, err := os.OpenFile("input/reads", os.O_WRONLY, 0)
	require.NoError(t, err)
	for _, command := range []string{"sync input genomes/open", "put -r input genomes/open"} {
		_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", strings.Fields(command)...)
		require.Contains(t, stderr, "input/reads: a process has the file open for writing")
		clitest.RunWithInput(t, base.ExitNotFound, "", "stat", "genomes/open/reads")
	}
	require.NoError(t, writer.Close())
	clitest.RunSuccessfully(t, "sync", "input", "genomes/open")
}

func checkModes(t *testing.T) {
	for name, mode := range map[string]os.FileMode{"private": 0o600, "read-only": 0o400} {
		clitest.WriteFile(t, "input/"+name, "ACGT", time.Now())
		require.NoError(t, os.Chmod("input/"+name, mode))
		for _, command := range []string{"sync input genomes/synced", "put -r input genomes/put", "sync genomes/synced ./1", "get -r genomes/put 2"} {
			clitest.RunSuccessfully(t, strings.Fields(command)...)
		}
		clitest.RunSuccessfully(t, "get", "genomes/synced/"+name, ".")
		for _, directory := range []string{"1/", "2/", ""} {
			info, err := os.Stat(directory + name)
			require.NoError(t, err)
			require.Equal(t, mode, info.Mode(), directory+name)
		}
	}
}

func checkSwappedDownloads(t *testing.T) {
	clitest.WriteFile(t, "input/1", "AAAA", time.Unix(1, 0))
	clitest.WriteFile(t, "input/2", "CCCC", time.Unix(1, 0))
	clitest.RunSuccessfully(t, "sync", "input", "genomes/swapped")
	clitest.RunSuccessfully(t, "sync", "genomes/swapped", "./output")
	for _, names := range [][2]string{{"1", "3"}, {"2", "1"}, {"3", "2"}} {
		require.NoError(t, os.Rename("output/"+names[0], "output/"+names[1]))
	}
	require.Contains(t, clitest.RunSuccessfully(t, "sync", "genomes/swapped", "./output"), "2 copied")
	require.Equal(t, clitest.ReadTree(t, "input"), clitest.ReadTree(t, "output"))
}
