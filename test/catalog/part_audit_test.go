package catalog_test

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestHashPartOfOtherLabNeedsReadRecord(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		ctx, writer := t.Context(), clienttest.Open(t, cluster, coset.Options{})
		reader := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Name: "reader"}), coset.Options{})
		upload, err := writer.CreateUpload(ctx, clustertest.Bucket, "key", nil)
		require.NoError(t, err)
		part, err := writer.PutPart(ctx, upload, 1, strings.NewReader("ACGT"), coset.PartOptions{})
		require.NoError(t, err)
		_, err = reader.ListParts(ctx, upload, 0, 0)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		page, err := cluster.Session.Catalog.ListAuditRecords(ctx, catalog.AuditQuery{})
		require.NoError(t, err)
		assert.True(t, slices.ContainsFunc(page.Records, func(record catalog.AuditRecord) bool {
			return record.Caller == "reader" && record.Action == catalog.AuditRead && record.Key == "key"
		}))

		_, err = writer.CompleteUpload(ctx, upload, []coset.PartInfo{part}, coset.CompleteOptions{})
		require.NoError(t, err)
		object, err := reader.OpenVersion(ctx, clustertest.Bucket, "key", coset.LookupOptions{MetadataOnly: true})
		require.NoError(t, err)
		defer object.Close()
		assert.ErrorIs(t, reader.HashPart(ctx, object.ListParts()[0], sha256.New()), coset.ErrInvalid)
	})
}
