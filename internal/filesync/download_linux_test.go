package filesync

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func requireSymbolicLink(t *testing.T, path string) {
	_, err := os.Readlink(path)
	require.NoError(t, err)
}

func TestDownloadKeepsConcurrentLocalWrite(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.PutText(t, largeContents, "genomes/cohort/calls")
		older := time.Now().Add(-time.Hour)
		for _, command := range []string{"sync --update genomes/cohort ./output", "get -r genomes/cohort output", "get genomes/cohort/calls output"} {
			for _, hasFile := range []bool{true, false} {
				if clitest.WriteFile(t, "output/calls", "older", older); !hasFile {
					require.NoError(t, os.Remove("output/calls"))
				}
				output := runWithHook(t, base.ExitFailure, command, func() {
					time.Sleep(time.Second)
					clitest.WriteFile(t, "output/calls", "local edit", time.Now())
				})
				require.Contains(t, output, "changed during the download")
				require.Equal(t, map[string]string{"calls": "local edit"}, clitest.ReadTree(t, "output"))
			}
		}
		writer, err := os.OpenFile("output/calls", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		for _, command := range []string{"sync", "get -r"} {
			_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", strings.Fields(command+" genomes/cohort ./output")...)
			require.Contains(t, stderr, "open for writing")
			require.Equal(t, map[string]string{"calls": "local edit"}, clitest.ReadTree(t, "output"))
		}
	})
}

func TestSyncAcceptsOpenFileWithTheContentsOfItsKey(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.PutText(t, "ACGT", "genomes/cohort/calls")
		for contents, exitCode := range map[string]int{"ACGT": base.ExitSuccess, "TTTT": base.ExitFailure} {
			clitest.WriteFile(t, "output/calls", contents, time.Unix(1, 0))
			writer, err := os.OpenFile("output/calls", os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			clitest.RunWithInput(t, exitCode, "", "sync", "genomes/cohort", "./output")
			_, err = writer.WriteString("N")
			require.NoError(t, errors.Join(err, writer.Close()))
			require.Equal(t, map[string]string{"calls": contents + "N"}, clitest.ReadTree(t, "output"))
		}
	})
}

func TestDownloadReplacesEachHardLink(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.PutText(t, "A", "genomes/cohort/a")
		clitest.PutText(t, "B", "genomes/cohort/b")
		clitest.WriteFile(t, "output/a", "old", time.Now())
		require.NoError(t, os.Link("output/a", "output/b"))
		clitest.RunSuccessfully(t, "sync", "genomes/cohort", "./output")
		require.Equal(t, map[string]string{"a": "A", "b": "B"}, clitest.ReadTree(t, "output"))
	})
}

func TestDownloadKeepsSymbolicLinks(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.PutText(t, "stored", "genomes/cohort/sample")
		clitest.WriteFile(t, "outside", "local", time.Now())
		for index, target := range []string{"../outside", "absent", "sample"} {
			directory := fmt.Sprint("./", index)
			require.NoError(t, os.Mkdir(directory, 0o700))
			require.NoError(t, os.Symlink(target, directory+"/sample"))
			for _, command := range []string{"get -r", "sync", "sync --dry-run"} {
				clitest.RunWithInput(t, base.ExitFailure, "", strings.Fields(command+" genomes/cohort "+directory)...)
				requireSymbolicLink(t, directory+"/sample")
			}
		}
		clitest.RunWithInput(t, base.ExitFailure, "", "get", "genomes/cohort/sample", "1/sample")
		require.Equal(t, map[string]string{"outside": "local"}, clitest.ReadTree(t, "."))
		clitest.RunSuccessfully(t, "get", "genomes/cohort/sample", "0")
		require.Equal(t, map[string]string{"outside": "stored"}, clitest.ReadTree(t, "."))
	})
}

func TestTwoKeysShareAFileOnlyWithEqualContents(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.PutText(t, "run 1", "genomes/cohort/run-1/calls")
		for contents, exitCode := range map[string]int{"run 1": base.ExitSuccess, "run 2": base.ExitFailure} {
			clitest.PutText(t, contents, "genomes/cohort/latest/calls")
			for _, command := range []string{"get -r", "sync"} {
				t.Chdir(t.TempDir())
				require.NoError(t, os.Mkdir("run-1", 0o700))
				require.NoError(t, os.Symlink("run-1", "latest"))
				for range 2 {
					clitest.RunWithInput(t, exitCode, "", strings.Fields(command+" genomes/cohort .")...)
					require.Len(t, clitest.ReadTree(t, "."), 1)
				}
			}
		}
	})
}

func TestGetWritesToDescriptorLink(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.PutText(t, "object,", "genomes/key")
		output, err := os.Create("merged")
		require.NoError(t, err)
		defer output.Close()
		require.NoError(t, os.Symlink(fmt.Sprint("/proc/self/fd/", output.Fd()), "link"))
		for range 2 {
			clitest.RunSuccessfully(t, "get", "genomes/key", "link")
			_, err = output.WriteString("text,")
			require.NoError(t, err)
		}
		require.Equal(t, map[string]string{"merged": "object,text,object,text,"}, clitest.ReadTree(t, "."))
	})
}

func TestTreeDownloadNamesKeyThatIsAlsoItsPrefix(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.PutText(t, "A", "genomes/run/sample")
		clitest.PutText(t, "B", "genomes/run")
		for _, command := range []string{"get -r", "sync"} {
			_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", strings.Fields(command+" genomes/run ./archive")...)
			require.Contains(t, stderr, "genomes/run is a key as well as a prefix")
			require.Equal(t, map[string]string{"sample": "A"}, clitest.ReadTree(t, "archive"))
			clitest.RunSuccessfully(t, strings.Fields(command+" genomes/run/ ./archive")...)
		}
		for _, command := range []string{"cp", "mv"} {
			_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", command, "-r", "genomes/run", "genomes/copy")
			require.Contains(t, stderr, "genomes/run is a key as well as a prefix")
		}
	})
}

func TestTreeTransfersStayWithinTheDescriptorLimit(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		for index := range 150 {
			clitest.WriteFile(t, fmt.Sprint("input/lane/", index), "ACGT", time.Now())
		}
		var limit unix.Rlimit
		require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 100, Max: limit.Max}))
		defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
		clitest.RunSuccessfully(t, "put", "-r", "input", "genomes/tree")
		clitest.RunSuccessfully(t, "sync", "genomes/tree", "./output")
	})
}

func TestSyncComparesFileWithoutExtendedAttributes(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		// The proc file system has no extended attributes.
		file := openInputFile(t, "/proc/version")
		clitest.PutText(t, "", "genomes/key")
		object, err := clitest.OpenClient(t).PinVersion(t.Context(), "genomes", "key", WholeObject)
		require.NoError(t, err)
		defer object.Close()
		require.True(t, file.ChangedAt.After(object.GetInfo().ModifiedAt))
		require.False(t, filePair{file: file, object: object}.isKnownEqual())
	})
}
