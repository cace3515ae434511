package writerule

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// version is a version that a mutation acknowledges.
type version struct {
	// segments holds those of its segments that earlier mutations have registered.
	segments []segment.ID
	hasLock  bool
	// isSkipped means that segments is not listed. The state machine decides whether the mutation needs them.
	isSkipped bool
}

// listVersions returns the versions of a mutation for which MayHaveSources holds, with the indexes of commands.Request.SourceStates.
func listVersions(view *queries.View, mutation *catalog.Mutation) []version {
	switch {
	case mutation.ConfirmVersions != nil:
		return listConfirmedVersions(view, mutation.ConfirmVersions)
	case mutation.CompleteUpload != nil:
		return []version{describeCompletion(view, mutation.CompleteUpload)}
	default:
		return []version{describeCommit(view, mutation.Commit)}
	}
}

// listConfirmedVersions skips the versions that follow the first catalog.MaxSourceCount segments, which bounds the work of one request.
func listConfirmedVersions(view *queries.View, request *catalog.ConfirmVersionsRequest) []version {
	versions := make([]version, len(request.Versions))
	segmentCount := 0
	for index, named := range request.Versions {
		if segmentCount >= catalog.MaxSourceCount {
			versions[index].isSkipped = true
			continue
		}
		versions[index] = describeObject(view, view.FindVersionRecord(request.Bucket, named.Key, named.Version))
		segmentCount += len(versions[index].segments)
	}
	return versions
}

func describeCommit(view *queries.View, request *catalog.CommitRequest) version {
	bucket := request.Head.Record.Descriptor.Bucket
	if request.Manifest == nil {
		record, err := view.GetBucketRecord(bucket)
		if err != nil || !record.IsWriteOnce {
			return version{}
		}
		return describeObject(view, view.FindVersionRecord(bucket, request.Key, *request.Condition.IfMatch))
	}
	// A move to a free key is a rename: it acknowledges no new bytes, and ends no other version.
	if request.IsSharingMove() {
		replaced := view.FindObject(bucket, request.Key)
		if replaced == nil || replaced.Head == request.Head.Record.Descriptor.ComputeID() {
			return version{isSkipped: true}
		}
	}
	return version{segments: listManifestSources(request.Manifest)}
}

func describeCompletion(view *queries.View, request *catalog.CompleteUploadRequest) version {
	reference := &request.Upload
	if upload, err := view.GetUpload(reference); err == nil && upload.Completion != nil {
		return describeObject(view, view.FindVersionRecord(reference.Bucket, reference.Key, upload.Completion.Version.ID))
	}
	if request.Manifest != nil {
		return version{segments: listManifestSources(request.Manifest)}
	}
	// The state machine refuses a request for which either query fails.
	_, upload, err := view.GetUnfinishedUpload(reference)
	if err != nil {
		return version{}
	}
	object := schema.NewObjectRecord(&request.Head.Record)
	object.PartList = upload.PartList
	parts, _ := view.SelectParts(object, request.Parts)
	var completed version
	for _, part := range parts {
		completed.segments = append(completed.segments, part.ListSources()...)
	}
	return completed
}

// describeObject accepts nil.
func describeObject(view *queries.View, object *schema.ObjectRecord) version {
	if object == nil {
		return version{}
	}
	segments := slices.AppendSeq([]segment.ID{object.Head}, view.ScanListedSegments(object.PartList))
	if object.HasTags() {
		segments = append(segments, object.Tags)
	}
	return version{segments: segments, hasLock: object.Lock != objectlock.Lock{}}
}

func listManifestSources(manifest *catalog.ManifestSummary) []segment.ID {
	ids := make([]segment.ID, len(manifest.Sources))
	for index, source := range manifest.Sources {
		ids[index] = source.ID
	}
	return ids
}

// isMoved reports whether a move has given the segments of the version id, which a commit or a completion has stored, another key.
func isMoved(view *queries.View, mutation *catalog.Mutation, id catalog.Tag) bool {
	var manifest *catalog.ManifestSummary
	if mutation.Commit != nil {
		manifest = mutation.Commit.Manifest
	} else {
		manifest = mutation.CompleteUpload.Manifest
	}
	lastSource := mutation.GetWrittenSegment().Record.Descriptor.ComputeID()
	if manifest != nil && len(manifest.Sources) > 0 {
		lastSource = manifest.Sources[len(manifest.Sources)-1].ID
	} else if mutation.CompleteUpload != nil {
		// A list of parts from before the end of the upgrade has only their tags, so a move cannot be excluded.
		return true
	}
	return slices.ContainsFunc(view.ListReferences(lastSource), func(reference queries.Reference) bool {
		return reference.IsMoved && catalog.GetTag(reference.Head) == id
	})
}
