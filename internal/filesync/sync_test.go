package filesync

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
	"github.com/tinmoor/coset/internal/objectpath"
)

func TestSync(t *testing.T) {
	runSyncCases(t, testSync, testSyncComparesContents, testSyncFlags, testSyncRefusesPurgedKey, testResumedUpload, testChecksumNeedsNoDownload)
}

func testSync(t *testing.T) {
	modifiedAt := time.Unix(1_700_000_000, 123_456_789)
	files := map[string]string{"empty": "", "a/é 1": "ACGT", "a/large": strings.Repeat("0123456", 50_000)}
	for name, contents := range files {
		clitest.WriteFile(t, filepath.Join("input", name), contents, modifiedAt)
	}
	clitest.RunWithInput(t, base.ExitSuccess, "ACGT", "put", "-", "genomes/sync/a/é 1")
	require.Contains(t, clitest.RunSuccessfully(t, "sync", "--dry-run", "input", "genomes/sync"), "2 to copy, 1 unchanged\n")
	clitest.RunWithInput(t, base.ExitSuccess, "TTTT", "put", "-", "genomes/sync/a/é 1")
	require.Contains(t, clitest.RunSuccessfully(t, "sync", "input", "genomes/sync"), "3 copied, 0 unchanged\n")
	require.Equal(t, "0 copied, 3 unchanged\n", clitest.RunSuccessfully(t, "sync", "input", "genomes/sync"))

	require.Contains(t, clitest.RunSuccessfully(t, "sync", "--dry-run", "genomes/sync", "output"), "3 to copy")
	require.NoDirExists(t, "output")
	clitest.RunSuccessfully(t, "sync", "genomes/sync", "output")
	require.Equal(t, files, clitest.ReadTree(t, "output"))
	info, err := os.Stat("output/a/large")
	require.NoError(t, err)
	require.True(t, metadata.IsSameTime(info.ModTime(), modifiedAt), "the time is %s", info.ModTime())

	clitest.WriteFile(t, "input/a/é 1", "GGGG", modifiedAt.Add(time.Millisecond))
	require.Equal(t, "upload genomes/sync/a/é 1\n1 copied, 2 unchanged\n", clitest.RunSuccessfully(t, "sync", "input", "genomes/sync"))
	require.Equal(t, "download genomes/sync/a/é 1\n1 copied, 2 unchanged\n", clitest.RunSuccessfully(t, "sync", "genomes/sync", "output"))
	clitest.RunWithInput(t, base.ExitUsage, "", "sync", "input", "output")
	clitest.RunWithInput(t, base.ExitNotFound, "", "sync", "genomes/misspelt", "output")
}

func testSyncComparesContents(t *testing.T) {
	modifiedAt := time.Unix(1_700_000_000, 0)
	clitest.RunSuccessfully(t, "bucket", "create", "--write-once", "once")
	for _, size := range []int{4, 250_000} {
		directory := fmt.Sprint("./", size)
		clitest.WriteFile(t, directory+"/1/sample", strings.Repeat("A", size), modifiedAt)
		clitest.WriteFile(t, directory+"/2/sample", strings.Repeat("C", size), modifiedAt)
		source := fmt.Sprint("genomes/swapped/", size)
		for _, path := range []string{source, fmt.Sprint("once/", size)} {
			clitest.RunSuccessfully(t, "sync", directory, path)
		}
		require.NoError(t, os.Chmod(directory+"/1/sample", 0o400))
		require.Equal(t, "0 copied, 2 unchanged\n", clitest.RunSuccessfully(t, "sync", directory, source))

		// The renaming of a directory leaves even the change times of its files as they are.
		for _, names := range [][2]string{{"/1", "/3"}, {"/2", "/1"}, {"/3", "/2"}} {
			require.NoError(t, os.Rename(directory+names[0], directory+names[1]))
		}
		_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", "sync", directory, fmt.Sprint("once/", size))
		require.Contains(t, stderr, "2 of 2 files failed")
		require.Contains(t, clitest.RunSuccessfully(t, "sync", directory, source), "2 copied")
		clitest.RunSuccessfully(t, "sync", source, "./output")
		require.Equal(t, clitest.ReadTree(t, directory), clitest.ReadTree(t, "output"))

		clitest.WriteFile(t, "output/1/sample", strings.Repeat("N", size), modifiedAt)
		require.NoError(t, os.Chtimes("output/2/sample", time.Now(), time.Now()))
		require.Equal(t, "download "+source+"/1/sample\n1 copied, 1 unchanged\n", clitest.RunSuccessfully(t, "sync", "--checksum", source, "./output"))
		require.NoError(t, os.RemoveAll("output"))
	}
}

