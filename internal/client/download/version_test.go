package download_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

type testClient struct {
	cluster    *session.Session
	engine     *transfer.Engine
	downloader *download.Downloader
	uploader   *upload.Uploader
}

func newTestClient(cluster *session.Session) *testClient {
	engine := transfer.NewEngine(transfer.Options{Transport: cluster.Transport, Timeout: time.Minute, MemoryLimit: 64 << 20})
	downloader := download.NewDownloader(engine, cluster, -1)
	return &testClient{cluster: cluster, engine: engine, downloader: downloader, uploader: upload.NewUploader(downloader.Engine, cluster, entropy.New(nil))}
}

// storeSegment writes a segment and does not register it.
func storeSegment(t *testing.T, client *testClient, binding segment.Binding, data []byte, trailer transfer.Trailer) (record catalog.SegmentRecord) {
	require.NoError(t, client.uploader.WriteSegment(t.Context(), upload.WriteRequest{
		Bucket: clustertest.Bucket, Binding: binding, Input: bytes.NewReader(data),
		GetTrailer: func() (transfer.Trailer, error) { return trailer, nil },
		Commit: func(_ context.Context, written catalog.WrittenSegment) error {
			record = written.Record
			return nil
		},
	}))
	client.engine.Drain(client.cluster)
	return record
}

func changeRecord(record catalog.SegmentRecord, change func(*catalog.SegmentRecord)) catalog.SegmentRecord {
	change(&record)
	return record
}

func TestLyingCatalogYieldsNoBytes(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := newTestClient(cluster.Session)
		readVersion := func(record *catalog.Version) ([]byte, error) {
			version, err := client.downloader.OpenVersion(clustertest.Bucket, "key", record)
			if err != nil {
				return nil, err
			}
			reader := version.NewReader(t.Context(), 0, version.GetSize(), false)
			defer reader.Close()
			return io.ReadAll(reader)
		}
		// The file ends with bytes that look like a trailer.
		forgedTrailer, err := transfer.EncodeTrailer(transfer.Trailer{})
		require.NoError(t, err)
		data, uploadID := slices.Concat(bytes.Repeat([]byte("ACGT"), 20_000), forgedTrailer), [16]byte{1}
		plain := storeSegment(t, client, segment.Binding{Key: "key"}, data, transfer.Trailer{})
		empty := storeSegment(t, client, segment.Binding{Key: "key"}, nil, transfer.Trailer{})
		first := storeSegment(t, client, segment.Binding{Key: "key", Upload: uploadID, PartNumber: 1, Role: segment.RolePart}, data, transfer.Trailer{})
		second := storeSegment(t, client, segment.Binding{Key: "key", Upload: uploadID, PartNumber: 2, Role: segment.RolePart}, data, transfer.Trailer{})
		replaced := storeSegment(t, client, segment.Binding{Key: "key", Upload: uploadID, PartNumber: 2, Role: segment.RolePart}, data, transfer.Trailer{})
		head := storeSegment(t, client, segment.Binding{Key: "key", Upload: uploadID}, nil, transfer.Trailer{PartsHash: catalog.HashParts(first, second)})
		for record, copyCount := range map[*catalog.Version]int{download.NewVersionRecord(empty): 0, download.NewVersionRecord(plain): 1, download.NewVersionRecord(head, first, second): 2} {
			actual, err := readVersion(record)
			require.NoError(t, err)
			require.Equal(t, bytes.Repeat(data, copyCount), actual)
		}

		shiftTrailer := func(r *catalog.SegmentRecord) { r.DataLength, r.TrailerLength = r.DataLength-128, r.TrailerLength+128 }
		wrongSize := download.NewVersionRecord(plain)
		wrongSize.Size--
		for name, record := range map[string]*catalog.Version{
			"other key":          download.NewVersionRecord(storeSegment(t, client, segment.Binding{Key: "other"}, data, transfer.Trailer{})),
			"other empty key":    download.NewVersionRecord(storeSegment(t, client, segment.Binding{Key: "other"}, nil, transfer.Trailer{})),
			"abandoned segment":  download.NewVersionRecord(storeSegment(t, client, segment.Binding{Key: "key"}, data, transfer.Trailer{IsTruncated: true})),
			"upload metadata":    download.NewVersionRecord(storeSegment(t, client, segment.Binding{Key: "key", Upload: uploadID, Role: segment.RoleUploadMetadata}, nil, transfer.Trailer{})),
			"other bucket":       download.NewVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.Descriptor.Bucket = "other" })),
			"unsigned dimension": download.NewVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.Descriptor.Dimension = 13 })),
			"negative length":    download.NewVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.DataLength = -1 })),
			"no trailer":         download.NewVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.TrailerLength = 0 })),
			"one byte short":     download.NewVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.DataLength-- })),
			"cut at a row":       download.NewVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.DataLength = 42*1016 - 256 - 128 })),
			"shifted trailer":    download.NewVersionRecord(changeRecord(plain, shiftTrailer)),
			"wrong size":         wrongSize,
			"part as object":     download.NewVersionRecord(first),
			"no parts":           download.NewVersionRecord(head),
			"dropped part":       download.NewVersionRecord(head, first),
			"reordered parts":    download.NewVersionRecord(head, second, first),
			"replaced part":      download.NewVersionRecord(head, first, replaced),
			"shortened part":     download.NewVersionRecord(head, changeRecord(first, shiftTrailer), second),
			"parts added":        download.NewVersionRecord(plain, first),
		} {
			actual, err := readVersion(record)
			require.ErrorIs(t, err, errcode.ErrCorrupt, name)
			require.Empty(t, actual, name)
		}
	})
}
