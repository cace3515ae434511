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

func TestFollowersDoNotDialEveryServerForTheirFirstLease(t *testing.T) {
	t.Parallel()
	clustertest.RunBubble(t, func(t *testing.T) {
		// Bit i of a voter's mask is set once it has dialed the server with slot i in g00.
		masks := map[topology.ServerID]*atomic.Uint32{}
		cluster := clustertest.New(t, clustertest.Options{ConfigureServer: func(id topology.ServerID, _ *config.Server, options *server.Options) {
			dial := options.Dial
			options.Dial = func(ctx context.Context, peer topology.ServerID, address string) (net.Conn, error) {
				if peer.Group == 0 {
					masks[id].Or(1 << peer.Slot)
				}
				return dial(ctx, peer, address)
			}
		}})
		voters := cluster.GetConfig().InitialVoters
		for _, voter := range voters {
			masks[voter] = new(atomic.Uint32)
		}
		cluster.Launch(clustertest.FormatTargets(voters...)...)
		time.Sleep(time.Second)
		dialers := slices.DeleteFunc(slices.Clone(voters), func(voter topology.ServerID) bool { return masks[voter].Load() != 1<<15-1 })
		require.LessOrEqual(t, len(dialers), 1)
	})
}

func TestFollowerRenewsTheLeaseWhileTheLeaderReachesOnlyVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		others := slices.DeleteFunc(clustertest.FormatTargets(cluster.GetConfig().ListServers()...), func(name string) bool { return slices.Contains(voters, name) })
		cluster.DropTraffic([]string{cluster.WaitForLeader().String()}, others)
		time.Sleep(20 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := cluster.Session.Catalog.Lookup(ctx, bucket, "key")
		require.NoError(t, err)
	})
}

func TestSecondFollowerRenewsTheLeaseWhileTheFirstReachesOnlyVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		others := slices.DeleteFunc(clustertest.FormatTargets(cluster.GetConfig().ListServers()...), func(name string) bool { return slices.Contains(voters, name) })
		cluster.DropTraffic(clustertest.FormatTargets(cluster.WaitForLeader(), findFollower(t, cluster)), others)
		time.Sleep(20 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := cluster.Session.Catalog.Lookup(ctx, bucket, "key")
		require.NoError(t, err)
	})
}

// Such voters cannot know whether the catalog has revoked a lab since.
func TestRestartedServerTakesNoMapFromVotersWithoutALease(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		restarted := topology.ServerID{Group: (cluster.WaitForLeader().Group + 1) % 5, Slot: 3}
		cluster.Partition(restarted.Group.String())
		cluster.Kill(restarted.String())
		time.Sleep(11 * time.Second)
		cluster.Launch(restarted.String())
		time.Sleep(10 * time.Second)
		require.Nil(t, cluster.GetServer(restarted).Catalog.GetCachedMap())
	})
}

func TestAdviceNamesTheServersWhenOnlyTheLeaseIsMissing(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Kill("z1")
		putKey(t, cluster, "new")
		voters := listVoters(t, cluster)
		// Of the 43 servers that remain, the restarted ones of g03 do not count for a new lease.
		others := slices.DeleteFunc(cluster.GetConfig().ListGroupServers(4), func(id topology.ServerID) bool { return slices.Contains(voters, id) })
		restarted := slices.DeleteFunc(cluster.GetConfig().ListGroupServers(3), func(id topology.ServerID) bool { return slices.Contains(voters, id) })
		stopped := clustertest.FormatTargets(others[:4]...)
		cluster.Kill(slices.Concat([]string{"g02"}, stopped, clustertest.FormatTargets(restarted...))...)
		time.Sleep(15 * time.Second)
		cluster.Launch(clustertest.FormatTargets(restarted...)...)
		requireCatalogOutage(t, cluster)

		advice := cluster.FetchReport().AdviseOnQuorum()
		require.Contains(t, advice, "start any of the servers that are down")
		require.NotContains(t, advice, "recover-catalog")
		cluster.Start(stopped...)
		requireKey(t, cluster, "new")
	})
}
