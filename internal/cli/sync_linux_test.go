package cli

import (
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/tinmoor/coset"
)

func TestSyncOnLinux(t *testing.T) {
	runCases(t, checkPartialFiles, checkConcurrentDownloads, checkOpenFileIsSkipped, checkModes, checkSwappedDownloads)
}

// startPartialFile leaves what a download of version to output/a/large has after it wrote data. The caller closes it.
func startPartialFile(t *testing.T, version coset.VersionID, data string) *partialFile {
	output := &outputDirectory{path: "output"}
	require.NoError(t, output.open())
	t.Cleanup(output.close)
	target := destination{root: output.root, name: "a/large"}
	partial := &partialFile{newFile: newFile{fileAttributes: fileAttributes{version: version}, destination: target}, digest: xxh3.New()}
	require.NoError(t, partial.open())
	_, err := partial.Write([]byte(data))
	require.NoError(t, err)
	return partial
}

func checkPartialFiles(t *testing.T) {
	contents, marked := strings.Repeat("0123456", 50_000), strings.Repeat("x", 100_000)
	putText(t, contents, "genomes/partial/a/large")
	info, err := openTestClient(t).Stat(t.Context(), "genomes", "partial/a/large")
	require.NoError(t, err)
	// The marked bytes have a valid checkpoint, so they show whether a partial file was continued.
	for name, c := range map[string]struct {
		version  coset.VersionID
		damage   func(*os.File) error
		expected string
	}{
		"intact":        {info.Version, func(file *os.File) error { _, err := file.WriteString(contents); return err }, marked + contents[100_000:]},
		"damaged":       {info.Version, func(file *os.File) error { _, err := file.WriteAt([]byte{0}, 4096); return err }, contents},
		"truncated":     {info.Version, func(file *os.File) error { return file.Truncate(99_999) }, contents},
		"other version": {coset.VersionID{1}, (*os.File).Sync, contents},
	} {
		partial := startPartialFile(t, c.version, marked)
		require.NoError(t, c.damage(partial.file))
		require.NoError(t, partial.file.Close())
		runWithInput(t, exitSuccess, "", "sync", "genomes/partial", "./output")
		require.True(t, len(readTree(t, "output")) == 1 && readTree(t, "output")["a/large"] == c.expected, name)
		require.NoError(t, os.Remove("output/a/large"))
	}

	running := startPartialFile(t, info.Version, marked)
	runSuccessfully(t, "sync", "genomes/partial", "./output")
	require.True(t, readTree(t, "output")["a/large"] == contents && readTree(t, "output")[running.temporaryName] == marked)
	require.NoError(t, running.file.Close())
	for _, command := range []string{"sync ./output genomes/copy", "put -r output genomes/copy"} {
		_, stderr := runWithInput(t, exitSuccess, "", strings.Fields(command)...)
		require.Contains(t, stderr, "is an unfinished download")
		require.NotContains(t, runSuccessfully(t, "ls", "genomes/copy"), ".coset-")
	}
	runSuccessfully(t, "rm", "--purge", "genomes/partial/a/large")
	runWithInput(t, exitNotFound, "", "sync", "genomes/partial", "./output")
	require.NoFileExists(t, "output/"+running.temporaryName)
}

func checkConcurrentDownloads(t *testing.T) {
	contents := strings.Repeat("0123456", 300_000)
	putText(t, contents, "genomes/concurrent/large")
	var downloads sync.WaitGroup
	for range 3 {
		downloads.Go(func() {
			RunCommand(WithDialContext(t.Context(), clusterDialContext), []string{"sync", "genomes/concurrent", "./output"}, nil, t.Output(), t.Output())
		})
	}
	downloads.Wait()
	files := readTree(t, "output")
	require.True(t, len(files) == 1 && files["large"] == contents)
}

func checkOpenFileIsSkipped(t *testing.T) {
	writeTestFile(t, "input/reads", "first cycle", time.Now().Add(-time.Hour))
	writer, err := os.OpenFile("input/reads", os.O_WRONLY, 0)
	require.NoError(t, err)
	for _, command := range []string{"sync input genomes/open", "put -r input genomes/open"} {
		_, stderr := runWithInput(t, exitFailure, "", strings.Fields(command)...)
		require.Contains(t, stderr, "input/reads: a process has the file open for writing")
		runWithInput(t, exitNotFound, "", "stat", "genomes/open/reads")
	}
	require.NoError(t, writer.Close())
	runSuccessfully(t, "sync", "input", "genomes/open")
}

func checkModes(t *testing.T) {
	for name, mode := range map[string]os.FileMode{"private": 0o600, "read-only": 0o400} {
		writeTestFile(t, "input/"+name, "ACGT", time.Now())
		require.NoError(t, os.Chmod("input/"+name, mode))
		for _, command := range []string{"sync input genomes/synced", "put -r input genomes/put", "sync genomes/synced ./1", "get -r genomes/put 2"} {
			runSuccessfully(t, strings.Fields(command)...)
		}
		runSuccessfully(t, "get", "genomes/synced/"+name, ".")
		for _, directory := range []string{"1/", "2/", ""} {
			info, err := os.Stat(directory + name)
			require.NoError(t, err)
			require.Equal(t, mode, info.Mode(), directory+name)
		}
	}
}

func checkSwappedDownloads(t *testing.T) {
	writeTestFile(t, "input/1", "AAAA", time.Unix(1, 0))
	writeTestFile(t, "input/2", "CCCC", time.Unix(1, 0))
	runSuccessfully(t, "sync", "input", "genomes/swapped")
	runSuccessfully(t, "sync", "genomes/swapped", "./output")
	for _, names := range [][2]string{{"1", "3"}, {"2", "1"}, {"3", "2"}} {
		require.NoError(t, os.Rename("output/"+names[0], "output/"+names[1]))
	}
	require.Contains(t, runSuccessfully(t, "sync", "genomes/swapped", "./output"), "2 copied")
	require.Equal(t, readTree(t, "input"), readTree(t, "output"))
}
