package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
)

// The exit codes that the tests expect.
const (
	exitFailure    = 1
	exitUsage      = 2
	exitNotFound   = 3
	exitRefused    = 4
	exitPermission = 5
)

// operator runs commands on a local cluster. In a command line, DIR stands for the cluster's directory.
type operator struct {
	*testing.T
	cluster *devcluster.Cluster
	// isOnCall makes every admin command use a certificate with only the operate grant.
	isOnCall bool
}

func startCluster(t *testing.T) operator {
	return startClusterWithOptions(t, devcluster.Options{Timing: topology.Timing{GracePeriod: 8 * time.Second}})
}

func startClusterWithOptions(t *testing.T, options devcluster.Options) operator {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	return operator{T: t, cluster: devclustertest.StartCluster(t, options)}
}

// enrolOnCall returns o with isOnCall set.
func (o operator) enrolOnCall() operator {
	o.requireSuccess("cluster enrol --dir DIR on-call --grants operate")
	o.isOnCall = true
	return o
}

func (o operator) expandLine(line string) []string {
	if o.isOnCall && strings.HasPrefix(line, "admin ") {
		line = getLabFlag("on-call") + " " + line
	}
	arguments := strings.Fields(line)
	for index := range arguments {
		arguments[index] = strings.Replace(arguments[index], "DIR", o.cluster.GetDirectory(), 1)
	}
	return arguments
}

func (o operator) requireSuccess(line string, arguments ...string) string {
	o.Helper()
	startedAt := time.Now()
	output := devclustertest.RequireSuccess(o, o.cluster, append(o.expandLine(line), arguments...)...)
	o.Logf("%s: coset %s (%.1f s)\n%s", startedAt.Format(time.TimeOnly), line, time.Since(startedAt).Seconds(), output)
	return output
}

func (o operator) requireFailure(line string, exitCode int, message string) {
	o.Helper()
	result := devclustertest.RunCommand(o, o.cluster, o.expandLine(line)...)
	require.Equal(o, exitCode, result.ExitCode, "coset %s\n%s%s", line, result.Stdout, result.Stderr)
	require.Contains(o, result.Stderr, message)
}

func (o operator) applyConfig() string {
	o.Helper()
	return o.requireSuccess("admin apply-config DIR/ca/cluster.signed")
}

// inspectServers returns the details of every server, all of which must answer.
func (o operator) inspectServers() map[topology.ServerID]*membership.Status {
	connection, err := o.cluster.OpenSession()
	require.NoError(o, err)
	defer connection.Close()
	_, err = connection.Catalog.RefreshMap(o.Context()) // The map brings the newest list of servers.
	require.NoError(o, err)
	details := map[topology.ServerID]*membership.Status{}
	for _, inspection := range membership.InspectServers(o.Context(), connection.Transport, connection.Credentials.GetConfig().ListServers(), time.Minute) {
		require.NoError(o, inspection.Err)
		details[inspection.Server] = inspection.Status
	}
	return details
}

// getPath returns the path of a file in the cluster's directory. The helpers below take such relative names.
func (o operator) getPath(name string) string { return filepath.Join(o.cluster.GetDirectory(), name) }

func (o operator) writeFile(name, contents string) {
	require.NoError(o, os.WriteFile(o.getPath(name), []byte(contents), 0o600))
}

func (o operator) readFile(name string) string {
	contents, err := os.ReadFile(o.getPath(name))
	require.NoError(o, err)
	return string(contents)
}

func (o operator) renameFile(source, destination string) {
	require.NoError(o, os.Rename(o.getPath(source), o.getPath(destination)))
}

func (o operator) copyDirectory(source, destination string) {
	require.NoError(o, os.CopyFS(o.getPath(destination), os.DirFS(o.getPath(source))))
}

func (o operator) writeInventory(name string, groups ...topology.Group) {
	inventory := "address,zone,group,slot\n"
	for _, group := range groups {
		for slot, address := range group.Addresses {
			inventory += fmt.Sprintf("%s,%d,%s,%d\n", address, group.Zone, group.ID, slot)
		}
	}
	o.writeFile(name, inventory)
}
