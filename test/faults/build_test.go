//go:build unix

package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
)

// executables are the binaries of a campaign.
type executables struct {
	production, faultNode string
	canJumpClock          bool
}

// sourceEdit replaces every occurrence of a text in a source file, for one build only.
type sourceEdit struct{ path, oldText, newText string }

func runGoCommand(test testing.TB, arguments ...string) string {
	test.Helper()
	output, err := exec.Command("go", arguments...).CombinedOutput()
	require.NoError(test, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// writeOverlay returns the path of a file for the -overlay flag of the go command.
func writeOverlay(test testing.TB, edits ...sourceEdit) string {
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

// buildExecutables builds the binaries. Clock jumps need an edited package time, and so a rebuild of most of the
// standard library. The go command allows that edit only in a toolchain outside the module cache.
func buildExecutables(test testing.TB, needsClockJumps bool) executables {
	built := executables{production: devclustertest.BuildExecutable(test), faultNode: filepath.Join(test.TempDir(), "faultnode")}
	arguments := []string{"build", "-buildvcs=false", "-o", built.faultNode}
	root := runGoCommand(test, "env", "GOROOT")
	built.canJumpClock = needsClockJumps && !strings.HasPrefix(root, runGoCommand(test, "env", "GOMODCACHE"))
	if built.canJumpClock {
		path := filepath.Join(root, "src", "time", "time.go")
		arguments = append(arguments, "-tags", "clockjump", "-overlay", writeOverlay(test,
			sourceEdit{path, "\t\"errors\"\n", "\t\"errors\"\n\t\"sync/atomic\"\n"},
			sourceEdit{path, "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n",
				"var WallOffsetSeconds atomic.Int64\n\nfunc Now() Time {\n\tsec, nsec, mono := runtimeNow()\n\tsec += WallOffsetSeconds.Load()\n"}))
	} else if needsClockJumps {
		test.Logf("no clock jumps: the toolchain %s is in the module cache", root)
	}
	runGoCommand(test, append(arguments, "./faultnode")...)
	return built
}
