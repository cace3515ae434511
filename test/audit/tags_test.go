package audit

import (
	"bytes"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
)

// runTagging writes, changes, moves and reads tags whose names and values depend on contents.
func (b *testbed) runTagging(client *coset.Client, contents []byte) {
	ctx, hash := b.Context(), computeHash(contents)
	_, err := client.Put(ctx, clustertest.Bucket, "tagged", bytes.NewReader(contents), coset.PutOptions{Tags: coset.Tags{"checksum": hash}})
	require.NoError(b, err)
	_, err = client.UpdateTags(ctx, clustertest.Bucket, "tagged", coset.VersionID{}, func(tags coset.Tags) { tags[hash] = "name" })
	require.NoError(b, err)
	source, err := client.OpenObject(ctx, clustertest.Bucket, "tagged")
	require.NoError(b, err)
	defer source.Close()
	_, err = client.Copy(ctx, source, clustertest.Bucket, "tagged-moved", coset.CopyOptions{Move: true})
	require.NoError(b, err)
	tags, _, err := client.GetTags(ctx, clustertest.Bucket, "tagged-moved", coset.VersionID{})
	require.NoError(b, err)
	require.Equal(b, coset.Tags{"checksum": hash, hash: "name"}, tags)
}
