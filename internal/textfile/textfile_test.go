package textfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadNormalizesSavedForms(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, saved := range []string{"é\nb\n", "é\r\nb\r\n", "é\rb\r", "\xef\xbb\xbfé\nb\n", "\xff\xfe\xe9\x00\r\x00\n\x00b\x00\n\x00"} {
		require.NoError(t, os.WriteFile(path, []byte(saved), 0o600))
		text, err := Read(path, int64(len(saved)))
		require.NoError(t, err)
		require.Equal(t, "é\nb\n", string(text))
		_, err = Read(path, int64(len(saved)-1))
		require.ErrorContains(t, err, "exceeds the limit")
	}
}

func TestReloaderKeepsTheLastValidContents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, current := filepath.Join(t.TempDir(), "file"), ""
		require.NoError(t, os.WriteFile(path, []byte("first"), 0o600))
		reloader, err := NewReloader(func(contents [][]byte) error {
			if len(contents[0]) == 0 {
				return errors.New("empty")
			}
			current = string(contents[0])
			return nil
		}, path)
		require.NoError(t, err)
		for _, step := range [][2]string{{"", "first"}, {"second", "second"}} {
			require.NoError(t, os.WriteFile(path, []byte(step[0]), 0o600))
			time.Sleep(ReloadInterval)
			reloader.ReloadIfDue()
			require.Equal(t, step[1], current)
		}
	})
}
