package ca_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/provision"
	"github.com/tinmoor/coset/internal/topology"
)

func TestReplaceZoneReplacesEveryMachineOfOneZone(t *testing.T) {
	runWithAuthority(t, func(t *testing.T) {
		runWithInventory := func(exitCode int, command, rows string) string {
			require.NoError(t, os.WriteFile("zone.csv", []byte("address,zone,group,slot\n"+rows), 0o600))
			return runClusterCommand(t, exitCode, command+" --inventory zone.csv")
		}
		formatGroup := func(zone, group int) (rows string) {
			for slot := range 15 {
				rows += fmt.Sprintf("new%d-%d.example:7400,%d,%d,%d\n", group, slot, zone, group, slot)
			}
			return rows
		}
		writeInventory(t, 5, 1)
		runClusterCommand(t, base.ExitSuccess, "add-group --inventory servers.csv")
		runWithInventory(base.ExitSuccess, "add-spares", "lost.example:7400,0,5,x0\nother.example:7400,1,1,x0\n")
		_, previous, err := provision.ReadSignedConfig("ca/cluster.signed")
		require.NoError(t, err)

		const spare = "spare.example:7400,0,5,x1\n"
		zone := formatGroup(0, 0) + formatGroup(0, 5)
		for _, rows := range []string{
			spare, formatGroup(0, 0), zone + formatGroup(1, 1), formatGroup(0, 0) + formatGroup(1, 5), zone + "spare.example:7400,1,1,x1\n",
			zone + "spare.example:7400,0,5,x0\n", formatGroup(0, 0) + "host20.example:7401" + formatGroup(0, 5)[len("new5-0.example:7400"):],
		} {
			runWithInventory(base.ExitUsage, "replace-zone", rows)
		}
		runWithInventory(base.ExitSuccess, "replace-zone", zone+spare)

		_, next, err := provision.ReadSignedConfig("ca/cluster.signed")
		require.NoError(t, err)
		require.Equal(t, previous.Serial+1, next.Serial)
		require.NoError(t, new(topology.Map).CheckConfigChange(previous, next, false))
		replaced := append(next.ListGroupServers(0), next.ListGroupServers(5)...)
		require.Equal(t, replaced, previous.ListReplacedServers(next))
		require.Len(t, next.Revocations, len(replaced)+1)
		require.ElementsMatch(t, []topology.ServerID{topology.NewSpareID(1, 0), topology.NewSpareID(5, 1)}, next.ListSpares())
		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "hosts z0"), "g05s14 new5-14.example\n")
		require.Contains(t, runClusterCommand(t, base.ExitSuccess, "hosts z0"), "g05x01 spare.example\n")
		require.NoFileExists(t, "servers/g00s14/data/catalog-bootstrap")
	})
}
