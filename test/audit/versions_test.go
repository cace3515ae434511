package audit

import (
	"bytes"
	"io"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
)

// runVersioning overwrites, deletes, lists, undeletes, reads and purges a key of a versioned bucket.
func (b *testbed) runVersioning(client *coset.Client, contents []byte, metadata coset.Metadata) {
	const bucket, key = "versioned", "compared"
	ctx := b.Context()
	require.NoError(b, client.CreateBucket(ctx, bucket, coset.BucketOptions{}))
	require.NoError(b, client.ConfigureBucket(ctx, bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
	for range 2 {
		_, err := client.Put(ctx, bucket, key, bytes.NewReader(contents), coset.PutOptions{Metadata: metadata})
		require.NoError(b, err)
	}
	require.NoError(b, client.Delete(ctx, bucket, key))
	page, err := client.ListVersions(ctx, bucket, coset.ListVersionsOptions{})
	require.NoError(b, err)
	require.Len(b, page.Versions, 3)
	_, err = client.Undelete(ctx, bucket, key, page.Versions[2].Version, coset.Conditions{})
	require.NoError(b, err)
	kept, err := client.OpenVersion(ctx, bucket, key, coset.LookupOptions{Version: page.Versions[1].Version})
	require.NoError(b, err)
	defer kept.Close()
	data, err := io.ReadAll(io.NewSectionReader(kept, 0, int64(len(contents))))
	require.True(b, err == nil && bytes.Equal(contents, data), "read the kept version: %v", err)
	_, err = client.Purge(ctx, bucket, key, coset.PurgeOptions{})
	require.NoError(b, err)
	require.NoError(b, client.DeleteBucket(ctx, bucket))
}
