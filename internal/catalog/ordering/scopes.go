package ordering

import (
	"hash/maphash"

	"github.com/tinmoor/coset/internal/catalog"
)

// scope is what mutations can conflict on: a part of an upload, a key, a bucket or, as the zero value, the cluster's settings.
type scope struct {
	bucket, key string
	upload      catalog.UploadID
	partNumber  int
}

// access is one mutation's use of a scope. Two accesses of a scope conflict unless both are shared.
// A collision of scopeHash only adds a conflict.
type access struct {
	scopeHash   uint64
	isExclusive bool
}

var scopeSeed = maphash.MakeSeed()

func (s scope) makeSharedAccess() access { return access{maphash.Comparable(scopeSeed, s), false} }

func (s scope) makeExclusiveAccess() access { return access{maphash.Comparable(scopeSeed, s), true} }

// visitConflicts calls visit with every access that conflicts with one of accesses.
func visitConflicts(accesses []access, visit func(access)) {
	for _, own := range accesses {
		if visit(access{own.scopeHash, true}); own.isExclusive {
			visit(access{own.scopeHash, false})
		}
	}
}

// listAccesses returns nil for a mutation that needs no ticket.
func listAccesses(mutation *catalog.Mutation) []access {
	target := mutation.DescribeAccess()
	bucket, key := scope{bucket: target.Bucket}, scope{bucket: target.Bucket, key: target.Key}
	accesses := []access{bucket.makeSharedAccess()}
	if movedKey, isMove := mutation.GetMovedKey(); isMove {
		accesses = append(accesses, scope{bucket: target.Bucket, key: movedKey}.makeExclusiveAccess())
	}
	switch {
	case !mutation.NeedsTicket():
		return nil
	case mutation.Commit != nil, mutation.CompleteUpload != nil, mutation.AbortUpload != nil, mutation.Undelete != nil, mutation.SetTags != nil, mutation.SetLock != nil,
		mutation.SetFileTime != nil, mutation.Purge != nil && !mutation.Purge.IsPrefix:
		return append(accesses, key.makeExclusiveAccess())
	case mutation.CreateUpload != nil:
		return append(accesses, key.makeSharedAccess())
	case mutation.RegisterPart != nil:
		record := &mutation.RegisterPart.Part.Record
		return append(accesses, key.makeSharedAccess(), scope{target.Bucket, target.Key, record.Upload, record.PartNumber}.makeExclusiveAccess())
	case mutation.ExtendUpload != nil:
		for _, part := range mutation.ExtendUpload.Parts {
			accesses = append(accesses, scope{target.Bucket, target.Key, mutation.ExtendUpload.Extent.Record.Upload, part.Number}.makeExclusiveAccess())
		}
		return append(accesses, key.makeSharedAccess())
	case mutation.Delete != nil:
		for _, deleted := range mutation.Delete.Targets {
			accesses = append(accesses, scope{bucket: target.Bucket, key: deleted.Key}.makeExclusiveAccess())
		}
		return accesses
	case mutation.ConfirmVersions != nil:
		for _, named := range mutation.ConfirmVersions.Versions {
			accesses = append(accesses, scope{bucket: target.Bucket, key: named.Key}.makeSharedAccess())
		}
		return accesses
	case mutation.ConfirmErasure != nil:
		for _, purged := range mutation.ConfirmErasure.Segments {
			accesses = append(accesses, scope{bucket: target.Bucket, key: purged.Key}.makeSharedAccess())
		}
		return accesses
	default: // The mutation changes a whole bucket, or has none and changes the cluster's settings.
		return []access{bucket.makeExclusiveAccess()}
	}
}
