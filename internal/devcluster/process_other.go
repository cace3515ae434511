//go:build !unix

package devcluster

import "syscall"

// These platforms have no local clusters: every use of a PID file fails before a signal is sent.
const pauseSignal, resumeSignal = syscall.Signal(0), syscall.Signal(0)

func newProcessAttributes() *syscall.SysProcAttr { return nil }
