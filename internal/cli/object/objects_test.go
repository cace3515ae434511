package object

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/localfs"
)

func TestObjectCommands(t *testing.T) {
	// The downloads of these cases then write checkpoints.
	lowerResumeSize := func(t *testing.T) {
		previousSize := localfs.ResumeSize
		t.Cleanup(func() { localfs.ResumeSize = previousSize })
		localfs.ResumeSize = 100_000
	}
	clitest.RunCases(t, lowerResumeSize, testFileCommands, testTreeCommands, testUnsafeKeys, testInterruptedPut, testCheckMD5, testCheckMD5Names)
}

func TestBadObjectInput(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		testBadObjectInput(t, cluster.NewLab(clustertest.LabOptions{Name: "reader", Grants: "genomes:read"}).ConfigPath)
	})
}

func TestUnavailableClusterChangesNoLocalFile(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		clitest.RunWithInput(t, base.ExitSuccess, "data", "put", "-", "genomes/lost")
		require.NoError(t, os.WriteFile("kept", []byte("old"), 0o600))
		for _, targets := range [][]string{{"g00", "g01"}, {"all"}} {
			cluster.Stop(targets...)
			clitest.RunWithInput(t, base.ExitRefused, "", "get", "--timeout", "1s", "genomes/lost", "absent")
			clitest.RunWithInput(t, base.ExitRefused, "", "get", "--timeout", "1s", "genomes/lost", "kept")
			clitest.RunWithInput(t, base.ExitRefused, "", "put", "--timeout", "1s", "kept", "genomes/lost")
			require.Equal(t, map[string]string{"kept": "old"}, clitest.ReadTree(t, "."))
		}
	})
}

func testFileCommands(t *testing.T) {
	content := strings.Repeat("0123456789", 50_000)
	require.NoError(t, os.WriteFile("é 1.bam", []byte(content), 0o600))
	clitest.RunSuccessfully(t, "bucket", "create", "files")
	clitest.RunSuccessfully(t, "put", "--metadata", "sample=NA12878", "é 1.bam", "files/run/")
	clitest.RunWithInput(t, base.ExitSuccess, content, "put", "-", "files/line\nbreak")
	clitest.RunWithInput(t, base.ExitFailure, "", "put", "--no-overwrite", "-", "files/line\nbreak")
	require.Equal(t, content, clitest.RunSuccessfully(t, "get", "files/line\nbreak", "-"))
	for byteRange, expected := range map[string]string{"3-5": "345", "499998-": "89", "499999-9223372036854775807": "9", "0-9223372036854775807": content} {
		require.Equal(t, expected, clitest.RunSuccessfully(t, "get", "--range", byteRange, "files/run/é 1.bam", "-"))
	}
	require.NoError(t, os.Mkdir("output", 0o700))
	clitest.RunSuccessfully(t, "get", "files/run/é 1.bam", "output")
	clitest.RunSuccessfully(t, "get", "files/run/é 1.bam", "output/copy")
	require.Equal(t, map[string]string{"é 1.bam": content, "copy": content}, clitest.ReadTree(t, "output"))

	require.Regexp(t, `^\S+ +500000 "line\\nbreak"\n\S+ +500000 run/é 1.bam\n$`, clitest.RunSuccessfully(t, "ls", "files"))
	require.Contains(t, clitest.RunSuccessfully(t, "ls"), " 1000000 files\n")
	require.Equal(t, "[]\n", clitest.RunSuccessfully(t, "ls", "--json", "files/absent"))
	var listed []objectDocument
	var described objectDocument
	require.NoError(t, json.Unmarshal([]byte(clitest.RunSuccessfully(t, "ls", "--json", "files/")), &listed))
	require.NoError(t, json.Unmarshal([]byte(clitest.RunSuccessfully(t, "stat", "--json", "files/run/é 1.bam")), &described))
	require.Equal(t, listed[1].Version, described.Version)
	require.Contains(t, clitest.RunSuccessfully(t, "stat", "files/run/é 1.bam"), "metadata: sample=NA12878\n")
	clitest.RunSuccessfully(t, "put", "--if-match", described.Version, "-", "files/run/é 1.bam")
	clitest.RunWithInput(t, base.ExitFailure, "", "put", "--if-match", described.Version, "-", "files/run/é 1.bam")

	clitest.RunWithInput(t, base.ExitFailure, "", "bucket", "delete", "files")
	clitest.RunSuccessfully(t, "rm", "files/line\nbreak")
	clitest.RunSuccessfully(t, "rm", "-r", "--force", "files")
	clitest.RunSuccessfully(t, "bucket", "delete", "files")
}

