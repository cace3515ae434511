package cli

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

func lookUpSegment(t *testing.T, cluster *clustertest.Cluster, key string) segment.ID {
	return lookUpBucketSegment(t, cluster, clustertest.Bucket, key)
}

func lookUpBucketSegment(t *testing.T, cluster *clustertest.Cluster, bucket, key string) segment.ID {
	version, err := cluster.Session.Catalog.Lookup(t.Context(), bucket, key)
	require.NoError(t, err)
	return version.Head.Descriptor.ComputeID()
}

func requireErased(t *testing.T, cluster *clustertest.Cluster, ids ...segment.ID) {
	for _, server := range cluster.GetConfig().ListServers() {
		require.NoError(t, cluster.GetServer(server).Store.CheckErased(ids), "%s", server)
	}
}

func runForJSON[Document any](t *testing.T, exitCode int, arguments ...string) (document Document) {
	t.Helper()
	stdout, _ := runWithInput(t, exitCode, "", append(arguments, "--json")...)
	require.NoError(t, json.Unmarshal([]byte(stdout), &document))
	return document
}

// The catalog has forgotten the segments of both keys. One has a delete marker left, and the other nothing.
func TestPurgeAfterTheRetentionWaitsForAGroupThatIsDown(t *testing.T) {
	runOnClusterWith(t, clustertest.Options{Timing: topology.Timing{Retention: time.Second}}, func(t *testing.T, cluster *clustertest.Cluster) {
		putText(t, "data", "genomes/gone")
		putText(t, "data", "genomes/marked")
		ids := []segment.ID{lookUpSegment(t, cluster, "gone"), lookUpSegment(t, cluster, "marked")}
		cluster.WaitUntilHealthy()
		cluster.Stop("g01")
		runSuccessfully(t, "rm", "genomes/gone")
		runSuccessfully(t, "bucket", "versioning", "genomes", "on")
		runSuccessfully(t, "rm", "genomes/marked")
		runSuccessfully(t, "rm", "--version", fmt.Sprintf("%x", catalog.GetTag(ids[1])), "genomes/marked")
		time.Sleep(5 * time.Second)
		_, stderr := runWithInput(t, exitRefused, "", "rm", "--purge", "--timeout=3s", "genomes/gone")
		require.Contains(t, stderr, "15 of 75 servers have not confirmed the erasure of earlier versions")
		record := runForJSON[purgeDocument](t, exitRefused, "rm", "--purge", "--timeout=3s", "genomes/marked")
		require.False(t, record.IsConfirmed)
		require.Len(t, record.UnconfirmedServers, 15)
		cluster.Launch("g01")
		require.True(t, runForJSON[purgeDocument](t, exitSuccess, "rm", "--purge", "genomes/marked").IsConfirmed)
		requireErased(t, cluster, ids...)
		runWithInput(t, exitNotFound, "", "rm", "--purge", "genomes/gone")
	})
}

func TestPurgeRecordNamesEachDiskThatLeftUnerased(t *testing.T) {
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		putText(t, "data", "genomes/first")
		putText(t, "data", "genomes/second")
		cluster.WaitUntilHealthy()
		diskID := catalog.FormatDiskID(cluster.GetServer(cluster.ResolveTargets("g03s07")[0]).Store.GetDiskID())
		cluster.Partition("g03s07")
		require.Len(t, runForJSON[purgeDocument](t, exitRefused, "rm", "--purge", "--timeout=3s", "genomes/first").UnconfirmedServers, 1)
		cluster.Kill("g03s07")
		cluster.Heal()
		cluster.Wipe("g03s07")
		cluster.Launch("g03s07")
		record := runSuccessfully(t, "rm", "--purge", "genomes/first")
		require.Contains(t, record, "not erased: disk "+diskID+" of g03s07")
		require.Contains(t, record, "remain for up to 10 days")

		runWithInput(t, exitUsage, "", "admin", "retired-disks", diskID)
		runWithInput(t, exitUsage, "", "admin", "retired-disks", "--confirm-destroyed", "g03s07")
		runWithInput(t, exitNotFound, "", "admin", "retired-disks", "--confirm-destroyed", "1", diskID)
		lab := "--config=" + cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:admin"}).ConfigPath
		runWithInput(t, exitPermission, "", lab, "admin", "retired-disks", "--confirm-destroyed", diskID)
		require.Contains(t, runSuccessfully(t, "admin", "retired-disks"), "holds shares of existing files")
		operator := "--config=" + cluster.NewLab(clustertest.LabOptions{Name: "oncall", Grants: "operate"}).ConfigPath
		runWithInput(t, exitNotFound, "", operator, "admin", "retired-disks", "--dry-run", "--confirm-destroyed", "1", diskID)
		require.Contains(t, runSuccessfully(t, operator, "admin", "retired-disks", "--dry-run", "--confirm-destroyed", diskID), "Would record disk "+diskID)
		require.NotContains(t, runSuccessfully(t, "admin", "retired-disks"), "destroyed")
		require.Contains(t, runSuccessfully(t, operator, "admin", "retired-disks", "--confirm-destroyed", strings.ToUpper(diskID)), "destroyed, recorded by oncall")
		require.Empty(t, runForJSON[purgeDocument](t, exitSuccess, "rm", "--purge", "genomes/second").UnerasedDisks)
	})
}

