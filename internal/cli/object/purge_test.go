package object

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

func requireErased(t *testing.T, cluster *clustertest.Cluster, ids ...segment.ID) {
	for _, server := range cluster.GetConfig().ListServers() {
		require.NoError(t, cluster.GetServer(server).Store.CheckErased(ids), "%s", server)
	}
}

// The catalog has forgotten the segments of both keys. One has a delete marker left, and the other nothing.
func TestPurgeAfterTheRetentionWaitsForAGroupThatIsDown(t *testing.T) {
	clitest.RunOnClusterWith(t, clustertest.Options{Timing: topology.Timing{Retention: time.Second}}, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.PutText(t, "data", "genomes/gone")
		clitest.PutText(t, "data", "genomes/marked")
		ids := []segment.ID{clitest.LookUpSegment(t, cluster, "gone"), clitest.LookUpSegment(t, cluster, "marked")}
		cluster.WaitUntilHealthy()
		cluster.Stop("g01")
		clitest.RunSuccessfully(t, "rm", "genomes/gone")
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		clitest.RunSuccessfully(t, "rm", "genomes/marked")
		clitest.RunSuccessfully(t, "rm", "--version", fmt.Sprintf("%x", catalog.GetTag(ids[1])), "genomes/marked")
		time.Sleep(5 * time.Second)
		_, stderr := clitest.RunWithInput(t, base.ExitRefused, "", "rm", "--purge", "--timeout=3s", "genomes/gone")
		require.Contains(t, stderr, "15 of 75 servers have not confirmed the erasure of earlier versions")
		record := clitest.RunForJSON[purgeDocument](t, base.ExitRefused, "rm", "--purge", "--timeout=3s", "genomes/marked")
		require.False(t, record.IsConfirmed)
		require.Len(t, record.UnconfirmedServers, 15)
		cluster.Launch("g01")
		require.True(t, clitest.RunForJSON[purgeDocument](t, base.ExitSuccess, "rm", "--purge", "genomes/marked").IsConfirmed)
		requireErased(t, cluster, ids...)
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "--purge", "genomes/gone")
	})
}

func TestPurgeRecordNamesEachDiskThatLeftUnerased(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.PutText(t, "data", "genomes/first")
		clitest.PutText(t, "data", "genomes/second")
		cluster.WaitUntilHealthy()
		diskID := catalog.FormatDiskID(cluster.GetServer(cluster.ResolveTargets("g03s07")[0]).Store.GetDiskID())
		cluster.Partition("g03s07")
		require.Len(t, clitest.RunForJSON[purgeDocument](t, base.ExitRefused, "rm", "--purge", "--timeout=3s", "genomes/first").UnconfirmedServers, 1)
		cluster.Kill("g03s07")
		cluster.Heal()
		cluster.Wipe("g03s07")
		cluster.Launch("g03s07")
		record := clitest.RunSuccessfully(t, "rm", "--purge", "genomes/first")
		require.Contains(t, record, "not erased: disk "+diskID+" of g03s07")
		require.Contains(t, record, "remain for up to 10 days")

		clitest.RunWithInput(t, base.ExitUsage, "", "admin", "retired-disks", diskID)
		clitest.RunWithInput(t, base.ExitUsage, "", "admin", "retired-disks", "--confirm-destroyed", "g03s07")
		clitest.RunWithInput(t, base.ExitNotFound, "", "admin", "retired-disks", "--confirm-destroyed", "1", diskID)
		lab := "--config=" + cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:admin"}).ConfigPath
		clitest.RunWithInput(t, base.ExitPermission, "", lab, "admin", "retired-disks", "--confirm-destroyed", diskID)
		require.Contains(t, clitest.RunSuccessfully(t, "admin", "retired-disks"), "holds shares of existing files")
		operator := "--config=" + cluster.NewLab(clustertest.LabOptions{Name: "oncall", Grants: "operate"}).ConfigPath
		clitest.RunWithInput(t, base.ExitNotFound, "", operator, "admin", "retired-disks", "--dry-run", "--confirm-destroyed", "1", diskID)
		require.Contains(t, clitest.RunSuccessfully(t, operator, "admin", "retired-disks", "--dry-run", "--confirm-destroyed", diskID), "Would record disk "+diskID)
		require.NotContains(t, clitest.RunSuccessfully(t, "admin", "retired-disks"), "destroyed")
		require.Contains(t, clitest.RunSuccessfully(t, operator, "admin", "retired-disks", "--confirm-destroyed", strings.ToUpper(diskID)), "destroyed, recorded by oncall")
		require.Empty(t, clitest.RunForJSON[purgeDocument](t, base.ExitSuccess, "rm", "--purge", "genomes/second").UnerasedDisks)
	})
}

// Group 5 is cut off while it receives a move, and returns with copies after the move has been given up.
func TestPurgeReachesTheFormerTargetOfAMove(t *testing.T) {
	if testing.Short() {
		t.Skip("moves placements")
	}
	options := clustertest.Options{GroupCount: 6, Timing: topology.Timing{Retention: time.Second, GracePeriod: 5 * time.Second}}
	clitest.RunOnClusterWith(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		waitUntilUnused := func(group topology.GroupID) {
			cluster.WaitUntil(time.Minute, fmt.Sprint(group, " is in no placement"), func() bool {
				clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
				return err == nil && !slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.HasGroup(group) })
			})
		}
		clitest.RunSuccessfully(t, "admin", "drain", "g05", "--no-wait")
		waitUntilUnused(5)
		var ids []segment.ID
		for _, key := range []string{"purged", "deleted"} {
			clitest.PutText(t, "data", "genomes/"+key)
			ids = append(ids, clitest.LookUpSegment(t, cluster, key))
		}
		cluster.WaitUntilHealthy()
		clitest.RunSuccessfully(t, "admin", "repair", "pause")
		clitest.RunSuccessfully(t, "admin", "drain", "g05", "--cancel")
		clitest.RunSuccessfully(t, "admin", "drain", "g00", "--no-wait")
		time.Sleep(10 * time.Second)
		// These copies stand for the jobs of the move, which would otherwise commit before the cut.
		source, target := cluster.GetServer(topology.ServerID{Slot: 3}).Store, cluster.GetServer(topology.ServerID{Group: 5, Slot: 3}).Store
		for _, id := range ids {
			info, _ := source.Stat(id)
			share := make([]byte, info.Length)
			require.NoError(t, source.ReadAt(id, share, 0))
			_, err := target.Write(info.Descriptor, store.FromRepair, 0, share, info.Length)
			require.NoError(t, err)
		}
		target.TakeNewIDs() // The move's probes do that.
		cluster.Partition("g05")
		clitest.RunSuccessfully(t, "admin", "drain", "g00", "--cancel")
		waitUntilUnused(5)
		clitest.RunSuccessfully(t, "rm", "genomes/deleted")
		time.Sleep(5 * time.Second)
		require.Error(t, target.CheckErased(ids[1:]))
		cluster.Heal()
		clitest.RunSuccessfully(t, "rm", "--purge", "genomes/purged")
		requireErased(t, cluster, ids...)
	})
}
