package provision

import (
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// maxServersPerHost limits the servers of one share index on a host. Secrecy is bounded by 12 servers, not
// by 12 share indexes, so that any 6 hosts must stay within it.
const maxServersPerHost = 2

// checkHosts returns an error if the host of a new server would hold several share indexes, or more than maxServersPerHost servers.
func (i *Issuer) checkHosts(added []ServerEntry) error {
	if i.options.AllowSharedHosts {
		return nil
	}
	serversByHost := GroupServersByHost(i.config)
	for _, entry := range added {
		host := getCanonicalHost(entry.Address)
		servers := serversByHost[host]
		index, _ := i.config.GetShareIndex(entry.ID)
		hasOtherIndex := slices.ContainsFunc(servers, func(server topology.ServerID) bool {
			otherIndex, _ := i.config.GetShareIndex(server)
			return otherIndex != index || server != entry.ID && (server.IsSpare() || entry.ID.IsSpare()) // A spare can get any index.
		})
		if host != loopbackHost && (hasOtherIndex || len(servers) > maxServersPerHost) {
			return errcode.New(errcode.Config, "host %s has %d servers, among them %s and %s; whoever controls it would count as all of them, "+
				"and secrecy holds only against 12. Give each server its own host, or pass --allow-shared-hosts for a test cluster",
				host, len(servers), servers[0], servers[1])
		}
	}
	return nil
}

// GroupServersByHost returns the servers and spares of each host. All loopback addresses are one host.
func GroupServersByHost(config *topology.Config) map[string][]topology.ServerID {
	serversByHost := map[string][]topology.ServerID{}
	for _, server := range append(config.ListServers(), config.ListSpares()...) {
		address, _ := config.GetMachineAddress(server)
		host := getCanonicalHost(address)
		serversByHost[host] = append(serversByHost[host], server)
	}
	return serversByHost
}

// IsLocalCluster reports whether every server of config has a loopback address.
func IsLocalCluster(config *topology.Config) bool {
	return !slices.ContainsFunc(config.Groups, func(group topology.Group) bool {
		return slices.ContainsFunc(group.Addresses, func(address string) bool { return getCanonicalHost(address) != loopbackHost })
	})
}

const loopbackHost = "localhost"

// getCanonicalHost returns one spelling for the host of a valid address, and loopbackHost for every loopback address.
func getCanonicalHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	switch {
	case err != nil:
		return strings.TrimSuffix(strings.ToLower(host), ".")
	case ip.IsLoopback():
		return loopbackHost
	}
	return ip.Unmap().WithZone("").String()
}
