package queries

import (
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// Reference is a schema.ReferenceRecord and the head of its version.
type Reference struct {
	*schema.ReferenceRecord
	Head segment.ID
}

// FindLastSource returns the last segment of partList, or head if that is 0 or empty.
func (v *View) FindLastSource(head segment.ID, partList uint64) segment.ID {
	last := schema.PartRecord{ID: head}
	if prefix := schema.MakeKey(schema.TablePart, partList); partList != 0 {
		v.useIterator(prefix, schema.MakePrefixEnd(prefix), func(iterator *pebble.Iterator) {
			if iterator.Last() {
				v.decodeRecord(prefix, iterator.Value(), &last)
			}
		})
	}
	return last.ID
}

// ListReferences returns none for sources that were never copied.
func (v *View) ListReferences(lastSource segment.ID) (references []Reference) {
	if cached, isCached := v.referenceCache[lastSource]; isCached {
		return cached
	}
	prefix := schema.MakeReferencePrefix(lastSource)
	for key, record := range ScanRecords[schema.ReferenceRecord](v, prefix, schema.MakePrefixEnd(prefix)) {
		references = append(references, Reference{record, schema.GetLastSegmentID(key)})
	}
	if v.referenceCache != nil {
		v.referenceCache[lastSource] = references
	}
	return references
}

// cacheReferences makes ListReferences read each list once. No reference may change until dropReferenceCache.
func (v *View) cacheReferences() { v.referenceCache = map[segment.ID][]Reference{} }

func (v *View) dropReferenceCache() { v.referenceCache = nil }

// HasOtherUser reports whether a version other than that of head still uses the sources of references.
func HasOtherUser(references []Reference, head segment.ID) bool {
	for _, reference := range references {
		if !reference.IsEnded && reference.Head != head {
			return true
		}
	}
	return false
}

// isMovedAway reports whether the version of head was moved, and no key that isReadable accepts has its sources in its current version.
// hasReadableUser caches the latter by last source.
func (v *View) isMovedAway(bucket string, head segment.ID, partList uint64, isReadable func(key string) bool, hasReadableUser map[segment.ID]bool) bool {
	lastSource := v.FindLastSource(head, partList)
	if own := new(schema.ReferenceRecord); !v.LoadRecord(schema.MakeReferenceKey(lastSource, head), own) || !own.IsMoved {
		return false
	}
	if hasUser, isKnown := hasReadableUser[lastSource]; isKnown {
		return !hasUser
	}
	hasReadableUser[lastSource] = slices.ContainsFunc(v.ListReferences(lastSource), func(reference Reference) bool {
		if reference.IsEnded {
			return false
		}
		object := v.FindObject(bucket, reference.Key)
		return object != nil && object.Head == reference.Head && object.Lock.Permits(objectlock.UseUnderGrant, false) && isReadable(reference.Key)
	})
	return !hasReadableUser[lastSource]
}

// listFormerKeys returns one page of the keys in table, TableRetired or TableFormerKey, whose former sources another version still uses.
func (v *View) listFormerKeys(table byte, request *catalog.ListPurgedRequest) *catalog.PurgedPage {
	page, scannedCount := new(catalog.PurgedPage), 0
	v.cacheReferences()
	defer v.dropReferenceCache()
	firstReadCount := v.Work.ReadCount
	lower, upper := getPageRange(table, request)
	for key, record := range ScanRecords[schema.RetiredRecord](v, lower, upper) {
		former := catalog.PurgedSegment{Key: record.Key, ID: schema.GetLastSegmentID(key)}
		if scannedCount++; scannedCount > catalog.MaxListLimit || v.Work.ReadCount-firstReadCount > maxPageReadCount {
			page.Next = &former
			break
		}
		// A copy set also has the present names of its members.
		if table == schema.TableFormerKey && v.isCopySet(former.ID) && v.FindObject(request.Purge.Bucket, former.Key) != nil {
			continue
		}
		if table == schema.TableFormerKey || HasOtherUser(v.ListReferences(v.FindLastSource(former.ID, record.PartList)), former.ID) {
			page.Segments = append(page.Segments, former)
		}
	}
	return page
}

// HolderSearch finds the versions that have the bytes of purged keys, for one step of a purge or one page of its listing.
type HolderSearch struct {
	view *View
	// entryBudget is the number of history entries that the search may still read. Afterwards it assumes that a key has other contents.
	entryBudget      int
	hasOtherContents map[holderKey]bool
}

// holderKey is a key that has, or has had, a version with the bytes of contents, which is a last source or a copy set.
type holderKey struct {
	bucket, key string
	contents    segment.ID
}

// MaxHolderEntryCount is the entry budget of a bounded HolderSearch.
const MaxHolderEntryCount = 10_000

// NewHolderSearch returns a search that reads at most entryBudget history entries. No reference may change until Close.
func (v *View) NewHolderSearch(entryBudget int) *HolderSearch {
	v.cacheReferences()
	return &HolderSearch{view: v, entryBudget: entryBudget, hasOtherContents: map[holderKey]bool{}}
}

// Close ends the search.
func (s *HolderSearch) Close() { s.view.dropReferenceCache() }

// ListUsers returns the references that keep lastSource from dying: those of versions that use it and are not being purged.
func (s *HolderSearch) ListUsers(bucket string, lastSource segment.ID) []Reference {
	return slices.DeleteFunc(slices.Clone(s.view.ListReferences(lastSource)), func(reference Reference) bool {
		return reference.IsEnded || s.view.IsPurged(bucket, reference.Key, reference.Head)
	})
}

// IsPurged reports whether the segment id of key is purged, and its erasure is not confirmed yet.
func (v *View) IsPurged(bucket, key string, id segment.ID) bool {
	return v.LoadRecord(schema.MakeRetirementKey(schema.TablePurged, bucket, key, id), new(schema.PurgedRecord))
}

// ListHolders returns up to limit holders of purged.ID, which is a last source or a copy set. It returns none if all are being purged.
func (s *HolderSearch) ListHolders(bucket string, purged catalog.PurgedSegment, limit int) (holders []catalog.CopyHolder) {
	addUsers := func(bucket string, users []Reference) {
		for _, user := range users[:min(len(users), limit-len(holders))] {
			holders = append(holders, catalog.CopyHolder{Bucket: bucket, Shared: s.DescribeHolder(bucket, purged, user)})
		}
	}
	addUsers(bucket, s.ListUsers(bucket, purged.ID))
	v := s.view
	readLimit := v.Work.ReadCount + maxPageReadCount
	for id := range v.ScanCopyIndex(schema.TableMembersOf, purged.ID) {
		if len(holders) == limit || v.Work.ReadCount > readLimit {
			break
		}
		switch member := v.FindCopyMember(id); {
		case member == nil:
		case member.Upload != nil:
			shared := catalog.SharedSegment{Key: purged.Key, Holder: member.Key, Version: *member.Upload}
			holders = append(holders, catalog.CopyHolder{Bucket: member.Bucket, Shared: shared, IsUpload: true})
		case len(v.ListReferences(id)) > 0:
			addUsers(member.Bucket, s.ListUsers(member.Bucket, id))
		case !v.IsPurged(member.Bucket, member.Key, member.Head):
			addUsers(member.Bucket, []Reference{{ReferenceRecord: &schema.ReferenceRecord{Key: member.Key}, Head: member.Head}})
		}
	}
	return holders
}

// DescribeHolder takes a user in bucket of the bytes of purged.ID.
func (s *HolderSearch) DescribeHolder(bucket string, purged catalog.PurgedSegment, user Reference) catalog.SharedSegment {
	holder := holderKey{bucket: bucket, key: user.Key, contents: purged.ID}
	if _, isKnown := s.hasOtherContents[holder]; !isKnown {
		s.hasOtherContents[holder] = s.findOtherContents(holder)
	}
	return catalog.SharedSegment{Key: purged.Key, Holder: user.Key, Version: catalog.GetTag(user.Head), HasOtherContents: s.hasOtherContents[holder]}
}

// findOtherContents reports whether holder has an unfinished upload, or a current or kept version without its contents.
// It assumes so after catalog.MaxListLimit history entries.
func (s *HolderSearch) findOtherContents(holder holderKey) bool {
	v := s.view
	bucket := holder.bucket
	references := v.ListReferences(holder.contents)
	isOther := func(object *schema.ObjectRecord) bool {
		if object == nil {
			return false
		}
		if len(references) == 0 {
			return !v.IsInCopySet(v.FindLastSource(object.Head, object.PartList), holder.contents)
		}
		return !slices.ContainsFunc(references, func(reference Reference) bool { return reference.Head == object.Head })
	}
	entryCount := 0
	for _, entry := range v.ScanHistory(bucket, holder.key) {
		entryCount++
		s.entryBudget--
		if isOther(entry.Object) || entryCount == catalog.MaxListLimit || s.entryBudget < 0 {
			return true
		}
	}
	return isOther(v.FindObject(bucket, holder.key)) || v.HasKeyWithPrefix(schema.MakeNamePrefix(schema.TableUpload, bucket, holder.key)) ||
		v.HasKeyWithPrefix(schema.MakeNamePrefix(schema.TableStream, bucket, holder.key))
}

// FindCopyMember returns nil unless the last source or upload id is in a copy set.
func (v *View) FindCopyMember(id segment.ID) *schema.CopyMemberRecord {
	member := new(schema.CopyMemberRecord)
	if !v.LoadRecord(schema.MakeCopyKey(schema.TableCopyMember, id), member) {
		return nil
	}
	return member
}

// IsInCopySet reports whether set has member.
func (v *View) IsInCopySet(member, set segment.ID) bool {
	return v.LoadRecord(schema.MakeCopyKey(schema.TableSetsOf, member, set), new(bool))
}

func (v *View) isCopySet(id segment.ID) bool {
	return v.HasKeyWithPrefix(schema.MakeCopyKey(schema.TableCopySetName, id))
}

// ScanCopyIndex yields the members of the set id from schema.TableMembersOf, or the sets of the member id from schema.TableSetsOf.
func (v *View) ScanCopyIndex(table byte, id segment.ID) iter.Seq[segment.ID] {
	return func(yield func(segment.ID) bool) {
		prefix := schema.MakeCopyKey(table, id)
		for key := range ScanRecords[bool](v, prefix, schema.MakePrefixEnd(prefix)) {
			if !yield(schema.GetLastSegmentID(key)) {
				return
			}
		}
	}
}
