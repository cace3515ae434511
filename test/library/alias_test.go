package library

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestLookupOfAnAliasEqualsItsListing(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, client := t.Context(), openClient(t, cluster, coset.Options{})
		require.NoError(t, client.ConfigureBucket(ctx, bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		version := putData(t, client, "key", []byte("contents")).Version
		require.NoError(t, client.Delete(ctx, bucket, "key"))
		_, err := client.Undelete(ctx, bucket, "key", version, coset.Conditions{})
		require.NoError(t, err)
		page, err := client.ListVersions(ctx, bucket, coset.ListVersionsOptions{})
		require.NoError(t, err)
		alias := page.Versions[2]
		require.True(t, alias.IsAliasOf(version))

		info, err := client.StatVersion(ctx, bucket, "key", alias.Version)
		require.NoError(t, err)
		require.Equal(t, []any{alias.Version, alias.ModifiedAt}, []any{info.Version, info.ModifiedAt})
		object, err := client.OpenVersion(ctx, bucket, "key", coset.LookupOptions{Version: alias.Version})
		require.NoError(t, err)
		defer object.Close()
		require.Equal(t, alias.ObjectInfo, object.GetInfo())
		reader, err := object.NewRangeReader(ctx, 0, -1)
		require.NoError(t, err)
		defer reader.Close()
		requireReaderData(t, reader, []byte("contents"))

		_, isRewritten, err := client.Rewrite(ctx, bucket, "key", coset.RewriteOptions{Version: alias.Version})
		require.NoError(t, err)
		require.True(t, isRewritten)
	})
}
