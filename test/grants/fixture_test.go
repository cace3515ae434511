package grants

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	bucket    = clustertest.Bucket
	retention = 20 * time.Second
	// memoryLimit makes a stream of largeSize bytes use extents.
	memoryLimit = 4 << 20
	largeSize   = 1_500_000
)

// lab is a client machine with its open connections.
type lab struct {
	*testing.T
	*clustertest.Lab
	client  *coset.Client
	session *session.Session
}

// fixture has a bucket's administrator, and a lab whose certificate names only another bucket.
type fixture struct {
	*testing.T
	*clustertest.Cluster
	owner, visitor *lab
}

func runWithFixture(t *testing.T, test func(f *fixture)) {
	runWithOptions(t, clustertest.Options{}, test)
}

func runWithOptions(t *testing.T, options clustertest.Options, test func(f *fixture)) {
	t.Parallel()
	options.Timing.Retention = retention
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{T: t, Cluster: cluster}
		f.owner, f.visitor = f.addLab("owner", bucket+":admin"), f.addLab("visitor", "home:admin")
		test(f)
	})
}

func (f *fixture) addLab(name, grants string) *lab {
	added := f.NewLab(clustertest.LabOptions{Name: name, Grants: grants})
	return &lab{f.T, added, clienttest.OpenOnLab(f, added, coset.Options{MemoryLimit: memoryLimit, Timeout: 10 * time.Second}), added.OpenSession()}
}

// runCommand requires exitCode, and returns both outputs. Standard input is the text ACGT.
func (l *lab) runCommand(exitCode int, commandLine string) string {
	l.Helper()
	var output bytes.Buffer
	arguments := append(strings.Fields(commandLine), "--config", l.ConfigPath)
	actual := cli.RunCommand(base.WithDialContext(l.Context(), l.DialContext), arguments, strings.NewReader("ACGT"), &output, &output)
	require.Equal(l, exitCode, actual, "coset %s: %.500s", commandLine, &output)
	return output.String()
}

// createGrant gives the visitor actions on prefix, and returns the grant's ID.
func (f *fixture) createGrant(prefix, actions, lifetime string) string {
	f.Helper()
	words := strings.Fields(f.owner.runCommand(0, "grant create genomes/"+prefix+" --to visitor --actions "+actions+" --expires "+lifetime))
	return words[len(words)-1]
}

// putLarge stores key as a stream, and returns its contents.
func (l *lab) putLarge(key string) []byte {
	data := clienttest.GenerateData(key, largeSize)
	_, err := l.client.Put(l.Context(), bucket, key, bytes.NewBuffer(data), coset.PutOptions{})
	require.NoError(l, err)
	return data
}

// putParts stores key in two parts, and returns its contents.
func (l *lab) putParts(key string) []byte {
	data := clienttest.GenerateData(key, 200_000)
	upload, err := l.client.CreateUpload(l.Context(), bucket, key, nil)
	require.NoError(l, err)
	parts := make([]coset.PartInfo, 2)
	for index := range parts {
		parts[index], err = l.client.PutPart(l.Context(), upload, index+1, bytes.NewReader(data[index*len(data)/2:][:len(data)/2]), coset.PartOptions{})
		require.NoError(l, err)
	}
	_, err = l.client.CompleteUpload(l.Context(), upload, parts, coset.CompleteOptions{})
	require.NoError(l, err)
	return data
}

// listSegments returns the head and the sources of the current version of key.
func (f *fixture) listSegments(key string) []segment.ID {
	version, err := f.Session.Catalog.Lookup(f.Context(), bucket, key)
	require.NoError(f, err)
	records := append(version.Parts, version.Head)
	if version.Sources != nil {
		records = append(records, version.Sources.Records...)
	}
	var ids []segment.ID
	for _, record := range records {
		ids = append(ids, record.Descriptor.ComputeID())
	}
	return ids
}

// countServedShares asks servers for the key block of the segment id, on l's open connections, and returns how many have sent it.
func (l *lab) countServedShares(servers []topology.ServerID, id segment.ID) (count int) {
	errs := make(chan error)
	for _, server := range servers {
		go func() {
			ctx, cancel := context.WithTimeout(l.Context(), 3*time.Second)
			defer cancel()
			_, err := shareapi.Read.Call(ctx, l.session.Transport, server, &shareapi.ReadRequest{Segment: id, Ranges: []shareapi.Range{{Length: segment.KeyBlockSize}}})
			errs <- err
		}()
	}
	for range servers {
		if err := <-errs; err == nil {
			count++
		} else {
			require.Contains(l, []errcode.Code{errcode.Permission, errcode.Unavailable}, errcode.GetCode(err), "%v", err)
		}
	}
	return count
}

// requireServed requires that expectedCount servers give the visitor a share of each of ids.
func (f *fixture) requireServed(expectedCount int, ids ...segment.ID) {
	f.Helper()
	for _, id := range ids {
		require.Equal(f, expectedCount, f.visitor.countServedShares(f.GetConfig().ListServers(), id))
	}
}
