package cli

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
)

func writeTestFile(t *testing.T, path, contents string, modifiedAt time.Time) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
}

func TestSync(t *testing.T) {
	runCases(t, testSync, testSyncComparesContents, testSyncFlags, testSyncRefusesPurgedKey, testResumedUpload, testChecksumNeedsNoDownload)
}

func testSync(t *testing.T) {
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
}

func testSyncComparesContents(t *testing.T) {
	modifiedAt := time.Unix(1_700_000_000, 0)
	runSuccessfully(t, "bucket", "create", "--write-once", "once")
	for _, size := range []int{4, 250_000} {
		directory := fmt.Sprint("./", size)
		writeTestFile(t, directory+"/1/sample", strings.Repeat("A", size), modifiedAt)
		writeTestFile(t, directory+"/2/sample", strings.Repeat("C", size), modifiedAt)
		source := fmt.Sprint("genomes/swapped/", size)
		for _, path := range []string{source, fmt.Sprint("once/", size)} {
			runSuccessfully(t, "sync", directory, path)
		}
		require.NoError(t, os.Chmod(directory+"/1/sample", 0o400))
		require.Equal(t, "0 copied, 2 unchanged\n", runSuccessfully(t, "sync", directory, source))

		// The renaming of a directory leaves even the change times of its files as they are.
		for _, names := range [][2]string{{"/1", "/3"}, {"/2", "/1"}, {"/3", "/2"}} {
			require.NoError(t, os.Rename(directory+names[0], directory+names[1]))
		}
		_, stderr := runWithInput(t, exitFailure, "", "sync", directory, fmt.Sprint("once/", size))
		require.Contains(t, stderr, "2 of 2 files failed")
		require.Contains(t, runSuccessfully(t, "sync", directory, source), "2 copied")
		runSuccessfully(t, "sync", source, "./output")
		require.Equal(t, readTree(t, directory), readTree(t, "output"))

		writeTestFile(t, "output/1/sample", strings.Repeat("N", size), modifiedAt)
		require.NoError(t, os.Chtimes("output/2/sample", time.Now(), time.Now()))
		require.Equal(t, "download "+source+"/1/sample\n1 copied, 1 unchanged\n", runSuccessfully(t, "sync", "--checksum", source, "./output"))
		require.NoError(t, os.RemoveAll("output"))
	}
}

func testChecksumNeedsNoDownload(t *testing.T) {
	const size = 1_000_000
	defer func(previous int64) { resumeSize = previous }(resumeSize)
	writeTestFile(t, "input/sample", strings.Repeat("A", size), time.Now())
	for _, resumeSize = range []int64{size, size / 4} {
		key, client := fmt.Sprint("sealed/", resumeSize), openTestClient(t)
		runSuccessfully(t, "sync", "input", "genomes/"+key)
		file, err := os.Open("input/sample")
		require.NoError(t, err)
		defer file.Close()
		s := &syncCommand{client: client, comparesChecksums: true}
		upload := &fileUpload{file: newInputFile(file), target: remotePath{"genomes", key + "/sample"}}
		action, err := s.compareStoredObject(t.Context(), upload, coset.BucketInfo{Name: "genomes"})
		require.NoError(t, err)
		require.Equal(t, actionUnchanged, action)
		require.Less(t, client.GetStatistics().FetchedBytes, int64(size/2))
	}
}

func testSyncFlags(t *testing.T) {
	old := time.Now().Add(-48 * time.Hour)
	for name, modifiedAt := range map[string]time.Time{"old": old, "new": time.Now(), "a/x.tmp": old, "Logs/a": old, "a/Logs/b": old, ".coset-notes": old} {
		writeTestFile(t, "input/"+name, "1", modifiedAt)
	}
	require.NoError(t, os.Symlink("absent", "input/Logs/broken"))
	require.Contains(t, runSuccessfully(t, "sync", "--exclude", "*.tmp", "--exclude", "/Logs/", "--min-age", "1d", "input", "genomes/flags"),
		"3 copied, 0 unchanged, 1 skipped\n")
	require.Equal(t, "0 copied, 0 unchanged, 2 skipped\n", runSuccessfully(t, "sync", "--exclude", "Logs/**", "--min-age", "3d", "genomes/flags", "output"))
	runSuccessfully(t, "sync", "genomes/flags", "./output")
	require.Equal(t, map[string]string{"old": "1", "a/Logs/b": "1", ".coset-notes": "1"}, readTree(t, "output"))

	writeTestFile(t, "output/old", "newer", old.Add(time.Hour))
	writeTestFile(t, "output/a/Logs/b", "older", old.Add(-time.Hour))
	require.Equal(t, "upload genomes/flags/old\n1 to copy, 1 unchanged, 1 skipped\n",
		runSuccessfully(t, "sync", "--update", "--dry-run", "./output", "genomes/flags"))
	runSuccessfully(t, "sync", "--update", "genomes/flags", "./output")
	require.Equal(t, map[string]string{"old": "newer", "a/Logs/b": "1", ".coset-notes": "1"}, readTree(t, "output"))
}

