package manifest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

const testRowSize = 42_416

// newUpload returns parts of the given sizes, whose pieces reach extentCount extents in the order of concurrency parallel requests.
func newUpload(random *rand.Rand, sizes []int64, concurrency, extentCount int) []catalog.Part {
	parts, nextRows := make([]catalog.Part, len(sizes)), make([]int64, extentCount)
	var active []*catalog.AppendedPart
	for next := 0; next < len(sizes) || len(active) > 0; {
		if next < len(sizes) && len(active) < concurrency {
			parts[next].Appended = &catalog.AppendedPart{Number: next + 1, Salt: segment.NewSalt()}
			active, next = append(active, parts[next].Appended), next+1
			continue
		}
		index, extent := random.IntN(len(active)), random.IntN(extentCount)
		part := active[index]
		piece := catalog.Piece{Extent: segment.ID{byte(extent), byte(extent >> 8)}, FirstRow: nextRows[extent], DataLength: sizes[part.Number-1] - part.GetSize()}
		if piece.DataLength > segment.MaxPieceDataLength {
			piece.DataLength = segment.MaxPieceDataLength / testRowSize * testRowSize
		} else {
			piece.TrailerLength, active = 128, slices.Delete(active, index, index+1)
		}
		piece.RowCount = (piece.DataLength + piece.TrailerLength + testRowSize - 1) / testRowSize
		part.Pieces, nextRows[extent] = append(part.Pieces, piece), nextRows[extent]+piece.RowCount
	}
	return parts
}

func splitFile(size, partSize int64) []int64 {
	return append(slices.Repeat([]int64{partSize}, int(size/partSize)), size%partSize)
}

func decodePieces(t *testing.T, encoded *Encoded) (pieces []Piece) {
	require.NoError(t, encoded.Root.Validate(int64(len(encoded.Payload))))
	pages := slices.Concat(encoded.Root.OnlyPage, encoded.Payload)
	for _, page := range encoded.Root.ListPageRanges() {
		require.LessOrEqual(t, page.EncodedLength, int64(maxPageLength))
		decoded, err := DecodePage(pages[page.EncodedOffset:][:page.EncodedLength], page.FileOffset, page.FileLength)
		require.NoError(t, err)
		pieces = append(pieces, decoded...)
	}
	return pieces
}

// countHintedBytes requires that the hint agrees with pieces on a prefix of the file, and returns its length.
func countHintedBytes(t *testing.T, summary *catalog.ManifestSummary, pieces []Piece) (byteCount int64) {
	require.LessOrEqual(t, len(summary.Hint), catalog.MaxHintLength)
	for _, piece := range pieces {
		for _, offset := range []int64{piece.FileOffset, piece.GetFileEnd() - 1} {
			if hinted, isFound := FindHintedPiece(summary.Hint, offset); isFound && piece.DataLength > 0 {
				require.Equal(t, HintedPiece{hinted.SourceIndex, piece.FileOffset, piece.FirstRow, piece.DataLength}, hinted)
				require.Equal(t, piece.Source.ID, summary.Sources[hinted.SourceIndex].ID)
				byteCount = piece.GetFileEnd()
			}
		}
	}
	return byteCount
}

