package repository

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldUpdate = flag.Bool("update", false, "rewrite the journal's indexes")

func capitalizeWord(word string) string { return strings.ToUpper(word[:1]) + word[1:] }

// formatIndex lists the entries below directory by title, with a heading for each subdirectory.
func formatIndex(t *testing.T, directory string) string {
	var index strings.Builder
	fmt.Fprintf(&index, "# %s\n", capitalizeWord(path.Base(directory)))
	previousDirectory := ""
	require.NoError(t, fs.WalkDir(tree, directory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".md" || entry.Name() == "README.md" {
			return err
		}
		if path.Dir(name) != previousDirectory {
			if previousDirectory = path.Dir(name); previousDirectory != directory {
				fmt.Fprintf(&index, "\n## `%s`\n", path.Base(previousDirectory))
			}
			index.WriteString("\n")
		}
		firstLine, _, _ := strings.Cut(readFile(t, name), "\n")
		title, hasTitle := strings.CutPrefix(firstLine, "# ")
		require.True(t, hasTitle, "the first line of %s must be its title", name)
		fmt.Fprintf(&index, "- [%s](%s)\n", title, strings.TrimPrefix(name, directory+"/"))
		return nil
	}))
	return index.String()
}

func TestJournalIndexesListEveryEntry(t *testing.T) {
	require.Equal(t, []string{"journal/README.md"}, listDocuments(t, "journal/*.md"), "an entry belongs in a subdirectory")
	for _, directory := range []string{"journal/decisions", "journal/reviews", "journal/bugs"} {
		name, expected := path.Join(directory, "README.md"), formatIndex(t, directory)
		if *shouldUpdate {
			require.NoError(t, os.WriteFile(path.Join(rootDirectory, name), []byte(expected), 0o644))
		}
		require.True(t, expected == readFile(t, name), "%s is outdated; run go test ./test/repository -run TestJournalIndexes -update", name)
	}
}
