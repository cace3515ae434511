// Package bubble starts synctest bubbles that also work under the race detector. It imports none of the product.
package bubble

import (
	"os"
	"runtime"
	"testing"
	"testing/synctest"
)

// Test replaces synctest.Test for a test in which many goroutines use timers.
//
// Go 1.26 runs all timers of a bubble in one context of the race detector, which crashes if two processors use it at once.
// Under the detector, t therefore runs again from its start in a child process with GOMAXPROCS=1. If it passes there, this
// process skips the rest of t, which may depend on the side effects of test.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if isRaceEnabled {
		if os.Getenv(childVariable) == "" {
			runInChildProcess(t)
		}
		runtime.GOMAXPROCS(1)
	}
	synctest.Test(t, test)
}

// Isolate replaces t.Parallel for a test that calls Test and changes its process: the environment, the working directory or
// a global variable. Under the race detector it moves t to its child process at once, in parallel with other tests.
func Isolate(t *testing.T) {
	t.Helper()
	if isRaceEnabled && os.Getenv(childVariable) == "" {
		t.Parallel()
		runInChildProcess(t)
	}
}
