package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/pidfile"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// startTimeout bounds the start of one server, and the first election with the first reports.
	startTimeout = 2 * time.Minute
	// threadBudget is the sum of GOMAXPROCS over all servers, of which each gets 1 to maxProcessors.
	threadBudget  = 600
	maxProcessors = 4
)

// Start starts the stopped servers among targets (default all) and waits until each
// accepts connections. The servers outlive this process. The first Start of a
// cluster starts all servers, creates Bucket and waits until the cluster accepts writes.
func (c *Cluster) Start(ctx context.Context, targets ...string) error {
	all, err := c.ResolveTargets(AllServers)
	if err != nil {
		return err
	}
	servers, err := c.ResolveTargets(targets...)
	if err != nil {
		return err
	}
	isNew := c.isBucketPending()
	if isNew || len(targets) == 0 {
		servers = all
	}
	signed, err := c.ReadConfig()
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(max(16, 4*runtime.GOMAXPROCS(0)))
	for _, server := range servers {
		// With a second processor, most requests wake a second thread. Only a voter is busy enough to use it.
		processorCount := max(threadBudget/signed.CountServers(), 1)
		if slices.Contains(signed.InitialVoters, server) {
			processorCount = maxProcessors
		}
		group.Go(func() error {
			start := func() error {
				return c.startServer(ctx, server, min(processorCount, maxProcessors, runtime.GOMAXPROCS(0)))
			}
			if c.EnterZone != nil {
				return c.EnterZone(signed.FindGroup(server.Group).Zone, start)
			}
			return start()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if !isNew {
		c.waitForStandbys(ctx, signed, servers)
		return nil
	}
	return c.createBucket(ctx)
}

func (c *Cluster) startServer(ctx context.Context, server topology.ServerID, processorCount int) error {
	if pid, err := c.FindProcessID(server); err != nil || pid != 0 || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	log, err := os.OpenFile(c.GetLogPath(server), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.Command(c.executable, "server", "--config", filepath.Join(c.GetServerDirectory(server), provision.ServerConfigFileName))
	// A later entry wins, so the caller's own GOMAXPROCS applies.
	command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", processorCount)}, os.Environ()...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = newProcessAttributes()
	if err := startWithTimerSlack(command, c.timerSlack); err != nil {
		return fmt.Errorf("start server %s: %w", server, err)
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // ProcessState has the outcome.
		close(exited)
	}()
	return waitUntil(ctx, startTimeout, "server "+server.String()+" accepts connections", func() (bool, error) {
		select {
		case <-exited:
			return false, fmt.Errorf("server %s did not start (%s); the end of %s is: %s", server, command.ProcessState, log.Name(), readLastLine(log.Name()))
		default:
			_, isReady, err := pidfile.FindHolder(c.getPIDPath(server))
			return isReady, err
		}
	})
}

func readLastLine(path string) string {
	contents, _ := os.ReadFile(path) // The caller reports the path anyway.
	text := strings.TrimSpace(string(contents))
	return text[strings.LastIndexByte(text, '\n')+1:]
}

// OpenSession connects to the cluster as its administrator.
func (c *Cluster) OpenSession() (*session.Session, error) {
	client, err := config.LoadClient(c.GetClientConfigPath())
	if err != nil {
		return nil, err
	}
	return session.Open(client)
}

func (c *Cluster) createBucket(ctx context.Context) error {
	connection, err := c.OpenSession()
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := connection.Catalog.CreateBucket(ctx, Bucket, false); err != nil && !errors.Is(err, errcode.ErrExists) {
		return fmt.Errorf("create the bucket %s: %w", Bucket, err)
	}
	err = waitUntil(ctx, startTimeout, "the catalog lists every server as up", func() (bool, error) {
		clusterMap, err := connection.Catalog.RefreshMap(ctx)
		if err != nil {
			return false, err
		}
		for _, server := range connection.Credentials.GetConfig().ListServers() {
			if status := clusterMap.GetServer(server); !status.Up || status.Disk == 0 {
				return false, nil
			}
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	return os.Remove(filepath.Join(c.directory, pendingFileName))
}

// waitUntil polls isDone, at growing intervals, until it returns true or an error.
func waitUntil(ctx context.Context, timeout time.Duration, condition string, isDone func() (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for interval := time.Millisecond; ; interval = min(2*interval, 40*time.Millisecond) {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if err := wait.Sleep(ctx, interval); err != nil {
			return fmt.Errorf("wait until %s: %w", condition, err)
		}
	}
}
