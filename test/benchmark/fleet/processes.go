package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
	"github.com/tinmoor/coset/test/benchmark/instrument"
)

const gatewayName = "gateway"

// diskParameters are those of make bench-disks.
var diskParameters = harddisk.Parameters{SeeksPerSecond: 150, BytesPerSecond: 200e6, CacheBytes: 48 << 20, PageLifetime: 10 * time.Second}

// voterDiskParameters have the page cache of a server of 8 GB, which holds the tables of 20 million files.
var voterDiskParameters = harddisk.Parameters{SeeksPerSecond: 150, BytesPerSecond: 200e6, CacheBytes: 6e9, PageLifetime: time.Hour}

// hasCatalog reports whether the named server is a voter or a learner.
func (o *options) hasCatalog(name string) bool {
	_, err := os.Stat(filepath.Join(o.dataDirectory, name, "data", consensus.DatabaseDirectoryName))
	return err == nil
}

func selectDiskParameters(hasCatalog bool) harddisk.Parameters {
	if hasCatalog {
		return voterDiskParameters
	}
	return diskParameters
}

// listLocalServers returns the names of this host's servers.
func (o *options) listLocalServers(hosts *hostList) (names []string) {
	for _, server := range hosts.listServers() {
		if hosts.servers[server] == o.host {
			names = append(names, server.String())
		}
	}
	return names
}

func (o *options) getProcessConfigPath(name string) string {
	if name == gatewayName {
		return filepath.Join(o.dataDirectory, "admin", "gateway.toml")
	}
	return filepath.Join(o.dataDirectory, name, provision.ServerConfigFileName)
}

func (o *options) writeProcessID(name string, processID int) error {
	return os.WriteFile(o.getProcessConfigPath(name)+".pid", []byte(strconv.Itoa(processID)), 0o644)
}

func (o *options) readProcessID(name string) (int, error) {
	text, err := os.ReadFile(o.getProcessConfigPath(name) + ".pid")
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(text))
}

// writeModelSettings also opens a gateway's control socket, although that process does not use its disk.
func (o *options) writeModelSettings(name string) error {
	settings := instrument.Settings{DataDirectory: filepath.Join(o.dataDirectory, name, "data"), Disk: selectDiskParameters(o.hasCatalog(name)), RoundTrip: o.roundTrip}
	if self, err := topology.ParseServerID(name); err == nil && o.roundTrip > 0 {
		hosts, err := readHosts(o.hostsPath)
		if err != nil {
			return err
		}
		for server := range hosts.servers {
			if getZone(server) != getZone(self) {
				settings.RemoteAddresses = append(settings.RemoteAddresses, hosts.getAddress(server))
			}
		}
	}
	return instrument.WriteSettings(o.getProcessConfigPath(name), settings)
}

// startServer starts a server that outlives this command.
func (o *options) startServer(ctx context.Context, name string) error {
	if err := o.writeModelSettings(name); err != nil {
		return err
	}
	logFile, err := os.OpenFile(filepath.Join(o.dataDirectory, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(context.WithoutCancel(ctx), o.executable, "server", "--config", o.getProcessConfigPath(name))
	command.Stderr = logFile
	if err := command.Start(); err != nil {
		return err
	}
	return o.writeProcessID(name, command.Process.Pid)
}

// startHost starts this host's servers, and records their usage until ctx ends.
func (o *options) startHost(ctx context.Context, hosts *hostList) error {
	if err := o.copyClientConfig(); err != nil {
		return err
	}
	names := o.listLocalServers(hosts)
	for _, name := range names {
		if err := os.CopyFS(filepath.Join(o.dataDirectory, name), os.DirFS(filepath.Join(o.clusterDirectory, "servers", name))); err != nil {
			return err
		}
		if err := o.startServer(ctx, name); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		names = []string{gatewayName}
	}
	err := o.recordUsage(ctx, names)
	for _, name := range o.listLocalServers(hosts) {
		_ = o.killProcess(name) // It may have been lost.
	}
	return err
}

func (o *options) killProcess(name string) error {
	processID, err := o.readProcessID(name)
	if err != nil {
		return err
	}
	return errors.Join(syscall.Kill(processID, syscall.SIGKILL), os.Remove(o.getProcessConfigPath(name)+".pid"))
}

// loseServers applies -kill, -wipe and -restart to this host's servers.
func (o *options) loseServers(ctx context.Context, hosts *hostList) error {
	var servers errgroup.Group
	for _, name := range o.listLocalServers(hosts) {
		if matchesTargets(o.restarted, name) {
			servers.Go(func() error { return o.startServer(ctx, name) })
		}
		isWiped := matchesTargets(o.wiped, name)
		if isWiped || matchesTargets(o.killed, name) {
			servers.Go(func() error {
				if err := o.killProcess(name); err != nil || !isWiped {
					return err
				}
				time.Sleep(pollInterval) // The process releases its port and its files.
				return errors.Join(os.RemoveAll(filepath.Join(o.dataDirectory, name, "data")), o.startServer(ctx, name))
			})
		}
	}
	return servers.Wait()
}
