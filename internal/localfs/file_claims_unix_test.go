//go:build unix

package localfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputDirectoryAcceptsASecondDownloadOfAKey(t *testing.T) {
	output := &OutputDirectory{Path: t.TempDir()}
	require.NoError(t, output.Open())
	defer output.Close()
	replaceFile := func(name, contents string) error {
		target, err := output.InspectFile(name)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(output.Path, "temporary"), []byte(contents), 0o600))
		return target.replaceWith("temporary")
	}
	require.NoError(t, replaceFile("key", "first version"))
	require.NoError(t, replaceFile("key", "second version"))
	require.NoError(t, os.Symlink("key", filepath.Join(output.Path, "link")))
	require.ErrorIs(t, replaceFile("link", "another key"), errFileClaimed)
}
