package cli

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
)

func putText(t *testing.T, text, path string, flags ...string) {
	t.Helper()
	runWithInput(t, exitSuccess, text, append(flags, "put", "-", path)...)
}

// markTime returns a time that is at least a second from the commands before and after it.
func markTime() string {
	time.Sleep(2 * time.Second)
	defer time.Sleep(2 * time.Second)
	return time.Now().Format(time.RFC3339)
}

func TestUndeleteAfterCompromisedLab(t *testing.T) {
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := "--config=" + cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read+write"}).ConfigPath
		requireText := func(expected, path string) {
			t.Helper()
			require.Equal(t, expected, runSuccessfully(t, "get", path, "-"))
		}
		putText(t, "a1", "genomes/run/a")
		runSuccessfully(t, "bucket", "versioning", "genomes", "off")
		require.Contains(t, runSuccessfully(t, "bucket", "versioning", "genomes"), "versioning:   off")
		runSuccessfully(t, "bucket", "versioning", "genomes", "ON", "--expire-after", "30d")
		for _, key := range []string{"run/b", "run/gone", "run-2"} {
			putText(t, key, "genomes/"+key, lab)
		}
		runSuccessfully(t, "rm", "genomes/run/gone")
		beforeDamage := markTime()

		putText(t, "damaged", "genomes/run/a", lab)
		runSuccessfully(t, lab, "rm", "-r", "--force", "genomes")
		versions := runSuccessfully(t, "ls", "--versions", "genomes")
		oldestID := strings.Fields(strings.Split(runSuccessfully(t, "ls", "--versions", "genomes/run/a"), "\n")[2])[0]
		for _, command := range []string{
			"rm --purge genomes/run/a", "bucket versioning genomes off", "bucket versioning genomes --expire-after 1s",
			"rm genomes/run/a --version " + oldestID,
		} {
			runWithInput(t, exitPermission, "", append(strings.Fields(command), lab)...)
		}
		runWithInput(t, exitNotFound, "", "get", "genomes/run/a", "-")
		require.Equal(t, "a1", runSuccessfully(t, "get", "--version", oldestID, "genomes/run/a", "-"))
		require.Contains(t, runSuccessfully(t, "undelete", "--dry-run", "genomes/run/a"), "would restore")
		require.Equal(t, versions, runSuccessfully(t, "ls", "--versions", "genomes"))

		// Without repair, the kept versions would not survive the loss of two groups.
		for _, group := range []string{"g00", "g01"} {
			cluster.Kill(group)
			cluster.Wipe(group)
			cluster.Start(group)
			cluster.WaitUntilHealthy()
		}
		runSuccessfully(t, lab, "undelete", "genomes/run/a")
		requireText("damaged", "genomes/run/a")
		require.Len(t, strings.Split(runSuccessfully(t, lab, "undelete", "-r", "--as-of", beforeDamage, "genomes/run"), "\n"), 3)
		requireText("a1", "genomes/run/a")
		requireText("run/b", "genomes/run/b")
		for _, key := range []string{"run/gone", "run-2"} {
			runWithInput(t, exitNotFound, "", "stat", "genomes/"+key)
		}

		// At this time the current version is the restored one, although the damaged one was written later.
		afterRestore := markTime()
		putText(t, "a3", "genomes/run/a")
		runSuccessfully(t, "undelete", "--as-of", afterRestore, "genomes/run/a")
		requireText("a1", "genomes/run/a")

		runSuccessfully(t, "bucket", "versioning", "genomes", "--expire-after", "1s")
		time.Sleep(5 * time.Second)
		require.Len(t, strings.Split(runSuccessfully(t, "ls", "--versions", "genomes"), "\n"), 3)
		runWithInput(t, exitNotFound, "", "undelete", "genomes/run-2")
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
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		putText(t, "overwritten", "genomes/p17/a")
		putText(t, "null version", "genomes/p17/a")
		runSuccessfully(t, "bucket", "versioning", "genomes", "on")
		for _, key := range []string{"p17/a", "p17", "p170"} {
			putText(t, "data", "genomes/"+key)
		}
		runSuccessfully(t, "rm", "genomes/p17/a")
		cluster.WaitUntilHealthy()
		countShares := newShareCounter(t, cluster)
		require.Equal(t, 5*75, countShares())
		require.Equal(t, 4, strings.Count(runSuccessfully(t, "rm", "-r", "--purge", "--dry-run", "genomes/p17"), "would purge"))
		runWithInput(t, exitUsage, "", "rm", "-r", "--purge", "genomes/")

		cluster.Kill("g03s07")
		stdout, _ := runWithInput(t, exitRefused, "", "rm", "-r", "--purge", "--json", "--timeout=5s", "genomes/p17")
		var record purgeDocument
		require.NoError(t, json.Unmarshal([]byte(stdout), &record))
		require.Equal(t, []string{"g03s07"}, slices.Collect(maps.Keys(record.UnconfirmedServers)))
		require.Equal(t, map[string]int{"p17": 1, "p17/a": 3}, record.SegmentCounts)
		require.True(t, record.VersionCount == 3 && record.DeleteMarkerCount == 1 && !record.IsConfirmed)
		require.Equal(t, 74, countShares())

		cluster.Launch("g03s07")
		require.Contains(t, runSuccessfully(t, "rm", "-r", "--purge", "genomes/p17"), "erasure: confirmed by all 75 servers")
		cluster.WaitUntilHealthy()
		require.Equal(t, 75, countShares())
		runWithInput(t, exitNotFound, "", "rm", "-r", "--purge", "genomes/p17")
		require.Equal(t, "data", runSuccessfully(t, "get", "genomes/p170", "-"))
	})
}

func TestAuditLogTellsAccessesApart(t *testing.T) {
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		reader := cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read"})
		lab := "--config=" + reader.ConfigPath
		listRecords := func(action string) (lines []string) {
			time.Sleep(2 * time.Second)
			var records []auditDocument
			output := runSuccessfully(t, "admin", "audit-log", "--json", "--lab=lab", "--action", action)
			require.NoError(t, json.Unmarshal([]byte(output), &records))
			for _, record := range records {
				lines = append(lines, record.Bucket+"/"+record.Key+" "+record.Detail)
			}
			return lines
		}
		putText(t, "data", "genomes/a")
		runSuccessfully(t, lab, "stat", "genomes/a")
		runSuccessfully(t, lab, "ls", "genomes/a")
		require.Equal(t, []string{"genomes/a "}, listRecords("list"))
		require.NotEmpty(t, listRecords("stat"))
		require.Empty(t, listRecords("read"))
		runSuccessfully(t, lab, "get", "genomes/a", "-")
		require.NotEmpty(t, listRecords("read"))

		longPrefix := strings.Repeat("x", 1024)
		for _, command := range []string{"put - genomes/b", "rm genomes/a", "get other/a -", "ls other/" + longPrefix, "admin quota lab none"} {
			runWithInput(t, exitPermission, "", append(strings.Fields(command), lab)...)
		}
		expected := []string{"genomes/b write", "genomes/a delete", "other/a read", "other/" + longPrefix + " list", "/ administer"}
		require.ElementsMatch(t, expected, listRecords("denied"))

		client := clienttest.OpenOnLab(t, reader, coset.Options{})
		for range 500 {
			_, err := client.List(t.Context(), "other", coset.ListOptions{})
			require.ErrorIs(t, err, coset.ErrPermission)
		}
		denials := listRecords("denied")
		require.LessOrEqual(t, len(denials), 20*len(cluster.GetConfig().InitialVoters))
		require.Contains(t, denials, "other/ list limit_reached")
	})
}
