package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// extentRowSize is the payload of a row at the default dimension.
const extentRowSize = 42_416

// testExtent assigns rows as a writer does.
type testExtent struct {
	catalog.ExtendUploadRequest
	id segment.ID
}

func (h *harness) newExtent(upload catalog.UploadReference) *testExtent {
	written := h.newSegment(0)
	record := &written.Record
	record.Descriptor.IsSigned, record.Descriptor.IsExtent, record.TrailerLength, record.Upload = true, true, 0, upload.ID
	return &testExtent{catalog.ExtendUploadRequest{Key: upload.Key, Extent: written}, record.Descriptor.ComputeID()}
}

func (e *testExtent) appendPart(number int, dataLength int64) catalog.AppendedPart {
	piece := catalog.Piece{Extent: e.id, FirstRow: e.RowCount, RowCount: (dataLength+127)/extentRowSize + 1, DataLength: dataLength, TrailerLength: 128}
	e.RowCount += piece.RowCount
	return catalog.AppendedPart{Number: number, Salt: segment.NewSalt(), Pieces: []catalog.Piece{piece}}
}

func (e *testExtent) makeExtension(parts ...catalog.AppendedPart) catalog.Mutation {
	request := e.ExtendUploadRequest
	request.Parts = parts
	return catalog.Mutation{ExtendUpload: &request}
}

func (h *harness) makeCompletion(upload catalog.UploadReference, parts ...catalog.Part) catalog.Mutation {
	request := &catalog.CompleteUploadRequest{Upload: upload, Head: h.newSegment(0), Manifest: &catalog.ManifestSummary{Hint: []byte{1}}}
	for _, part := range parts {
		request.Parts, request.Manifest.Size = append(request.Parts, part.ComputeReference()), request.Manifest.Size+part.GetSize()
		for _, id := range part.ListSources() {
			if source := (catalog.SourceUse{ID: id}); !slices.Contains(request.Manifest.Sources, source) {
				request.Manifest.Sources = append(request.Manifest.Sources, source)
			}
		}
	}
	return catalog.Mutation{CompleteUpload: request}
}

// newStream returns the first extent of a stream, with rowCount rows.
func (h *harness) newStream(key string, rowCount int64) *testExtent {
	extent := h.newExtent(catalog.UploadReference{Bucket: testBucket, Key: key, ID: h.newNonce()})
	extent.RowCount, extent.StartsStream = rowCount, true
	return extent
}

func (h *harness) makeStreamCommit(size int64, extents ...*testExtent) catalog.Mutation {
	mutation := makeCommit(extents[0].Key, h.newSegment(0))
	mutation.Commit.Head.Record.Upload, mutation.Commit.Manifest = extents[0].Extent.Record.Upload, &catalog.ManifestSummary{Size: size}
	for _, extent := range extents {
		mutation.Commit.Manifest.Sources = append(mutation.Commit.Manifest.Sources, catalog.SourceUse{ID: extent.id, RowCount: extent.RowCount})
	}
	return mutation
}

func (h *harness) getExtentStatement(extent *testExtent) catalog.Statement {
	return h.classifyShare(h.getMap().Placements[0].Groups[1], extent.Extent.Record)
}

func (h *harness) countRecords(table byte) (count int) {
	for key := range h.dumpRecords() {
		if key[0] == table {
			count++
		}
	}
	return count
}

// requireNoSegments requires that nothing is left once all retentions have ended.
func (h *harness) requireNoSegments() {
	h.Helper()
	h.advanceClock(testRetention)
	h.advanceClock(testRetention)
	for _, table := range []byte{schema.TableSegment, schema.TableIndex, schema.TablePart, schema.TableStream, schema.TableStreamBytes, schema.TableRetired} {
		require.Zero(h, h.countRecords(table), "table %c", table)
	}
	require.Equal(h, &catalog.Usage{Lab: "lab", QuotaBytes: h.GetUsage("lab").QuotaBytes}, h.GetUsage("lab"))
}

func (h *harness) closeEpochsBeforeUploadsExpire() {
	for range epochsPerWindow + 1 {
		h.advanceClock(testUploadWindow/epochsPerWindow + time.Second)
	}
}

