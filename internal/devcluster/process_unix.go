//go:build unix

package devcluster

import "syscall"

const pauseSignal, resumeSignal = syscall.SIGSTOP, syscall.SIGCONT

// newSessionAttributes detaches a server from the terminal and process group of its parent.
func newSessionAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }
