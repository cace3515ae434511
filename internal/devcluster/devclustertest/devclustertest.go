// Package devclustertest starts process clusters for tests.
package devclustertest

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster"
)

// BuildExecutable returns the coset binary named by COSET_TEST_BINARY, or builds one from this module.
func BuildExecutable(test testing.TB) string {
	test.Helper()
	if path := os.Getenv("COSET_TEST_BINARY"); path != "" {
		return path
	}
	path := filepath.Join(test.TempDir(), "coset")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, "github.com/tinmoor/coset/cmd/coset").CombinedOutput()
	require.NoError(test, err, "%s", output)
	return path
}

// ReservePorts returns the first of count free ports, which stay reserved until the test ends.
func ReservePorts(test testing.TB, count int) int {
	test.Helper()
	basePort, release, err := devcluster.FindFreePorts(count)
	require.NoError(test, err)
	test.Cleanup(release)
	return basePort
}

// StartCluster starts a cluster that accepts writes, and kills it when the test ends. The
// zero values in options select a temporary directory, a fresh binary and free ports.
func StartCluster(test testing.TB, options devcluster.Options) *devcluster.Cluster {
	test.Helper()
	options.Directory = cmp.Or(options.Directory, test.TempDir())
	if options.Executable == "" {
		options.Executable = BuildExecutable(test)
	}
	if options.BasePort == 0 {
		options.BasePort = ReservePorts(test, (15+options.SpareCount)*cmp.Or(options.GroupCount, devcluster.DefaultGroupCount))
	}
	cluster, err := devcluster.Provision(options)
	require.NoError(test, err)
	test.Cleanup(func() {
		// The second call ends the servers of removed groups, which no target names.
		require.NoError(test, cluster.Kill(context.Background(), devcluster.AllServers))
		require.NoError(test, cluster.Stop(context.Background()))
	})
	require.NoError(test, cluster.Start(test.Context()))
	return cluster
}

// Result is the outcome of a command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string
}

// RunCommand runs the cluster's binary with COSET_CONFIG set to the administrator's configuration.
func RunCommand(test testing.TB, cluster *devcluster.Cluster, arguments ...string) Result {
	test.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(test.Context(), cluster.GetExecutable(), arguments...)
	command.Env = append(os.Environ(), "COSET_CONFIG="+cluster.GetClientConfigPath())
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil {
		require.NoError(test, err)
	}
	return Result{ExitCode: command.ProcessState.ExitCode(), Stdout: stdout.String(), Stderr: stderr.String()}
}

// RequireSuccess is RunCommand for a command that must exit with 0. It returns the standard output.
func RequireSuccess(test testing.TB, cluster *devcluster.Cluster, arguments ...string) string {
	test.Helper()
	result := RunCommand(test, cluster, arguments...)
	require.Zero(test, result.ExitCode, "coset %s\n%s%s", strings.Join(arguments, " "), result.Stdout, result.Stderr)
	return result.Stdout
}
