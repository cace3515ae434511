package queries

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/objectpath"
)

// ScanRecipientGrants yields recipient's unrevoked grants in bucket, expired ones included. Unless scopes is nil, it yields only
// those with one of them, by one seek each.
func (v *View) ScanRecipientGrants(recipient, bucket string, scopes iter.Seq[segment.Scope]) iter.Seq2[grant.ID, *grant.Signed] {
	prefix := schema.MakeRecipientPrefix(recipient, bucket)
	return func(yield func(grant.ID, *grant.Signed) bool) {
		v.useIterator(prefix, schema.MakePrefixEnd(prefix), func(iterator *pebble.Iterator) {
			scanPrefix := func(start []byte) bool {
				for isValid := iterator.SeekGE(start); isValid && bytes.HasPrefix(iterator.Key(), start); isValid = iterator.Next() {
					key, signed := iterator.Key(), new(grant.Signed)
					if !v.decodeRecord(key, iterator.Value(), signed) || !yield(grant.ID(key[len(key)-len(grant.ID{}):]), signed) {
						return false
					}
				}
				return true
			}
			if scopes == nil {
				scanPrefix(prefix)
			} else {
				scopes(func(scope segment.Scope) bool { return scanPrefix(slices.Concat(prefix, scope[:])) })
			}
		})
	}
}

// HasKeyWithPrefix reports whether any record's key starts with prefix.
func (v *View) HasKeyWithPrefix(prefix []byte) (exists bool) {
	v.useIterator(prefix, schema.MakePrefixEnd(prefix), func(iterator *pebble.Iterator) { exists = iterator.First() })
	return exists
}

// GetSigner returns the zero value for an unknown key.
func (v *View) GetSigner(key identity.PublicKey) (signer schema.SignerRecord) {
	v.LoadRecord(schema.MakeSignerKey(key), &signer)
	return signer
}

// IsBeingRevoked reports whether an unfinished withdrawal covers checked. The grant is then not in force, whatever its signer's certificate.
func (v *View) IsBeingRevoked(checked *grant.Grant) bool {
	var withdrawal schema.WithdrawalRecord
	return v.LoadRecord(schema.MakeWithdrawalKey(checked.SignerKey), &withdrawal) && withdrawal.Covers(checked.Bucket)
}

// FindGrant returns nil for an unknown grant.
func (v *View) FindGrant(bucket string, id grant.ID) *catalog.GrantRecord {
	if record := new(catalog.GrantRecord); v.LoadRecord(schema.MakeGrantKey(bucket, id), record) {
		return record
	}
	return nil
}

// ListAccessStarts returns the creation of the grant id with record, and the earlier starts that it has inherited from its predecessors.
func (v *View) ListAccessStarts(id grant.ID, record *catalog.GrantRecord) []schema.AccessStart {
	stored := &record.Signed.Grant
	var starts []schema.AccessStart
	v.LoadRecord(schema.MakeAccessStartKey(stored.Bucket, id), &starts)
	return append(starts, schema.AccessStart{Directory: objectpath.GetCoveredDirectory(stored.Prefix), Time: record.CreatedAt})
}

// ScanGrants yields the grants of bucket with an ID above after, or all if that is empty.
func (v *View) ScanGrants(bucket string, after []byte) iter.Seq2[[]byte, *catalog.GrantRecord] {
	prefix := schema.MakeBucketPrefix(schema.TableGrant, bucket)
	return ScanRecords[catalog.GrantRecord](v, schema.MakeNextKey(slices.Concat(prefix, after)), schema.MakePrefixEnd(prefix))
}

// ListRevocations returns up to catalog.MaxListLimit revocations after sequence.
func (v *View) ListRevocations(sequence uint64) *catalog.RevocationPage {
	page := &catalog.RevocationPage{LastSequence: sequence}
	for key, revocation := range ScanRecords[grant.Revocation](v, schema.MakeNextKey(schema.MakeKey(schema.TableRevocation, sequence)), schema.MakeKey(schema.TableRevocation+1)) {
		if page.Revocations, page.LastSequence = append(page.Revocations, *revocation), schema.GetLastNumber(key); len(page.Revocations) == catalog.MaxListLimit {
			break
		}
	}
	return page
}

// NeedsRevocationSurvey reports whether a restore may have lost revocations that the leader has yet to collect.
func (v *View) NeedsRevocationSurvey() bool {
	return v.LoadRecord(schema.RevocationSurveyKey, new(bool))
}

// ScanNames yields the name statements of a segment, that of its writer first.
func (v *View) ScanNames(id segment.ID) iter.Seq2[[]byte, *grant.Name] {
	prefix := schema.MakeSegmentNameKey(id)
	return ScanRecords[grant.Name](v, prefix, schema.MakePrefixEnd(prefix))
}

// HasName reports whether the segment id has a statement for key that isInForce accepts.
func (v *View) HasName(id segment.ID, key string, isInForce func(*grant.Name) bool) bool {
	return slices.ContainsFunc([][]byte{schema.MakeSegmentNameKey(id), schema.MakeSignedNameKey(id, key)}, func(recordKey []byte) bool {
		name := new(grant.Name)
		return v.LoadRecord(recordKey, name) && name.Key == key && isInForce(name)
	})
}

