// Package catalog_test checks the catalog's effects on whole clusters: garbage collection, backup and
// restore, quotas and the audit log.
package catalog_test

import (
	"bytes"
	"crypto/rand"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	bucket      = clustertest.Bucket
	waitTimeout = 2 * time.Minute
)

// fixture is a cluster, a client, and the contents that each key must have.
type fixture struct {
	*testing.T
	*clustertest.Cluster
	client   *coset.Client
	contents map[string][]byte
}

// runWithFixture calls test in virtual time, with a cluster that collects garbage within seconds.
func runWithFixture(t *testing.T, groupCount int, timing topology.Timing, test func(*testing.T, *fixture)) {
	runWithOptions(t, clustertest.Options{GroupCount: groupCount, Timing: timing}, test)
}

func runWithOptions(t *testing.T, options clustertest.Options, test func(*testing.T, *fixture)) {
	t.Parallel()
	options.Timing = topology.Timing{Retention: time.Second, SweepInterval: time.Second}.Override(options.Timing)
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		test(t, &fixture{t, cluster, clienttest.OpenOnLab(t, cluster.Administrator, coset.Options{}), map[string][]byte{}})
	})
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
	clienttest.RequireObjects(f, f.client, f.contents)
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
		records := append(version.Parts, version.Head)
		if version.Sources != nil {
			records = append(records, version.Sources.Records...)
		}
		for _, record := range records {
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
		for _, id := range f.ResolveTargets(clustertest.AllServers) {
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
	f.WaitUntil(waitTimeout, description, condition)
}

// runCommand runs coset with the administrator's configuration, and returns its output and error text.
func (f *fixture) runCommand(expectedExitCode int, arguments ...string) string {
	f.Helper()
	var output bytes.Buffer
	ctx := base.WithDialContext(f.Context(), f.Administrator.DialContext)
	exitCode := cli.RunCommand(ctx, append(arguments, "--config", f.Administrator.ConfigPath), strings.NewReader(""), &output, &output)
	require.Equal(f, expectedExitCode, exitCode, output.String())
	return output.String()
}
