package throttle

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// NewMachine returns the measurements of this process.
func NewMachine() Machine { return &linuxMachine{} }

type linuxMachine struct{ lastWait, lastRunCount int64 }

func (*linuxMachine) ReadProcessTime() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an invalid clock.
	return time.Duration(cpuTime.Nano())
}

func (m *linuxMachine) ReadCoreWait() time.Duration {
	var wait, runCount int64
	paths, _ := filepath.Glob("/proc/self/task/*/schedstat")
	for _, path := range paths {
		// A thread that has exited counts as 0.
		var threadTime, threadWait, threadRunCount int64
		text, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(text), &threadTime, &threadWait, &threadRunCount)
		wait, runCount = wait+threadWait, runCount+threadRunCount
	}
	if runCount == 0 {
		// A kernel without these statistics keeps repair at its floor.
		return time.Second
	}
	meanWait := max(0, wait-m.lastWait) / max(1, runCount-m.lastRunCount)
	m.lastWait, m.lastRunCount = wait, runCount
	return time.Duration(meanWait)
}