// IsInUse reports whether the segment id belongs to the current version of key, or to one that was current or pinned within retention.
// A version that was moved counts only while a key that isReadable accepts has its contents.
// It reads at most catalog.MaxListLimit earlier versions of each kind.
func (v *View) IsInUse(id segment.ID, record *catalog.SegmentRecord, key string, retention time.Duration, isReadable func(key string) bool) bool {
	// Copies have the same part list and the same references.
	isListed := map[uint64]bool{0: false}
	hasSegment := func(head segment.ID, partList uint64) bool {
		if _, isKnown := isListed[partList]; !isKnown && head != id {
			isListed[partList] = v.hasListedSegment(partList, id, record)
		}
		return head == id || isListed[partList]
	}
	hasReadableUser := map[segment.ID]bool{}
	reference := &catalog.KeyReference{Bucket: record.Descriptor.Bucket, Key: key}
	if object := v.FindObject(reference.Bucket, key); object != nil && object.Lock.Permits(objectlock.UseUnderGrant, false) && (object.Tags == id || hasSegment(object.Head, object.PartList)) {
		return true
	}
	allowsRead := func(head segment.ID, partList uint64) bool {
		return hasSegment(head, partList) && !v.isMovedAway(reference.Bucket, head, partList, isReadable, hasReadableUser)
	}
	prefix, retiredCount := schema.MakeNamePrefix(schema.TableRetired, reference.Bucket, key), 0
	for recordKey, retired := range ScanRecords[schema.RetiredRecord](v, prefix, schema.MakePrefixEnd(prefix)) {
		if allowsRead(schema.GetLastSegmentID(recordKey), retired.PartList) {
			return true
		} else if retiredCount++; retiredCount == catalog.MaxListLimit {
			break
		}
	}
	for object := range v.scanRecentlyUsedKeptVersions(reference, retention) {
		if object != nil && object.Lock.Permits(objectlock.UseUnderGrant, false) && allowsRead(object.Head, object.PartList) {
			return true
		}
	}
	return false
}

// hasListedSegment reports whether partList has the segment id with record.
func (v *View) hasListedSegment(partList uint64, id segment.ID, record *catalog.SegmentRecord) bool {
	// The list of a version without a manifest has each part under its number.
	var part schema.PartRecord
	if v.LoadRecord(schema.MakeKey(schema.TablePart, partList, uint64(max(1, record.PartNumber))), &part) && part.ID == id {
		return true
	}
	isFirst := true
	for listed := range v.ScanListedSegments(partList) {
		if listed == id {
			return true
		}
		// All segments of a list are of one upload, so only one list of a key is read to its end.
		if isFirst && !v.isOfUpload(listed, record.Upload) {
			return false
		}
		isFirst = false
	}
	return false
}

// isOfUpload is also true for a segment that is not registered.
func (v *View) isOfUpload(id segment.ID, upload catalog.UploadID) bool {
	record := v.FindSegment(id)
	return record == nil || record.Record.Upload == upload
}

// ListUnnamedSegments returns the segments of whole current versions that have no statement for their key which isNamed accepts.
// It omits the kept versions with a segment that is unconfirmed since a restore.
func (v *View) ListUnnamedSegments(request *catalog.UnnamedRequest, isNamed func(name *grant.Name) bool) *catalog.UnnamedPage {
	page, scannedCount, size := new(catalog.UnnamedPage), 0, 0
	for recordKey, entry := range v.scanNameableEntries(request) {
		if page.IsTruncated = scannedCount >= catalog.MaxSegmentBatchSize || size >= maxUnnamedPageSize; page.IsTruncated {
			break
		}
		version := catalog.UnnamedVersion{Key: entry.Key}
		page.NextStartAfter = entry.Key
		if request.IsKept {
			page.NextKeptCursor = schema.MakeNextKey(slices.Clone(recordKey))
			version.KeptVersion = new(entry.GetSummary().ID)
		}
		object := entry.Object
		if v.SelectUsable(object, objectlock.UseUnderGrant) == nil {
			scannedCount++
			continue
		}
		ids := slices.AppendSeq([]segment.ID{object.Head}, v.ScanListedSegments(object.PartList)) // Tags always have the statement of their writer.
		// A version that a restore has lost cannot be opened. No recipient reads a kept one, so it must not prevent a grant.
		if request.IsKept && slices.ContainsFunc(ids, func(id segment.ID) bool { return v.IsUnconfirmed(v.RequireSegment(id)) }) {
			scannedCount += len(ids)
			continue
		}
		for _, id := range ids {
			if !v.HasName(id, version.Key, isNamed) {
				version.Segments = append(version.Segments, v.RequireSegment(id).Record)
				version.IsCopy = version.IsCopy || v.RequireSegment(object.Head).Record.Descriptor.IsCopy
			}
		}
		scannedCount += len(ids)
		if len(version.Segments) > 0 {
			page.Versions, size = append(page.Versions, version), size+len(codec.Marshal(&version))
		}
	}
	return page
}

// scanNameableEntries yields the current versions or the history entries that request selects, each with the key of its record.
func (v *View) scanNameableEntries(request *catalog.UnnamedRequest) iter.Seq2[[]byte, *schema.HistoryRecord] {
	if request.IsKept {
		prefix := schema.MakeNameBound(schema.TableHistory, request.Bucket, request.Prefix)
		end := schema.MakePrefixEnd(prefix)
		start := min(max(string(prefix), string(request.KeptCursor)), string(end))
		return ScanRecords[schema.HistoryRecord](v, []byte(start), end)
	}
	return func(yield func([]byte, *schema.HistoryRecord) bool) {
		prefix := schema.MakeObjectKey(request.Bucket, request.Prefix)
		start := max(string(prefix), string(schema.MakeNextKey(schema.MakeObjectKey(request.Bucket, request.StartAfter))))
		for recordKey, object := range ScanRecords[schema.ObjectRecord](v, []byte(start), schema.MakePrefixEnd(prefix)) {
			if !yield(recordKey, &schema.HistoryRecord{Key: schema.GetObjectName(request.Bucket, recordKey), Object: object}) {
				return
			}
		}
	}
}

// maxUnnamedPageSize leaves room in a reply for one version with catalog.MaxPartCount parts.
const maxUnnamedPageSize = 512 << 10