func TestManifestAndHintDescribeThePieces(t *testing.T) {
	for name, test := range map[string]struct {
		sizes                    []int64
		concurrency, extentCount int
		isPaged, isFullyHinted   bool
	}{
		"2 GB in parts of 8 MiB":  {splitFile(2e9, 8<<20), 10, 1, false, true},
		"2 GB in parts of 5 MiB":  {splitFile(2e9, 5<<20), 4, 1, false, true},
		"1 GB in parts of 50 MiB": {splitFile(1e9, 50<<20), 5, 1, false, true},
		"two gateways":            {splitFile(5e8, 8<<20), 10, 2, false, true},
		"empty parts":             {[]int64{0, 5, 0, 0, 7, 0}, 3, 1, false, true},
		"one part of 100 GB":      {[]int64{1e11}, 1, 1, true, true},
		"10,000 parts":            {splitFile(8e10, 8<<20), 10, 1, true, false},
		"an extent for each part": {splitFile(8e9, 8<<20), 10, 900, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			parts := newUpload(rand.New(rand.NewPCG(1, 0)), test.sizes, test.concurrency, test.extentCount)
			encoded, pieces := Encode(parts), ListPieces(parts)
			require.Equal(t, pieces, decodePieces(t, encoded))
			require.Equal(t, test.isPaged, encoded.Payload != nil)
			require.Equal(t, len(parts), encoded.Root.PartCount)
			require.Equal(t, parts[0].Appended, NewAppendedPart(pieces[:len(parts[0].Appended.Pieces)]))
			hintedBytes := countHintedBytes(t, encoded.Summary, pieces)
			t.Logf("manifest: %d bytes; hint: %d bytes", len(encoded.Payload)+len(encoded.Root.OnlyPage), len(encoded.Summary.Hint))
			require.Positive(t, hintedBytes)
			require.Equal(t, test.isFullyHinted, hintedBytes == encoded.Summary.Size)
		})
	}
}

func TestManifestMixesStoredPartsAndExtents(t *testing.T) {
	parts := newUpload(rand.New(rand.NewPCG(1, 0)), []int64{10, 20, 30}, 1, 1)
	parts[1] = catalog.Part{Segment: catalog.SegmentRecord{PartNumber: 2, DataLength: 5 << 30, TrailerLength: 128}}
	encoded := Encode(parts)
	require.Equal(t, ListPieces(parts), decodePieces(t, encoded))
	require.Equal(t, []catalog.SourceUse{{RowCount: 3}, {ID: parts[1].Segment.Descriptor.ComputeID()}}, encoded.Summary.Sources)
	require.Equal(t, int64(5<<30+40), countHintedBytes(t, encoded.Summary, ListPieces(parts)))
}

func TestPagesMustCoverTheVersion(t *testing.T) {
	encoded := Encode(newUpload(rand.New(rand.NewPCG(1, 0)), splitFile(2e10, 8<<20), 1, 1))
	require.ErrorIs(t, encoded.Root.Validate(int64(len(encoded.Payload))-1), errcode.ErrCorrupt)
	encoded.Root.Size++
	require.ErrorIs(t, encoded.Root.Validate(int64(len(encoded.Payload))), errcode.ErrCorrupt)
	page := encoded.Root.Pages[0]
	for _, fileLength := range []int64{page.FileLength - 1, page.FileLength + 1} {
		_, err := DecodePage(encoded.Payload[:page.EncodedLength], 0, fileLength)
		require.ErrorIs(t, err, errcode.ErrCorrupt)
	}
}

func FuzzFindHintedPiece(f *testing.F) {
	f.Add(Encode(newUpload(rand.New(rand.NewPCG(1, 0)), splitFile(1e8, 20<<20), 3, 2)).Summary.Hint, int64(5e7))
	f.Fuzz(func(t *testing.T, hint []byte, offset int64) {
		if piece, isFound := FindHintedPiece(hint, offset); isFound {
			require.True(t, piece.SourceIndex >= 0 && piece.FirstRow >= 0 && piece.FileOffset >= 0, "%+v", piece)
			require.True(t, piece.FileOffset <= offset && offset-piece.FileOffset < piece.DataLength, "%+v", piece)
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add(Encode(newUpload(rand.New(rand.NewPCG(1, 0)), splitFile(1e8, 20<<20), 3, 2)).Root.OnlyPage, int64(1e8))
	f.Fuzz(func(t *testing.T, encoded []byte, fileLength int64) {
		if pieces, err := DecodePage(encoded, 0, fileLength); err == nil {
			require.Equal(t, fileLength, pieces[len(pieces)-1].GetFileEnd())
			require.True(t, slices.IsSortedFunc(pieces, func(a, b Piece) int { return cmp.Compare(a.FileOffset, b.FileOffset) }))
		}
	})
}
