package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
)

// runWithInput runs a command, requires exitCode and returns standard output and standard error.
func runWithInput(t *testing.T, exitCode int, input string, arguments ...string) (string, string) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	actual := RunCommand(WithDialContext(t.Context(), clusterDialContext), arguments, struct{ *bytes.Buffer }{bytes.NewBufferString(input)}, &stdout, &stderr)
	require.Equal(t, exitCode, actual, "coset %.200q: %s", arguments, &stderr)
	return stdout.String(), stderr.String()
}

func runSuccessfully(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, stderr := runWithInput(t, exitSuccess, "", arguments...)
	require.Empty(t, stderr)
	return stdout
}

// readTree returns the contents of the regular files below directory, by relative path.
func readTree(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(directory, path))
		files[path] = string(data)
		return err
	}))
	return files
}

// clusterDialContext reaches the cluster that configVariable names.
var clusterDialContext DialContext

// runCases runs each of cases in an empty working directory, on one cluster.
func runCases(t *testing.T, cases ...func(*testing.T)) {
	runOnVirtualCluster(t, func(t *testing.T, _ *clustertest.Cluster) {
		defer func(size int64) { resumeSize = size }(resumeSize)
		resumeSize = 100_000
		for _, runCase := range cases {
			t.Chdir(t.TempDir())
			runCase(t)
		}
	})
}

func TestObjectCommands(t *testing.T) {
	runCases(t, testFileCommands, testTreeCommands, testUnsafeKeys, testInterruptedPut, testBenchCommand, testCheckMD5, testCheckMD5Names)
}

func TestBadObjectInput(t *testing.T) {
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		testBadObjectInput(t, cluster.NewLab(clustertest.LabOptions{Name: "reader", Grants: "genomes:read"}).ConfigPath)
	})
}

func TestUnavailableClusterChangesNoLocalFile(t *testing.T) {
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		runWithInput(t, exitSuccess, "data", "put", "-", "genomes/lost")
		require.NoError(t, os.WriteFile("kept", []byte("old"), 0o600))
		for _, targets := range [][]string{{"g00", "g01"}, {"all"}} {
			cluster.Stop(targets...)
			runWithInput(t, exitRefused, "", "get", "--timeout", "1s", "genomes/lost", "absent")
			runWithInput(t, exitRefused, "", "get", "--timeout", "1s", "genomes/lost", "kept")
			runWithInput(t, exitRefused, "", "put", "--timeout", "1s", "kept", "genomes/lost")
			require.Equal(t, map[string]string{"kept": "old"}, readTree(t, "."))
		}
	})
}

func testFileCommands(t *testing.T) {
	content := strings.Repeat("0123456789", 50_000)
	require.NoError(t, os.WriteFile("é 1.bam", []byte(content), 0o600))
	runSuccessfully(t, "bucket", "create", "files")
	runSuccessfully(t, "put", "--metadata", "sample=NA12878", "é 1.bam", "files/run/")
	runWithInput(t, exitSuccess, content, "put", "-", "files/line\nbreak")
	runWithInput(t, exitFailure, "", "put", "--no-overwrite", "-", "files/line\nbreak")
	require.Equal(t, content, runSuccessfully(t, "get", "files/line\nbreak", "-"))
	for byteRange, expected := range map[string]string{"3-5": "345", "499998-": "89", "499999-9223372036854775807": "9", "0-9223372036854775807": content} {
		require.Equal(t, expected, runSuccessfully(t, "get", "--range", byteRange, "files/run/é 1.bam", "-"))
	}
	require.NoError(t, os.Mkdir("output", 0o700))
	runSuccessfully(t, "get", "files/run/é 1.bam", "output")
	runSuccessfully(t, "get", "files/run/é 1.bam", "output/copy")
	require.Equal(t, map[string]string{"é 1.bam": content, "copy": content}, readTree(t, "output"))

	require.Regexp(t, `^\S+ +500000 "line\\nbreak"\n\S+ +500000 run/é 1.bam\n$`, runSuccessfully(t, "ls", "files"))
	require.Contains(t, runSuccessfully(t, "ls"), " 1000000 files\n")
	require.Equal(t, "[]\n", runSuccessfully(t, "ls", "--json", "files/absent"))
	var listed []objectDocument
	var described objectDocument
	require.NoError(t, json.Unmarshal([]byte(runSuccessfully(t, "ls", "--json", "files/")), &listed))
	require.NoError(t, json.Unmarshal([]byte(runSuccessfully(t, "stat", "--json", "files/run/é 1.bam")), &described))
	require.Equal(t, listed[1].Version, described.Version)
	require.Contains(t, runSuccessfully(t, "stat", "files/run/é 1.bam"), "metadata: sample=NA12878\n")
	runSuccessfully(t, "put", "--if-match", described.Version, "-", "files/run/é 1.bam")
	runWithInput(t, exitFailure, "", "put", "--if-match", described.Version, "-", "files/run/é 1.bam")

	runWithInput(t, exitFailure, "", "bucket", "delete", "files")
	runSuccessfully(t, "rm", "files/line\nbreak")
	runSuccessfully(t, "rm", "-r", "--force", "files")
	runSuccessfully(t, "bucket", "delete", "files")
}