func TestExtentGrowsAndNeverShrinks(t *testing.T) {
	h := newHarness(t)
	upload := h.createUpload("key")
	extent := h.newExtent(upload)
	first := extent.appendPart(1, 100_000)
	overtaken := extent.makeExtension(first)
	h.requireCode(errcode.OK, extent.makeExtension(extent.appendPart(2, 100_000)))
	listIndex := func() *catalog.IndexPage {
		return h.ListPlacementSegments(&catalog.IndexRequest{Placement: extent.Extent.Record.Placement})
	}
	before := listIndex()
	require.Equal(t, []catalog.PartOutcome{{ID: first.ComputeID()}}, h.requireCode(errcode.OK, overtaken).Parts)
	require.Equal(t, before, listIndex())

	h.closeEpochsBeforeUploadsExpire()
	h.requireCode(errcode.OK, extent.makeExtension(extent.appendPart(3, 1)))
	after := listIndex()
	require.Len(t, after.Entries, 2)
	require.Greater(t, after.Entries[1].Sequence, before.Totals.LastSequence)
	require.Equal(t, []int64{segment.GetRowOffset(7), before.Totals.ShareBytes + segment.BlockSize}, []int64{after.Entries[1].ShareLength, after.Totals.ShareBytes})
	require.EqualValues(t, 200_001, h.GetUsage("lab").UploadBytes)
	h.requireCode(errcode.OK, catalog.Mutation{AbortUpload: &upload})
	h.requireCode(errcode.UploadNotFound, extent.makeExtension(extent.appendPart(4, 1)))
	h.requireNoSegments()
}

func TestRefusedExtensionKeepsAcknowledgedParts(t *testing.T) {
	for name, causeRefusal := range map[string]func(*harness, *testExtent) errcode.Code{
		"replaced disks": func(h *harness, extent *testExtent) errcode.Code {
			for _, server := range h.getMap().FindPlacement(extent.Extent.Record.Placement).ListServers(h.config)[:3] {
				h.replaceDisk(server)
			}
			return errcode.Stale
		},
		"successor": func(h *harness, extent *testExtent) errcode.Code {
			h.replacePlacement(extent.Extent.Record.Placement)
			return errcode.Stale
		},
		"moved": func(h *harness, extent *testExtent) errcode.Code {
			to := h.replacePlacement(extent.Extent.Record.Placement)
			h.requireCode(errcode.OK, h.makeMove(extent.Extent.Record.Placement, to, extent.id))
			extent.Extent.Record.Placement, extent.Extent.Acknowledgements = to.ID-1, h.listDisks(h.getMap().FindPlacement(to.ID-1))
			return errcode.Stale
		},
		"quota": func(h *harness, _ *testExtent) errcode.Code {
			h.requireCode(errcode.OK, catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: "lab", QuotaBytes: 199}})
			return errcode.Quota
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			upload := h.createUpload("key")
			extent := h.newExtent(upload)
			part := extent.appendPart(1, 100)
			h.requireCode(errcode.OK, extent.makeExtension(part))
			h.requireCode(errcode.OK, catalog.Mutation{Abandon: &catalog.AbandonRequest{Descriptors: []segment.Descriptor{extent.Extent.Record.Descriptor}}})
			code := causeRefusal(h, extent)
			h.requireCode(code, extent.makeExtension(extent.appendPart(2, 100)))
			expectedRowCount := int64(1)
			if code == errcode.Quota {
				expectedRowCount++ // The refused row is charged.
			}
			require.Equal(t, catalog.ShareLive, h.getExtentStatement(extent).State)
			require.Equal(t, segment.GetRowOffset(expectedRowCount), h.RequireSegment(extent.id).ShareLength)
			require.EqualValues(t, 100, h.requireCode(errcode.OK, h.makeCompletion(upload, catalog.Part{Appended: &part})).Version.Size)
		})
	}
}

