package bubble

import (
	"bytes"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// childVariable is set in the environment of a child process.
const childVariable = "COSET_TEST_BUBBLE_CHILD"

// executable is resolved before a test can change the working directory.
var executable, errExecutable = os.Executable()

// runInChildProcess runs t in a new process of the test binary, and ends t with its output. It does not return.
func runInChildProcess(t *testing.T) {
	t.Helper()
	if errExecutable != nil {
		t.Fatal(errExecutable)
	}
	slot, err := acquireSlot()
	if err != nil {
		t.Fatal(err)
	}
	defer slot.Close()
	// Virtual time does not depend on the child's share of a core, so the tests that run in real time come first.
	command := exec.CommandContext(t.Context(), "nice", append([]string{"-n", "5", executable}, buildChildArguments(t)...)...)
	command.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	output, err := command.CombinedOutput()
	hasResult := func(result string) bool { return bytes.Contains(output, []byte("--- "+result+": "+t.Name()+" (")) }
	switch {
	case err != nil:
		t.Fatalf("the child process failed: %v\n%s", err, output)
	case hasResult("SKIP"):
		t.Skipf("%s", output)
	case !hasResult("PASS"):
		t.Fatalf("the child process did not run %s; the name must be the same in every run\n%s", t.Name(), output)
	}
	cpuTime := command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	t.Skipf("passed; the child process used %v of CPU time\n%s", cpuTime, output)
}

// buildChildArguments returns the flags of this process, followed by overrides that select only t.
func buildChildArguments(t *testing.T) []string {
	var timeout time.Duration
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		// The child expires first, so that its stacks are reported and it does not outlive this process.
		timeout = max(time.Until(deadline)*9/10, time.Millisecond)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	return append(append([]string{}, os.Args[1:]...), "-test.run="+pattern, "-test.timeout="+timeout.String(),
		"-test.v=true", "-test.count=1", "-test.cpu=1", "-test.bench=", "-test.testlogfile=", "-test.coverprofile=")
}
