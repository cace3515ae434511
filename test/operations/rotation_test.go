package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestFirstFilesWorkAfterManyRotations(t *testing.T) {
	o := startCluster(t)
	o.requireSuccess("cluster enrol --dir DIR idle --grants genomes:read")
	firstFiles := map[string][]byte{"clients/idle/cluster.signed": nil, "clients/idle/certificate.pem": nil}
	for name := range firstFiles {
		var err error
		firstFiles[name], err = os.ReadFile(o.getPath(name))
		require.NoError(t, err)
	}
	for range 5 {
		o.requireSuccess("cluster rotate-ca begin --dir DIR")
		o.applyConfig()
		o.requireSuccess("cluster renew --all --dir DIR --out DIR/undelivered")
		o.requireSuccess("admin publish-certificates DIR/ca/issued")
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
			pending := devclustertest.RequireSuccess(o, o.cluster, "admin", "certificates", "--pending")
			if !strings.Contains(pending, "server/") {
				break
			}
			require.True(t, time.Now().Before(deadline), pending)
		}
		o.requireSuccess("cluster rotate-ca finish --dir DIR")
		o.requireSuccess("admin fetch-lineage DIR/lineage.json")
		o.requireSuccess("cluster set-lineage --dir DIR DIR/lineage.json")
		o.applyConfig()
	}

	o.requireSuccess("dev stop --dir DIR g01s03 g02s03")
	o.requireSuccess("dev wipe --dir DIR g02s03")
	o.requireSuccess("dev start --dir DIR g01s03 g02s03")
	o.requireSuccess("admin wait-healthy --timeout 2m")
	// The cold start needs the answers of the empty servers, which first need their renewals.
	config, err := o.cluster.ReadConfig()
	require.NoError(t, err)
	voters := slices.DeleteFunc(config.Lineage.Voters, func(voter topology.ServerID) bool { return voter.Group == 1 })
	o.requireSuccess("dev kill --dir DIR all")
	o.requireSuccess(fmt.Sprintf("dev wipe --dir DIR g01 %s %s", voters[0], voters[1]))
	o.requireSuccess("dev start --dir DIR")
	o.requireSuccess("ls genomes --timeout 2m")
	// A read-only file has its first contents at each run.
	for _, readOnly := range [][]string{nil, {"cluster.signed"}, {"certificate.pem"}, {"cluster.signed", "certificate.pem"}} {
		for _, name := range readOnly {
			o.writeFile("clients/idle/"+name, string(firstFiles["clients/idle/"+name]))
		}
		o.requireSuccess("ls genomes " + getLabFlag("idle"))
	}
}