func TestUnregisteredExtentDiesWithARefusalOrAnExclusion(t *testing.T) {
	h := newHarness(t)
	upload := h.createUpload("key")
	refused, abandoned, late := h.newExtent(upload), h.newExtent(upload), h.newExtent(upload)
	mutation := refused.makeExtension(refused.appendPart(1, 1))
	mutation.ExtendUpload.Extent.Acknowledgements = slices.Clone(refused.Extent.Acknowledgements)
	clear(mutation.ExtendUpload.Extent.Acknowledgements[:3])
	h.requireCode(errcode.Stale, mutation)
	h.requireCode(errcode.OK, catalog.Mutation{Abandon: &catalog.AbandonRequest{Descriptors: []segment.Descriptor{abandoned.Extent.Record.Descriptor}}})
	for _, extent := range []*testExtent{refused, abandoned} {
		require.Equal(t, catalog.ShareDead, h.getExtentStatement(extent).State)
		h.requireCode(errcode.Stale, extent.makeExtension(extent.appendPart(1, 1)))
	}
	h.closeEpochsBeforeUploadsExpire()
	h.requireCode(errcode.Stale, late.makeExtension(late.appendPart(1, 1)))
}

func TestPartMustLieInCommittedRowsOfItsUpload(t *testing.T) {
	h := newHarness(t)
	upload, other := h.createUpload("key"), h.createUpload("other")
	extent, foreign := h.newExtent(upload), h.newExtent(other)
	foreignPart := foreign.appendPart(1, 1)
	h.requireCode(errcode.OK, foreign.makeExtension(foreignPart))
	valid, overlong := extent.appendPart(2, 1), extent.appendPart(3, 1)
	overlong.Pieces[0].DataLength = extentRowSize
	mutation := extent.makeExtension(foreignPart, valid, overlong)
	mutation.ExtendUpload.Parts = append(mutation.ExtendUpload.Parts, extent.appendPart(4, 1))
	var codes []errcode.Code
	for _, outcome := range h.requireCode(errcode.OK, mutation).Parts {
		codes = append(codes, outcome.Code)
	}
	require.Equal(t, []errcode.Code{errcode.InvalidPart, errcode.OK, errcode.InvalidPart, errcode.InvalidPart}, codes)
	foreign.Key, foreign.Extent.Record.Upload = upload.Key, upload.ID
	h.requireCode(errcode.Invalid, foreign.makeExtension(foreignPart))
	completion := h.makeCompletion(upload, catalog.Part{Appended: &valid})
	completion.CompleteUpload.Manifest.Sources[0].ID = foreign.id
	h.requireCode(errcode.Invalid, completion)
}

func TestCompletionKeepsOnlyTheUsedSources(t *testing.T) {
	h := newHarness(t)
	upload := h.createUpload("key")
	used, unused, stored, replaced := h.newExtent(upload), h.newExtent(upload), h.newSegment(30), h.newSegment(40)
	h.requireCode(errcode.OK, makeRegisterPart(upload, 1, &replaced))
	h.requireCode(errcode.OK, unused.makeExtension(unused.appendPart(2, 10), unused.appendPart(3, 10)))
	dead, first := used.appendPart(1, 10), used.appendPart(1, 20)
	h.requireCode(errcode.OK, used.makeExtension(dead, first))
	h.requireCode(errcode.OK, makeRegisterPart(upload, 2, &stored))
	_, err := h.ListParts(&catalog.ListPartsRequest{Upload: upload})
	require.ErrorContains(t, err, "upgrade this client")
	page, err := h.ListParts(&catalog.ListPartsRequest{Upload: upload, AcceptsAppended: true})
	require.NoError(t, err)
	require.Len(t, page.Parts, 3)
	require.Equal(t, &first, page.Parts[0].Appended)

	h.requireCode(errcode.InvalidPart, h.makeCompletion(upload, catalog.Part{Appended: &dead}))
	withoutManifest := h.makeCompletion(upload, page.Parts[:2]...)
	withoutManifest.CompleteUpload.Manifest = nil
	h.requireCode(errcode.Invalid, withoutManifest)
	paged := h.makeCompletion(upload, page.Parts[:2]...)
	paged.CompleteUpload.Head.Record.DataLength = 7
	h.requireCode(errcode.OK, paged)
	require.Equal(t, &catalog.Usage{Lab: "lab", ObjectCount: 1, ObjectBytes: 57 + extentRowSize}, h.GetUsage("lab"), "the dead row and the manifest's pages count")
	for _, value := range h.dumpRecords() {
		require.NotContains(t, value, string(first.Salt[:]))
	}
	h.advanceClock(testRetention)
	version, err := h.GetVersion(testBucket, "key")
	require.NoError(t, err)
	require.Equal(t, []segment.ID{used.id, stored.Record.Descriptor.ComputeID()}, listIDs(version.Sources.Records))
	require.Equal(t, []any{int64(50), 2, []byte{1}, 3}, []any{version.Size, version.PartCount, version.Sources.Hint, h.countRecords(schema.TableSegment)})
	require.ErrorContains(t, version.CheckReadableBy(catalog.WithKeyHistory), "upgrade this client")
	require.NoError(t, version.CheckReadableBy(catalog.WithSources))
	h.requireCode(errcode.OK, makeDelete("key"))
	h.requireNoSegments()
}

