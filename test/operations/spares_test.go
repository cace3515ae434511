package operations

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/topology"
)

// waitForOutput repeats a command until isDone accepts its standard output.
func (o operator) waitForOutput(line string, isDone func(output string) bool) {
	o.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		output := devclustertest.RunCommand(o, o.cluster, o.expandLine(line)...).Stdout
		if isDone(output) {
			return
		}
		require.True(o, time.Now().Before(deadline), "coset %s\n%s", line, output)
	}
}

func (o operator) waitForStatus(expected string) {
	o.Helper()
	o.waitForOutput("status", func(output string) bool { return strings.Contains(output, expected) })
}

func TestSpareServesThroughARotationAndBecomesTheServer(t *testing.T) {
	o := startClusterWithOptions(t, devcluster.Options{SpareCount: 1, Timing: topology.Timing{GracePeriod: 4 * time.Second}})
	o.requireSuccess("put DIR/client.toml genomes/file")
	o.requireSuccess("dev kill --dir DIR g03s07")
	o.waitForStatus("4 of 5 free, 1 serving (g03x00 as g03s07)")
	o.requireSuccess("admin wait-healthy --timeout 2m")
	o.requireSuccess("dev start --dir DIR g03s07")
	o.requireSuccess("admin wait-healthy --timeout 2m")
	o.waitForStatus("4 of 5 free, 1 standby")
	o.requireSuccess("dev kill --dir DIR g03s07")
	o.waitForStatus("g03x00 as g03s07")
	o.waitForOutput("doctor", func(output string) bool {
		return strings.Contains(output, "the next dead server waits for an operator: g03\n")
	})

	o.requireSuccess("cluster rotate-ca begin --dir DIR")
	o.applyConfig()
	o.requireSuccess("cluster renew --all --dir DIR --out DIR/undelivered")
	o.requireSuccess("admin publish-certificates DIR/ca/issued")
	o.waitForOutput("admin certificates --pending", func(output string) bool { return strings.Count(output, "server/") == 1 })
	o.requireSuccess("cluster rotate-ca finish --dir DIR")
	o.requireSuccess("admin fetch-lineage DIR/lineage.json")
	o.requireSuccess("cluster set-lineage --dir DIR DIR/lineage.json")
	o.applyConfig()
	o.requireSuccess("dev stop --dir DIR g03x00")
	o.requireSuccess("dev start --dir DIR g03x00")
	o.requireSuccess("admin wait-healthy --timeout 2m")

	config, err := o.cluster.ReadConfig()
	require.NoError(t, err)
	o.requireSuccess("dev stop --dir DIR g03x00")
	o.requireSuccess("cluster replace-server --dir DIR g03s07 --address " + config.FindSpare(topology.NewSpareID(3, 0)).Address)
	o.requireSuccess("admin repair pause")
	require.Contains(t, o.applyConfig(), "revoke server/g03x00")
	o.renameFile("servers/g03s07/data", "dead-disk")
	o.renameFile("servers/g03x00/data", "servers/g03s07/data")
	o.requireSuccess("dev start --dir DIR g03s07")
	o.requireSuccess("admin wait-healthy --timeout 2m")

	port := devclustertest.ReservePorts(t, 1)
	o.writeFile("spares.csv", fmt.Sprintf("address,zone,group,slot\n127.0.0.1:%d,3,3,x0\n", port))
	o.requireFailure("cluster add-spares --dir DIR --inventory DIR/spares.csv", exitUsage, "is or was in use")
	o.writeFile("spares.csv", fmt.Sprintf("address,zone,group,slot\n127.0.0.1:%d,3,3,X1\n", port))
	o.requireSuccess("cluster add-spares --dir DIR --inventory DIR/spares.csv")
	require.Contains(t, o.applyConfig(), "add spare g03x01")
	o.requireSuccess("dev start --dir DIR g03x01")
	o.waitForStatus("5 of 5 free")
}
