// Package catalog_test checks the catalog's effects on whole clusters: garbage collection, backup and
// restore, quotas and the audit log.
package catalog_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli"
	"github.com/tinmoor/coset/internal/devcluster"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/testcluster"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	bucket      = testcluster.Bucket
	waitTimeout = 2 * time.Minute
)

// fixture is a cluster, a client, and the contents that each key must have.
type fixture struct {
	*testing.T
	*testcluster.Cluster
	client   *coset.Client
	contents map[string][]byte
}

// startFixture starts a cluster that collects garbage within seconds. The tests do not run in parallel,
// because the connections of several clusters exceed the file descriptor limit of one process.
func startFixture(t *testing.T, groupCount int, changeTiming func(*topology.Timing)) *fixture {
	if testing.Short() {
		t.Skip("starts a whole cluster")
	}
	timing := devcluster.DefaultTiming
	timing.Retention, timing.SweepInterval = time.Second, time.Second
	if changeTiming != nil {
		changeTiming(&timing)
	}
	f := &fixture{T: t, Cluster: testcluster.Start(t, testcluster.Options{GroupCount: groupCount, Timing: timing}), contents: map[string][]byte{}}
	var err error
	f.client, err = coset.Open(t.Context(), f.GetClientConfigPath(), coset.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.client.Close()) })
	return f
}

func makeContents() []byte { return bytes.Repeat([]byte(rand.Text()), 200) }

func (f *fixture) putObjects(keys ...string) {
	f.Helper()
	for _, key := range keys {
		f.contents[key] = makeContents()
		_, err := f.client.Put(f.Context(), bucket, key, bytes.NewReader(f.contents[key]), coset.PutOptions{})
		require.NoError(f, err)
	}
}

func (f *fixture) deleteObject(key string) {
	f.Helper()
	require.NoError(f, f.client.Delete(f.Context(), bucket, key))
	delete(f.contents, key)
}

func (f *fixture) requireContents() {
	f.Helper()
	for key, expected := range f.contents {
		reader, err := f.client.Get(f.Context(), bucket, key)
		require.NoError(f, err, key)
		actual, err := io.ReadAll(reader)
		require.NoError(f, err, key)
		require.NoError(f, reader.Close())
		require.True(f, bytes.Equal(expected, actual), key)
	}
}

type segmentSet = map[segment.ID]bool

// listLiveSegments returns, by group, the segments of the current versions.
func (f *fixture) listLiveSegments() map[topology.GroupID]segmentSet {
	live := map[topology.GroupID]segmentSet{}
	for _, group := range f.Session.Credentials.GetConfig().Groups {
		live[group.ID] = segmentSet{}
	}
	for key := range f.contents {
		version, err := f.Session.Catalog.Lookup(f.Context(), bucket, key)
		require.NoError(f, err)
		for _, record := range append(version.Parts, version.Head) {
			// The placement is gone if a move has just finished. The caller then compares again.
			if placement, err := f.Session.Catalog.GetPlacement(f.Context(), record.Placement); err == nil {
				for _, group := range placement.Groups {
					live[group][record.Descriptor.ComputeID()] = true
				}
			}
		}
	}
	return live
}

func (f *fixture) listStoredShares(id topology.ServerID) segmentSet {
	stored := segmentSet{}
	for _, share := range f.GetServer(id).Store.ListIDs() {
		stored[share] = true
	}
	return stored
}

// waitUntilOnlyLiveSharesRemain waits until each running server stores exactly the shares of the current versions.
func (f *fixture) waitUntilOnlyLiveSharesRemain() {
	f.Helper()
	f.waitUntil("the servers store exactly the live shares", func() bool {
		live := f.listLiveSegments()
		for _, id := range f.ResolveTargets(devcluster.AllServers) {
			if f.GetServer(id) != nil && !maps.Equal(live[id.Group], f.listStoredShares(id)) {
				return false
			}
		}
		return true
	})
	f.requireContents()
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(f, time.Now().Before(deadline), "timeout until %s", description)
	}
}

// runCommand runs coset with the administrator's configuration, and returns its output and error text.
func (f *fixture) runCommand(expectedExitCode int, arguments ...string) string {
	f.Helper()
	var output bytes.Buffer
	exitCode := cli.RunCommand(f.Context(), append(arguments, "--config", f.GetClientConfigPath()), strings.NewReader(""), &output, &output)
	require.Equal(f, expectedExitCode, exitCode, output.String())
	return output.String()
}