func testChecksumNeedsNoDownload(t *testing.T) {
	const size = 1_000_000
	defer func(previous int64) { localfs.ResumeSize = previous }(localfs.ResumeSize)
	clitest.WriteFile(t, "input/sample", strings.Repeat("A", size), time.Now())
	for _, localfs.ResumeSize = range []int64{size, size / 4} {
		key, client := fmt.Sprint("sealed/", localfs.ResumeSize), clitest.OpenClient(t)
		clitest.RunSuccessfully(t, "sync", "input", "genomes/"+key)
		file, err := os.Open("input/sample")
		require.NoError(t, err)
		defer file.Close()
		s := &Syncer{Client: client, ComparesChecksums: true}
		upload := &fileUpload{file: localfs.NewInputFile(file), target: objectpath.Path{Bucket: "genomes", Key: key + "/sample"}}
		action, err := s.compareStoredObject(t.Context(), upload, coset.BucketInfo{Name: "genomes"})
		require.NoError(t, err)
		require.Equal(t, actionUnchanged, action)
		require.Less(t, client.GetStatistics().FetchedBytes, int64(size/2))

		var output strings.Builder
		s = &Syncer{Client: clitest.OpenClient(t), ComparesChecksums: true, Output: &output, ErrorOutput: &output}
		require.NoError(t, s.DownloadTree(t.Context(), objectpath.Path{Bucket: "genomes", Key: key}, "input"))
		require.Empty(t, output.String())
		require.Less(t, s.Client.GetStatistics().FetchedBytes, int64(size/2))
	}
}

func testSyncFlags(t *testing.T) {
	old := time.Now().Add(-48 * time.Hour)
	for name, modifiedAt := range map[string]time.Time{"old": old, "new": time.Now(), "a/x.tmp": old, "Logs/a": old, "a/Logs/b": old, ".coset-notes": old} {
		clitest.WriteFile(t, "input/"+name, "1", modifiedAt)
	}
	require.NoError(t, os.Symlink("absent", "input/Logs/broken"))
	require.Contains(t, clitest.RunSuccessfully(t, "sync", "--exclude", "*.tmp", "--exclude", "/Logs/", "--min-age", "1d", "input", "genomes/flags"),
		"3 copied, 0 unchanged, 1 skipped\n")
	require.Equal(t, "0 copied, 0 unchanged, 2 skipped\n", clitest.RunSuccessfully(t, "sync", "--exclude", "Logs/**", "--min-age", "3d", "genomes/flags", "output"))
	clitest.RunSuccessfully(t, "sync", "genomes/flags", "./output")
	require.Equal(t, map[string]string{"old": "1", "a/Logs/b": "1", ".coset-notes": "1"}, clitest.ReadTree(t, "output"))

	clitest.WriteFile(t, "output/old", "newer", old.Add(time.Hour))
	clitest.WriteFile(t, "output/a/Logs/b", "older", old.Add(-time.Hour))
	require.Equal(t, "upload genomes/flags/old\n1 to copy, 1 unchanged, 1 skipped\n",
		clitest.RunSuccessfully(t, "sync", "--update", "--dry-run", "./output", "genomes/flags"))
	clitest.RunSuccessfully(t, "sync", "--update", "genomes/flags", "./output")
	require.Equal(t, map[string]string{"old": "newer", "a/Logs/b": "1", ".coset-notes": "1"}, clitest.ReadTree(t, "output"))
}

