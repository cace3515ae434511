package repository

import (
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	maxSourceFileCount = 30
	maxReadmeWordCount = 900
	maxManualWordCount = 40_000
)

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

// countWords counts as wc -w does.
func countWords(t *testing.T, patterns ...string) (wordCount int) {
	for _, name := range listDocuments(t, patterns...) {
		wordCount += len(strings.Fields(readFile(t, name)))
	}
	return wordCount
}

func TestManualIsShort(t *testing.T) {
	assert.LessOrEqual(t, countWords(t, "README.md"), maxReadmeWordCount, "the words in README.md")
	assert.LessOrEqual(t, countWords(t, "README.md", "CHANGELOG.md", "docs/*.md"), maxManualWordCount, "the words in README.md, CHANGELOG.md and docs")
}
