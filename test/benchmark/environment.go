//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/devcluster"
)

// environment owns the processes and files of one suite.
type environment struct {
	settings
	suite  suite
	report *report
	// directory is on the suite's storage. fileDirectory, for the clients' own files, is on tmpfs.
	directory, fileDirectory string
	cleanups                 []func() error
	keyCount                 int
}

func newEnvironment(options settings, suite suite, results *report) (*environment, error) {
	e := &environment{settings: options, suite: suite, report: results}
	parent := options.diskDirectory
	if suite.isInMemory {
		parent = options.memoryDirectory
	}
	var err error
	if e.directory, err = e.createDirectory(parent); err == nil {
		e.fileDirectory, err = e.createDirectory(options.memoryDirectory)
	}
	if err != nil {
		return nil, errors.Join(err, e.close())
	}
	return e, nil
}

func (e *environment) createDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "coset-benchmark-")
	e.addCleanup(func() error { return os.RemoveAll(directory) })
	return directory, err
}

func (e *environment) addCleanup(cleanup func() error) { e.cleanups = append(e.cleanups, cleanup) }

func (e *environment) close() (err error) {
	for _, cleanup := range slices.Backward(e.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

// reservePorts returns the first of count free loopback ports.
func (e *environment) reservePorts(count int) (int, error) {
	basePort, release, err := devcluster.FindFreePorts(count)
	if err == nil {
		e.addCleanup(func() error { release(); return nil })
	}
	return basePort, err
}

// startProcess starts command, and kills it when the suite ends.
func (e *environment) startProcess(command *exec.Cmd) error {
	if err := command.Start(); err != nil {
		return err
	}
	e.addCleanup(func() error {
		defer command.Wait() //nolint:errcheck // It reports the signal.
		return command.Process.Kill()
	})
	return nil
}

// newContent returns a key and a content that no earlier call has returned.
func (e *environment) newContent(size int64) (string, bench.Content) {
	e.keyCount++
	return fmt.Sprintf("object-%d", e.keyCount), bench.Content{Seed: uint64(e.keyCount) << 40, Size: size}
}

// cosetCluster is a running cluster of 75 servers.
type cosetCluster struct {
	*devcluster.Cluster
	environment *environment
}

func (e *environment) startCoset(ctx context.Context) (*cosetCluster, error) {
	basePort, err := e.reservePorts(15 * devcluster.DefaultGroupCount)
	if err != nil {
		return nil, err
	}
	cluster, err := devcluster.Provision(devcluster.Options{
		Directory: filepath.Join(e.directory, "coset"), Executable: e.cosetExecutable, GroupCount: devcluster.DefaultGroupCount, BasePort: basePort,
	})
	if err != nil {
		return nil, err
	}
	e.addCleanup(func() error { return cluster.Kill(context.Background(), devcluster.AllServers) })
	return &cosetCluster{cluster, e}, cluster.Start(ctx)
}

// listProcessIDs returns the running servers.
func (c *cosetCluster) listProcessIDs() (processIDs []int) {
	servers, _ := c.ResolveTargets(devcluster.AllServers)
	for _, server := range servers {
		if processID, _ := c.FindProcessID(server); processID != 0 {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

// openStores returns count independent library clients.
func (c *cosetCluster) openStores(ctx context.Context, count int) (stores []bench.Store, err error) {
	for range count {
		client, err := coset.Open(ctx, c.GetClientConfigPath(), coset.Options{})
		if err != nil {
			return nil, err
		}
		c.environment.addCleanup(client.Close)
		stores = append(stores, bench.CosetStore{Client: client, Bucket: devcluster.Bucket})
	}
	return stores, nil
}

// newCommand prepares a run of the coset binary as the cluster's administrator.
func (c *cosetCluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, c.GetExecutable(), append(arguments, "--config", c.GetClientConfigPath())...)
}

func (c *cosetCluster) runCommand(ctx context.Context, arguments ...string) error {
	if output, err := c.newCommand(ctx, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("coset %v: %w: %s", arguments, err, output)
	}
	return nil
}

func readProcessStat(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// sumCPUSeconds returns the CPU time of processIDs, of this process and of its children that have exited.
func sumCPUSeconds(processIDs []int) (seconds float64, err error) {
	const ticksPerSecond = 100
	for _, processID := range append([]int{os.Getpid()}, processIDs...) {
		stat, err := readProcessStat(processID)
		if err != nil {
			return 0, err
		}
		seconds += stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
	}
	return seconds, nil
}

// measureUsage returns the wall time of work and the CPU time that sumCPUSeconds counts during it.
func measureUsage(processIDs []int, work func() error) (wallSeconds, cpuSeconds float64, err error) {
	initialSeconds, initialErr := sumCPUSeconds(processIDs)
	startTime := time.Now()
	err = work()
	wallSeconds = time.Since(startTime).Seconds()
	finalSeconds, finalErr := sumCPUSeconds(processIDs)
	return wallSeconds, finalSeconds - initialSeconds, errors.Join(err, initialErr, finalErr)
}
