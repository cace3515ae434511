package provision_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

func TestSharedHostsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		hosts     map[int]string // by row of an inventory of 15 groups
		isRefused bool
	}{
		"two slots":                  {map[int]string{0: "a.example", 1: "a.example"}, true},
		"one slot of two zones":      {map[int]string{0: "192.0.2.1", 15: "192.0.2.1"}, true},
		"two spellings of a name":    {map[int]string{0: "a.example", 1: "a.example."}, true},
		"two spellings of an IP":     {map[int]string{0: "192.0.2.1", 1: "[::ffff:c000:201]"}, true},
		"three servers of one index": {map[int]string{0: "a.example", 75: "a.example", 150: "a.example"}, true},
		"two servers of one index":   {map[int]string{0: "a.example", 75: "a.example"}, false},
		"loopback":                   {map[int]string{0: "127.0.0.2", 1: "127.0.0.2", 2: "localhost", 3: "localhost"}, false},
	} {
		servers := readServers(t, formatInventory(0, 15))
		for row, host := range c.hosts {
			servers[row].Address = fmt.Sprintf("%s:%d", host, 7400+row)
		}
		_, err := provision.InitCluster(t.TempDir(), provision.ClusterPlan{Servers: servers}, provision.Options{})
		if !c.isRefused {
			require.NoError(t, err, name)
			continue
		}
		require.ErrorContains(t, err, "--allow-shared-hosts", name)
		_, err = provision.InitCluster(t.TempDir(), provision.ClusterPlan{Servers: servers}, provision.Options{AllowSharedHosts: true})
		require.NoError(t, err, name)
	}
}

func TestFleetChangesDoNotShareHosts(t *testing.T) {
	f, added := newFixture(t), readServers(t, formatInventory(5, 1))
	added[3].Address = "host-2-2.example:7401"
	addGroup := func(issuer *provision.Issuer) error { return issuer.AddGroups(added) }
	replaceServer := func(issuer *provision.Issuer) error {
		return issuer.ReplaceServer(provision.ServerEntry{ID: topology.ServerID{Group: 1}, Address: "host-2-2.example:7402"})
	}
	require.ErrorContains(t, f.commitChange(provision.Options{}, addGroup), "host host-2-2.example")
	require.ErrorContains(t, f.commitChange(provision.Options{}, replaceServer), "host host-2-2.example")
	require.NoError(t, f.commitChange(provision.Options{AllowSharedHosts: true}, addGroup))
	require.ErrorContains(t, f.commitChange(provision.Options{}, replaceServer), "host host-2-2.example", "the flag applies to one command")
	require.NoError(t, f.commitChange(provision.Options{AllowSharedHosts: true}, replaceServer))
}

func TestReplacementKeepsTheLocalAddressesOfItsHost(t *testing.T) {
	f, added := newFixture(t), readServers(t, formatInventory(5, 1))
	added[0].ListenAddress, added[0].MetricsAddress = "127.0.0.2:1", "127.0.0.3:2"
	f.requireChange(func(issuer *provision.Issuer) error { return issuer.AddGroups(added) })
	for _, expected := range [][3]string{{"", "127.0.0.2:1", "127.0.0.3:2"}, {"other.example:3", ":3", ""}} {
		f.requireChange(func(issuer *provision.Issuer) error {
			return issuer.ReplaceServer(provision.ServerEntry{ID: added[0].ID, Address: expected[0]})
		})
		settings, _ := f.loadServer(added[0].ID.String())
		require.Equal(t, expected[1:], []string{settings.ListenAddress, settings.MetricsAddress})
	}
}
