package filesync

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/metadata"
	"github.com/tinmoor/coset/internal/objectpath"
)

func TestChangeThatKeepsTheFileTimesFailsTheUpload(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		// The client reads less than this ahead of its connections.
		const size = 96 << 20
		writer, err := os.Create("sample")
		require.NoError(t, err)
		require.NoError(t, writer.Truncate(size))
		mapping, err := unix.Mmap(int(writer.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		mapping[0], mapping[size-1] = 'A', 'A'
		output := runWithHook(t, base.ExitFailure, "put sample genomes/mixed", func() {
			// Virtual time passes only when the client has read as far ahead as it can.
			time.Sleep(time.Millisecond)
			mapping[0], mapping[size-1] = 'C', 'C'
		})
		require.Contains(t, output, localfs.ErrFileChanged.Error())
		require.NoError(t, unix.Munmap(mapping))
		clitest.RunWithInput(t, base.ExitNotFound, "", "stat", "genomes/mixed")
	})
}

func TestSyncComparesObjectWithoutChangeStamp(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.WriteFile(t, "run/sheet", "P71", time.Unix(1, 0))
		client := clitest.OpenClient(t)
		bucket, err := client.StatBucket(t.Context(), "genomes")
		require.NoError(t, err)
		for contents, expected := range map[string]syncAction{"P17": actionCopy, "P71": actionUnchanged} {
			clitest.RunWithInput(t, base.ExitSuccess, contents, "put", "--metadata", metadata.ModificationTimeName+"=1", "-", "genomes/run/sheet")
			upload := &fileUpload{file: openInputFile(t, "run/sheet"), target: objectpath.Path{Bucket: "genomes", Key: "run/sheet"}}
			// The file system's clock is ahead of the cluster's virtual one.
			upload.file.ChangedAt = time.Now().Add(-time.Hour)
			action, err := (&Syncer{Client: client}).compareStoredObject(t.Context(), upload, bucket)
			require.NoError(t, err)
			require.Equal(t, expected, action)
		}
	})
}

func TestUploadsSealChecksumsOfTheStoredBytes(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.WriteFile(t, "run/empty", "", time.Now())
		clitest.WriteFile(t, "run/large", largeContents, time.Now())
		// The stated size of this file is 0.
		require.NoError(t, os.Symlink("/proc/version", "run/unsized"))
		clitest.RunSuccessfully(t, "sync", "--min-age", "0", "./run", "genomes/sync")
		clitest.RunSuccessfully(t, "put", "-r", "--min-age", "0", "run", "genomes/put")
		clitest.PutText(t, largeContents, "genomes/stream")
		for _, key := range []string{"sync/empty", "sync/large", "sync/unsized", "put/empty", "put/large", "put/unsized", "stream"} {
			digest := md5.Sum([]byte(clitest.RunSuccessfully(t, "get", "genomes/"+key, "-")))
			require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), clitest.ReadSealedMetadata(t, "genomes/"+key)["content-md5"], key)
		}
		contents, err := os.ReadFile("run/unsized")
		require.NoError(t, err)
		digest := sha256.Sum256(contents)
		require.Equal(t, base64.StdEncoding.EncodeToString(digest[:]), clitest.ReadSealedMetadata(t, "genomes/sync/unsized")[metadata.SHA256Name])
	})
}

func TestFileThatChangesWhileReadIsAnError(t *testing.T) {
	for _, size := range []int{100, smallFileSize + 1} {
		for name, change := range map[string]func(*os.File) error{
			"append":    func(file *os.File) error { _, err := file.WriteString("C"); return err },
			"overwrite": func(file *os.File) error { _, err := file.WriteAt([]byte("C"), 0); return err },
			"truncate":  func(file *os.File) error { return file.Truncate(50) },
		} {
			reader, writer := clitest.OpenReaderAndWriter(t, size)
			input, err := new(Progress).wrapFile(localfs.NewInputFile(reader))
			require.NoError(t, err)
			_, err = io.ReadFull(input, make([]byte, 10))
			require.NoError(t, err)
			require.NoError(t, change(writer))
			_, err = io.ReadAll(input)
			require.ErrorIs(t, err, localfs.ErrFileChanged, "%s of %d bytes", name, size)
		}
	}
}
