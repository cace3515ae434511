package library

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestStreamOutlastsAnOutageWithinItsTimeout(t *testing.T) {
	t.Parallel()
	timing := topology.Timing{Retention: 30 * time.Second}
	clustertest.Run(t, clustertest.Options{Timing: timing}, func(t *testing.T, cluster *clustertest.Cluster) {
		const timeout = time.Minute
		lab := cluster.NewLab(clustertest.LabOptions{Name: "writer"})
		client := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: smallMemoryLimit, Timeout: timeout})
		data := generateData(3_000_000, 1)
		startOutage := callbackReader(func() {
			time.Sleep(12 * time.Second) // The first rows are committed.
			cluster.Partition("writer")
			time.AfterFunc(timeout-10*time.Second, cluster.Heal)
		})
		_, err := client.Put(t.Context(), bucket, "key", io.MultiReader(newStream(data[:2_000_000]), startOutage, newStream(data[2_000_000:])), coset.PutOptions{})
		require.NoError(t, err)
		requireObjectData(t, client, "key", data)
	})
}

func TestPartThatTheQuotaRefusesIsErased(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const quotaBytes = 100_000
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Name: "writer"}), coset.Options{})
		require.NoError(t, cluster.Session.Catalog.SetQuota(t.Context(), "writer", quotaBytes))
		upload, err := client.CreateUpload(t.Context(), bucket, "key", nil)
		require.NoError(t, err)
		part, err := client.PutPart(t.Context(), upload, 1, strings.NewReader("tiny"), coset.PartOptions{})
		require.NoError(t, err)
		_, err = client.PutPart(t.Context(), upload, 2, bytes.NewReader(generateData(2_000_000, 1)), coset.PartOptions{})
		require.ErrorIs(t, err, coset.ErrQuota)
		_, err = client.CompleteUpload(t.Context(), upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		require.NoError(t, err)
		putData(t, client, "other", generateData(quotaBytes/2, 2))
		shares := cluster.GetServer(topology.ServerID{}).Store
		cluster.WaitUntil(time.Minute, "the refused rows are erased", func() bool { return shares.GetUsage().ShareBytes < 20<<10 })
	})
}

func TestRewriteKeepsFullMetadataBesideTags(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		metadata := coset.Metadata{"header": strings.Repeat("v", coset.MaxMetadataSize-len("header"))}
		tags := coset.Tags{"study": "a"}
		upload, err := client.CreateUpload(t.Context(), bucket, "key", metadata)
		require.NoError(t, err)
		part, err := client.PutPart(t.Context(), upload, 1, strings.NewReader("reads"), coset.PartOptions{})
		require.NoError(t, err)
		_, err = client.CompleteUpload(t.Context(), upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		require.NoError(t, err)
		_, err = client.PutTags(t.Context(), bucket, "key", coset.VersionID{}, tags)
		require.NoError(t, err)

		_, isRewritten, err := client.Rewrite(t.Context(), bucket, "key", coset.RewriteOptions{})
		require.NoError(t, err)
		require.True(t, isRewritten)
		object, err := client.OpenObject(t.Context(), bucket, "key")
		require.NoError(t, err)
		defer object.Close()
		actualMetadata, err := object.ReadMetadata(t.Context())
		require.NoError(t, err)
		require.Equal(t, metadata, actualMetadata)
		actualTags, err := object.ReadTags(t.Context())
		require.NoError(t, err)
		require.Equal(t, tags, actualTags)
	})
}
