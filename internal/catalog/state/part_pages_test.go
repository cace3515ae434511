package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

const testPartSize = 10

// commitParts completes an upload of partCount parts, and returns its head and its parts.
func (h *harness) commitParts(key string, partCount int, isSigned bool) (catalog.SegmentRecord, []catalog.SegmentRecord) {
	request := &catalog.CompleteUploadRequest{Upload: h.createUpload(key), Head: h.newSegment(0)}
	request.Head.Record.Upload, request.Head.Record.Descriptor.IsSigned = request.Upload.ID, isSigned
	var parts []catalog.SegmentRecord
	for index := range partCount {
		part := h.newSegment(testPartSize)
		h.requireCode(errcode.OK, makeRegisterPart(request.Upload, 2*index+1, &part))
		parts, request.Parts = append(parts, part.Record), append(request.Parts, makePartReference(part.Record))
	}
	h.requireCode(errcode.OK, catalog.Mutation{CompleteUpload: request})
	return request.Head.Record, parts
}

func TestLookupSelectsParts(t *testing.T) {
	const pageSize, partCount = catalog.PartsPerPage * testPartSize, 3*catalog.PartsPerPage + 1
	h := newHarness(t)
	_, parts := h.commitParts("signed", partCount, true)
	unsignedHead, _ := h.commitParts("unsigned", partCount, false)
	h.commitParts("short", catalog.PartsPerPage, true)
	lookUp := func(key string, selection catalog.PartSelection) *catalog.Version {
		version, err := queries.Read(h.database, func(view *queries.View) (*catalog.Version, error) {
			return view.LookupVersion(&catalog.LookupRequest{Bucket: testBucket, Key: key, Parts: selection})
		})
		require.NoError(t, err)
		return version
	}
	tree := catalog.NewPartTree(catalog.SummarizeParts(parts))
	for byteRange, expectedIndexes := range map[catalog.ByteRange][]int{
		{}: {0}, {Offset: pageSize - 1, Length: 1}: {0}, {Offset: pageSize - 1, Length: 2}: {0, 1}, {Offset: pageSize, Length: pageSize}: {1},
		{Offset: -1, Length: 1}: {3}, {Offset: math.MinInt64, Length: math.MaxInt64}: {0, 1, 2, 3}, {Offset: math.MaxInt64, Length: -1}: {3},
	} {
		version := lookUp("signed", catalog.PartSelection{IsPartial: true, Range: byteRange})
		require.Empty(t, version.Parts)
		var indexes []int
		for _, page := range version.Pages {
			hash, err := page.ComputeTreeHash(version.PartCount, version.Size)
			require.NoError(t, err)
			require.Equal(t, tree.Hash, hash)
			indexes = append(indexes, page.Index)
		}
		require.Equal(t, expectedIndexes, indexes, "range %+v", byteRange)
	}
	require.Equal(t, parts, lookUp("signed", catalog.PartSelection{}).Parts)
	require.Len(t, lookUp("short", catalog.PartSelection{IsPartial: true}).Parts, catalog.PartsPerPage)
	require.Len(t, lookUp("unsigned", catalog.PartSelection{IsPartial: true, KnownVersion: new(catalog.Tag{1})}).Parts, partCount)
	require.Empty(t, lookUp("unsigned", catalog.PartSelection{KnownVersion: new(catalog.GetTag(unsignedHead.Descriptor.ComputeID()))}).Parts)
}

func TestPagesLastAsLongAsTheirHead(t *testing.T) {
	h := newHarness(t)
	head, _ := h.commitParts("key", catalog.PartsPerPage+1, true)
	request := &catalog.PartPagesRequest{Head: head.Descriptor.ComputeID(), Range: catalog.ByteRange{Length: math.MaxInt64}}
	view := &queries.View{Reader: h.database}
	isVisible := func(segment.ID, string) bool { return true }
	h.requireCode(errcode.OK, makeDelete("key"))
	require.Len(t, view.GetPartPages(request, isVisible), 2)
	require.Empty(t, view.GetPartPages(request, func(segment.ID, string) bool { return false }))
	h.advanceClock(2 * h.config.Timing.Retention)
	require.Empty(t, view.GetPartPages(request, isVisible))
	require.Empty(t, view.ListPages(request.Head, 0, math.MaxInt64))
	require.NoError(t, view.Err)
}
