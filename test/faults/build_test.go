//go:build unix

package faults

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/test/faults/overlay"
)

// executables are the binaries of a campaign.
type executables struct {
	production, faultNode string
	canJumpClock          bool
}

func runGoCommand(test testing.TB, arguments ...string) string {
	test.Helper()
	output, err := exec.Command("go", arguments...).CombinedOutput()
	require.NoError(test, err, "%s", output)
	return strings.TrimSpace(string(output))
}

// buildExecutables builds the binaries. Clock jumps need an edited package time, and so a rebuild of most of the
// standard library. The go command allows that edit only in a toolchain outside the module cache.
//
// With -binaries, the binaries stay in that directory and later runs use them, also on machines without Go.
func buildExecutables(test testing.TB, needsClockJumps bool) executables {
	directory, err := filepath.Abs(cmp.Or(*binariesFlag, test.TempDir()))
	require.NoError(test, err)
	built := executables{production: filepath.Join(directory, "coset"), faultNode: filepath.Join(directory, "faultnode-clockjump"), canJumpClock: true}
	if _, err := os.Stat(built.faultNode); err == nil {
		return built
	}
	runGoCommand(test, "build", "-buildvcs=false", "-o", built.production, "../../cmd/coset")
	arguments := []string{"build", "-buildvcs=false"}
	root := runGoCommand(test, "env", "GOROOT")
	built.canJumpClock = needsClockJumps && !strings.HasPrefix(root, runGoCommand(test, "env", "GOMODCACHE"))
	if built.canJumpClock {
		path := filepath.Join(root, "src", "time", "time.go")
		arguments = append(arguments, "-tags", "clockjump", "-overlay", overlay.Write(test,
			overlay.NewEdit(path, "\t\"errors\"\n", "\t\"errors\"\n\t\"sync/atomic\"\n"),
			overlay.NewEdit(path, "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n",
				"var WallOffsetSeconds atomic.Int64\n\nfunc Now() Time {\n\tsec, nsec, mono := runtimeNow()\n\tsec += WallOffsetSeconds.Load()\n")))
	} else {
		built.faultNode = filepath.Join(directory, "faultnode")
		test.Log("this run has no clock jumps")
	}
	runGoCommand(test, append(arguments, "-o", built.faultNode, "./faultnode")...)
	return built
}
