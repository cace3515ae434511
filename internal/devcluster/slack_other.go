//go:build !linux

package devcluster

import (
	"os/exec"
	"time"
)

// startWithTimerSlack starts command. Only Linux has a timer slack to set.
func startWithTimerSlack(command *exec.Cmd, _ time.Duration) error { return command.Start() }
