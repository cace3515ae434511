package audit

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
)

// TestCluster audits whole servers and the client library. Zone 0 has two groups, so shares can move.
func TestCluster(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts 90 servers")
	}
	// The files fall into two placements at random. Each must get enough for the scheduler's concurrent jobs to be identifiable.
	const fileCount = 12 * batchSegmentCount
	b := startCluster(t, 6)
	b.runSubtest("writes, reads and repairs", func() {
		c := b.writeFiles(54, func(client *coset.Client) { b.putFiles(client, "file", fileCount) })
		c.addAdversaries(c.listChosenAdversaries()...)
		c.runRepairs(selectCount(4, 20))
		c.addGreedyAdversary("12 servers from a greedy search", 12, 0)
		c.keepsTranscripts = false
		c.runRepairs(selectCount(0, 1980))
		c.runAutomaticRepair(func() { b.wipeServers(c.getServer(1, 0)) })
		if *isFull {
			c.runAutomaticRepair(func() { b.wipeServers(c.getServer(3, 0), c.getServer(3, 1), c.getServer(4, 7), c.getServer(4, 8)) })
		}
		c.runAutomaticRepair(func() { b.drainGroup(c.batch[0].groups[0]) })
		c.requireSecrecy()
	})
	b.runSubtest("degraded writes", func() {
		b.cluster.Stop("z1")
		b.waitUntilMap(func(m *topology.Map) bool {
			return !slices.ContainsFunc(b.cluster.ResolveTargets("z1"), func(id topology.ServerID) bool { return m.GetServer(id).Up })
		})
		c := b.writeFiles(40, func(client *coset.Client) { b.putFiles(client, "degraded", fileCount) })
		c.batch[0].groups[1] = b.config.ListZoneGroups(1)[0]
		c.addAdversaries(c.listChosenAdversaries()...)
		c.runAutomaticRepair(func() { b.cluster.Start("z1") })
		c.keepsTranscripts = false
		c.runRepairs(selectCount(1, 200))
		c.requireSecrecy()
	})
	b.runSubtest("large files, multipart uploads and metadata", b.auditSealing)
	b.runSubtest("extents", b.auditExtents)
	b.runSubtest("other bytes", b.auditOtherBytes)
	b.runSubtest("control: hash in the catalog", b.auditHashInCatalog)
	b.runSubtest("control: stuck entropy source", func() {
		b.takeRecording()
		b.runClient(stuckSource{}, func(client *coset.Client) {
			_, err := client.Put(b.Context(), clustertest.Bucket, "stuck", bytes.NewReader(b.drawBytes(fileSize)), coset.PutOptions{})
			require.ErrorIs(b, err, entropy.ErrUnhealthy)
		})
		require.False(b, slices.ContainsFunc(b.takeRecording().messages, func(m message) bool { return m.isWrite() }))
	})
}

// putFiles writes count files of fileSize bytes, and reads the first.
func (b *testbed) putFiles(client *coset.Client, prefix string, count int) {
	for i := range count {
		key, contents := fmt.Sprint(prefix, i), b.drawBytes(fileSize)
		b.putFile(client, key, contents, nil)
		if i == 0 {
			b.requireContents(client, key, contents)
		}
	}
}

func (b *testbed) requireContents(client *coset.Client, key string, expected []byte) {
	reader, err := client.Get(b.Context(), clustertest.Bucket, key)
	require.NoError(b, err)
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(b, err)
	require.True(b, bytes.Equal(expected, actual), "key %s", key)
}

// writeFiles records a client's operations, checks them, and returns a campaign for the segments that they wrote.
func (b *testbed) writeFiles(dimension int, operations func(*coset.Client)) *campaign {
	b.takeRecording()
	b.runClient(entropy.New(nil), operations)
	recorded := b.takeRecording()
	segments, err := collectSegments(b.config, b.allSegments, recorded.messages)
	require.NoError(b, err)
	b.requireOwnSharesInReads(segments, recorded.messages)
	require.NoError(b, recorded.findStrayTokenSecrets())
	// A slow server may have missed a write. Only the losses that a test causes are to be repaired.
	for _, s := range segments {
		b.storeShares([]*writtenSegment{s}, b.listHolders(s))
	}
	code, err := b.config.GetCode(dimension)
	require.NoError(b, err)
	b.appendedParts = recorded.listAppendedParts()
	return b.newCampaign(code, segments, recorded.draws[clientID])
}

// requireOwnSharesInReads fails unless each read returned only symbols of the server's own shares.
func (b *testbed) requireOwnSharesInReads(segments []*writtenSegment, messages []message) {
	owners := indexShareSymbols(shareOwners{}, segments)
	readCount := 0
	for _, m := range messages {
		if m.method == shareapi.Read.Method && len(m.body) > 0 {
			readCount++
			require.Empty(b, owners.removeOwnSymbols(m.body, b.getShareIndex(m.sender)), "a read from %s", m.sender)
		}
	}
	require.Positive(b, readCount)
}

// wipeServers restarts servers with empty disks.
func (b *testbed) wipeServers(servers ...topology.ServerID) {
	var names []string
	for _, server := range servers {
		names = append(names, server.String())
	}
	b.cluster.Stop(names...)
	b.cluster.Wipe(names...)
	b.cluster.Start(names...)
}

// drainGroup moves all shares off group.
func (b *testbed) drainGroup(group topology.GroupID) {
	require.NoError(b, b.cluster.Session.Catalog.SetGroupState(b.Context(), group, topology.GroupDraining))
	b.setRepairPaused(false)
	b.waitUntilMap(func(m *topology.Map) bool {
		return !slices.ContainsFunc(m.Placements, func(p topology.Placement) bool { return p.HasGroup(group) })
	})
}

// runAutomaticRepair lets the production scheduler repair what causeLoss does, and audits its jobs.
func (c *campaign) runAutomaticRepair(causeLoss func()) {
	require.NoError(c, c.analyses.Wait())
	vectorCount := c.counts["explained vectors"]
	causeLoss()
	c.setRepairPaused(false)
	c.cluster.WaitUntilHealthy()
	c.setRepairPaused(true)
	c.analyseRecording()
	require.NoError(c, c.analyses.Wait())
	require.Greater(c, c.counts["explained vectors"], vectorCount, "the scheduler ran no job")
	c.counts["automatic repairs"]++
}

func (b *testbed) putMultipart(client *coset.Client, key string, part []byte, metadata coset.Metadata) {
	upload, err := client.CreateUpload(b.Context(), clustertest.Bucket, key, metadata)
	require.NoError(b, err)
	parts := make([]coset.PartInfo, 2)
	for i := range parts {
		parts[i], err = client.PutPart(b.Context(), upload, i+1, bytes.NewReader(part), coset.PartOptions{Metadata: metadata})
		require.NoError(b, err)
	}
	_, err = client.CompleteUpload(b.Context(), upload, parts, coset.CompleteOptions{})
	require.NoError(b, err)
}
