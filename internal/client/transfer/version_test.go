package transfer

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// storeSegment writes a segment and does not register it.
func storeSegment(t *testing.T, engine *Engine, binding segment.Binding, data []byte, trailer Trailer) (record catalog.SegmentRecord) {
	require.NoError(t, engine.WriteSegment(t.Context(), WriteRequest{
		Bucket: clustertest.Bucket, Binding: binding, Input: bytes.NewReader(data),
		GetTrailer: func() (Trailer, error) { return trailer, nil },
		Commit: func(_ context.Context, written catalog.WrittenSegment) error {
			record = written.Record
			return nil
		},
	}))
	engine.Drain()
	return record
}

// newVersionRecord returns the self-consistent answer that a catalog would give for these segments.
func newVersionRecord(head catalog.SegmentRecord, parts ...catalog.SegmentRecord) *catalog.Version {
	summary := catalog.VersionSummary{ID: catalog.GetTag(head.Descriptor.ComputeID()), Size: head.DataLength, PartCount: len(parts)}
	for _, part := range parts {
		summary.Size += part.DataLength
	}
	return &catalog.Version{VersionSummary: summary, Head: head, Parts: parts}
}

func changeRecord(record catalog.SegmentRecord, change func(*catalog.SegmentRecord)) catalog.SegmentRecord {
	change(&record)
	return record
}

func TestLyingCatalogYieldsNoBytes(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		engine := NewEngine(Options{Session: cluster.Session, Entropy: entropy.New(nil), Zone: -1, Timeout: time.Minute, MemoryLimit: 64 << 20})
		readVersion := func(record *catalog.Version) ([]byte, error) {
			version, err := engine.OpenVersion(clustertest.Bucket, "key", record)
			if err != nil {
				return nil, err
			}
			reader := version.NewReader(t.Context(), 0, version.GetSize(), false)
			defer reader.Close()
			return io.ReadAll(reader)
		}
		// The file ends with bytes that look like a trailer.
		forgedTrailer, err := encodeTrailer(Trailer{})
		require.NoError(t, err)
		data, upload := slices.Concat(bytes.Repeat([]byte("ACGT"), 20_000), forgedTrailer), [16]byte{1}
		plain := storeSegment(t, engine, segment.Binding{Key: "key"}, data, Trailer{})
		empty := storeSegment(t, engine, segment.Binding{Key: "key"}, nil, Trailer{})
		first := storeSegment(t, engine, segment.Binding{Key: "key", Upload: upload, PartNumber: 1, Role: segment.RolePart}, data, Trailer{})
		second := storeSegment(t, engine, segment.Binding{Key: "key", Upload: upload, PartNumber: 2, Role: segment.RolePart}, data, Trailer{})
		replaced := storeSegment(t, engine, segment.Binding{Key: "key", Upload: upload, PartNumber: 2, Role: segment.RolePart}, data, Trailer{})
		head := storeSegment(t, engine, segment.Binding{Key: "key", Upload: upload}, nil, Trailer{PartsHash: HashParts(first, second)})
		for record, copyCount := range map[*catalog.Version]int{newVersionRecord(empty): 0, newVersionRecord(plain): 1, newVersionRecord(head, first, second): 2} {
			actual, err := readVersion(record)
			require.NoError(t, err)
			require.Equal(t, bytes.Repeat(data, copyCount), actual)
		}

		shiftTrailer := func(r *catalog.SegmentRecord) { r.DataLength, r.TrailerLength = r.DataLength-128, r.TrailerLength+128 }
		wrongSize := newVersionRecord(plain)
		wrongSize.Size--
		for name, record := range map[string]*catalog.Version{
			"other key":          newVersionRecord(storeSegment(t, engine, segment.Binding{Key: "other"}, data, Trailer{})),
			"other empty key":    newVersionRecord(storeSegment(t, engine, segment.Binding{Key: "other"}, nil, Trailer{})),
			"abandoned segment":  newVersionRecord(storeSegment(t, engine, segment.Binding{Key: "key"}, data, Trailer{IsTruncated: true})),
			"upload metadata":    newVersionRecord(storeSegment(t, engine, segment.Binding{Key: "key", Upload: upload, Role: segment.RoleUploadMetadata}, nil, Trailer{})),
			"other bucket":       newVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.Descriptor.Bucket = "other" })),
			"unsigned dimension": newVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.Descriptor.Dimension = 13 })),
			"negative length":    newVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.DataLength = -1 })),
			"no trailer":         newVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.TrailerLength = 0 })),
			"one byte short":     newVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.DataLength-- })),
			"cut at a row":       newVersionRecord(changeRecord(plain, func(r *catalog.SegmentRecord) { r.DataLength = 42*1016 - 256 - 128 })),
			"shifted trailer":    newVersionRecord(changeRecord(plain, shiftTrailer)),
			"wrong size":         wrongSize,
			"part as object":     newVersionRecord(first),
			"no parts":           newVersionRecord(head),
			"dropped part":       newVersionRecord(head, first),
			"reordered parts":    newVersionRecord(head, second, first),
			"replaced part":      newVersionRecord(head, first, replaced),
			"shortened part":     newVersionRecord(head, changeRecord(first, shiftTrailer), second),
			"parts added":        newVersionRecord(plain, first),
		} {
			actual, err := readVersion(record)
			require.ErrorIs(t, err, errcode.ErrCorrupt, name)
			require.Empty(t, actual, name)
		}
	})
}
