package fleet_test

import (
	"context"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// runWithOperator runs test on a cluster with one file.
func runWithOperator(t *testing.T, groupCount int, test func(*testing.T, *clustertest.Cluster, fleet.Operator)) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: groupCount}, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "file", 1, 1000)
		cluster.WaitUntilHealthy()
		test(t, cluster, fleet.Operator{Session: cluster.Session, Timeout: 10 * time.Second, Output: io.Discard, Progress: io.Discard})
	})
}

func TestConcurrentChangesOfGroupsDoNotBothPass(t *testing.T) {
	runWithOperator(t, 6, func(t *testing.T, cluster *clustertest.Cluster, operator fleet.Operator) {
		requireAtMostOne := func(state topology.GroupState, groups []topology.GroupID, change func(*fleet.Operator, topology.GroupID) error) {
			var commands sync.WaitGroup
			var results [2]error
			var outputs [2]strings.Builder
			for index, group := range groups {
				own := operator
				own.Output = &outputs[index]
				commands.Go(func() { results[index] = change(&own, group) })
			}
			commands.Wait()
			require.NotEqual(t, [2]error{}, results)
			clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
			require.NoError(t, err)
			for index, group := range groups {
				require.Equal(t, results[index] == nil, clusterMap.FindGroup(group).State == state)
				require.Equal(t, results[index] == nil, outputs[index].Len() > 0)
			}
		}
		requireAtMostOne(topology.GroupMaintenance, []topology.GroupID{1, 2}, func(own *fleet.Operator, group topology.GroupID) error {
			return own.BeginMaintenance(t.Context(), cluster.GetConfig().ListGroupServers(group), fleet.DefaultMargin)
		})
		requireAtMostOne(topology.GroupDraining, []topology.GroupID{0, 5}, func(own *fleet.Operator, group topology.GroupID) error {
			return own.BeginDrain(t.Context(), group)
		})
	})
}

func TestChecksCountFullServers(t *testing.T) {
	runWithOperator(t, 6, func(t *testing.T, cluster *clustertest.Cluster, operator fleet.Operator) {
		operator.IsDryRun = true
		require.NoError(t, operator.CheckStop(t.Context(), cluster.ResolveTargets("g01"), fleet.DefaultMargin))
		require.NoError(t, operator.BeginDrain(t.Context(), 0))
		cluster.SetFreeBytes(0, "g02s01", "g02s02", "g02s03", "g02s04", "g05s01", "g05s02")
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, operator.CheckStop(t.Context(), cluster.ResolveTargets("g01"), fleet.DefaultMargin), "writes are refused")
		require.ErrorContains(t, operator.BeginDrain(t.Context(), 0), "down or full")
	})
}

func TestChecksCountPlacementsWithoutFiles(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		operator := fleet.Operator{Session: cluster.Session, Timeout: 10 * time.Second, Output: t.Output()}
		require.ErrorContains(t, operator.CheckStop(t.Context(), cluster.ResolveTargets("g01")[:13], 5), "file survives 5 more losses")
		cluster.Kill("g01s01")
		time.Sleep(5 * time.Second)
		require.ErrorContains(t, health.WaitUntilHealthy(t.Context(), cluster.Session, 3*time.Second, func(*health.Report) {}), "74 of 75 servers up")
	})
}

func TestRollingRestartKeepsTheRankOfNewFiles(t *testing.T) {
	runWithOperator(t, 5, func(t *testing.T, cluster *clustertest.Cluster, operator fleet.Operator) {
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{Paused: true}))
		client, restartCount := clienttest.Open(t, cluster, coset.Options{}), 0
		plan := fleet.RestartPlan{Servers: cluster.ResolveTargets("g01s03", "g01s04"), Margin: fleet.DefaultMargin}
		plan.RestartServer = func(_ context.Context, server topology.ServerID, _ string) error {
			restartCount++
			cluster.Stop(server.String())
			clienttest.PutData(t, client, server.String(), []byte("contents"))
			cluster.Start(server.String())
			return nil
		}
		require.ErrorContains(t, operator.RestartServers(t.Context(), plan), "stopping g01s04 would lower the rank")
		require.Equal(t, 1, restartCount)
		plan.AllowsRankLoss = true
		require.NoError(t, operator.RestartServers(t.Context(), plan))
		require.Equal(t, 3, restartCount)
	})
}

