package coset_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestEndedUploadsDoNotEvictWriteOnlyUpload(t *testing.T) {
	const bucket = "genomes"
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Name: "sequencer", Grants: bucket + ":write"})
		client, ctx := clienttest.OpenOnLab(t, lab, coset.Options{}), t.Context()
		client.SetWriteOnlyUploadLimit(2)
		createUpload := func() coset.Upload {
			upload, err := client.CreateUpload(ctx, bucket, "key", nil)
			require.NoError(t, err)
			return upload
		}
		completeUpload := func(upload coset.Upload) {
			part, err := client.PutPart(ctx, upload, 1, strings.NewReader("ACGT"), coset.PartOptions{})
			require.NoError(t, err)
			_, err = client.ReadPartMetadata(ctx, part)
			require.ErrorIs(t, err, coset.ErrPermission)
			_, err = client.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
			require.NoError(t, err)
		}
		unfinished := createUpload()
		for range 2 {
			completeUpload(createUpload())
			require.NoError(t, client.AbortUpload(ctx, createUpload()))
		}
		completeUpload(unfinished)
	})
}
