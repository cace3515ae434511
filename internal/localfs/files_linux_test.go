package localfs

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestReplacedFileKeepsItsModeAndGroup(t *testing.T) {
	directory := t.TempDir()
	path, group := filepath.Join(directory, "shared.bam"), os.Getgid()
	if os.Geteuid() == 0 {
		group = 4242
	}
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, os.Chown(path, -1, group))
	require.NoError(t, os.Chmod(path, 0o662))
	for _, step := range []struct {
		err      error
		expected string
	}{{iotest.ErrTimeout, "old"}, {nil, "new"}} {
		require.Equal(t, step.err, writeOutputFile(path, FileAttributes{Mode: 0o666}, func(output io.Writer) error {
			_, err := io.WriteString(output, "new")
			require.NoError(t, err)
			return step.err
		}))
		require.Equal(t, map[string]string{"shared.bam": step.expected}, clitest.ReadTree(t, directory))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o662), info.Mode())
		require.EqualValues(t, group, info.Sys().(*syscall.Stat_t).Gid)
	}
}

func openInputAndWriter(t *testing.T, size int) (*InputFile, *os.File) {
	reader, writer := clitest.OpenReaderAndWriter(t, size)
	return NewInputFile(reader), writer
}

func TestSlowWriterIsDetectedBeforeTheUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, writer := openInputAndWriter(t, 100)
		time.AfterFunc(minUnchangedDuration/4, func() { _, _ = writer.WriteString("C") })
		require.ErrorIs(t, file.WaitForWriter(t.Context()), ErrFileChanged)

		file, _ = openInputAndWriter(t, 100)
		require.NoError(t, file.WaitForWriter(t.Context()))
	})
}

func writeOutputFile(path string, attributes FileAttributes, write func(io.Writer) error) error {
	output, err := InspectOutputFile(path)
	if err != nil {
		return err
	}
	defer output.Close()
	return output.WriteContents(attributes, write)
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
		require.Equal(t, map[string]string{"file": edit, "temporary": "download"}, clitest.ReadTree(t, root.Name()))
	}
}

func TestSpecialFileIsWrittenDirectly(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, writeOutputFile(path, FileAttributes{}, func(output io.Writer) error {
		_, err := io.WriteString(output, "ACGT")
		return err
	}))
	data, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, "ACGT", string(data))
}

func TestRestoredModificationTimeDoesNotHideAChange(t *testing.T) {
	file, writer := openInputAndWriter(t, 100)
	time.Sleep(getChangeTimeInterval(file.ChangedAt))
	_, err := writer.WriteAt([]byte("C"), 0)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(writer.Name(), time.Now(), file.Info.ModTime()))
	require.ErrorIs(t, file.CheckUnchanged(), ErrFileChanged)
}

func TestFileWithUnknownWriterIsStoredOnlyWhenFinished(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		defer func() { getWriterState = detectWriter }()
		getWriterState = func(*os.File) writerState { return writerUnknown }
		clitest.WriteFile(t, "run/finished", "ACGT", time.Now().Add(-DefaultQuietPeriod))
		clitest.WriteFile(t, "run/paused", "AC", time.Now().Add(-DefaultQuietPeriod/2))
		for command, prefix := range map[string]string{"sync": "genomes/sync", "put -r": "genomes/put"} {
			arguments := strings.Fields(command + " ./run " + prefix)
			_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", arguments...)
			require.Contains(t, stderr, "run/paused: "+errWriterUnknown.Error())
			require.Regexp(t, `^.*/finished\n$`, clitest.RunSuccessfully(t, "ls", prefix))
			clitest.RunSuccessfully(t, append(arguments, "--min-age", "0")...)
			clitest.RunSuccessfully(t, "stat", prefix+"/paused")
		}
		clitest.PutText(t, "other", "genomes/sync/paused")
		clitest.RunWithInput(t, base.ExitFailure, "", "sync", "genomes/sync", "./run")
		require.Equal(t, "AC", clitest.ReadTree(t, "run")["paused"])
	})
}

func TestRefusedLeaseMeansUnknownWriter(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.Equal(t, writerUnknown, detectWriter(reader))
}

func TestUnwritableTemporaryFileDoesNotFailADownload(t *testing.T) {
	output := &OutputDirectory{Path: t.TempDir()}
	require.NoError(t, os.Chmod(output.Path, 0o777))
	readablePath, privatePath := newTemporaryName(output.Path+"/a"), newTemporaryName(output.Path+"/b")
	for path, mode := range map[string]os.FileMode{readablePath: 0o444, privatePath: 0} {
		clitest.WriteFile(t, path, "genome", time.Now())
		require.NoError(t, os.Chmod(path, mode))
	}
	require.NoError(t, output.Open())
	defer output.Close()
	var notices strings.Builder
	result := make(chan error)
	go func() {
		// The thread ends with this goroutine. For a user other than root, Setfsuid has no effect and the modes suffice.
		runtime.LockOSThread()
		_ = unix.Setfsuid(65534)
		result <- output.RemoveStaleFiles(&notices)
	}()
	require.NoError(t, <-result)
	require.NoFileExists(t, readablePath)
	require.Contains(t, notices.String(), fmt.Sprintf("%q is another user's unfinished download", privatePath))
}

// tmpfs and network file systems always need the second read, like a file whose writers are unknown.
func TestSyncStoresUnchangedLargeFileThatNeedsASecondRead(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		defer func(size int64) { ResumeSize, getWriterState = size, detectWriter }(ResumeSize)
		ResumeSize, getWriterState = 100_000, func(*os.File) writerState { return writerUnknown }
		contents := strings.Repeat("0123456", 50_000)
		clitest.WriteFile(t, "run/large", contents, time.Unix(1, 0))
		clitest.RunSuccessfully(t, "sync", "./run", "genomes/run")
		require.True(t, contents == clitest.RunSuccessfully(t, "get", "genomes/run/large", "-"))
	})
}