func testTreeCommands(t *testing.T) {
	files := map[string]string{"empty": "", "a/b/large": strings.Repeat("ACGT", 300_000), "a/with space": "1", "ab": "2"}
	for name, content := range files {
		path := filepath.Join("input", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	clitest.RunSuccessfully(t, "put", "-r", "input/", "genomes/tree")
	clitest.RunSuccessfully(t, "put", "input/ab", "genomes/tree2")
	clitest.RunSuccessfully(t, "put", "-", "genomes/tree/marker/")
	clitest.RunSuccessfully(t, "get", "-r", "genomes/tree", "new/output")
	require.Equal(t, files, clitest.ReadTree(t, "new/output"))
	require.DirExists(t, "new/output/marker")
	clitest.RunSuccessfully(t, "rm", "-r", "genomes/tree/a")
	require.Regexp(t, `^.* tree/ab\n.* tree/empty\n.* tree/marker/\n.* tree2\n$`, clitest.RunSuccessfully(t, "ls", "genomes/tree"))
}

func testInterruptedPut(t *testing.T) {
	input, producer := io.Pipe()
	defer producer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = producer.Write([]byte("the start of a stream"))
		cancel()
	}()
	require.Equal(t, base.ExitFailure, clitest.RunCommand(base.WithDialContext(ctx, clitest.ClusterDialContext), []string{"put", "-", "genomes/interrupted"}, input, io.Discard, io.Discard))
	clitest.RunWithInput(t, base.ExitNotFound, "", "stat", "genomes/interrupted")
}

func testUnsafeKeys(t *testing.T) {
	for _, key := range []string{"../escaped", "a/../../escaped", "/escaped", "link/escaped", "..", "safe"} {
		clitest.RunWithInput(t, base.ExitSuccess, "data", "put", "-", "genomes/unsafe/"+key)
	}
	require.NoError(t, os.Mkdir("output", 0o700))
	require.NoError(t, os.Symlink("..", "output/link"))
	_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", "get", "-r", "genomes/unsafe", "output")
	require.Contains(t, stderr, "5 of 6 files failed")
	clitest.RunWithInput(t, base.ExitUsage, "", "get", "genomes/unsafe/..", "output")
	require.Equal(t, map[string]string{"output/safe": "data"}, clitest.ReadTree(t, "."))
}

func testBadObjectInput(t *testing.T, readerConfigPath string) {
	require.NoError(t, os.WriteFile("file", []byte("data"), 0o600))
	clitest.RunSuccessfully(t, "put", "file", "genomes/bad/key")
	listing := clitest.RunSuccessfully(t, "ls", "genomes")
	for exitCode, messages := range map[int]map[string]string{
		base.ExitUsage: {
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
		base.ExitNotFound: {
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
		base.ExitPermission: {
			"put --config READER file genomes/key": "grant",
			"rm --config READER genomes/bad/key":   "grant",
			"bucket create --config READER other":  "grant",
		},
	} {
		for line, message := range messages {
			stdout, stderr := clitest.RunWithInput(t, exitCode, "", strings.Fields(strings.Replace(line, "READER", readerConfigPath, 1))...)
			require.Contains(t, stderr, message, line)
			require.Empty(t, stdout, line)
		}
	}
	require.Equal(t, listing, clitest.RunSuccessfully(t, "ls", "genomes"))
	require.Equal(t, map[string]string{"file": "data"}, clitest.ReadTree(t, "."))
}
