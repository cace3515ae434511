package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// statusInterval is the time between two requests for the cluster's status, healthy or not.
	statusInterval = 250 * time.Millisecond
	// closedLoopBytes and closedLoopConcurrency limit the operations in progress in a closed loop.
	closedLoopBytes       = 800 << 20
	closedLoopConcurrency = 256
)

// testbed is a cluster with its clients.
type testbed struct {
	*options
	cluster           *devcluster.Cluster
	admin             *session.Session
	config            *topology.Config
	workload          *bench.Workload
	stores            []bench.Store
	gatewayProcessIDs []int
	// network is nil on loopback.
	network *network
	// hasLabs puts labs behind the links, in place of the zones.
	hasLabs bool
	// lossSeed selects the lost servers, so that each repetition loses the same ones.
	lossSeed uint64
	// closers run in reverse order.
	closers []func() error
}

func (t *testbed) close() error {
	var errs []error
	for _, closePart := range slices.Backward(t.closers) {
		errs = append(errs, closePart())
	}
	return errors.Join(errs...)
}

func (t *testbed) getConcurrency() int {
	if t.disks.isModelled {
		return len(t.stores)
	}
	return int(max(1, min(closedLoopConcurrency, closedLoopBytes/(t.dataset.MaxSize+1))))
}

func (t *testbed) start(ctx context.Context) (err error) {
	if err := t.startCluster(ctx); err != nil {
		return err
	}
	if t.stores, err = t.openStores(ctx); err != nil {
		return err
	}
	t.workload, err = bench.NewWorkload(t.dataset, t.stores...)
	return err
}

func (t *testbed) populateCluster(ctx context.Context) error {
	writer, err := t.newWriter()
	if err != nil {
		return err
	}
	result, err := writer.Populate(ctx, t.getConcurrency())
	if err != nil {
		return err
	}
	log.Printf("wrote %d files, %.0f MB, in %.1f s", result.Writes.Count, float64(result.Writes.Bytes)/1e6, result.DurationSeconds)
	if err := t.waitUntilHealthy(ctx); err != nil || t.network == nil {
		return err
	}
	return t.network.limitLinks()
}

func (t *testbed) startCluster(ctx context.Context) error {
	directory, err := os.MkdirTemp(t.directory, "coset-headline-")
	if err != nil {
		return err
	}
	t.closers = append(t.closers, func() error { return os.RemoveAll(directory) })
	// The timing is that of production, except for the grace period.
	defaults := topology.NewConfig(nil)
	defaults.Timing.GracePeriod = t.gracePeriod
	if t.basePort == 0 {
		var release func()
		if t.basePort, release, err = devcluster.FindFreePorts(t.groupCount * defaults.Shape.GroupSize); err != nil {
			return err
		}
		t.closers = append(t.closers, func() error { release(); return nil })
	}
	clusterOptions := devcluster.Options{
		Directory: filepath.Join(directory, "cluster"), Executable: t.executable, GroupCount: t.groupCount, BasePort: t.basePort, Timing: defaults.Timing,
		ServerSettings: map[string]any{},
	}
	if t.links.hasPriorityQueue {
		clusterOptions.ServerSettings["repair_dscp"] = repairDSCP
	}
	if t.setsRepairCores {
		clusterOptions.ServerSettings["repair_cpu_share"] = t.disks.repairCoreCount
	}
	if t.links.isLimited() {
		t.network = &network{linkOptions: t.links}
		t.closers = append(t.closers, t.network.close)
		if clusterOptions.ZoneHosts, err = t.network.create(); err != nil {
			return err
		}
	}
	if t.hasLabs {
		clusterOptions.ZoneHosts = slices.Repeat([]string{labServerHost}, zoneCount)
	}
	if err := t.provisionCluster(ctx, clusterOptions); err != nil {
		return err
	}
	if !t.hasLabs {
		t.cluster.EnterZone = t.enterZone
	}
	t.closers = append(t.closers, func() error { return t.cluster.Kill(context.WithoutCancel(ctx), devcluster.AllServers) })
	start := time.Now()
	if err := t.cluster.Start(ctx); err != nil {
		return err
	}
	if t.admin, err = t.cluster.OpenSession(); err != nil {
		return err
	}
	t.closers = append(t.closers, func() error { t.admin.Close(); return nil })
	t.config = t.admin.Credentials.GetConfig()
	log.Printf("started %d servers in %.1f s, in %s", t.config.CountServers(), time.Since(start).Seconds(), directory)
	return nil
}

func (t *testbed) provisionCluster(ctx context.Context, options devcluster.Options) (err error) {
	if !t.disks.isModelled {
		t.cluster, err = devcluster.Provision(options)
		return err
	}
	if t.cluster, err = t.disks.build.Provision(ctx, options); err != nil {
		return err
	}
	return t.writeModelSettings()
}

// waitUntilHealthy returns once the servers hold every share of every live segment.
func (t *testbed) waitUntilHealthy(ctx context.Context) error {
	return t.runAdminCommand(ctx, "wait-healthy")
}

func (t *testbed) runAdminCommand(ctx context.Context, arguments ...string) error {
	command := exec.CommandContext(ctx, t.cluster.GetExecutable(), "admin", "--config", t.cluster.GetClientConfigPath(), "--timeout", t.timeout.String())
	command.Args = append(command.Args, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("coset admin %v: %w: %s", arguments, err, output)
	}
	return nil
}

// watchStatus passes the cluster's status to isDone until it returns true. It skips requests that fail, as they do during an election.
func (t *testbed) watchStatus(ctx context.Context, isDone func(*catalog.Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	for {
		requestContext, cancelRequest := context.WithTimeout(ctx, 2*time.Second)
		status, err := t.admin.Catalog.GetStatus(requestContext)
		cancelRequest()
		if err == nil && isDone(status) {
			return nil
		}
		if err := wait.Sleep(ctx, statusInterval); err != nil {
			return err
		}
	}
}
