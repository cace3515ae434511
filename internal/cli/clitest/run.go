// Package clitest runs commands against a cluster in virtual time.
package clitest

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/bubble"
)

// RunWithInput runs a command, requires exitCode and returns standard output and standard error.
func RunWithInput(t *testing.T, exitCode int, input string, arguments ...string) (string, string) {
	t.Helper()
	var stdout, stderr bytes.Buffer
	actual := RunCommand(base.WithDialContext(t.Context(), ClusterDialContext), arguments, struct{ *bytes.Buffer }{bytes.NewBufferString(input)}, &stdout, &stderr)
	require.Equal(t, exitCode, actual, "coset %.200q: %s", arguments, &stderr)
	return stdout.String(), stderr.String()
}

func RunSuccessfully(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, stderr := RunWithInput(t, base.ExitSuccess, "", arguments...)
	require.Empty(t, stderr)
	return stdout
}

// ClusterDialContext reaches the cluster that ConfigVariable names.
var ClusterDialContext base.DialContext

// RunCases runs each of cases in an empty working directory, on one cluster.
func RunCases(t *testing.T, cases ...func(*testing.T)) {
	RunOnVirtualCluster(t, func(t *testing.T, _ *clustertest.Cluster) {
		for _, runCase := range cases {
			t.Chdir(t.TempDir())
			runCase(t)
		}
	})
}

func RunForJSON[Document any](t *testing.T, exitCode int, arguments ...string) (document Document) {
	t.Helper()
	stdout, _ := RunWithInput(t, exitCode, "", append(arguments, "--json")...)
	require.NoError(t, json.Unmarshal([]byte(stdout), &document))
	return document
}

// RunOnVirtualCluster runs test in virtual time, with commands that reach its cluster as an administrator.
func RunOnVirtualCluster(t *testing.T, test func(*testing.T, *clustertest.Cluster)) {
	RunOnClusterWith(t, clustertest.Options{}, test)
}

func RunOnClusterWith(t *testing.T, options clustertest.Options, test func(*testing.T, *clustertest.Cluster)) {
	bubble.Isolate(t)
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Setenv(base.ConfigVariable, cluster.Administrator.ConfigPath)
		ClusterDialContext = cluster.Administrator.DialContext
		test(t, cluster)
	})
}

// RunCommand is cli.RunCommand. An external test file of each package sets it, because package cli imports the tested packages.
var RunCommand func(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int

func OpenClient(t *testing.T) *coset.Client {
	client, err := coset.Open(t.Context(), os.Getenv(base.ConfigVariable), coset.Options{DialContext: ClusterDialContext})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}
