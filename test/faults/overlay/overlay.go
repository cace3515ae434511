// Package overlay edits source files for one build, through the -overlay flag of the go command.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Edit replaces every occurrence of a text in a source file.
type Edit struct{ path, oldText, newText string }

// NewEdit returns an Edit of the file at path, which may be relative to the working directory.
func NewEdit(path, oldText, newText string) Edit { return Edit{path, oldText, newText} }

// Write returns the path of a file for the -overlay flag. It fails the test if a file lacks the text of its edit.
func Write(test testing.TB, edits ...Edit) string {
	directory, replacements := test.TempDir(), map[string]string{}
	for index, edit := range edits {
		path, err := filepath.Abs(edit.path)
		require.NoError(test, err)
		source := path
		if earlier, isEdited := replacements[path]; isEdited {
			source = earlier
		}
		content, err := os.ReadFile(source)
		require.NoError(test, err)
		require.True(test, strings.Contains(string(content), edit.oldText), "%s no longer contains %q", edit.path, edit.oldText)
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		require.NoError(test, os.WriteFile(replacements[path], []byte(strings.ReplaceAll(string(content), edit.oldText, edit.newText)), 0o644))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(test, err)
	path := filepath.Join(directory, "overlay.json")
	require.NoError(test, os.WriteFile(path, encoded, 0o644))
	return path
}
