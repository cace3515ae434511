package catalog_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// firewall stalls new connections between servers. Unlike a partition, it lets the blocked server open its own.
type firewall struct {
	isBlocked atomic.Pointer[func(dialer topology.ServerID, address string) bool]
}

func runWithFirewall(t *testing.T, options clustertest.Options, test func(*testing.T, *fixture, *firewall)) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	wall := new(firewall)
	options.ConfigureServer = func(id topology.ServerID, _ *config.Server, options *server.Options) {
		dial := options.Dial
		options.Dial = func(ctx context.Context, peer topology.ServerID, address string) (net.Conn, error) {
			if isBlocked := wall.isBlocked.Load(); isBlocked != nil && (*isBlocked)(id, address) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return dial(ctx, peer, address)
		}
	}
	runWithOptions(t, options, func(t *testing.T, f *fixture) { test(t, f, wall) })
}

// restartBehindFirewall restarts the machines of target, which then accept connections only if admits holds for the dialer.
func (w *firewall) restartBehindFirewall(f *fixture, target string, admits func(dialer topology.ServerID) bool) {
	var addresses []string
	for _, machine := range f.ResolveTargets(target) {
		address, _ := f.GetConfig().GetMachineAddress(machine)
		addresses = append(addresses, address)
	}
	isBlocked := func(dialer topology.ServerID, address string) bool {
		return slices.Contains(addresses, address) && !admits(dialer)
	}
	f.Kill(target)
	w.isBlocked.Store(&isBlocked)
	f.Launch(target)
}

func (f *fixture) fetchMap() *topology.Map {
	clusterMap, err := f.Session.Catalog.RefreshMap(f.Context())
	require.NoError(f, err)
	return clusterMap
}

// requireDownServers waits until exactly expected are down in group, and checks that this lasts.
func (f *fixture) requireDownServers(group topology.GroupID, expected ...topology.ServerID) {
	f.Helper()
	listDownServers := func() []topology.ServerID {
		clusterMap := f.fetchMap()
		return slices.DeleteFunc(f.GetConfig().ListGroupServers(group), func(server topology.ServerID) bool { return clusterMap.GetServer(server).Up })
	}
	time.Sleep(20 * time.Second)
	for range 10 {
		require.ElementsMatch(f, expected, listDownServers())
		time.Sleep(time.Second)
	}
}

func TestServerBehindAFirewallIsDown(t *testing.T) {
	for name, testCase := range map[string]struct {
		slot        uint8
		admitsGroup bool
	}{
		"coordinator": {0, false}, "member": {5, false}, "coordinator that admits its group": {0, true}, "member that admits its group": {5, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFirewall(t, clustertest.Options{}, func(t *testing.T, f *fixture, wall *firewall) {
				blocked := topology.ServerID{Group: (f.WaitForLeader().Group + 1) % 5, Slot: testCase.slot}
				wall.restartBehindFirewall(f, blocked.String(), func(dialer topology.ServerID) bool { return testCase.admitsGroup && dialer.Group == blocked.Group })
				f.requireDownServers(blocked.Group, blocked)
				require.False(t, f.GetServer(blocked).Monitor.GetView().IsCoordinator)
				wall.isBlocked.Store(nil)
				f.WaitUntil(20*time.Second, "the server is up", func() bool { return f.fetchMap().GetServer(blocked).Up })
			})
		})
	}
}

func TestGroupBehindAFirewallIsDownAndLosesItsVoters(t *testing.T) {
	runWithFirewall(t, clustertest.Options{}, func(t *testing.T, f *fixture, wall *firewall) {
		group := (f.WaitForLeader().Group + 1) % 5
		wall.restartBehindFirewall(f, group.String(), func(dialer topology.ServerID) bool { return dialer.Group == group })
		f.WaitUntil(10*time.Second, "the other zones have 12 voters", func() bool { return len(listVoters(t, f.Cluster)) == 12 })
		f.requireDownServers(group, f.GetConfig().ListGroupServers(group)...)
	})
}

func TestServersStayUpIfOnlyTheLeaderCannotReachThem(t *testing.T) {
	runWithFirewall(t, clustertest.Options{}, func(t *testing.T, f *fixture, wall *firewall) {
		leader := f.WaitForLeader()
		blocked := topology.ServerID{Group: (leader.Group + 1) % 5}
		wall.restartBehindFirewall(f, blocked.String(), func(dialer topology.ServerID) bool { return dialer != leader })
		f.requireDownServers(blocked.Group)
	})
}

// Overloaded voters are like this: their open connections work, and their handshakes time out.
func TestServersStayUpIfNoVoterCanOpenAConnection(t *testing.T) {
	runWithFirewall(t, clustertest.Options{}, func(t *testing.T, f *fixture, wall *firewall) {
		voters := listVoters(t, f.Cluster)
		restarted := topology.ServerID{Group: (f.WaitForLeader().Group + 1) % 5, Slot: 5}
		isBlocked := func(dialer topology.ServerID, _ string) bool { return slices.Contains(voters, dialer) }
		wall.isBlocked.Store(&isBlocked)
		f.Kill(restarted.String())
		f.Launch(restarted.String())
		f.requireDownServers(restarted.Group)
	})
}

func TestPrimaryBehindAFirewallLeavesItsSlotToTheSpare(t *testing.T) {
	options := clustertest.Options{SpareCount: 1, Timing: topology.Timing{GracePeriod: 5 * time.Second}}
	runWithFirewall(t, options, func(t *testing.T, f *fixture, wall *firewall) {
		primary := topology.ServerID{Group: 2, Slot: 3}
		isServedBySpare := func() bool {
			clusterMap := f.fetchMap()
			return clusterMap.GetHolder(primary).IsSpare() && clusterMap.GetServer(primary).Up
		}
		wall.restartBehindFirewall(f, primary.String(), func(topology.ServerID) bool { return false })
		f.WaitUntil(30*time.Second, "the spare serves", isServedBySpare)
		require.False(t, clustertest.PollUntil(15*time.Second, func() bool { return !isServedBySpare() }))
	})
}
