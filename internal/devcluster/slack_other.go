//go:build !linux

package devcluster

import "os/exec"

// startWithTimerSlack starts command. Only Linux has a timer slack to set.
func startWithTimerSlack(command *exec.Cmd) error { return command.Start() }
