package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// runInOwnNetwork runs this program again in a new network namespace, so that it leaves the machine's network alone.
func runInOwnNetwork(ctx context.Context) error {
	command := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), ownNetworkVariable+"=1"), os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	if os.Geteuid() != 0 {
		command.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	if err := command.Run(); err != nil {
		return fmt.Errorf("run in a new network namespace: %w", err)
	}
	return nil
}

// createNamespace returns a network namespace that exists while the file is open or a process runs in it.
func createNamespace() (namespace *os.File, err error) {
	err = runOnMovedThread(func() error { return unix.Unshare(unix.CLONE_NEWNET) }, func() (err error) {
		namespace, err = os.Open(threadNamespacePath)
		return err
	})
	return namespace, err
}

// enterNamespace calls run, whose sockets and child processes belong to namespace.
func enterNamespace(namespace *os.File, run func() error) error {
	return runOnMovedThread(func() error { return unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET) }, run)
}

func runOnMovedThread(moveThread, run func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err != nil {
		return err
	}
	defer original.Close()
	if err := moveThread(); err != nil {
		return fmt.Errorf("change the network namespace: %w", err)
	}
	return errors.Join(run(), unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
}
