// Package overlay edits source files for one build, through the -overlay flag of the go command.
package overlay

import (
	"cmp"
	"encoding/json"
	"errors"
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

// Write is WriteFiles for a test.
func Write(test testing.TB, edits ...Edit) string {
	path, err := WriteFiles(test.TempDir(), edits...)
	require.NoError(test, err)
	return path
}

// WriteFiles returns the path of a file in directory for the -overlay flag. It fails if a file lacks the text of its edit.
func WriteFiles(directory string, edits ...Edit) (string, error) {
	replacements := map[string]string{}
	for index, edit := range edits {
		path, err := filepath.Abs(edit.path)
		if err != nil {
			return "", err
		}
		content, err := os.ReadFile(cmp.Or(replacements[path], path))
		if err != nil {
			return "", err
		}
		if !strings.Contains(string(content), edit.oldText) {
			return "", fmt.Errorf("%s no longer contains %q", edit.path, edit.oldText)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(replacements[path], []byte(strings.ReplaceAll(string(content), edit.oldText, edit.newText)), 0o644); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	path := filepath.Join(directory, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, encoded, 0o644))
}
