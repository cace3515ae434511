package objectrules

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
)

// preparedCopy is a commit of a copy that has passed its checks.
type preparedCopy struct {
	request    *catalog.CommitRequest
	original   *schema.ObjectRecord
	lastSource segment.ID
	references []queries.Reference
	// isOriginalKept means that original is not the current version of its key.
	isOriginalKept bool
}

// prepareCopy checks the original of a copy, and gives object its size and charge. It changes no record.
func (t *Rules) prepareCopy(bucket *schema.BucketRecord, request *catalog.CommitRequest, object *schema.ObjectRecord) (*preparedCopy, error) {
	from := request.Original
	original, entry := t.FindVersion(bucket.Name, from.Key, from.Version)
	switch {
	case from.IsMoved:
		if err := t.checkMovable(bucket, from.Key, from.Version, original, request.Condition); err != nil {
			return nil, err
		}
	case original == nil && entry != nil && entry.Object != nil:
		original = entry.Object
	case original == nil && !t.HasKeyWithPrefix(append(schema.MakeNamePrefix(schema.TableRetired, bucket.Name, from.Key), from.Version[:]...)):
		// After InvalidPart the client would encode again what it has read, and the purge would not find that copy.
		return nil, newLostSourceError(from.Key, from.Version)
	case original == nil:
		return nil, errcode.New(errcode.InvalidPart, "version %x of key %q is neither current nor kept", from.Version, from.Key)
	}
	if !original.Lock.Permits(objectlock.UseAsSource, false) {
		return nil, objectlock.NewWithdrawnCopyError(from.Key)
	}
	sources := slices.Collect(t.ScanListedSegments(original.PartList))
	if original.PartList == 0 {
		sources = []segment.ID{original.Head}
	}
	if request.Manifest.Size != original.Size ||
		!slices.EqualFunc(sources, request.Manifest.Sources, func(id segment.ID, source catalog.SourceUse) bool { return id == source.ID }) {
		return nil, errcode.New(errcode.Invalid, "the copy's size or sources differ from those of version %x", from.Version)
	}
	if t.Cluster.WasRestored && slices.ContainsFunc(sources, func(id segment.ID) bool { return t.IsUnconfirmed(t.RequireSegment(id)) }) {
		return nil, t.DeferRequest(errcode.Unavailable, "since its restore or recovery, the catalog has not found enough shares of key %q", from.Key)
	}
	// A recipient of a prefix grant reads a source only with a statement for a key in its prefix.
	isUnnamed := func(id segment.ID) bool { return !t.HasName(id, request.Key, func(*grant.Name) bool { return true }) }
	if t.LoadRecord(schema.MakeGrantCountKey(bucket.Name), new(int)) && slices.ContainsFunc(sources, isUnnamed) {
		return nil, errcode.New(errcode.InvalidPart, "bucket %q has prefix grants, and a source has no name statement for key %q", bucket.Name, request.Key)
	}
	prepared := &preparedCopy{request: request, original: original, lastSource: sources[len(sources)-1], isOriginalKept: entry != nil}
	if prepared.references = t.ListReferences(prepared.lastSource); len(prepared.references) >= catalog.MaxReferenceCount {
		return nil, errcode.New(errcode.InvalidPart, "the segments of key %q have had %d users", from.Key, len(prepared.references))
	}
	if from.IsMoved && t.HasFormat6() && catalog.KeepsFileTime(request.Key) {
		object.FileTime = cmp.Or(original.FileTime, original.ModifiedAt)
	}
	// A copy costs as much as its original, which it may outlast. A move changes no lab's usage.
	object.Size, object.PartCount, object.HasManifest, object.Hint = original.Size, original.PartCount, true, request.Manifest.Hint
	if from.IsMoved && !isKept(bucket, original) && object.Charges[0].Bytes <= catalog.MaxFreePageBytes {
		object.Charges = original.Charges
	} else {
		for _, charge := range original.Charges {
			object.Charges[0].Bytes += charge.Bytes
		}
	}
	return prepared, nil
}

// checkMovable returns the reason why a move cannot delete version. current is the current version of key if version selects it, or nil.
func (t *Rules) checkMovable(bucket *schema.BucketRecord, key string, version catalog.Tag, current *schema.ObjectRecord, condition catalog.Condition) error {
	if err := checkMoveSource(key, version, current); err != nil {
		return err
	}
	if bucket.IsWriteOnce {
		if err := queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "a move"); err != nil {
			return err
		}
	}
	return t.checkSourceTags(key, current, condition)
}