func testSyncRefusesPurgedKey(t *testing.T) {
	writeTestFile(t, "input/p17", "ACGT", time.Now())
	writeTestFile(t, "input/p18", "ACGT", time.Now())
	runSuccessfully(t, "sync", "input", "genomes/purged")
	runSuccessfully(t, "rm", "--purge", "genomes/purged/p17")
	runSuccessfully(t, "rm", "genomes/purged/p18")
	stdout, stderr := runWithInput(t, exitFailure, "", "sync", "input", "genomes/purged")
	require.Equal(t, "upload genomes/purged/p18\n", stdout)
	require.Contains(t, stderr, "genomes/purged/p17: the key was purged at")
	runWithInput(t, exitNotFound, "", "stat", "genomes/purged/p17")

	runSuccessfully(t, "put", "input/p17", "genomes/purged/")
	runSuccessfully(t, "rm", "genomes/purged/p17")
	require.Contains(t, runSuccessfully(t, "sync", "input", "genomes/purged"), "1 copied")
}

func TestModificationTimeForms(t *testing.T) {
	expected := time.Unix(1_700_000_001, 250_000_000)
	for _, text := range []string{"1700000001.25", "1700000001250", "1700000001250000", "1700000001250000000ns", "2023-11-14T23:13:21.25+01:00"} {
		parsed, isFound := parseModificationTime(coset.Metadata{modificationTimeName: text})
		require.True(t, isFound && parsed.Equal(expected), "%s gave %s", text, parsed)
	}
	for _, text := range []string{"", "yesterday"} {
		_, isFound := parseModificationTime(coset.Metadata{modificationTimeName: text})
		require.False(t, isFound, text)
	}
	require.Equal(t, "-4.750000000", formatModificationTime(time.Unix(-5, 250_000_000)))

	exact := time.Unix(1_700_000_001, 123_456_789)
	for milliseconds, isSame := range map[int64]bool{1120: true, 1130: true, 0: true, 2000: true, 1110: false, 1125: false, 4000: false} {
		rounded := time.UnixMilli(1_700_000_000_000 + milliseconds)
		require.True(t, isSameTime(exact, rounded) == isSame && isSameTime(rounded, exact) == isSame, "%d ms", milliseconds)
	}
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
	for text, expected := range map[string]time.Duration{"90": 90 * time.Second, "1h30m": 90 * time.Minute, "1.5d": 36 * time.Hour, "1M": 720 * time.Hour} {
		var age minAge
		require.NoError(t, age.Set(text))
		require.WithinDuration(t, time.Now().Add(-expected), time.Time(age.pastTime), time.Minute, text)
	}
}

func openTestClient(t *testing.T) *coset.Client {
	client, err := coset.Open(t.Context(), os.Getenv(configVariable), coset.Options{DialContext: clusterDialContext})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func testResumedUpload(t *testing.T) {
	client, contents := openTestClient(t), strings.Repeat("0123456", 50_000)
	writeTestFile(t, "input/large", contents, time.Now())
	upload, err := client.CreateUpload(t.Context(), "genomes", "resumed/large", uploadMarker)
	require.NoError(t, err)
	var parts []coset.PartInfo
	for index, data := range []string{contents[:100_000], strings.Repeat("x", 100_000)} {
		digest := sha256.Sum256([]byte(data))
		options := coset.PartOptions{Metadata: coset.Metadata{checksumName: base64.StdEncoding.EncodeToString(digest[:])}}
		part, err := client.PutPart(t.Context(), upload, index+1, strings.NewReader(data), options)
		require.NoError(t, err)
		parts = append(parts, part)
	}
	runSuccessfully(t, "sync", "input", "genomes/resumed")
	require.True(t, contents == runSuccessfully(t, "get", "genomes/resumed/large", "-"))
	object, err := client.OpenObject(t.Context(), "genomes", "resumed/large")
	require.NoError(t, err)
	defer object.Close()
	require.Equal(t, parts[0].ID, object.ListParts()[0].ID, "the matching part was sent again")
}
