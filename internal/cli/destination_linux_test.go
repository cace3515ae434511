package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func requireSymbolicLink(t *testing.T, path string) {
	_, err := os.Readlink(path)
	require.NoError(t, err)
}

func writeOutputFile(path string, attributes fileAttributes, write func(io.Writer) error) error {
	output, err := inspectOutputFile(path)
	if err != nil {
		return err
	}
	defer output.close()
	return output.writeContents(attributes, write)
}

func TestDownloadKeepsConcurrentLocalWrite(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, largeContents, "genomes/cohort/calls")
		older := time.Now().Add(-time.Hour)
		for _, command := range []string{"sync --update genomes/cohort ./output", "get -r genomes/cohort output", "get genomes/cohort/calls output"} {
			for _, hasFile := range []bool{true, false} {
				if writeTestFile(t, "output/calls", "older", older); !hasFile {
					require.NoError(t, os.Remove("output/calls"))
				}
				output := runWithHook(t, exitFailure, command, func() {
					time.Sleep(time.Second)
					writeTestFile(t, "output/calls", "local edit", time.Now())
				})
				require.Contains(t, output, "changed during the download")
				require.Equal(t, map[string]string{"calls": "local edit"}, readTree(t, "output"))
			}
		}
		writer, err := os.OpenFile("output/calls", os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		for _, command := range []string{"sync", "get -r"} {
			_, stderr := runWithInput(t, exitFailure, "", strings.Fields(command+" genomes/cohort ./output")...)
			require.Contains(t, stderr, "open for writing")
			require.Equal(t, map[string]string{"calls": "local edit"}, readTree(t, "output"))
		}
	})
}

func TestRenameDetectsChangeAfterTheLastCheck(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	for _, edit := range []string{"created", "then changed"} {
		target, err := inspectDestination(root, "file")
		require.NoError(t, err)
		require.NoError(t, root.WriteFile("temporary", []byte("download"), 0o600))
		require.NoError(t, root.WriteFile("file", []byte(edit), 0o600))
		require.Error(t, target.renameAtomically("temporary"))
		require.Equal(t, map[string]string{"file": edit, "temporary": "download"}, readTree(t, root.Name()))
	}
}

func TestSyncAcceptsOpenFileWithTheContentsOfItsKey(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "ACGT", "genomes/cohort/calls")
		for contents, exitCode := range map[string]int{"ACGT": exitSuccess, "TTTT": exitFailure} {
			writeTestFile(t, "output/calls", contents, time.Unix(1, 0))
			writer, err := os.OpenFile("output/calls", os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			runWithInput(t, exitCode, "", "sync", "genomes/cohort", "./output")
			_, err = writer.WriteString("N")
			require.NoError(t, errors.Join(err, writer.Close()))
			require.Equal(t, map[string]string{"calls": contents + "N"}, readTree(t, "output"))
		}
	})
}

func TestDownloadReplacesEachHardLink(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "A", "genomes/cohort/a")
		putText(t, "B", "genomes/cohort/b")
		writeTestFile(t, "output/a", "old", time.Now())
		require.NoError(t, os.Link("output/a", "output/b"))
		runSuccessfully(t, "sync", "genomes/cohort", "./output")
		require.Equal(t, map[string]string{"a": "A", "b": "B"}, readTree(t, "output"))
	})
}

func TestDownloadKeepsSymbolicLinks(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "stored", "genomes/cohort/sample")
		writeTestFile(t, "outside", "local", time.Now())
		for index, target := range []string{"../outside", "absent", "sample"} {
			directory := fmt.Sprint("./", index)
			require.NoError(t, os.Mkdir(directory, 0o700))
			require.NoError(t, os.Symlink(target, directory+"/sample"))
			for _, command := range []string{"get -r", "sync", "sync --dry-run"} {
				runWithInput(t, exitFailure, "", strings.Fields(command+" genomes/cohort "+directory)...)
				requireSymbolicLink(t, directory+"/sample")
			}
		}
		runWithInput(t, exitFailure, "", "get", "genomes/cohort/sample", "1/sample")
		require.Equal(t, map[string]string{"outside": "local"}, readTree(t, "."))
		runSuccessfully(t, "get", "genomes/cohort/sample", "0")
		require.Equal(t, map[string]string{"outside": "stored"}, readTree(t, "."))
	})
}

func TestTwoKeysShareAFileOnlyWithEqualContents(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "run 1", "genomes/cohort/run-1/calls")
		for contents, exitCode := range map[string]int{"run 1": exitSuccess, "run 2": exitFailure} {
			putText(t, contents, "genomes/cohort/latest/calls")
			for _, command := range []string{"get -r", "sync"} {
				t.Chdir(t.TempDir())
				require.NoError(t, os.Mkdir("run-1", 0o700))
				require.NoError(t, os.Symlink("run-1", "latest"))
				for range 2 {
					runWithInput(t, exitCode, "", strings.Fields(command+" genomes/cohort .")...)
					require.Len(t, readTree(t, "."), 1)
				}
			}
		}
	})
}

func TestGetWritesToDescriptorLink(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "object,", "genomes/key")
		output, err := os.Create("merged")
		require.NoError(t, err)
		defer output.Close()
		require.NoError(t, os.Symlink(fmt.Sprint("/proc/self/fd/", output.Fd()), "link"))
		for range 2 {
			runSuccessfully(t, "get", "genomes/key", "link")
			_, err = output.WriteString("text,")
			require.NoError(t, err)
		}
		require.Equal(t, map[string]string{"merged": "object,text,object,text,"}, readTree(t, "."))
	})
}

func TestSpecialFileIsWrittenDirectly(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writeOutputFile(path, fileAttributes{}, func(output io.Writer) error {
		_, err := io.WriteString(output, "ACGT")
		return err
	}))
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "ACGT", string(data))
}

func TestTreeDownloadNamesKeyThatIsAlsoItsPrefix(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "A", "genomes/run/sample")
		putText(t, "B", "genomes/run")
		for _, command := range []string{"get -r", "sync"} {
			_, stderr := runWithInput(t, exitFailure, "", strings.Fields(command+" genomes/run ./archive")...)
			require.Contains(t, stderr, "genomes/run is a key as well as a prefix")
			require.Equal(t, map[string]string{"sample": "A"}, readTree(t, "archive"))
			runSuccessfully(t, strings.Fields(command+" genomes/run/ ./archive")...)
		}
	})
}

func TestGetTreeRemovesUnfinishedDownloadOfEmptyPrefix(t *testing.T) {
	runCases(t, func(t *testing.T) {
		for _, source := range []string{"genomes/p17", "genomes/p17/"} {
			writeTestFile(t, newTemporaryName("copy/sample"), "genome", time.Now())
			runWithInput(t, exitNotFound, "", "get", "-r", source, "copy")
			require.Empty(t, readTree(t, "copy"))
		}
	})
}
