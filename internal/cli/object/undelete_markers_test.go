package object

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

// undeleteAfterSteps returns the exit code of an undelete. A step is p for a put, d for an S3 delete, s for the suspension of
// versioning, or the index of the listed entry to destroy.
func undeleteAfterSteps(t *testing.T, cluster *clustertest.Cluster, steps string) int {
	path := "genomes/" + steps
	clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "on")
	for index, step := range steps {
		time.Sleep(10 * time.Millisecond)
		switch step {
		case 'p':
			clitest.PutText(t, fmt.Sprint(index), path)
		case 'd':
			_, err := cluster.Session.Catalog.Delete(t.Context(),
				catalog.DeleteRequest{Bucket: "genomes", Targets: []catalog.DeleteTarget{{Key: steps, MarksAbsentKey: true}}})
			require.NoError(t, err)
		case 's':
			clitest.RunSuccessfully(t, "bucket", "versioning", "genomes", "off")
		default:
			clitest.RunSuccessfully(t, "rm", path, "--version", listVersions(t, path)[step-'0'].Version)
		}
	}
	return clitest.RunCommand(base.WithDialContext(t.Context(), clitest.ClusterDialContext), []string{"undelete", path}, nil, io.Discard, t.Output())
}

func TestUndeleteAfterADestroyedDeleteMarker(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		for _, steps := range []string{"pdd1", "pddd11", "pddd2", "pp0dd1", "pdp0"} {
			require.Equal(t, base.ExitSuccess, undeleteAfterSteps(t, cluster, steps), steps)
			assert.Equal(t, "0", clitest.RunSuccessfully(t, "get", "genomes/"+steps, "-"))
		}
	})
}

func TestDestroyedDeleteMarkerHidesNoDestroyedVersion(t *testing.T) {
	test := func(t *testing.T, cluster *clustertest.Cluster) {
		for _, steps := range []string{"ppdd11", "pdpd11", "pdpdd11", "pdpdd111", "pdspd1"} {
			assert.Equal(t, base.ExitNotFound, undeleteAfterSteps(t, cluster, steps), steps)
		}
	}
	clitest.RunOnVirtualCluster(t, test)
}