// Every week one disk is replaced, one file is written and sometimes the oldest is deleted. The expected count comes from the
// shares that each disk holds when it leaves.
func TestRetiredDisksMatchTheirContents(t *testing.T) {
	const weekCount = 12
	runOnClusterWith(t, clustertest.Options{Timing: topology.Timing{Retention: time.Second}}, func(t *testing.T, cluster *clustertest.Cluster) {
		random, config := rand.New(rand.NewPCG(1, 2)), cluster.GetConfig()
		var keys []string
		ids, exposed := map[string]segment.ID{}, map[segment.ID]map[int]bool{}
		for week := range weekCount {
			keys = append(keys, fmt.Sprint("week-", week))
			putText(t, "data", "genomes/"+keys[len(keys)-1])
			id := lookUpSegment(t, cluster, keys[len(keys)-1])
			if ids[keys[len(keys)-1]], exposed[id] = id, map[int]bool{}; week%3 == 2 {
				runSuccessfully(t, "rm", "genomes/"+keys[0])
				keys = keys[1:]
				time.Sleep(1500 * time.Millisecond)
			}
			cluster.WaitUntilHealthy()
			server := topology.ServerID{Group: topology.GroupID(random.IntN(5)), Slot: uint8(1 + random.IntN(8))}
			shareIndex, _ := config.GetShareIndex(server)
			for _, id := range cluster.GetServer(server).Store.ListIDs() {
				exposed[id][shareIndex] = true
			}
			cluster.Kill(server.String())
			cluster.Wipe(server.String())
			cluster.Start(server.String())
			expected := 0
			for _, key := range keys {
				expected = max(expected, len(exposed[ids[key]]))
			}
			document := runForJSON[retiredDisksDocument](t, exitSuccess, "admin", "retired-disks")
			require.Len(t, document.Disks, week+1)
			require.Equal(t, expected, document.ExposedIndexCount, "week %d", week)
			require.Equal(t, expected, cluster.GetServer(cluster.WaitForLeader()).CatalogService.GetLocalStatus().ExposedIndexCount)
			if expected == catalog.ExposureWarningCount-1 || expected == catalog.ExposureWarningCount {
				var output strings.Builder
				RunCommand(WithDialContext(t.Context(), clusterDialContext), []string{"doctor"}, strings.NewReader(""), &output, &output)
				require.Equal(t, expected == catalog.ExposureWarningCount, strings.Contains(output.String(), "retired disks hold up to 6"), output.String())
			}
		}
		require.GreaterOrEqual(t, cluster.FetchReport().ExposedIndexCount, catalog.ExposureWarningCount)
	})
}

// Group 5 is cut off while it receives a move, and returns with copies after the move has been given up.
func TestPurgeReachesTheFormerTargetOfAMove(t *testing.T) {
	if testing.Short() {
		t.Skip("moves placements")
	}
	options := clustertest.Options{GroupCount: 6, Timing: topology.Timing{Retention: time.Second, GracePeriod: 5 * time.Second}}
	runOnClusterWith(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		waitUntilUnused := func(group topology.GroupID) {
			cluster.WaitUntil(time.Minute, fmt.Sprint(group, " is in no placement"), func() bool {
				clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
				return err == nil && !slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.HasGroup(group) })
			})
		}
		runSuccessfully(t, "admin", "drain", "g05", "--no-wait")
		waitUntilUnused(5)
		var ids []segment.ID
		for _, key := range []string{"purged", "deleted"} {
			putText(t, "data", "genomes/"+key)
			ids = append(ids, lookUpSegment(t, cluster, key))
		}
		cluster.WaitUntilHealthy()
		runSuccessfully(t, "admin", "repair", "pause")
		runSuccessfully(t, "admin", "drain", "g05", "--cancel")
		runSuccessfully(t, "admin", "drain", "g00", "--no-wait")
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
		runSuccessfully(t, "admin", "drain", "g00", "--cancel")
		waitUntilUnused(5)
		runSuccessfully(t, "rm", "genomes/deleted")
		time.Sleep(5 * time.Second)
		require.Error(t, target.CheckErased(ids[1:]))
		cluster.Heal()
		runSuccessfully(t, "rm", "--purge", "genomes/purged")
		requireErased(t, cluster, ids...)
	})
}
