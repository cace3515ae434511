package cli

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnwritableTemporaryFileDoesNotFailADownload(t *testing.T) {
	output := &outputDirectory{path: t.TempDir()}
	require.NoError(t, os.Chmod(output.path, 0o777))
	readablePath, privatePath := newTemporaryName(output.path+"/a"), newTemporaryName(output.path+"/b")
	for path, mode := range map[string]os.FileMode{readablePath: 0o444, privatePath: 0} {
		writeTestFile(t, path, "genome", time.Now())
		require.NoError(t, os.Chmod(path, mode))
	}
	require.NoError(t, output.open())
	defer output.close()
	var notices strings.Builder
	result := make(chan error)
	go func() {
		// The thread ends with this goroutine. For a user other than root, Setfsuid has no effect and the modes suffice.
		runtime.LockOSThread()
		_ = unix.Setfsuid(65534)
		result <- output.removeStaleFiles(&notices)
	}()
	require.NoError(t, <-result)
	require.NoFileExists(t, readablePath)
	require.Contains(t, notices.String(), fmt.Sprintf("%q is another user's unfinished download", privatePath))
}

func TestTreeTransfersStayWithinTheDescriptorLimit(t *testing.T) {
	runCases(t, func(t *testing.T) {
		for index := range 150 {
			writeTestFile(t, fmt.Sprint("input/lane/", index), "ACGT", time.Now())
		}
		var limit unix.Rlimit
		require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 100, Max: limit.Max}))
		defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &limit)) }()
		runSuccessfully(t, "put", "-r", "input", "genomes/tree")
		runSuccessfully(t, "sync", "genomes/tree", "./output")
	})
}

func TestSyncComparesFileWithoutExtendedAttributes(t *testing.T) {
	runCases(t, func(t *testing.T) {
		// The proc file system has no extended attributes.
		file := openInputFile(t, "/proc/version")
		putText(t, "", "genomes/key")
		object, err := openTestClient(t).PinVersion(t.Context(), "genomes", "key", wholeObject)
		require.NoError(t, err)
		defer object.Close()
		require.True(t, file.changedAt.After(object.GetInfo().ModifiedAt))
		require.False(t, filePair{file: file, object: object}.isKnownEqual())
	})
}
