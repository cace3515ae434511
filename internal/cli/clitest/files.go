package clitest

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// OpenReaderAndWriter creates a file of size bytes that was modified a second ago, and opens it twice.
func OpenReaderAndWriter(t *testing.T, size int) (reader, writer *os.File) {
	writer, err := os.Create(filepath.Join(t.TempDir(), "input"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	_, err = writer.Write(bytes.Repeat([]byte{'A'}, size))
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(writer.Name(), time.Now(), time.Now().Add(-time.Second)))
	reader, err = os.Open(writer.Name())
	require.NoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	return reader, writer
}

// ReadTree returns the contents of the regular files below directory, by relative path.
func ReadTree(t *testing.T, directory string) map[string]string {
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

func WriteFile(t *testing.T, path, contents string, modifiedAt time.Time) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	require.NoError(t, os.Chtimes(path, modifiedAt, modifiedAt))
}
