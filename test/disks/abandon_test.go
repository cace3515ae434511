package disks

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

const retention = 40 * time.Second

var abandonOptions = clustertest.Options{Timing: topology.Timing{Retention: retention}}

func TestUnregisteredSharesAreErasedWithinTheRetention(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, abandonOptions, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "kept", 2, 5000)
		config, servers := cluster.GetConfig(), cluster.ResolveTargets("g03")
		code, err := config.GetCode(config.Dimension)
		require.NoError(t, err)
		abandoned := segment.Descriptor{
			Writer: "lab", Bucket: clustertest.Bucket, Dimension: config.Dimension, UploadEpoch: cluster.Session.Catalog.GetCachedMap().UploadEpoch,
		}
		renewed := abandoned
		renewed.Nonce[0] = 1
		for _, id := range servers {
			for _, descriptor := range []segment.Descriptor{abandoned, renewed} {
				share := make([]byte, segment.GetRowOffset(2))
				index, _ := config.GetShareIndex(id)
				require.NoError(t, segment.WriteFingerprints(code, descriptor.ComputeID(), index, 0, share))
				_, err := cluster.GetServer(id).Store.Write(descriptor, store.FromClient, 0, share, int64(len(share)))
				require.NoError(t, err)
			}
		}
		cluster.Kill("g03s04")
		cluster.Start("g03s04")
		for range 8 {
			for _, id := range servers {
				_, err := cluster.GetServer(id).Store.Write(renewed, store.FromClient, 0, nil, -1)
				require.NoError(t, err)
			}
			time.Sleep(retention / 10)
		}
		for _, id := range servers {
			_, isStored := cluster.GetServer(id).Store.Stat(abandoned.ComputeID())
			require.False(t, isStored, id)
			require.EqualValues(t, len(objects)+1, cluster.GetServer(id).Store.GetUsage().ShareCount)
		}
		clienttest.RequireObjects(t, client, objects)
	})
}

func TestIncompleteShareCountsAsStoredUntilItExpires(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, abandonOptions, func(t *testing.T, cluster *clustertest.Cluster) {
		config, share := cluster.GetConfig(), make([]byte, segment.GetRowOffset(100))
		code, err := config.GetCode(config.Dimension)
		require.NoError(t, err)
		descriptor := segment.Descriptor{
			Writer: "lab", Bucket: clustertest.Bucket, Dimension: config.Dimension, UploadEpoch: cluster.Session.Catalog.GetCachedMap().UploadEpoch,
		}
		require.NoError(t, segment.WriteFingerprints(code, descriptor.ComputeID(), 0, 0, share))
		_, err = cluster.GetServer(topology.ServerID{}).Store.Write(descriptor, store.FromClient, 0, share, -1)
		require.NoError(t, err)
		cluster.WaitUntil(retention/4, "the report counts the incomplete share", func() bool {
			report := cluster.FetchReport()
			return report.IncompleteBytes == int64(len(share)) && report.StoredBytes == report.IncompleteBytes
		})
		time.Sleep(retention)
		require.Zero(t, cluster.FetchReport().StoredBytes)
	})
}

func TestIdleUploadIsKeptUntilItsClientCrashes(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, abandonOptions, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{})
		client := clienttest.OpenOnLab(t, lab, coset.Options{})
		ctx, cancel := context.WithCancel(t.Context())
		reader, writer := io.Pipe()
		done := make(chan error)
		go func() {
			_, err := client.Put(ctx, clustertest.Bucket, "stream", reader, coset.PutOptions{})
			done <- err
		}()
		_, err := writer.Write(make([]byte, 24_000_000))
		require.NoError(t, err)
		time.Sleep(2 * retention)
		// The rows of a stream's extent are committed, and belong to no version.
		require.Greater(t, cluster.FetchReport().StoredBytes, int64(10_000_000))

		lab.Crash()
		time.Sleep(retention)
		require.Zero(t, cluster.FetchReport().StoredBytes)
		cancel()
		writer.CloseWithError(context.Canceled)
		require.Error(t, <-done)
	})
}