func testSyncRefusesPurgedKey(t *testing.T) {
	clitest.WriteFile(t, "input/p17", "ACGT", time.Now())
	clitest.WriteFile(t, "input/p18", "ACGT", time.Now())
	clitest.RunSuccessfully(t, "sync", "input", "genomes/purged")
	clitest.RunSuccessfully(t, "rm", "--purge", "genomes/purged/p17")
	clitest.RunSuccessfully(t, "rm", "genomes/purged/p18")
	stdout, stderr := clitest.RunWithInput(t, base.ExitFailure, "", "sync", "input", "genomes/purged")
	require.Equal(t, "upload genomes/purged/p18\n", stdout)
	require.Contains(t, stderr, "genomes/purged/p17: the key was purged at")
	clitest.RunWithInput(t, base.ExitNotFound, "", "stat", "genomes/purged/p17")

	clitest.RunSuccessfully(t, "put", "input/p17", "genomes/purged/")
	clitest.RunSuccessfully(t, "rm", "genomes/purged/p17")
	require.Contains(t, clitest.RunSuccessfully(t, "sync", "input", "genomes/purged"), "1 copied")
}

func TestFiltersHaveTheMeaningOfRclone(t *testing.T) {
	paths := []string{"a.jpg", "ba.jpg", "a.png", "d/a.jpg", "d/e/a.txt", "x/d/1", "*", "é+(1)"}
	for pattern, expected := range map[string]string{
		"a.jpg": "a.jpg d/a.jpg", "/a.jpg": "a.jpg", "*.{jpg,png}": "a.jpg ba.jpg a.png d/a.jpg", "d/*": "d/a.jpg x/d/1",
		"/d/**": "d/a.jpg d/e/a.txt", "d/": "d/a.jpg d/e/a.txt x/d/1", "d": "", "?a.*": "ba.jpg", `\*`: "*", "[^a-z]": "x/d/1 *",
		"{{.*\\.(txt|png)}}": "a.png d/e/a.txt", "é+(1)": "é+(1)", "[[:digit:]]": "x/d/1",
	} {
		var patterns excludePatterns
		require.NoError(t, patterns.Set(pattern))
		matches := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !patterns.matchesFile(path) })
		require.Equal(t, expected, strings.Join(matches, " "), pattern)
	}
	for _, pattern := range []string{"", "[a", "{a,b", "a}", "***", `a\`, "[!a]"} {
		require.Error(t, new(excludePatterns).Set(pattern), pattern)
	}
}

func testResumedUpload(t *testing.T) {
	client, contents := clitest.OpenClient(t), strings.Repeat("0123456", 50_000)
	clitest.WriteFile(t, "input/large", contents, time.Now())
	upload, err := client.CreateUpload(t.Context(), "genomes", "resumed/large", uploadMarker)
	require.NoError(t, err)
	var parts []coset.PartInfo
	for index, data := range []string{contents[:100_000], strings.Repeat("x", 100_000)} {
		digest := sha256.Sum256([]byte(data))
		options := coset.PartOptions{Metadata: coset.Metadata{metadata.SHA256Name: base64.StdEncoding.EncodeToString(digest[:])}}
		part, err := client.PutPart(t.Context(), upload, index+1, strings.NewReader(data), options)
		require.NoError(t, err)
		parts = append(parts, part)
	}
	clitest.RunSuccessfully(t, "sync", "input", "genomes/resumed")
	require.True(t, contents == clitest.RunSuccessfully(t, "get", "genomes/resumed/large", "-"))
	object, err := client.OpenObject(t.Context(), "genomes", "resumed/large")
	require.NoError(t, err)
	defer object.Close()
	require.Equal(t, parts[0].ID, object.ListParts()[0].ID, "the matching part was sent again")
}

// runSyncCases is RunCases with parts of 100,000 bytes.
func runSyncCases(t *testing.T, cases ...func(*testing.T)) {
	setSize := func(t *testing.T) {
		previousSize := localfs.ResumeSize
		t.Cleanup(func() { localfs.ResumeSize = previousSize })
		localfs.ResumeSize = 100_000
	}
	clitest.RunCases(t, append([]func(*testing.T){setSize}, cases...)...)
}