func TestPartsThatShareRowsRefundNoMoreThanTheRowsCost(t *testing.T) {
	h := newHarness(t)
	upload := h.createUpload("key")
	extent := h.newExtent(upload)
	parts := slices.Repeat([]catalog.AppendedPart{extent.appendPart(1, 1)}, 3)
	parts[1].Number, parts[2].Number = 2, 3
	h.requireCode(errcode.OK, extent.makeExtension(parts...))
	require.Zero(t, h.GetUsage("lab").UploadBytes)
}

func TestStreamEndsUnlessItIsRenewed(t *testing.T) {
	h := newHarness(t)
	extent, timeout := h.newStream("key", 10), h.config.Timing.GetAbandonTimeout()
	h.requireCode(errcode.OK, extent.makeExtension())
	uploads, err := h.ListUploads(&catalog.ListUploadsRequest{ListRequest: catalog.ListRequest{Bucket: testBucket}})
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)
	for range 3 {
		h.advanceClock(timeout - time.Second)
		h.requireCode(errcode.OK, catalog.Mutation{RenewStream: extent.GetUpload()})
	}
	h.advanceClock(timeout)
	h.advanceClock(time.Second)
	require.Equal(t, catalog.ShareDead, h.getExtentStatement(extent).State)
	h.requireCode(errcode.Stale, extent.makeExtension())
	h.requireCode(errcode.UploadNotFound, h.newExtent(*extent.GetUpload()).withRows(1).makeExtension())
	h.requireCode(errcode.UploadNotFound, h.makeStreamCommit(1, extent))
	h.requireNoSegments()
}

func (e *testExtent) withRows(rowCount int64) *testExtent {
	e.RowCount = rowCount
	return e
}

func TestStreamCommitChecksItsSources(t *testing.T) {
	h := newHarness(t)
	h.requireCode(errcode.OK, catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: "lab", QuotaBytes: 3*extentRowSize - 5}})
	for range 2 { // The second replaces the first within the quota.
		first := h.newStream("key", 2)
		h.requireCode(errcode.OK, first.makeExtension())
		second := h.newExtent(*first.GetUpload()).withRows(1)
		h.requireCode(errcode.OK, second.makeExtension())
		stale := h.makeStreamCommit(3*extentRowSize-5, first, second)
		clear(stale.Commit.Head.Acknowledgements[:3])
		h.requireCode(errcode.Stale, stale)
		require.Zero(t, h.requireCode(errcode.OK, h.makeStreamCommit(3*extentRowSize-5, first, second)).Version.PartCount)
		require.EqualValues(t, 3*extentRowSize-5, h.GetUsage("lab").ObjectBytes)
	}
	for expected, change := range map[errcode.Code]func(*catalog.CommitRequest){
		errcode.UploadNotFound: func(request *catalog.CommitRequest) { request.Manifest.Sources[0].RowCount++ },
		errcode.Invalid:        func(request *catalog.CommitRequest) { request.Manifest.Size = 5*extentRowSize + 1 },
		errcode.Quota:          func(*catalog.CommitRequest) {}, // Dead rows count.
		errcode.Precondition:   func(request *catalog.CommitRequest) { request.Condition.IfNoneMatch = true },
	} {
		extent := h.newStream("key", 5)
		h.setLabQuota(0) // The extension would be refused before the commit.
		h.requireCode(errcode.OK, extent.makeExtension())
		h.setLabQuota(3*extentRowSize - 5)
		mutation := h.makeStreamCommit(1, extent)
		change(mutation.Commit)
		h.requireCode(expected, mutation)
		h.advanceClock(time.Second)
		require.Equal(t, catalog.ShareDead, h.getExtentStatement(extent).State)
	}
	h.requireCode(errcode.OK, makeDelete("key"))
	h.requireNoSegments()
}

