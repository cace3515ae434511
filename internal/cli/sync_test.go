package cli

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

func writeTestFile(t *testing.T, path, contents string, modifiedAt time.Time) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
}

func testSync(t *testing.T) {
	defer func(size int64) { resumeSize = size }(resumeSize)
	resumeSize = 100_000
	modifiedAt := time.Unix(1_700_000_000, 123_456_789)
	files := map[string]string{"empty": "", "a/é 1": "ACGT", "a/large": strings.Repeat("0123456", 50_000)}
	for name, contents := range files {
		writeTestFile(t, filepath.Join("input", name), contents, modifiedAt)
	}
	runWithInput(t, exitSuccess, "ACGT", "put", "-", "genomes/sync/a/é 1")
	require.Contains(t, runSuccessfully(t, "sync", "--dry-run", "input", "genomes/sync"), "2 to copy, 1 unchanged\n")
	runWithInput(t, exitSuccess, "TTTT", "put", "-", "genomes/sync/a/é 1")
	require.Contains(t, runSuccessfully(t, "sync", "input", "genomes/sync"), "3 copied, 0 unchanged\n")
	require.Equal(t, "0 copied, 3 unchanged\n", runSuccessfully(t, "sync", "input", "genomes/sync"))

	require.Contains(t, runSuccessfully(t, "sync", "--dry-run", "genomes/sync", "output"), "3 to copy")
	require.NoDirExists(t, "output")
	runSuccessfully(t, "sync", "genomes/sync", "output")
	require.Equal(t, files, readTree(t, "output"))
	info, err := os.Stat("output/a/large")
	require.NoError(t, err)
	require.True(t, isSameTime(info.ModTime(), modifiedAt), "the time is %s", info.ModTime())

	writeTestFile(t, "input/a/é 1", "GGGG", modifiedAt.Add(time.Millisecond))
	require.Equal(t, "upload genomes/sync/a/é 1\n1 copied, 2 unchanged\n", runSuccessfully(t, "sync", "input", "genomes/sync"))
	require.Equal(t, "download genomes/sync/a/é 1\n1 copied, 2 unchanged\n", runSuccessfully(t, "sync", "genomes/sync", "output"))
	runWithInput(t, exitUsage, "", "sync", "input", "output")
	runWithInput(t, exitNotFound, "", "sync", "genomes/misspelt", "output")

	client, err := coset.Open(t.Context(), os.Getenv(configVariable), coset.Options{DialContext: clusterDialContext})
	require.NoError(t, err)
	defer client.Close()
	checkResumedDownload(t, client, files["a/large"])
	checkResumedUpload(t, client, files["a/large"], modifiedAt)
}

// checkResumedDownload marks the bytes of an interrupted download, which shows which of them the next one keeps.
func checkResumedDownload(t *testing.T, client *coset.Client, contents string) {
	info, err := client.Stat(t.Context(), "genomes", "sync/a/large")
	require.NoError(t, err)
	root, err := os.OpenRoot("output")
	require.NoError(t, err)
	defer root.Close()
	for version, expected := range map[coset.VersionID]string{info.Version: strings.Repeat("x", 100_000) + contents[100_000:], {1}: contents} {
		require.NoError(t, os.Remove("output/a/large"))
		partial, err := findPartialFile(root, "a/large", version)
		require.NoError(t, err)
		partial.newFile, err = openReplacement(root, "a/large", partial.getName(), os.O_CREATE)
		require.NoError(t, err)
		for _, length := range []int{100_000, 5000} {
			_, err = partial.Write(bytes.Repeat([]byte("x"), length))
			require.NoError(t, err)
		}
		require.NoError(t, partial.file.Close())
		runSuccessfully(t, "sync", "genomes/sync", "output")
		require.Equal(t, map[string]string{"empty": "", "a/é 1": "GGGG", "a/large": expected}, readTree(t, "output"))
	}
}

func checkResumedUpload(t *testing.T, client *coset.Client, contents string, modifiedAt time.Time) {
	marked := strings.Repeat("x", 100_000)
	for uploadTime, expected := range map[time.Time]string{modifiedAt: contents[:100_000] + marked + contents[200_000:], time.Unix(1, 0): contents} {
		runSuccessfully(t, "rm", "genomes/sync/a/large")
		timeText := formatModificationTime(uploadTime)
		upload, err := client.CreateUpload(t.Context(), "genomes", "sync/a/large", coset.Metadata{modificationTimeName: timeText})
		require.NoError(t, err)
		source := coset.Metadata{sourceName: "size=350000 time=" + timeText + " part_size=100000"}
		_, err = client.PutPart(t.Context(), upload, 2, strings.NewReader(marked), coset.PartOptions{Metadata: source})
		require.NoError(t, err)
		runSuccessfully(t, "sync", "input", "genomes/sync")
		require.True(t, expected == runSuccessfully(t, "get", "genomes/sync/a/large", "-"))
		page, err := client.ListUploads(t.Context(), "genomes", coset.ListUploadsOptions{Prefix: "sync/"})
		require.NoError(t, err)
		require.Empty(t, page.Uploads)
	}
}

func testCheckMD5(t *testing.T) {
	for _, name := range []string{"a b.fastq", "lane/2.fastq", "md5.txt"} {
		runWithInput(t, exitSuccess, name, "put", "-", "genomes/checked/"+name)
	}
	first, second := fmt.Sprintf("%x  ./a b.fastq\r\n", md5.Sum([]byte("a b.fastq"))), fmt.Sprintf("MD5 (lane\\2.fastq) = %X\r\n", md5.Sum([]byte("lane/2.fastq")))
	for _, c := range []struct {
		list     string
		exitCode int
		expected string
	}{
		{"\ufeff" + first + "\r\n" + second, exitSuccess, "2 of 2 listed files match"},
		{first, exitFailure, "UNLISTED lane/2.fastq"},
		{first + first[:32] + " *lane/2.fastq", exitFailure, "MISMATCH lane/2.fastq"},
		{first + second + first[:32] + "\tabsent", exitFailure, "MISSING  absent"},
		{first + second[1:], exitUsage, "line 2"},
		{"\n", exitUsage, "lists no file"},
	} {
		require.NoError(t, os.WriteFile("md5.txt", []byte(c.list), 0o600))
		stdout, stderr := runWithInput(t, c.exitCode, "", "check-md5", "md5.txt", "genomes/checked")
		require.Contains(t, stdout+stderr, c.expected)
	}
}
