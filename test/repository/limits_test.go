package repository

import (
	"io/fs"
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const maxSourceFileCount = 30

func TestPackagesHaveFewSourceFiles(t *testing.T) {
	names := listProductFiles(t)
	for _, directory := range []string{"cmd", "test"} {
		require.NoError(t, fs.WalkDir(tree, directory, func(name string, _ fs.DirEntry, err error) error {
			if isSourceFile(name) {
				names = append(names, name)
			}
			return err
		}))
	}
	fileCounts := map[string]int{}
	for _, name := range names {
		fileCounts[path.Dir(name)]++
	}
	for directory, fileCount := range fileCounts {
		assert.LessOrEqual(t, fileCount, maxSourceFileCount, "the source files in %s, without tests", directory)
	}
}