func TestPurgeCoversOpenExtents(t *testing.T) {
	h := newHarness(t)
	committed, stream, extent := h.newStream("key", 1), h.newStream("key", 1), h.newExtent(h.createUpload("key"))
	for _, mutation := range []catalog.Mutation{
		committed.makeExtension(), h.makeStreamCommit(1, committed), stream.makeExtension(), extent.makeExtension(extent.appendPart(1, 1)),
	} {
		h.requireCode(errcode.OK, mutation)
	}
	h.requireCode(errcode.OK, catalog.Mutation{Purge: &catalog.PurgeRequest{Bucket: testBucket, Key: "key"}})
	h.advanceClock(time.Second)
	for _, purged := range []*testExtent{committed, stream, extent} {
		var record schema.PurgedRecord
		require.True(t, h.LoadRecord(schema.MakeRetirementKey(schema.TablePurged, testBucket, "key", purged.id), &record) && record.IsDead)
	}
	require.Zero(t, h.countRecords(schema.TableSegment))
	h.requireCode(errcode.UploadNotFound, h.makeStreamCommit(1, stream))
	h.requireNoSegments()
}

func TestRestoredExtentNeedsItsShares(t *testing.T) {
	h := newHarness(t)
	stream, upload := h.newStream("stream", 1), h.createUpload("key")
	extent := h.newExtent(upload)
	part := extent.appendPart(1, 1)
	h.requireCode(errcode.OK, stream.makeExtension())
	h.requireCode(errcode.OK, extent.makeExtension(part))
	h.restoreState()
	h.advanceClock(time.Hour)
	require.Equal(t, segment.GetRowOffset(1), h.getExtentStatement(extent).ShareLength, "a server must recognize a longer share")
	second := extent.appendPart(2, 1)
	h.requireCode(errcode.Unavailable, extent.makeExtension(second))
	h.requireCode(errcode.OK, catalog.Mutation{AcceptLostCommits: &catalog.Empty{}})
	h.requireCode(errcode.Unavailable, h.makeStreamCommit(1, stream))
	h.requireCode(errcode.Unavailable, h.makeCompletion(upload, catalog.Part{Appended: &part}))
	// The acknowledgements of an extension cover every row.
	h.requireCode(errcode.OK, stream.withRows(2).makeExtension())
	h.requireCode(errcode.OK, extent.makeExtension(second))
	h.requireCode(errcode.OK, h.makeStreamCommit(1, stream))
	h.requireCode(errcode.OK, h.makeCompletion(upload, catalog.Part{Appended: &part}))
}

func (h *harness) setLabQuota(quotaBytes int64) {
	h.requireCode(errcode.OK, catalog.Mutation{SetQuota: &catalog.QuotaRequest{Lab: "lab", QuotaBytes: quotaBytes}})
}

func TestRefusedRowsOfARegisteredExtentAreCharged(t *testing.T) {
	h := newHarness(t)
	h.setLabQuota(1_000_000)
	upload := h.createUpload("key")
	extent := h.newExtent(upload)
	small := extent.appendPart(1, 4)
	result := h.requireCode(errcode.OK, extent.makeExtension(small))
	require.EqualValues(t, 1_000_000-4, *result.RemainingQuota)
	h.requireCode(errcode.Quota, extent.makeExtension(extent.appendPart(2, 4_000_000)))
	require.Greater(t, h.GetUsage("lab").UploadBytes, int64(4_000_000))
	h.requireCode(errcode.OK, h.makeCompletion(upload, catalog.Part{Appended: &small}))
	require.Greater(t, h.GetUsage("lab").ObjectBytes, int64(4_000_000))
	require.Zero(t, h.GetUsage("lab").UploadBytes)
}

