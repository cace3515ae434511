package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	firstPort        = 7400
	maxHostsFileSize = 1 << 20
)

var shape = topology.NewConfig(nil).Shape

// hostList is a parsed hosts file.
type hostList struct {
	servers map[topology.ServerID]string
	// clients has the clients' hosts in the order of the file, in which the zones take turns.
	clients []string
}

func readHosts(path string) (*hostList, error) {
	text, err := textfile.Read(path, maxHostsFileSize)
	if err != nil {
		return nil, err
	}
	hosts := &hostList{servers: map[topology.ServerID]string{}}
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host, target := fields[0], strings.Join(fields[1:], " ")
		if server, err := topology.ParseServerID(target); err == nil {
			hosts.servers[server] = host
		} else if group, err := topology.ParseGroupID(target); err == nil {
			for slot := range shape.GroupSize {
				hosts.servers[topology.ServerID{Group: group, Slot: uint8(slot)}] = host
			}
		} else if expected := fmt.Sprint("z", len(hosts.clients)%shape.ZoneCount); target == expected {
			hosts.clients = append(hosts.clients, host)
		} else {
			return nil, fmt.Errorf("%s: target %q of %s is not a server, a group or %s", path, target, host, expected)
		}
	}
	return hosts, nil
}

func (h *hostList) listServers() []topology.ServerID {
	return slices.SortedFunc(maps.Keys(h.servers), topology.ServerID.Compare)
}

func (h *hostList) getAddress(server topology.ServerID) string {
	return fmt.Sprintf("%s:%d", h.servers[server], firstPort+int(server.Slot))
}

// getZone puts group g in zone g mod 5.
func getZone(server topology.ServerID) int { return int(server.Group) % shape.ZoneCount }

// createCluster creates the cluster directory. The timing is that of production, except for the grace period.
func (o *options) createCluster(ctx context.Context, hosts *hostList) error {
	inventory := []byte("address,zone,group,slot\n")
	for _, server := range hosts.listServers() {
		inventory = fmt.Appendf(inventory, "%s,%d,%d,%d\n", hosts.getAddress(server), getZone(server), server.Group, server.Slot)
	}
	path := filepath.Join(o.clusterDirectory, "servers.csv")
	if err := os.Mkdir(o.clusterDirectory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path, inventory, 0o600); err != nil {
		return err
	}
	arguments := []string{"cluster", "init", "--dir", o.clusterDirectory, "--inventory", path, "--grace-period", o.gracePeriod.String()}
	if len(slices.Compact(slices.Sorted(maps.Values(hosts.servers)))) < len(hosts.servers) {
		arguments = append(arguments, "--allow-shared-hosts")
	}
	_, err := o.runCoset(ctx, nil, arguments...)
	return err
}
