package library

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestPurgeWithWriteGrantEndsOpenReadsAndUploads(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":read+write"}), coset.Options{})
		putData(t, client, "key", generateData(3*rowSize, 1))
		object, err := client.OpenObject(t.Context(), bucket, "key")
		require.NoError(t, err)
		defer object.Close()
		require.NoError(t, client.Delete(t.Context(), bucket, "key"))
		upload, err := client.CreateUpload(t.Context(), bucket, "key", nil)
		require.NoError(t, err)
		_, err = client.PutPart(t.Context(), upload, 1, bytes.NewReader(generateData(100, 2)), coset.PartOptions{})
		require.NoError(t, err)

		record, err := client.Purge(t.Context(), bucket, "key", coset.PurgeOptions{})
		require.NoError(t, err)
		require.Equal(t, coset.PurgeRecord{
			UploadCount: 1, SegmentCounts: map[string]int{"key": 3}, ServerCount: 75, UnconfirmedServers: map[string]string{},
		}, record)
		_, err = io.ReadAll(io.NewSectionReader(object, 0, 3*rowSize))
		require.ErrorIs(t, err, coset.ErrVersionExpired)
		_, err = client.ListParts(t.Context(), upload, 0, 0)
		require.ErrorIs(t, err, coset.ErrUploadNotFound)
	})
}

// The audit log has a stat for such a lookup, which must therefore yield no contents.
func TestMetadataOnlyVersionRefusesReads(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		putData(t, client, "key", []byte("ACGT"))
		object, err := client.OpenVersion(t.Context(), bucket, "key", coset.LookupOptions{MetadataOnly: true})
		require.NoError(t, err)
		defer object.Close()
		_, err = object.ReadMetadata(t.Context())
		require.NoError(t, err)
		_, err = object.ReadAt(make([]byte, 4), 0)
		require.ErrorIs(t, err, coset.ErrInvalid)
	})
}
