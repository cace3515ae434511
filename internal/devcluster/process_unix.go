//go:build unix

package devcluster

import "syscall"

const pauseSignal, resumeSignal = syscall.SIGSTOP, syscall.SIGCONT

// newProcessAttributes gives a server its own process group, which the terminal's signals do not reach. It stays in
// the session, because Linux shares the CPUs equally among sessions, and hundreds of them would starve a client.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
