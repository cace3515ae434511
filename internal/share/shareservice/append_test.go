package shareservice_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/shareservice"
)

func TestEveryAppendNeedsItsTokenAndValidArguments(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		config, servers := cluster.Session.Credentials.GetConfig(), cluster.ResolveTargets("all")
		clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
		require.NoError(t, err)
		code, err := config.GetCode(config.Dimension)
		require.NoError(t, err)
		template := segment.Descriptor{
			Writer: cluster.Session.Credentials.GetSelf().Name, Bucket: clustertest.Bucket,
			Dimension: config.Dimension, UploadEpoch: clusterMap.UploadEpoch, IsExtent: true,
		}
		key := segment.NewWriteKey(template, servers)
		id, share := key.GetDescriptor().ComputeID(), make([]byte, segment.GetRowOffset(4))
		require.NoError(t, segment.WriteFingerprints(code, id, 0, 0, share))
		sendAppend := func(start, end int64, change func(*shareapi.AppendRequest)) error {
			request := shareapi.AppendRequest{Descriptor: key.GetDescriptor(), Offset: start, Token: key.GetWriteToken(0)}
			change(&request)
			_, err := cluster.Session.Transport.Call(t.Context(), servers[0], shareapi.Append.NewMessage(&request, share[start:end]))
			return err
		}
		getDetails := func() shareapi.ShareDetails {
			return shareservice.GetShareDetails(cluster.GetServer(servers[0]).Store, id, segment.Decision{})
		}

		write := shareapi.WriteRequest{Descriptor: key.GetDescriptor(), ShareLength: int64(len(share)), Token: key.GetWriteToken(0)}
		_, err = cluster.Session.Transport.Call(t.Context(), servers[0], shareapi.Write.NewMessage(&write, share))
		require.ErrorIs(t, err, errcode.ErrInvalid)
		template.UploadEpoch += 1000
		futureKey := segment.NewWriteKey(template, servers)
		require.ErrorIs(t, sendAppend(0, 0, func(r *shareapi.AppendRequest) {
			r.Descriptor, r.Token = futureKey.GetDescriptor(), futureKey.GetWriteToken(0)
		}), errcode.ErrStale)

		// The second round meets an open share, whose ranges without a sync take the inline handler.
		middle := segment.GetRowOffset(2)
		for _, bounds := range [][2]int64{{0, middle}, {middle, int64(len(share))}} {
			start, end := bounds[0], bounds[1]
			for _, mode := range []shareapi.AppendMode{shareapi.AppendWithoutSync, shareapi.AppendAndSync, shareapi.AppendAndClose} {
				require.ErrorIs(t, sendAppend(start, end, func(r *shareapi.AppendRequest) { r.Mode, r.Token = mode, key.GetWriteToken(1) }), errcode.ErrPermission)
			}
			require.ErrorIs(t, sendAppend(start, end, func(r *shareapi.AppendRequest) { r.Mode = shareapi.AppendAndClose + 1 }), errcode.ErrInvalid)
			require.ErrorIs(t, sendAppend(start, end, func(r *shareapi.AppendRequest) { r.Offset = shareapi.MaxExtentShareLength }), errcode.ErrInvalid)
			require.NoError(t, sendAppend(start, end, func(r *shareapi.AppendRequest) { r.Mode = shareapi.AppendWithoutSync }))
			require.Equal(t, start, getDetails().Length)
			require.NoError(t, sendAppend(end, end, func(*shareapi.AppendRequest) {}))
			require.Equal(t, end, getDetails().VerifiedLength)
		}
		require.True(t, getDetails().IsOpen)
		_, err = shareapi.Abort.Call(t.Context(), cluster.Session.Transport, servers[0], &shareapi.AbortRequest{Descriptor: key.GetDescriptor()})
		require.NoError(t, err)
		require.False(t, getDetails().IsOpen)
		require.EqualValues(t, len(share), getDetails().Length)
	})
}