func TestDrainEndsBesideAFailedDisk(t *testing.T) {
	runWithOperator(t, 6, func(t *testing.T, cluster *clustertest.Cluster, operator fleet.Operator) {
		failed, client := topology.ServerID{Slot: 5}, clienttest.Open(t, cluster, coset.Options{})
		cluster.WaitUntil(5*time.Minute, "the server has a registered share", func() bool {
			clienttest.PutData(t, client, time.Now().String(), []byte("contents"))
			return cluster.FetchReport().FindServer(failed).RegisteredCount > 0
		})
		cluster.SetDiskFault(memdisk.Fault{Err: syscall.EROFS}, failed.String())
		time.Sleep(10 * time.Second)
		var output strings.Builder
		operator.Output = &output
		require.NoError(t, operator.BeginDrain(t.Context(), 0))
		require.NoError(t, operator.WaitForDrain(t.Context(), 0))
		require.Contains(t, output.String(), "not compared with the new servers: g00s05.")
	})
}

func TestDryRunRefusesWhatTheCatalogRefuses(t *testing.T) {
	runWithOperator(t, 5, func(t *testing.T, cluster *clustertest.Cluster, operator fleet.Operator) {
		initial := *cluster.Identity.GetConfig()
		for message, change := range map[string]func(*topology.Config){
			"already has another": func(config *topology.Config) { config.Serial, config.MinDimension = initial.Serial, config.Dimension },
			"fetch-lineage": func(config *topology.Config) {
				config.Serial, config.Lineage = initial.Serial+1, topology.NewLineage(topology.InitialCatalogID, 1, cluster.ResolveTargets("g01")[:10])
			},
		} {
			signed := cluster.Identity.UpdateConfig(change)
			for _, operator.IsDryRun = range []bool{true, false} {
				err := operator.ApplyConfig(t.Context(), signed, true)
				require.ErrorContains(t, err, message)
				require.NotErrorIs(t, err, errcode.ErrUnavailable)
			}
		}
	})
}

// callbackWriter calls its function on each write.
type callbackWriter func(text string)

func (w callbackWriter) Write(data []byte) (int, error) {
	w(string(data))
	return len(data), nil
}

func TestApplyConfigWaitsForAServerThatReconnects(t *testing.T) {
	runWithOperator(t, 5, func(t *testing.T, cluster *clustertest.Cluster, operator fleet.Operator) {
		var output string
		var restart sync.WaitGroup
		operator.Output = callbackWriter(func(text string) {
			if output += text; output == text {
				cluster.Stop("g01s01")
				restart.Go(func() {
					time.Sleep(time.Second)
					cluster.Start("g01s01")
				})
			}
		})
		require.NoError(t, operator.ApplyConfig(t.Context(), cluster.Identity.UpdateConfig(func(*topology.Config) {}), false))
		restart.Wait()
		require.Contains(t, output, "in force on 75 of 75 servers")
	})
}

func TestDeadGroupMovesWhileTwoServersOfAnotherAreDown(t *testing.T) {
	runWithOperator(t, 6, func(t *testing.T, cluster *clustertest.Cluster, operator fleet.Operator) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "more", 20, 1000)
		cluster.Kill("g00", "g02s03", "g02s04")
		time.Sleep(10 * time.Second)
		require.NoError(t, operator.BeginDrain(t.Context(), 0))
		require.NoError(t, operator.WaitForDrain(t.Context(), 0))
		cluster.Kill("g03s01", "g03s02", "g03s03", "g03s04")
		clienttest.RequireObjects(t, client, objects)
	})
}
