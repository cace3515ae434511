package devcluster

import (
	"cmp"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelTimerSlack = 50 * time.Microsecond
	// serverTimerSlack slows the Go runtime's monitor thread, which otherwise wakes every 70 µs during each
	// fsync (journal/decisions/small-files.md). The systemd unit sets the same value.
	serverTimerSlack = 500 * time.Microsecond
)

// startWithTimerSlack starts command with timerSlack, or serverTimerSlack if that is 0, unless this process has its own setting.
// A process inherits the slack of the thread that starts it.
func startWithTimerSlack(command *exec.Cmd, timerSlack time.Duration) error {
	timerSlack = cmp.Or(timerSlack, serverTimerSlack)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	if err == nil && time.Duration(slack) == kernelTimerSlack && unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) == nil {
		defer unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) //nolint:errcheck // The same call has just succeeded.
	}
	return command.Start()
}
