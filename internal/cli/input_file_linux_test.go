package cli

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestChangeThatKeepsTheFileTimesFailsTheUpload(t *testing.T) {
	runCases(t, func(t *testing.T) {
		// The client reads less than this ahead of its connections.
		const size = 96 << 20
		writer, err := os.Create("sample")
		require.NoError(t, err)
		require.NoError(t, writer.Truncate(size))
		mapping, err := unix.Mmap(int(writer.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		mapping[0], mapping[size-1] = 'A', 'A'
		output := runWithHook(t, exitFailure, "put sample genomes/mixed", func() {
			// Virtual time passes only when the client has read as far ahead as it can.
			time.Sleep(time.Millisecond)
			mapping[0], mapping[size-1] = 'C', 'C'
		})
		require.Contains(t, output, errFileChanged.Error())
		require.NoError(t, unix.Munmap(mapping))
		runWithInput(t, exitNotFound, "", "stat", "genomes/mixed")
	})
}

func TestRestoredModificationTimeDoesNotHideAChange(t *testing.T) {
	file, writer := openInputAndWriter(t, 100)
	time.Sleep(getChangeTimeInterval(file.changedAt))
	_, err := writer.WriteAt([]byte("C"), 0)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(writer.Name(), time.Now(), file.info.ModTime()))
	require.ErrorIs(t, file.checkUnchanged(), errFileChanged)
}

func TestFileWithUnknownWriterIsStoredOnlyWhenFinished(t *testing.T) {
	runCases(t, func(t *testing.T) {
		defer func() { getWriterState = detectWriter }()
		getWriterState = func(*os.File) writerState { return writerUnknown }
		writeTestFile(t, "run/finished", "ACGT", time.Now().Add(-defaultQuietPeriod))
		writeTestFile(t, "run/paused", "AC", time.Now().Add(-defaultQuietPeriod/2))
		for command, prefix := range map[string]string{"sync": "genomes/sync", "put -r": "genomes/put"} {
			arguments := strings.Fields(command + " ./run " + prefix)
			_, stderr := runWithInput(t, exitFailure, "", arguments...)
			require.Contains(t, stderr, "run/paused: "+errWriterUnknown.Error())
			require.Regexp(t, `^.*/finished\n$`, runSuccessfully(t, "ls", prefix))
			runSuccessfully(t, append(arguments, "--min-age", "0")...)
			runSuccessfully(t, "stat", prefix+"/paused")
		}
		putText(t, "other", "genomes/sync/paused")
		runWithInput(t, exitFailure, "", "sync", "genomes/sync", "./run")
		require.Equal(t, "AC", readTree(t, "run")["paused"])
	})
}

func TestRefusedLeaseMeansUnknownWriter(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	require.Equal(t, writerUnknown, detectWriter(reader))
}

func TestSyncComparesObjectWithoutChangeStamp(t *testing.T) {
	runCases(t, func(t *testing.T) {
		writeTestFile(t, "run/sheet", "P71", time.Unix(1, 0))
		client := openTestClient(t)
		bucket, err := client.StatBucket(t.Context(), "genomes")
		require.NoError(t, err)
		for contents, expected := range map[string]syncAction{"P17": actionCopy, "P71": actionUnchanged} {
			runWithInput(t, exitSuccess, contents, "put", "--metadata", modificationTimeName+"=1", "-", "genomes/run/sheet")
			upload := &fileUpload{file: openInputFile(t, "run/sheet"), target: remotePath{"genomes", "run/sheet"}}
			// The file system's clock is ahead of the cluster's virtual one.
			upload.file.changedAt = time.Now().Add(-time.Hour)
			action, err := (&syncCommand{client: client}).compareStoredObject(t.Context(), upload, bucket)
			require.NoError(t, err)
			require.Equal(t, expected, action)
		}
	})
}

func TestUploadsSealChecksumsOfTheStoredBytes(t *testing.T) {
	runCases(t, func(t *testing.T) {
		writeTestFile(t, "run/empty", "", time.Now())
		writeTestFile(t, "run/large", largeContents, time.Now())
		// The stated size of this file is 0.
		require.NoError(t, os.Symlink("/proc/version", "run/unsized"))
		runSuccessfully(t, "sync", "--min-age", "0", "./run", "genomes/sync")
		runSuccessfully(t, "put", "-r", "--min-age", "0", "run", "genomes/put")
		putText(t, largeContents, "genomes/stream")
		for _, key := range []string{"sync/empty", "sync/large", "sync/unsized", "put/empty", "put/large", "put/unsized", "stream"} {
			digest := md5.Sum([]byte(runSuccessfully(t, "get", "genomes/"+key, "-")))
			require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), readSealedMetadata(t, "genomes/"+key)["content-md5"], key)
		}
		contents, err := os.ReadFile("run/unsized")
		require.NoError(t, err)
		digest := sha256.Sum256(contents)
		require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), readSealedMetadata(t, "genomes/sync/unsized")[checksumName])
	})
}
