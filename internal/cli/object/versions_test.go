package object

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
)

// markTime returns a time that is at least a second from the commands before and after it.
func markTime() string {
	time.Sleep(2 * time.Second)
	defer time.Sleep(2 * time.Second)
	return time.Now().Format(time.RFC3339)
}

func TestUndeleteAfterCompromisedLab(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := "--config=" + cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read+write"}).ConfigPath
		requireText := func(expected, path string) {
			t.Helper()
			require.Equal(t, expected, clitest.RunSuccessfully(t, "get", path, "-"))
		}
		clitest.PutText(t, "a1", "genomes/run/a")
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "off")
		require.Contains(t, clitest.RunSuccessfully(t, "bucket", "versioning", "genomes"), "versioning:   off")
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "ON", "--expire-after", "30d")
		for _, key := range []string{"run/b", "run/gone", "run-2"} {
			clitest.PutText(t, key, "genomes/"+key, lab)
		}
		clitest.RunSuccessfully(t, "rm", "genomes/run/gone")
		beforeDamage := markTime()

		clitest.PutText(t, "damaged", "genomes/run/a", lab)
		clitest.RunSuccessfully(t, lab, "rm", "-r", "--force", "genomes")
		versions := clitest.RunSuccessfully(t, "ls", "--versions", "genomes")
		oldestID := strings.Fields(strings.Split(clitest.RunSuccessfully(t, "ls", "--versions", "genomes/run/a"), "\n")[2])[0]
		for _, command := range []string{
			"rm --purge genomes/run/a", "bucket versioning genomes off", "bucket versioning genomes --expire-after 1s",
			"rm genomes/run/a --version " + oldestID,
		} {
			clitest.RunWithInput(t, base.ExitPermission, "", append(strings.Fields(command), lab)...)
		}
		clitest.RunWithInput(t, base.ExitNotFound, "", "get", "genomes/run/a", "-")
		require.Equal(t, "a1", clitest.RunSuccessfully(t, "get", "--version", oldestID, "genomes/run/a", "-"))
		require.Contains(t, clitest.RunSuccessfully(t, "undelete", "--dry-run", "genomes/run/a"), "would restore")
		require.Equal(t, versions, clitest.RunSuccessfully(t, "ls", "--versions", "genomes"))

		// Without repair, the kept versions would not survive the loss of two groups.
		for _, group := range []string{"g00", "g01"} {
			cluster.Kill(group)
			cluster.Wipe(group)
			cluster.Start(group)
			cluster.WaitUntilHealthy()
		}
		clitest.RunSuccessfully(t, lab, "undelete", "genomes/run/a")
		requireText("damaged", "genomes/run/a")
		require.Len(t, strings.Split(clitest.RunSuccessfully(t, lab, "undelete", "-r", "--as-of", beforeDamage, "genomes/run"), "\n"), 3)
		requireText("a1", "genomes/run/a")
		requireText("run/b", "genomes/run/b")
		for _, key := range []string{"run/gone", "run-2"} {
			clitest.RunWithInput(t, base.ExitNotFound, "", "stat", "genomes/"+key)
		}

		// At this time the current version is the restored one, although the damaged one was written later.
		afterRestore := markTime()
		clitest.PutText(t, "a3", "genomes/run/a")
		clitest.RunSuccessfully(t, "undelete", "--as-of", afterRestore, "genomes/run/a")
		requireText("a1", "genomes/run/a")

		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "--expire-after", "1s")
		time.Sleep(5 * time.Second)
		require.Len(t, strings.Split(clitest.RunSuccessfully(t, "ls", "--versions", "genomes"), "\n"), 3)
		clitest.RunWithInput(t, base.ExitNotFound, "", "undelete", "genomes/run-2")
	})
}

// newShareCounter returns a function that counts the shares, on running servers, of the segments that are registered now.
func newShareCounter(t *testing.T, cluster *clustertest.Cluster) func() int {
	administrator, request := cluster.Administrator.OpenSession(), new(shareapi.ProbeRequest)
	clusterMap, err := administrator.Catalog.RefreshMap(t.Context())
	require.NoError(t, err)
	for _, placement := range clusterMap.Placements {
		page, err := administrator.Catalog.ListPlacementSegments(t.Context(), placement.ID, 0, 0)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			request.Segments = append(request.Segments, entry.ID)
		}
	}
	return func() (count int) {
		config := cluster.GetConfig()
		result := survey.ProbeServers(t.Context(), administrator.Transport, config, config.ListServers(), request, time.Second)
		for _, holders := range result.Holders {
			count += holders.Count()
		}
		return count
	}
}

func TestPurgeNamesUnconfirmedServer(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.PutText(t, "overwritten", "genomes/p17/a")
		clitest.PutText(t, "null version", "genomes/p17/a")
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		for _, key := range []string{"p17/a", "p17", "p170"} {
			clitest.PutText(t, "data", "genomes/"+key)
		}
		clitest.RunSuccessfully(t, "rm", "genomes/p17/a")
		cluster.WaitUntilHealthy()
		countShares := newShareCounter(t, cluster)
		require.Equal(t, 5*75, countShares())
		require.Equal(t, 4, strings.Count(clitest.RunSuccessfully(t, "rm", "-r", "--purge", "--dry-run", "genomes/p17"), "would purge"))
		clitest.RunWithInput(t, base.ExitUsage, "", "rm", "-r", "--purge", "genomes/")

		cluster.Kill("g03s07")
		stdout, _ := clitest.RunWithInput(t, base.ExitRefused, "", "rm", "-r", "--purge", "--json", "--timeout=5s", "genomes/p17")
		var record purgeDocument
		require.NoError(t, json.Unmarshal([]byte(stdout), &record))
		require.Equal(t, []string{"g03s07"}, slices.Collect(maps.Keys(record.UnconfirmedServers)))
		require.Equal(t, map[string]int{"p17": 1, "p17/a": 3}, record.SegmentCounts)
		require.True(t, record.VersionCount == 3 && record.DeleteMarkerCount == 1 && !record.IsConfirmed)
		require.Equal(t, 74, countShares())

		cluster.Launch("g03s07")
		require.Contains(t, clitest.RunSuccessfully(t, "rm", "-r", "--purge", "genomes/p17"), "erasure: confirmed by all 75 servers")
		cluster.WaitUntilHealthy()
		require.Equal(t, 75, countShares())
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "-r", "--purge", "genomes/p17")
		require.Equal(t, "data", clitest.RunSuccessfully(t, "get", "genomes/p170", "-"))
	})
}
