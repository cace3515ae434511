package admin

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// Every week one disk is replaced, one file is written and sometimes the oldest is deleted. The expected count comes from the
// shares that each disk holds when it leaves.
func TestRetiredDisksMatchTheirContents(t *testing.T) {
	const weekCount = 12
	clitest.RunOnClusterWith(t, clustertest.Options{Timing: topology.Timing{Retention: time.Second}}, func(t *testing.T, cluster *clustertest.Cluster) {
		random, config := rand.New(rand.NewPCG(1, 2)), cluster.GetConfig()
		var keys []string
		ids, exposed := map[string]segment.ID{}, map[segment.ID]map[int]bool{}
		for week := range weekCount {
			keys = append(keys, fmt.Sprint("week-", week))
			clitest.PutText(t, "data", "genomes/"+keys[len(keys)-1])
			id := clitest.LookUpSegment(t, cluster, keys[len(keys)-1])
			if ids[keys[len(keys)-1]], exposed[id] = id, map[int]bool{}; week%3 == 2 {
				clitest.RunSuccessfully(t, "rm", "genomes/"+keys[0])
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
			document := clitest.RunForJSON[retiredDisksDocument](t, base.ExitSuccess, "admin", "retired-disks")
			require.Len(t, document.Disks, week+1)
			require.Equal(t, expected, document.ExposedIndexCount, "week %d", week)
			require.Equal(t, expected, cluster.GetServer(cluster.WaitForLeader()).CatalogService.GetLocalStatus().ExposedIndexCount)
			if expected == catalog.ExposureWarningCount-1 || expected == catalog.ExposureWarningCount {
				var output strings.Builder
				clitest.RunCommand(base.WithDialContext(t.Context(), clitest.ClusterDialContext), []string{"doctor"}, strings.NewReader(""), &output, &output)
				require.Equal(t, expected == catalog.ExposureWarningCount, strings.Contains(output.String(), "retired disks hold up to 6"), output.String())
			}
		}
		require.GreaterOrEqual(t, cluster.FetchReport().ExposedIndexCount, catalog.ExposureWarningCount)
	})
}

func TestRenewalEndsExposureOfRetiredDisks(t *testing.T) {
	clitest.RunOnClusterWith(t, clustertest.Options{ConfigureCluster: repairtest.SelectSmallCode}, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.PutText(t, "data", "genomes/file")
		replaceDisk := func(server string) {
			cluster.WaitUntilHealthy()
			cluster.Wipe(server)
			cluster.Start(server)
			cluster.WaitUntilHealthy()
		}
		requireExposure := func(indexCount, keyIndexCount int) {
			t.Helper()
			document := clitest.RunForJSON[retiredDisksDocument](t, base.ExitSuccess, "admin", "retired-disks")
			require.Equal(t, []int{indexCount, keyIndexCount}, []int{document.ExposedIndexCount, document.ExposedKeyIndexCount})
			require.Equal(t, "data", clitest.RunSuccessfully(t, "get", "genomes/file", "-"))
		}
		replaceDisk("g01s02")
		clitest.RunSuccessfully(t, "admin", "renew-shares", "--keys-only")
		requireExposure(1, 0)
		replaceDisk("g02s02")
		requireExposure(2, 1)
		clitest.RunSuccessfully(t, "admin", "renew-shares", "--retired-disks")
		requireExposure(0, 0)
		clitest.RunSuccessfully(t, "admin", "renew-shares", "--servers", "g03s01")
		require.NotContains(t, clitest.RunSuccessfully(t, "admin", "secrecy-report"), "all files on")
		clitest.RunSuccessfully(t, "admin", "renew-shares")
		require.Contains(t, clitest.RunSuccessfully(t, "admin", "secrecy-report"), "all files on")
		_, message := clitest.RunWithInput(t, base.ExitUsage, "", "admin", "renew-shares", "--servers", "g77s01")
		require.Contains(t, message, "g77s01 is not in")
	})
}
