package devcluster_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/devcluster/devclustertest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

var testServer = topology.ServerID{Group: 3, Slot: 7}

func TestResolveTargets(t *testing.T) {
	cluster, err := devcluster.Provision(devcluster.Options{Directory: t.TempDir(), GroupCount: 7, BasePort: devclustertest.ReservePorts(t, 105)})
	require.NoError(t, err)
	for expected, targets := range map[int][]string{1: {"G03S07", "g3s7"}, 15: {"z2"}, 31: {"z1", "g06", "g00s00"}, 105: {"all", "g01"}} {
		servers, err := cluster.ResolveTargets(targets...)
		require.NoError(t, err)
		require.Len(t, servers, expected, targets)
	}
	for _, target := range []string{"", "g07", "g00s15", "z5", "z-1", "3"} {
		_, err := cluster.ResolveTargets(target)
		require.ErrorIs(t, err, errcode.ErrInvalid, target)
	}
}

func TestTakenPortChangesNothing(t *testing.T) {
	basePort := devclustertest.ReservePorts(t, 75)
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", basePort+40))
	require.NoError(t, err)
	defer listener.Close()
	directory := filepath.Join(t.TempDir(), "cluster")
	_, err = devcluster.Provision(devcluster.Options{Directory: directory, BasePort: basePort})
	require.ErrorContains(t, err, "--base-port")
	require.ErrorContains(t, err, strconv.Itoa(basePort+40))
	require.NoDirExists(t, directory)
}

func TestProcessLifecycle(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 75 processes")
	}
	ctx, target := t.Context(), testServer.String()
	cluster := devclustertest.StartCluster(t, devcluster.Options{Directory: filepath.Join(t.TempDir(), "données du labo")})
	requireState := func(expected devcluster.ProcessState) {
		t.Helper()
		state, err := cluster.GetProcessState(testServer)
		require.NoError(t, err)
		require.Equal(t, expected, state)
	}
	requireState(devcluster.Running)
	require.ErrorIs(t, cluster.Wipe("g03"), errcode.ErrPrecondition)

	require.NoError(t, cluster.Pause(ctx, "g03"))
	require.NoError(t, cluster.Start(ctx))
	requireState(devcluster.Paused)
	require.NoError(t, cluster.Resume(ctx, "g03"))
	requireState(devcluster.Running)

	// A stale PID file that names this process must not lead to a signal.
	require.NoError(t, cluster.Kill(ctx, target))
	pidPath := filepath.Join(cluster.GetServerDirectory(testServer), "pid")
	require.NoError(t, os.WriteFile(pidPath, []byte(strconv.Itoa(os.Getpid())), 0o600))
	require.NoError(t, cluster.Kill(ctx, target))
	requireState(devcluster.Stopped)

	require.NoError(t, cluster.Wipe(target))
	entries, err := os.ReadDir(cluster.GetDataDirectory(testServer))
	require.NoError(t, err)
	require.Empty(t, entries)

	config, err := cluster.ReadConfig()
	require.NoError(t, err)
	address, _ := config.GetAddress(testServer)
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	require.ErrorContains(t, cluster.Start(ctx, target), "address already in use")
	require.NoError(t, listener.Close())
	require.NoError(t, cluster.Start(ctx, target))

	require.NoError(t, cluster.Pause(ctx, target))
	require.NoError(t, cluster.Stop(ctx))
	requireState(devcluster.Stopped)
}

func TestPartitionSeparatesClientsByZone(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 75 processes")
	}
	cluster := devclustertest.StartCluster(t, devcluster.Options{})
	require.NoError(t, cluster.Partition("z1"))
	devclustertest.RequireSuccess(t, cluster, "ls", "genomes", "--zone", "0")
	require.Equal(t, 4, devclustertest.RunCommand(t, cluster, "ls", "genomes", "--zone", "1", "--timeout", "1s").ExitCode)
	require.NoError(t, cluster.Heal())
	devclustertest.RequireSuccess(t, cluster, "ls", "genomes", "--zone", "1")
}
