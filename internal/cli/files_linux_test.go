package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
		require.Equal(t, step.err, writeOutputFile(path, fileAttributes{mode: defaultMode}, func(output io.Writer) error {
			_, err := io.WriteString(output, "new")
			require.NoError(t, err)
			return step.err
		}))
		require.Equal(t, map[string]string{"shared.bam": step.expected}, readTree(t, directory))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o662), info.Mode())
		require.EqualValues(t, group, info.Sys().(*syscall.Stat_t).Gid)
	}
}

func openInputAndWriter(t *testing.T, size int) (*inputFile, *os.File) {
	writer, err := os.Create(filepath.Join(t.TempDir(), "input"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	_, err = writer.Write(bytes.Repeat([]byte{'A'}, size))
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(writer.Name(), time.Now(), time.Now().Add(-time.Second)))
	reader, err := os.Open(writer.Name())
	require.NoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	return newInputFile(reader), writer
}

func TestFileThatChangesWhileReadIsAnError(t *testing.T) {
	for _, size := range []int{100, smallFileSize + 1} {
		for name, change := range map[string]func(*os.File) error{
			"append":    func(file *os.File) error { _, err := file.WriteString("C"); return err },
			"overwrite": func(file *os.File) error { _, err := file.WriteAt([]byte("C"), 0); return err },
			"truncate":  func(file *os.File) error { return file.Truncate(50) },
		} {
			file, writer := openInputAndWriter(t, size)
			input, err := new(progress).wrapFile(file)
			require.NoError(t, err)
			_, err = io.ReadFull(input, make([]byte, 10))
			require.NoError(t, err)
			require.NoError(t, change(writer))
			_, err = io.ReadAll(input)
			require.ErrorIs(t, err, errFileChanged, "%s of %d bytes", name, size)
		}
	}
}

func TestSlowWriterIsDetectedBeforeTheUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, writer := openInputAndWriter(t, 100)
		time.AfterFunc(minUnchangedDuration/4, func() { _, _ = writer.WriteString("C") })
		require.ErrorIs(t, file.waitForWriter(t.Context()), errFileChanged)

		file, _ = openInputAndWriter(t, 100)
		require.NoError(t, file.waitForWriter(t.Context()))
	})
}
