package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/pidfile"
	"github.com/tinmoor/coset/internal/topology"
)

// signalTimeout bounds the wait for the effect of a signal.
const signalTimeout = time.Minute

// ProcessState is the state of a server's process.
type ProcessState string

// The process states.
const (
	Stopped ProcessState = "stopped"
	Running ProcessState = "running"
	Paused  ProcessState = "paused"
)

func (c *Cluster) getPIDPath(server topology.ServerID) string {
	return filepath.Join(c.GetServerDirectory(server), pidFileName)
}

// FindProcessID returns the process ID of a running or paused server, and 0 for a stopped one.
func (c *Cluster) FindProcessID(server topology.ServerID) (int, error) {
	pid, _, err := pidfile.FindHolder(c.getPIDPath(server))
	return pid, err
}

// GetProcessState returns the state of a server. Without Linux's /proc, a paused server counts as running.
func (c *Cluster) GetProcessState(server topology.ServerID) (ProcessState, error) {
	pid, err := c.FindProcessID(server)
	if err != nil || pid == 0 {
		return Stopped, err
	}
	if hasProcessTable() && areThreadsInStates(pid, "T") {
		return Paused, nil
	}
	return Running, nil
}

// areThreadsInStates reports whether every thread of a process that /proc still lists has one of the state letters.
func areThreadsInStates(pid int, states string) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid)) // The pattern is valid.
	for _, path := range paths {
		status, _ := os.ReadFile(path)
		// The state follows the parenthesized command name.
		if index := bytes.LastIndex(status, []byte(") ")); index >= 0 && !strings.Contains(states, string(status[index+2])) {
			return false
		}
	}
	return true
}

func hasProcessTable() bool {
	_, err := os.Stat("/proc/self/task")
	return err == nil
}

// Stop ends the targets (default every server) cleanly, paused ones included. It kills
// a server that does not exit within a minute, and then returns an error.
func (c *Cluster) Stop(ctx context.Context, targets ...string) error {
	servers, err := c.listServerDirectories()
	if len(targets) > 0 {
		servers, err = c.ResolveTargets(targets...)
	}
	if err != nil {
		return err
	}
	if err := c.signalServers(ctx, servers, Stopped, syscall.SIGTERM, resumeSignal); err != nil {
		return errors.Join(err, c.signalServers(context.WithoutCancel(ctx), servers, Stopped, os.Kill))
	}
	return nil
}

// Kill sends SIGKILL to the targets. A stopped target is no error.
func (c *Cluster) Kill(ctx context.Context, targets ...string) error {
	return c.signalTargets(ctx, targets, Stopped, os.Kill)
}

// Pause sends SIGSTOP to the targets. A stopped target is no error.
func (c *Cluster) Pause(ctx context.Context, targets ...string) error {
	return c.signalTargets(ctx, targets, Paused, pauseSignal)
}

// Resume sends SIGCONT to the targets. A stopped target is no error.
func (c *Cluster) Resume(ctx context.Context, targets ...string) error {
	return c.signalTargets(ctx, targets, Running, resumeSignal)
}

func (c *Cluster) signalTargets(ctx context.Context, targets []string, expected ProcessState, signal os.Signal) error {
	servers, err := c.ResolveTargets(targets...)
	if err != nil {
		return err
	}
	return c.signalServers(ctx, servers, expected, signal)
}

// signalServers signals all servers first, so that they fail together, and then waits for each.
func (c *Cluster) signalServers(ctx context.Context, servers []topology.ServerID, expected ProcessState, signals ...os.Signal) error {
	pids := map[topology.ServerID]int{}
	for _, server := range servers {
		pids[server], _ = c.FindProcessID(server) // SignalHolder reports the same error.
		for _, signal := range signals {
			if err := pidfile.SignalHolder(c.getPIDPath(server), signal); err != nil {
				return fmt.Errorf("signal server %s: %w", server, err)
			}
		}
	}
	if expected == Paused && !hasProcessTable() {
		return nil
	}
	for _, server := range servers {
		err := waitUntil(ctx, signalTimeout, fmt.Sprintf("server %s is %s", server, expected), func() (bool, error) {
			state, err := c.GetProcessState(server)
			if state == Stopped {
				// An exiting process releases its lock before its sockets.
				return areThreadsInStates(pids[server], "ZX"), err
			}
			return state == expected, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Wipe erases the state of stopped servers, as a new disk would. It erases nothing if a target is not stopped.
func (c *Cluster) Wipe(targets ...string) error {
	servers, err := c.ResolveTargets(targets...)
	if err != nil {
		return err
	}
	for _, server := range servers {
		if state, err := c.GetProcessState(server); err != nil {
			return err
		} else if state != Stopped {
			return errcode.New(errcode.Precondition, "server %s is %s; stop it first with 'coset dev kill'", server, state)
		}
	}
	for _, server := range servers {
		directory := c.GetDataDirectory(server)
		if err := errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)); err != nil {
			return err
		}
	}
	return nil
}