// checkMoveSource takes current, which is nil unless version is the current one of key.
func checkMoveSource(key string, version catalog.Tag, current *schema.ObjectRecord) error {
	if current == nil {
		return errcode.New(errcode.Precondition, "the current version of key %q is no longer %x", key, version)
	}
	return nil
}

// listReleasedCharges returns what the move, if the copy is one, frees.
func (c *preparedCopy) listReleasedCharges(bucket *schema.BucketRecord) []schema.Charge {
	if c == nil || !c.request.Original.IsMoved || isKept(bucket, c.original) {
		return nil
	}
	return c.original.Charges
}

// storeCopy makes object a user of the original's sources, and deletes the original of a move. The caller stores bucket.
func (t *Rules) storeCopy(bucket *schema.BucketRecord, c *preparedCopy, object *schema.ObjectRecord) {
	from := c.request.Original
	// A restore repeats the deletion of a logged original, and so needs the copy.
	if isLogged(c.original) || t.isDisplaced(c.lastSource) || c.isOriginalKept && t.isReinstatementLogged(c.lastSource) {
		t.markLoggedCopy(object)
	}
	if len(c.references) > 0 {
		object.PartList = c.references[0].PartList
	} else {
		if object.PartList = c.original.PartList; object.PartList == 0 {
			object.PartList = t.AllocateSequence()
			t.StoreRecord(schema.MakeKey(schema.TablePart, object.PartList, 1), &schema.PartRecord{ID: c.lastSource})
		}
		t.storeReference(bucket.Name, c.lastSource, c.original.Head, &schema.ReferenceRecord{Key: from.Key, PartList: object.PartList, IsOriginal: true})
	}
	t.storeReference(bucket.Name, c.lastSource, object.Head, &schema.ReferenceRecord{Key: c.request.Key, PartList: object.PartList})
	t.nameSharingCopy(c.lastSource, bucket.Name, c.request.Key)
	if from.IsMoved {
		isOriginal := !t.RequireSegment(c.original.Head).Record.Descriptor.IsCopy
		t.StoreRecord(schema.MakeReferenceKey(c.lastSource, c.original.Head), &schema.ReferenceRecord{Key: from.Key, PartList: object.PartList, IsMoved: true, IsOriginal: isOriginal})
		t.deleteObject(bucket, catalog.DeleteTarget{Key: from.Key})
	}
}

// endReference ends the retention of a version whose sources others still use. A purge of its key finds them until they die.
// The task may be the second one for the version.
func (t *Rules) endReference(due *schema.Task, lastSource segment.ID, isPurged bool) {
	var reference schema.ReferenceRecord
	if key := schema.MakeReferenceKey(lastSource, due.Segment); t.LoadRecord(key, &reference) && !reference.IsEnded {
		reference.IsEnded = true
		if t.StoreRecord(key, &reference); isPurged {
			t.storeSharedPurge(due.Bucket, due.Key, lastSource)
		} else {
			t.StoreRecord(schema.MakeRetirementKey(schema.TableFormerKey, due.Bucket, due.Key, lastSource), &schema.RetiredRecord{Key: due.Key})
		}
	}
}

// storeSharedPurge keeps the purge of key unconfirmed until lastSource dies.
func (t *Rules) storeSharedPurge(bucket, key string, lastSource segment.ID) {
	t.StoreRecord(schema.MakeRetirementKey(schema.TablePurged, bucket, key, lastSource), &schema.PurgedRecord{Key: key})
}

// hasSharedPurge reports whether the purge of an earlier user waits for lastSource.
func (t *Rules) hasSharedPurge(bucket string, lastSource segment.ID, references []queries.Reference) bool {
	return slices.ContainsFunc(references, func(reference queries.Reference) bool {
		return t.LoadRecord(schema.MakeRetirementKey(schema.TablePurged, bucket, reference.Key, lastSource), new(schema.PurgedRecord))
	})
}

// removeReferences follows the death of lastSource.
func (t *Rules) removeReferences(bucket string, lastSource segment.ID, references []queries.Reference) {
	t.endCopyMember(lastSource)
	if len(references) > 0 {
		t.DeleteRecord(schema.MakeDisplacedFileKey(lastSource))
	}
	for _, reference := range references {
		t.DeleteRecord(schema.MakeReferenceKey(lastSource, reference.Head))
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableSharedFile, bucket, reference.Key, lastSource))
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableFormerKey, bucket, reference.Key, lastSource))
		if key := schema.MakeRetirementKey(schema.TablePurged, bucket, reference.Key, lastSource); t.LoadRecord(key, new(schema.PurgedRecord)) {
			t.StoreRecord(key, &schema.PurgedRecord{Key: reference.Key, IsDead: true})
		}
	}
}
