package audit

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/entropy"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/testcluster"
	"github.com/tinmoor/coset/internal/topology"
)

// TestCluster audits whole servers and the client library. Zone 0 has two groups, so shares can move.
func TestCluster(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 90 servers")
	}
	b := startCluster(t, 6)
	b.runSubtest("writes, reads and repairs", func() {
		c := b.writeFiles(54, func(client *coset.Client) {
			b.putFiles(client, "file", 4*batchSegmentCount)
		})
		c.addAdversaries(c.listChosenAdversaries()...)
		c.runRepairs(selectCount(3, 20))
		c.addGreedyAdversary("12 servers from a greedy search", 12, 0)
		c.keepsTranscripts = false
		c.runRepairs(selectCount(5, 1980))
		c.runAutomaticRepair(func() { c.dropShares(c.getServer(1, 0)) })
		c.runAutomaticRepair(func() { c.dropShares(c.getServer(3, 0), c.getServer(3, 1), c.getServer(4, 7), c.getServer(4, 14)) })
		c.runAutomaticRepair(func() { b.drainGroup(c.batch[0].groups[0]) })
		c.requireSecrecy()
	})
	b.runSubtest("degraded writes", func() {
		b.cluster.Stop("z1")
		b.waitUntilMap(func(m *topology.Map) bool {
			return !slices.ContainsFunc(b.cluster.ResolveTargets("z1"), func(id topology.ServerID) bool { return m.GetServer(id).Up })
		})
		c := b.writeFiles(40, func(client *coset.Client) { b.putFiles(client, "degraded", 2*batchSegmentCount) })
		c.batch[0].groups[1] = b.config.ListZoneGroups(1)[0]
		c.addAdversaries(c.listChosenAdversaries()...)
		c.runAutomaticRepair(func() { b.cluster.Start("z1") })
		c.keepsTranscripts = false
		c.runRepairs(selectCount(2, 200))
		c.requireSecrecy()
	})
	b.runSubtest("large files, multipart uploads and metadata", b.auditSealing)
	b.runSubtest("other bytes", b.auditOtherBytes)
	b.runSubtest("control: hash in the catalog", b.auditHashInCatalog)
	b.runSubtest("control: stuck entropy source", func() {
		b.takeRecording()
		b.runClient(stuckSource{}, func(client *coset.Client) {
			_, err := client.Put(b.Context(), testcluster.Bucket, "stuck", bytes.NewReader(b.drawBytes(fileSize)), coset.PutOptions{})
			require.ErrorIs(b, err, entropy.ErrUnhealthy)
		})
		require.False(b, slices.ContainsFunc(b.takeRecording().messages, func(m message) bool { return m.method == shareapi.Write.Method }))
	})
}

// TestTrunks audits a cluster of 40 groups, where trunks count as links.
func TestTrunks(t *testing.T) {
	if !*isFull {
		t.Skip("starts 600 servers; TestSmallCodeWithTrunks is the short form")
	}
	b := startCluster(t, 40)
	require.True(t, b.config.TrunkGuarantee)
	// Writes spread over 64 placements, and one of them needs a whole batch.
	c := b.writeFiles(54, func(client *coset.Client) { b.putFiles(client, "file", 64*batchSegmentCount) })
	var dealers []topology.ServerID
	for _, group := range b.config.Groups {
		if group.ID != c.batch[0].groups[group.Zone] && group.Zone > 0 {
			dealers = append(dealers, topology.ServerID{Group: group.ID})
		}
	}
	groups := c.batch[0].groups
	sixTargets := c.listServers(6, func(i int) (int, int) { return 1, i })
	var dealerTrunks []trunk
	for _, dealer := range dealers[6:12] {
		dealerTrunks = append(dealerTrunks, trunk{dealer.Group, groups[1]})
	}
	helperTrunks := []trunk{{groups[0], groups[1]}, {groups[2], groups[1]}, {groups[3], groups[1]}, {groups[4], groups[1]}, {groups[0], groups[2]}, {groups[3], groups[4]}}
	c.addAdversaries(
		&adversary{name: "12 dealers", servers: dealers[:12], seesBlinded: true},
		&adversary{name: "6 dealers, 6 trunks from dealers to one group", servers: dealers[:6], trunks: dealerTrunks, seesBlinded: true},
		&adversary{name: "6 targets, 6 trunks from dealers to their group", servers: sixTargets, trunks: dealerTrunks, seesBlinded: true},
		&adversary{name: "6 targets, 6 trunks within the placement", servers: sixTargets, trunks: helperTrunks},
	)
	c.runRepairs(20)
	c.addGreedyAdversary("6 servers and 6 trunks from a greedy search", 6, 6)
	c.keepsTranscripts = false
	c.runRepairs(280)
	c.requireSecrecy()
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
	reader, err := client.Get(b.Context(), testcluster.Bucket, key)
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
	// A slow server may have missed a write. Only the losses that a test causes are to be repaired.
	for _, s := range segments {
		b.storeShares([]*writtenSegment{s}, b.listHolders(s))
	}
	code, err := b.config.GetCode(dimension)
	require.NoError(b, err)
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

// dropShares makes servers lose all their shares, as if they had found them corrupt.
func (c *campaign) dropShares(servers ...topology.ServerID) {
	for _, server := range servers {
		for id := range c.segments {
			c.getNode(server).Store.DropCorrupt(id, errors.New("dropped by the audit"))
		}
	}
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
	upload, err := client.CreateUpload(b.Context(), testcluster.Bucket, key, metadata)
	require.NoError(b, err)
	parts := make([]coset.PartInfo, 2)
	for i := range parts {
		parts[i], err = client.PutPart(b.Context(), upload, i+1, bytes.NewReader(part), coset.PartOptions{Metadata: metadata})
		require.NoError(b, err)
	}
	_, err = client.CompleteUpload(b.Context(), upload, parts, coset.CompleteOptions{})
	require.NoError(b, err)
}
