package object

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

func listVersions(t *testing.T, path string) (versions []listedVersionDocument) {
	require.NoError(t, json.Unmarshal([]byte(clitest.RunSuccessfully(t, "ls", "--json", "--versions", path)), &versions))
	return versions
}

// readAsOf reads a key as S3 clients do for a point in time: from the first listed entry that is not later.
func readAsOf(t *testing.T, path, timeText string) string {
	asOf, err := time.Parse(time.RFC3339, timeText)
	require.NoError(t, err)
	for _, version := range listVersions(t, path) {
		if !version.ModifiedAt.After(asOf) && version.IsDeleteMarker {
			break
		} else if !version.ModifiedAt.After(asOf) {
			return clitest.RunSuccessfully(t, "get", "--version", version.Version, path, "-")
		}
	}
	return ""
}

func TestHistoryShowsEveryTimeOrRefuses(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, _ *clustertest.Cluster) {
		const path = "genomes/run/key"
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
		clitest.PutText(t, "unchanged", "genomes/run/other")
		var times []string
		expected := []string{"first", "second", "third", "", "first", "fourth"}
		for index, contents := range expected {
			switch index {
			case 3:
				clitest.RunSuccessfully(t, "rm", path)
			case 4:
				clitest.RunSuccessfully(t, "undelete", "--as-of", times[0], path)
				require.Contains(t, clitest.RunSuccessfully(t, "undelete", "--as-of", times[0], path), "already current")
			default:
				clitest.PutText(t, contents, path)
			}
			times = append(times, markTime())
			time.Sleep(10 * time.Second)
		}
		for index, contents := range expected {
			require.Equal(t, contents, readAsOf(t, path, times[index]), "period %d", index)
		}

		clitest.RunSuccessfully(t, "rm", path, "--version", listVersions(t, path)[3].Version)
		clitest.RunWithInput(t, base.ExitNotFound, "", "undelete", "--as-of", times[2], path)
		_, stderr := clitest.RunWithInput(t, base.ExitNotFound, "", "undelete", "-r", "--as-of", times[2], "genomes/run")
		require.Contains(t, stderr, "is kept: "+path)

		// Only the version that was restored, and replaced 14 s ago, outlasts this expiry.
		clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "--expire-after", "25s")
		time.Sleep(2 * time.Second)
		require.Len(t, listVersions(t, path), 2)
		clitest.RunWithInput(t, base.ExitNotFound, "", "undelete", "--as-of", times[1], path)
		clitest.RunWithInput(t, base.ExitNotFound, "", "undelete", "-r", "--as-of", times[1], "genomes/run")
		require.Equal(t, "fourth", clitest.RunSuccessfully(t, "get", path, "-"))
		clitest.RunSuccessfully(t, "undelete", "--as-of", times[4], path)
		require.Equal(t, "first", clitest.RunSuccessfully(t, "get", path, "-"))
	})
}
