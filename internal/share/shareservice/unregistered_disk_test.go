package shareservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// The catalog cannot count a disk as retired if it leaves before its group has reported it.
func TestDiskTakesNoShareBeforeItIsRegistered(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, config := t.Context(), cluster.GetConfig()
		clienttest.PutObjects(t, clienttest.OpenOnLab(t, cluster.Administrator, coset.Options{}), "before", 1, 5000)
		cluster.WaitUntilHealthy()
		version, err := cluster.Session.Catalog.Lookup(ctx, clustertest.Bucket, "before0")
		require.NoError(t, err)
		descriptor, leader := version.Head.Descriptor, cluster.WaitForLeader()
		info, _ := cluster.GetServer(leader).Store.Stat(descriptor.ComputeID())

		// The new disk's server gets the map from the followers, but neither its group nor the leader hears of it.
		target := topology.ServerID{Group: 2, Slot: 5}
		require.NotContains(t, config.InitialVoters, target)
		cluster.Wipe(target.String())
		cluster.DropTraffic([]string{target.String()}, []string{"g02", leader.String()})
		cluster.Launch(target.String())
		time.Sleep(10 * time.Second)
		require.NotNil(t, cluster.GetServer(target).Catalog.GetCachedMap())

		clienttest.PutObjects(t, clienttest.OpenOnLab(t, cluster.Administrator, coset.Options{}), "during", 1, 5000)
		plan := repair.Plan{Dimension: descriptor.Dimension, Targets: []topology.ServerID{target}}
		servers := config.ListServers()
		others := config.Shape.GetAllShares().Subtract(config.GetShareIndexes(append(config.ListGroupServers(target.Group), leader)))
		for index := range config.Shape.SelectIndependent(others.ListIndexes(), plan.Dimension).All() {
			plan.Helpers = append(plan.Helpers, servers[index])
		}
		var ranges repair.Ranges
		ranges.AddShare(descriptor.ComputeID(), descriptor, info.Length)
		coordinator := repair.Coordinator{Client: cluster.GetServer(plan.Helpers[0]).TransportClient}
		jobErr := coordinator.RunJob(ctx, repairtest.NewJobAmongMembers(t, config, plan, &ranges))
		time.Sleep(10 * time.Second)
		require.Zero(t, cluster.GetServer(target).Store.GetUsage().ShareCount)
		require.ErrorContains(t, jobErr, "has not yet registered the disk")

		cluster.Heal()
		cluster.WaitUntilHealthy()
		cluster.Wipe(target.String())
		cluster.Start(target.String())
		retired, err := cluster.Session.Catalog.ListRetiredDisks(ctx)
		require.NoError(t, err)
		require.Len(t, retired.Disks, 2)
		require.True(t, retired.Disks[0].ExposesFiles && retired.Disks[1].ExposesFiles)
	})
}
