package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// spareServer is the only server that can replace a voter of group 0.
var spareServer = topology.ServerID{Group: 0, Slot: 1}

// cluster is one catalog and its processes.
type cluster struct {
	entryCount int
	directory  string
	// executable, if set, replaces this program in the processes.
	executable string
	// clients, if any, replace admin in the load.
	clients        []*session.Session
	operationCount atomic.Int64
	files          *devcluster.Cluster
	admin          *session.Session
	processes      map[topology.ServerID]*exec.Cmd
}

func (c *cluster) getConfigPath(server topology.ServerID) string {
	return filepath.Join(c.files.GetServerDirectory(server), provision.ServerConfigFileName)
}

func (c *cluster) start(ctx context.Context) (err error) {
	if c.admin, err = c.files.OpenSession(); err != nil {
		return err
	}
	voters := c.admin.Credentials.GetConfig().InitialVoters
	if err := cmp.Or(c.files.Wipe(devcluster.AllServers), c.seedVoters(voters)); err != nil {
		return err
	}
	c.processes = map[topology.ServerID]*exec.Cmd{}
	// A cold start must hear from more than half of all servers.
	for _, server := range c.admin.Credentials.GetConfig().ListServers() {
		if err := c.startProcess(server); err != nil {
			return err
		}
	}
	if err := c.startReports(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := c.admin.Catalog.GetMap(ctx); err != nil {
		return err
	}
	status, err := c.admin.Catalog.GetStatus(ctx)
	if err == nil && status.Totals.ObjectCount != int64(c.entryCount) {
		return fmt.Errorf("the catalog has %d objects; expected %d", status.Totals.ObjectCount, c.entryCount)
	}
	return err
}

func (c *cluster) seedVoters(voters []topology.ServerID) error {
	seed, err := openDatabase(c.getSeedPath())
	if err != nil {
		return err
	}
	defer seed.Close()
	fmt.Printf("%d entries: %s on disk\n", c.entryCount, humanize.Bytes(seed.Metrics().DiskSpaceUsage()))
	for _, server := range voters {
		if err := seedVoter(c.getConfigPath(server), c.files.GetDataDirectory(server), seed); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) startProcess(server topology.ServerID) error {
	process := exec.Command(cmp.Or(c.executable, c.files.GetExecutable()), "--config", c.getConfigPath(server))
	process.Env = append(os.Environ(), "GOMAXPROCS=4")
	logFile, err := os.Create(c.files.GetLogPath(server))
	if err != nil {
		return err
	}
	defer logFile.Close()
	process.Stderr = logFile
	if _, err := process.StdinPipe(); err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	c.processes[server] = process
	return nil
}

// startReports stands in for the coordinator of group 0, so that the leader knows of spareServer.
func (c *cluster) startReports(ctx context.Context) error {
	settings, err := config.LoadServer(c.getConfigPath(topology.ServerID{}))
	if err != nil {
		return err
	}
	credentials, err := settings.LoadCredentials()
	if err != nil {
		return err
	}
	client := catalogclient.NewClient(transport.NewClient(transport.ClientOptions{Credentials: credentials}), credentials)
	report := catalog.GroupReport{Members: make([]catalog.MemberReport, credentials.GetConfig().Shape.GroupSize)}
	report.Members[0].Up, report.Members[spareServer.Slot].Up = true, true
	go func() {
		for wait.Sleep(ctx, catalog.GroupReportInterval) == nil {
			_, _ = client.ReportGroup(ctx, report) // It fails only when ctx ends.
		}
	}()
	return nil
}

func (c *cluster) killProcess(server topology.ServerID) {
	_ = c.processes[server].Process.Kill()
	_ = c.processes[server].Wait()
	delete(c.processes, server)
}

func (c *cluster) stop() {
	for server := range c.processes {
		c.killProcess(server)
	}
	_ = c.files.Wipe(devcluster.AllServers)
}

// replaceVoter kills a follower, and measures until spareServer has caught up and replaced it.
func (c *cluster) replaceVoter(ctx context.Context) error {
	status, err := c.admin.Catalog.GetStatus(ctx)
	if err != nil {
		return err
	}
	c.killProcess(status.Map.Voters[slices.IndexFunc(status.Map.Voters, func(voter topology.ServerID) bool { return voter.Group == 0 && voter != status.Leader })])
	startTime := time.Now()
	loadContext, endLoad := context.WithTimeout(ctx, time.Hour)
	defer endLoad()
	go func() {
		for !slices.Contains(c.admin.Catalog.GetCachedMap().Voters, spareServer) && wait.Sleep(loadContext, 100*time.Millisecond) == nil {
		}
		endLoad()
	}()
	c.runLoad(loadContext, "new voter")
	if !slices.Contains(c.admin.Catalog.GetCachedMap().Voters, spareServer) {
		return fmt.Errorf("%s did not become a voter", spareServer)
	}
	fmt.Printf("%s became a voter %s after the kill\n", spareServer, time.Since(startTime).Round(time.Second))
	return nil
}

func (c *cluster) printMemory() error {
	var peaks []uint64
	for _, voter := range c.admin.Catalog.GetCachedMap().Voters {
		stats, err := procfs.NewProc(c.processes[voter].Process.Pid)
		if err != nil {
			return err
		}
		status, err := stats.NewStatus()
		if err != nil {
			return err
		}
		peaks = append(peaks, status.VmHWM/1e6)
	}
	fmt.Printf("%d entries: peak resident MB of each voter: %d\n", c.entryCount, slices.Sorted(slices.Values(peaks)))
	return nil
}
