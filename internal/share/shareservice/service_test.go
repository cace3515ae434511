package shareservice_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestReadGrantCannotDestroyAFile(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx := t.Context()
		clienttest.PutObjects(t, clienttest.OpenOnLab(t, cluster.Administrator, coset.Options{}), "file", 1, 5000)
		cluster.WaitUntilHealthy()
		version, err := cluster.Session.Catalog.Lookup(ctx, clustertest.Bucket, "file0")
		require.NoError(t, err)
		report := &shareapi.ReportCorruptRequest{Segment: version.Head.Descriptor.ComputeID()}

		reader := cluster.NewLab(clustertest.LabOptions{Name: "reader", Grants: clustertest.Bucket + ":read"}).OpenSession()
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
	})
}