// A stream of 11 rows counts 10, because one row of each extent is padding.
func TestStreamsAreLimitedToTwiceTheQuota(t *testing.T) {
	h := newHarness(t)
	h.setLabQuota(11 * extentRowSize)
	first := h.newStream("first", 11)
	second := h.newStream("second", 11)
	h.requireCode(errcode.OK, first.makeExtension())
	h.requireCode(errcode.OK, second.makeExtension())
	h.requireCode(errcode.Quota, h.newStream("third", 4).makeExtension())

	refused := h.newStream("refused", 3)
	h.requireCode(errcode.OK, refused.makeExtension())
	refused.RowCount++
	h.requireCode(errcode.Quota, refused.makeExtension())
	h.advanceClock(time.Nanosecond)
	require.Equal(t, catalog.ShareDead, h.getExtentStatement(refused).State)

	h.requireCode(errcode.OK, h.makeStreamCommit(11*extentRowSize, first))
	h.requireCode(errcode.Quota, h.makeStreamCommit(11*extentRowSize, second))
	require.Zero(t, h.countRecords(schema.TableStreamBytes))
	// An overwrite needs no quota beside the version that it replaces.
	overwrite := h.newStream("first", 11)
	h.requireCode(errcode.OK, overwrite.makeExtension())
	h.requireCode(errcode.OK, h.makeStreamCommit(11*extentRowSize, overwrite))
	require.EqualValues(t, 11*extentRowSize, h.GetUsage("lab").ObjectBytes)
}

func TestOverwritingStreamsCountForTheLimit(t *testing.T) {
	h := newHarness(t)
	h.setLabQuota(11 * extentRowSize)
	stored := h.newStream("key", 11)
	h.requireCode(errcode.OK, stored.makeExtension())
	h.requireCode(errcode.OK, h.makeStreamCommit(11*extentRowSize, stored))
	h.requireCode(errcode.OK, h.newStream("key", 11).makeExtension())
	h.requireCode(errcode.OK, h.newStream("key", 11).makeExtension())
	h.requireCode(errcode.Quota, h.newStream("key", 11).makeExtension())
}

func TestRewriteOfAKeptVersionNeedsNoQuota(t *testing.T) {
	h := newHarness(t)
	h.keepVersionsFor(time.Hour)
	stored := h.newStream("key", 11)
	h.requireCode(errcode.OK, stored.makeExtension())
	kept := h.requireCode(errcode.OK, h.makeStreamCommit(11*extentRowSize, stored)).Version.ID
	h.requireCode(errcode.OK, makeCommit("key", h.newSegment(1)))
	h.setLabQuota(1)
	rewrite := h.newStream("key", 11)
	h.requireCode(errcode.OK, rewrite.makeExtension())
	commit := h.makeStreamCommit(11*extentRowSize, rewrite)
	commit.Commit.Condition = catalog.Condition{IfMatch: &kept, IsRewrite: true}
	h.requireCode(errcode.OK, commit)
}

func TestKilledPutsDoNotBlockTheirRepetition(t *testing.T) {
	h := newHarness(t)
	h.setLabQuota(11 * extentRowSize)
	startStream := func(key string, expected errcode.Code) *testExtent {
		stream := h.newStream(key, 11)
		stream.WriterTimeout = time.Hour
		h.requireCode(expected, stream.makeExtension())
		return stream
	}
	killed := startStream("key", errcode.OK)
	startStream("key", errcode.OK)
	startStream("key", errcode.Quota)
	h.advanceClock(testRetention / 2)
	startStream("other", errcode.Quota)
	repeated := startStream("key", errcode.OK)
	startStream("key", errcode.OK)
	h.requireCode(errcode.OK, h.makeStreamCommit(11*extentRowSize, repeated))
	h.advanceClock(time.Nanosecond)
	require.Equal(t, catalog.ShareDead, h.getExtentStatement(killed).State)
}

func TestStreamsCountForTheLimitOnUploads(t *testing.T) {
	h := newHarness(t)
	bucket, err := h.GetBucketRecord(testBucket)
	require.NoError(t, err)
	bucket.UploadCount = catalog.MaxUploadCount - 1
	h.setRecord(schema.MakeNameKey(schema.TableBucket, testBucket), bucket)
	h.machine.applied.CachedCounters = queries.CounterCache{}
	first := h.newStream("first", 1)
	h.requireCode(errcode.OK, first.makeExtension())
	h.requireCode(errcode.Quota, h.newStream("second", 1).makeExtension())
	h.requireCode(errcode.OK, h.makeStreamCommit(1, first))
	h.requireCode(errcode.OK, h.newStream("second", 1).makeExtension())
}
