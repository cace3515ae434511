package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestIsolatedCoordinatorIsReplaced(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		group := (cluster.WaitForLeader().Group + 1) % 5
		first, second := topology.ServerID{Group: group}, topology.ServerID{Group: group, Slot: 1}
		for offset := range topology.GroupID(4) {
			cluster.DropTraffic([]string{first.String()}, []string{((group + 1 + offset) % 5).String()})
		}
		time.Sleep(20 * time.Second)
		for range 10 {
			clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
			require.NoError(t, err)
			require.True(t, clusterMap.GetServer(second).Up)
			time.Sleep(2 * time.Second)
		}
		cluster.Heal()
		cluster.WaitUntil(time.Minute, "slot 0 coordinates again", func() bool { return cluster.GetServer(first).Monitor.GetView().IsCoordinator })
	})
}

func TestReportingCoordinatorKeepsItsRoleAfterACallback(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		time.Sleep(10 * time.Second)
		leader := cluster.WaitForLeader()
		group := (leader.Group + 1) % 5
		callback := transport.Endpoint[struct{}, lineage.Query]{Method: transport.MembershipMethods + 2}
		for range 200 {
			_, err := callback.Call(t.Context(), cluster.GetServer(leader).TransportClient, topology.ServerID{Group: group, Slot: 1}, &struct{}{})
			require.NoError(t, err)
			require.True(t, cluster.GetServer(topology.ServerID{Group: group}).Monitor.GetView().IsCoordinator)
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestGroupWithOnlyOutdatedAddressesFindsTheCatalog(t *testing.T) {
	t.Parallel()
	outdated := map[topology.ServerID]*identity.Credentials{}
	options := clustertest.Options{ConfigureServer: func(id topology.ServerID, settings *config.Server, _ *server.Options) {
		if outdated[id] != nil {
			settings.Credentials = outdated[id]
		}
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Wipe("g04")
		cluster.Identity.UpdateConfig(func(next *topology.Config) {
			for _, group := range next.Groups[:4] {
				for slot := range group.Addresses {
					group.Addresses[slot] = "removed-" + group.Addresses[slot]
				}
			}
		})
		for _, id := range cluster.ResolveTargets("g04") {
			outdated[id] = cluster.Identity.NewServerCredentials(id)
		}
		current := cluster.Identity.UpdateConfig(func(next *topology.Config) { next.Groups = cluster.GetConfig().Groups })
		require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), current))
		cluster.Start("g04")
	})
}

// With 10 groups the leader is the only voter of its group, so no second voter confirms it to the isolated coordinator.
func TestIsolatedCoordinatorInTheLeadersGroupIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 150 servers")
	}
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: 10}, func(t *testing.T, cluster *clustertest.Cluster) {
		group := cluster.WaitForLeader().Group
		first, second := topology.ServerID{Group: group}, topology.ServerID{Group: group, Slot: 1}
		for offset := range topology.GroupID(9) {
			cluster.DropTraffic([]string{first.String()}, []string{((group + 1 + offset) % 10).String()})
		}
		time.Sleep(45 * time.Second)
		for range 10 {
			require.True(t, cluster.GetServer(second).Monitor.GetView().IsCoordinator)
			time.Sleep(time.Second)
		}
		cluster.Heal()
		cluster.WaitUntil(time.Minute, "slot 0 coordinates again", func() bool { return cluster.GetServer(first).Monitor.GetView().IsCoordinator })
	})
}

// With 5 groups the leader's group has a second voter, so the reports of its isolated coordinator succeed.
func TestIsolatedCoordinatorBesideTwoVotersIsReplaced(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.WaitUntilHealthy()
		group := f.WaitForLeader().Group
		for offset := range topology.GroupID(4) {
			f.DropTraffic([]string{topology.ServerID{Group: group}.String()}, []string{((group + 1 + offset) % 5).String()})
		}
		wiped := clustertest.FormatTargets(topology.ServerID{Group: group, Slot: 3}, topology.ServerID{Group: group, Slot: 4})
		f.Wipe(wiped...)
		f.Start(wiped...)
		hasBothShares := func() bool { return f.countHeldShares(wiped...) == 2 }
		isRebuiltWithoutOutage := func() bool {
			require.GreaterOrEqual(t, f.fetchMap().FindGroup(group).CountUpServers(), 14, "new files would get a lower dimension")
			return hasBothShares()
		}
		f.WaitUntil(time.Minute, "the next coordinator rebuilds both shares", isRebuiltWithoutOutage)
		f.requireContents()
	})
}