func testTreeCommands(t *testing.T) {
	files := map[string]string{"empty": "", "a/b/large": strings.Repeat("ACGT", 300_000), "a/with space": "1", "ab": "2"}
	for name, content := range files {
		path := filepath.Join("input", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	runSuccessfully(t, "put", "-r", "input/", "genomes/tree")
	runSuccessfully(t, "put", "input/ab", "genomes/tree2")
	runSuccessfully(t, "put", "-", "genomes/tree/marker/")
	runSuccessfully(t, "get", "-r", "genomes/tree", "new/output")
	require.Equal(t, files, readTree(t, "new/output"))
	require.DirExists(t, "new/output/marker")
	runSuccessfully(t, "rm", "-r", "genomes/tree/a")
	require.Regexp(t, `^.* tree/ab\n.* tree/empty\n.* tree/marker/\n.* tree2\n$`, runSuccessfully(t, "ls", "genomes/tree"))
}

func testInterruptedPut(t *testing.T) {
	input, producer := io.Pipe()
	defer producer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = producer.Write([]byte("the start of a stream"))
		cancel()
	}()
	require.Equal(t, exitFailure, RunCommand(WithDialContext(ctx, clusterDialContext), []string{"put", "-", "genomes/interrupted"}, input, io.Discard, io.Discard))
	runWithInput(t, exitNotFound, "", "stat", "genomes/interrupted")
}

func testUnsafeKeys(t *testing.T) {
	for _, key := range []string{"../escaped", "a/../../escaped", "/escaped", "link/escaped", "..", "safe"} {
		runWithInput(t, exitSuccess, "data", "put", "-", "genomes/unsafe/"+key)
	}
	require.NoError(t, os.Mkdir("output", 0o700))
	require.NoError(t, os.Symlink("..", "output/link"))
	_, stderr := runWithInput(t, exitFailure, "", "get", "-r", "genomes/unsafe", "output")
	require.Contains(t, stderr, "5 of 6 files failed")
	runWithInput(t, exitUsage, "", "get", "genomes/unsafe/..", "output")
	require.Equal(t, map[string]string{"output/safe": "data"}, readTree(t, "."))
}

func testBadObjectInput(t *testing.T, readerConfigPath string) {
	require.NoError(t, os.WriteFile("file", []byte("data"), 0o600))
	runSuccessfully(t, "put", "file", "genomes/bad/key")
	listing := runSuccessfully(t, "ls", "genomes")
	for exitCode, messages := range map[int]map[string]string{
		exitUsage: {
			"put file":             "accepts 2 arg",
			"put . genomes/key":    "pass -r",
			"put - genomes":        "names no key",
			"put file Genomes/key": "invalid bucket name",
			"put file genomes/" + strings.Repeat("k", 1025): "key length is 1025",
			"put --if-match 12 file genomes/key":            "hexadecimal",
			"put --config file file genomes/key":            "configuration file",
			"get --range 5-4 genomes/bad/key out":           "FIRST-LAST",
			"get --range -4 genomes/bad/key out":            "FIRST-LAST",
			"get --range 4-9 genomes/bad/key out":           "size is 4 bytes",
			"get --range 5-9 genomes/bad/key out":           "size is 4 bytes",
			"get --zone 5 genomes/bad/key out":              "zones 0 to 4",
			"get -r genomes/bad -":                          "not a valid destination",
			"rm genomes":                                    "names no key",
			"bucket create x":                               "invalid bucket name",
		},
		exitNotFound: {
			"put absent genomes/key":         "absent",
			"put file absent/key":            "does not exist",
			"put -r . absent/key":            "does not exist",
			"get genomes/absent out":         "does not exist",
			"get -r genomes/absent/ out":     "no key",
			"get -r genomes/absent out":      "does not exist",
			"get genomes/bad/key absent/out": "absent",
			"ls absent":                      "does not exist",
			"stat genomes/absent":            "does not exist",
			"rm genomes/absent":              "does not exist",
			"rm -r genomes/ba":               "no key",
			"bucket delete absent":           "does not exist",
		},
		exitPermission: {
			"put --config READER file genomes/key": "grant",
			"rm --config READER genomes/bad/key":   "grant",
			"bucket create --config READER other":  "grant",
		},
	} {
		for line, message := range messages {
			stdout, stderr := runWithInput(t, exitCode, "", strings.Fields(strings.Replace(line, "READER", readerConfigPath, 1))...)
			require.Contains(t, stderr, message, line)
			require.Empty(t, stdout, line)
		}
	}
	require.Equal(t, listing, runSuccessfully(t, "ls", "genomes"))
	require.Equal(t, map[string]string{"file": "data"}, readTree(t, "."))
}
