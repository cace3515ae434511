package catalog_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// FuzzStatementEncoding compares the encoding of a Statement with that by reflection.
func FuzzStatementEncoding(f *testing.F) {
	id := segment.ID{1, 2, 3}
	for _, number := range []int64{-1, 0, 23, 24, 255, 256, math.MaxUint16, math.MaxUint32, math.MaxUint32 + 1, math.MaxInt64} {
		f.Add(codec.Marshal([]any{id, number, 1}))
		f.Add(codec.Marshal([]any{id, 1, number}))
		f.Add(codec.Marshal([]any{id, 1, 1, number}))
	}
	f.Add(codec.Marshal([]any{id[:31], 1, 1}))
	f.Add(codec.Marshal([]any{id, 1}))
	f.Add(codec.Marshal([]any{id, 1, 1, 1, 1}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var actual, expected catalog.Statement
		expectedErr := codec.UnmarshalArray(encoded, 3, (*[32]byte)(&expected.ID), &expected.State, &expected.Placement, &expected.ShareLength)
		require.Equal(t, expectedErr == nil, actual.UnmarshalCBOR(encoded) == nil)
		if expectedErr == nil {
			require.Equal(t, expected, actual)
			require.Equal(t, codec.MarshalArray(3, [32]byte(actual.ID), actual.State, actual.Placement, actual.ShareLength), codec.Marshal(actual))
		}
	})
}

func benchmarkRoundTrip[Element any](b *testing.B, element Element) {
	elements := make([]Element, catalog.ClassifyBatchSize)
	for index := range elements {
		elements[index] = element
	}
	b.ReportAllocs()
	for b.Loop() {
		require.NoError(b, codec.Unmarshal(codec.Marshal(elements), new([]Element)))
	}
}

// BenchmarkBatchEncoding encodes and decodes the lists that every sweep and survey exchanges.
func BenchmarkBatchEncoding(b *testing.B) {
	descriptor := segment.Descriptor{Writer: "lab", Bucket: "genomes", Dimension: 54, UploadEpoch: 1000, IsSigned: true}
	b.Run("statements", func(b *testing.B) { benchmarkRoundTrip(b, catalog.Statement{State: catalog.ShareLive}) })
	b.Run("references", func(b *testing.B) { benchmarkRoundTrip(b, catalog.ShareReference{UploadEpoch: 1000}) })
	b.Run("index entries", func(b *testing.B) { benchmarkRoundTrip(b, catalog.IndexEntry{Sequence: 1000, Descriptor: descriptor}) })
}
