package shareservice_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/session"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/testcluster"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestReadGrantCannotDestroyAFile(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	client, err := coset.Open(ctx, cluster.GetClientConfigPath(), coset.Options{})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Put(ctx, testcluster.Bucket, "file", bench.Content{Seed: 1, Size: 5000}.NewReader(), coset.PutOptions{})
	require.NoError(t, err)
	cluster.WaitUntilHealthy()
	version, err := cluster.Session.Catalog.Lookup(ctx, testcluster.Bucket, "file")
	require.NoError(t, err)
	report := &shareapi.ReportCorruptRequest{Segment: version.Head.Descriptor.ComputeID()}

	settings, err := config.LoadClient(cluster.EnrolClient("reader", testcluster.Bucket+":read"))
	require.NoError(t, err)
	reader, err := session.Open(settings)
	require.NoError(t, err)
	defer reader.Close()
	for _, server := range cluster.ResolveTargets("all") {
		_, err := shareapi.ReportCorrupt.Call(ctx, reader.Transport, server, report)
		require.NoError(t, err)
		require.Zero(t, cluster.GetServer(server).Store.GetUsage().DamageCount, "%s dropped its share", server)
	}

	// Nor can the reader store a share, under its own name or the writer's.
	server := topology.ServerID{Group: 2, Slot: 5}
	for _, writer := range []string{"reader", version.Head.Descriptor.Writer} {
		write := shareapi.WriteRequest{Descriptor: version.Head.Descriptor, ShareLength: 40}
		write.Descriptor.Writer = writer
		_, err = reader.Transport.Call(ctx, server, shareapi.Write.NewMessage(&write, bytes.Repeat([]byte{1}, 40)))
		require.ErrorIs(t, err, errcode.ErrPermission)

		// A valid range of a long share takes another path.
		write.Descriptor.Nonce[0]++
		write.ShareLength = shareapi.UnknownLength
		message := shareapi.Write.NewMessage(&write, make([]byte, segment.GetRowOffset(100)))
		message.Priority = transport.Bulk
		signed := reader.Credentials.GetConfig()
		code, err := signed.GetCode(write.Descriptor.Dimension)
		require.NoError(t, err)
		shareIndex, _ := signed.GetShareIndex(server)
		require.NoError(t, segment.WriteFingerprints(code, write.Descriptor.ComputeID(), shareIndex, 0, message.Body))
		_, err = reader.Transport.Call(ctx, server, message)
		require.ErrorIs(t, err, errcode.ErrPermission)
	}

	_, err = shareapi.ReportCorrupt.Call(ctx, cluster.Session.Transport, server, report)
	require.NoError(t, err)
	require.EqualValues(t, 1, cluster.GetServer(server).Store.GetUsage().DamageCount)
	cluster.WaitUntilHealthy()
}
