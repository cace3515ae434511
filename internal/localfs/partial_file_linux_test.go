package localfs

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestGetTreeRemovesUnfinishedDownloadOfEmptyPrefix(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		for _, source := range []string{"genomes/p17", "genomes/p17/"} {
			clitest.WriteFile(t, newTemporaryName("copy/sample"), "genome", time.Now())
			clitest.RunWithInput(t, base.ExitNotFound, "", "get", "-r", source, "copy")
			require.Empty(t, clitest.ReadTree(t, "copy"))
		}
	})
}

// startPartialFile leaves what a download of version to output/a/large has after it wrote data. The caller closes it.
func startPartialFile(t *testing.T, version coset.VersionID, data string) *partialFile {
	output := &OutputDirectory{Path: "output"}
	require.NoError(t, output.Open())
	t.Cleanup(output.Close)
	target := Destination{root: output.root, name: "a/large"}
	partial := &partialFile{temporaryFile: temporaryFile{FileAttributes: FileAttributes{Version: version}, Destination: target}, digest: xxh3.New()}
	require.NoError(t, partial.open())
	_, err := partial.Write([]byte(data))
	require.NoError(t, err)
	return partial
}

func TestSyncContinuesOnlyIntactPartialFiles(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		defer func(size int64) { ResumeSize = size }(ResumeSize)
		ResumeSize = 100_000
		checkPartialFiles(t)
	})
}

func checkPartialFiles(t *testing.T) {
	contents, marked := strings.Repeat("0123456", 50_000), strings.Repeat("x", 100_000)
	clitest.PutText(t, contents, "genomes/partial/a/large")
	info, err := clitest.OpenClient(t).Stat(t.Context(), "genomes", "partial/a/large")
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
		clitest.RunWithInput(t, base.ExitSuccess, "", "sync", "genomes/partial", "./output")
		require.True(t, len(clitest.ReadTree(t, "output")) == 1 && clitest.ReadTree(t, "output")["a/large"] == c.expected, name)
		require.NoError(t, os.Remove("output/a/large"))
	}

	running := startPartialFile(t, info.Version, marked)
	clitest.RunSuccessfully(t, "sync", "genomes/partial", "./output")
	require.True(t, clitest.ReadTree(t, "output")["a/large"] == contents && clitest.ReadTree(t, "output")[running.temporaryName] == marked)
	require.NoError(t, running.file.Close())
	for _, command := range []string{"sync ./output genomes/copy", "put -r output genomes/copy"} {
		_, stderr := clitest.RunWithInput(t, base.ExitSuccess, "", strings.Fields(command)...)
		require.Contains(t, stderr, "is an unfinished download")
		require.NotContains(t, clitest.RunSuccessfully(t, "ls", "genomes/copy"), ".coset-")
	}
	clitest.RunSuccessfully(t, "rm", "--purge", "genomes/partial/a/large")
	clitest.RunWithInput(t, base.ExitNotFound, "", "sync", "genomes/partial", "./output")
	require.NoFileExists(t, "output/"+running.temporaryName)
}
