package objectrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// prepareStreamCommit checks the request's sources, and gives object its size and charge.
func (t *Rules) prepareStreamCommit(request *catalog.CommitRequest, object *schema.ObjectRecord) (*schema.UploadRecord, error) {
	stream, err := t.getStream(queries.MakeUploadReference(request.Key, &request.Head.Record))
	if err != nil {
		return nil, err
	}
	var capacity, maxRowSize int64
	for _, source := range request.Manifest.Sources {
		extent := t.FindExtent(stream, source.ID)
		if extent == nil || source.RowCount > extent.GetRowCount() {
			return nil, errcode.New(errcode.UploadNotFound, "the catalog does not have %d rows of extent %s; write the key again", source.RowCount, source.ID)
		}
		if t.Cluster.WasRestored && t.IsUnconfirmed(extent) {
			return nil, t.DeferRequest(errcode.Unavailable, "since its restore or recovery, the catalog has not found enough shares of extent %s", source.ID)
		}
		capacity, maxRowSize = capacity+extent.Record.DataLength, max(maxRowSize, extent.Record.DataLength/extent.GetRowCount())
	}
	if object.Size = request.Manifest.Size; object.Size > capacity {
		return nil, errcode.New(errcode.Invalid, "the version has %d bytes, but its extents hold only %d", object.Size, capacity)
	}
	// The padding of a row for each extent is free, and dead rows are not.
	object.Charges[0].Bytes += max(object.Size, capacity-maxRowSize*int64(len(request.Manifest.Sources)))
	return stream, nil
}

// checkSourcesDurable applies the leader's probe to a mutation that acknowledges a version of key with segments that were registered earlier.
// previous is the version that it replaces, or nil. Package writerule selects the segments.
func (t *Rules) checkSourcesDurable(key string, previous *schema.ObjectRecord) error {
	state := t.Request.GetSourceState(0)
	commit := t.Request.Mutation.Commit
	isRename := commit != nil && commit.IsSharingMove() && previous == nil
	switch {
	case !t.HasFormat6() || state == catalog.SourcesDurable || isRename:
		return nil
	case state == catalog.SourcesUnknown:
		return t.DeferRequest(errcode.Unavailable, "%v", state.GetError(key))
	case commit != nil && commit.Original != nil:
		// The client then encodes the bytes again.
		return errcode.New(errcode.InvalidPart, "%v", state.GetError(commit.Original.Key))
	default:
		// An upload or stream stays, and its writer tries again with another head. The writer of a stream may also read it back.
		return errcode.New(errcode.Stale, "%v", state.GetError(key))
	}
}

// getStoredVersionState returns whether object, which may be nil, can be acknowledged again. index is that of GetSourceState.
func (t *Rules) getStoredVersionState(object *schema.ObjectRecord, index int) catalog.SourceState {
	switch {
	case object == nil:
		return catalog.SourcesAbsent
	case !object.Lock.Permits(objectlock.UseInComparison, false):
		return catalog.SourcesWithdrawn
	default:
		return t.Request.GetSourceState(index)
	}
}

// checkRepeatedWrite returns the refusal of a request that repeats the write of object, a version of key. object is nil if it has ended since.
func (t *Rules) checkRepeatedWrite(key string, object *schema.ObjectRecord) error {
	switch state := t.getStoredVersionState(object, 0); {
	case !t.HasFormat6() || state == catalog.SourcesAbsent:
		return nil
	case state == catalog.SourcesWithdrawn:
		return state.GetError(key)
	default:
		return t.checkSourcesDurable(key, object)
	}
}

// ConfirmVersions changes nothing.
func (t *Rules) ConfirmVersions(request *catalog.ConfirmVersionsRequest) {
	for index, named := range request.Versions {
		object := t.FindVersionRecord(request.Bucket, named.Key, named.Version)
		t.Result.SourceStates = append(t.Result.SourceStates, t.getStoredVersionState(object, index))
	}
}

// checkPartSources requires that summary, which may be nil, describes exactly parts. It charges object for their extents.
func (t *Rules) checkPartSources(upload *schema.UploadRecord, object *schema.ObjectRecord, parts []catalog.Part, summary *catalog.ManifestSummary) error {
	if summary == nil {
		if slices.ContainsFunc(parts, func(part catalog.Part) bool { return part.Appended != nil }) {
			return catalog.NewUpgradeClientError("a part of the upload")
		}
		return nil
	}
	isUsed := map[segment.ID]bool{}
	for _, part := range parts {
		for _, id := range part.ListSources() {
			isUsed[id] = true
		}
	}
	if summary.Size != object.Size || len(summary.Sources) != len(isUsed) ||
		slices.ContainsFunc(summary.Sources, func(source catalog.SourceUse) bool { return !isUsed[source.ID] }) {
		return errcode.New(errcode.Invalid, "the manifest's size or sources differ from those of the selected parts")
	}
	for _, source := range summary.Sources {
		if extent := t.FindExtent(upload, source.ID); extent != nil {
			object.Charges = queries.AddCharge(object.Charges, extent.Record.Descriptor.Writer, extent.Record.DataLength)
		}
	}
	for index := range object.Charges {
		object.Charges[index].Bytes = max(0, object.Charges[index].Bytes)
	}
	return nil
}

// storeSources replaces the part list of upload by the source list of object. That erases the salts of all parts from the catalog.
func (t *Rules) storeSources(upload *schema.UploadRecord, object *schema.ObjectRecord, summary *catalog.ManifestSummary) {
	object.PartList, object.HasManifest, object.Hint = t.AllocateSequence(), true, summary.Hint
	isSource := map[segment.ID]bool{}
	for index, source := range summary.Sources {
		isSource[source.ID] = true
		t.StoreRecord(schema.MakeKey(schema.TablePart, object.PartList, uint64(index+1)), &schema.PartRecord{ID: source.ID})
	}
	t.emptyPartList(upload, isSource)
}

// emptyPartList removes the part list of upload, and retires its segments that are no source.
func (t *Rules) emptyPartList(upload *schema.UploadRecord, isSource map[segment.ID]bool) {
	for key, part := range queries.ScanAfter[schema.PartRecord](&t.View, schema.TablePart, upload.PartList, 0) {
		if isSource[part.ID] {
			t.DeleteRecord(key)
		} else {
			t.dropPartRecord(upload, key, part)
		}
	}
}
