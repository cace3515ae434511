package queries

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// HolderSearch finds the versions that have the bytes of purged keys, for one step of a purge or one page of its listing.
type HolderSearch struct {
	view *View
	// entryBudget is the number of history entries that the search may still read. Afterwards it assumes that a key has other contents.
	entryBudget      int
	hasOtherContents map[holderKey]bool
}

// holderKey is a key that has, or has had, a version with the sources that end in lastSource.
type holderKey struct {
	key        string
	lastSource segment.ID
}

// MaxHolderEntryCount is the entry budget of a bounded HolderSearch.
const MaxHolderEntryCount = 10_000

// NewHolderSearch returns a search that reads at most entryBudget history entries. The caller changes no reference afterwards.
func (v *View) NewHolderSearch(entryBudget int) *HolderSearch {
	v.CacheReferences()
	return &HolderSearch{view: v, entryBudget: entryBudget, hasOtherContents: map[holderKey]bool{}}
}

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

// DescribeHolder takes an element of ListUsers for purged.ID.
func (s *HolderSearch) DescribeHolder(bucket string, purged catalog.PurgedSegment, user Reference) catalog.SharedSegment {
	holder := holderKey{key: user.Key, lastSource: purged.ID}
	if _, isKnown := s.hasOtherContents[holder]; !isKnown {
		s.hasOtherContents[holder] = s.findOtherContents(bucket, holder)
	}
	return catalog.SharedSegment{Key: purged.Key, Holder: user.Key, Version: catalog.GetTag(user.Head), HasOtherContents: s.hasOtherContents[holder]}
}

// findOtherContents reports whether holder has an unfinished upload, or a current or kept version with other sources.
// It assumes so after catalog.MaxListLimit history entries.
func (s *HolderSearch) findOtherContents(bucket string, holder holderKey) bool {
	v := s.view
	references := v.ListReferences(holder.lastSource)
	isOther := func(object *schema.ObjectRecord) bool {
		return object != nil && !slices.ContainsFunc(references, func(reference Reference) bool { return reference.Head == object.Head })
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
