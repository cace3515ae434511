package catalog

import (
	"cmp"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

// PurgedEndpoint lists the purged segments whose erasure is not confirmed.
var PurgedEndpoint = newEndpoint[ListPurgedRequest, PurgedPage](0x252, transport.Bulk)

// PurgeRequest selects Key, or with IsPrefix every key that starts with it. Cursor is nil or the previous NextCursor.
type PurgeRequest struct {
	Bucket   string
	Key      string
	IsPrefix bool
	Cursor   []byte
	// AcceptsLocks is always set. Without it, a step that meets a lock has the same effects, but returns an error.
	AcceptsLocks bool `cbor:",omitempty"`
}

// Validate returns errcode.ErrInvalid unless the request is within the limits.
func (r *PurgeRequest) Validate() error {
	if !r.IsPrefix || r.Key != "" {
		if err := ValidateKey(r.Key); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateBucketName(r.Bucket), checkRange("cursor length", len(r.Cursor), 0, 2*MaxKeyLength))
}

// Authorize requires the write grant. A prefix also needs the read grant, because the confirmation lists the names of its keys.
func (r *PurgeRequest) Authorize(peer *identity.Peer) error {
	return cmp.Or(requireWriter(peer, r.Bucket), peer.RequireGrant(!r.IsPrefix || peer.CanRead(r.Bucket), "read", r.Bucket))
}

// PurgeResponse counts what one step of a purge has removed. The step was the last if NextCursor is nil.
type PurgeResponse struct {
	VersionCount, DeleteMarkerCount, UploadCount int
	NextCursor                                   []byte
	// Locked holds the versions that the step has left withdrawn, of which WithdrawnCount were not before. Shared holds their readable copies.
	Locked         []LockedVersion `cbor:",omitempty"`
	WithdrawnCount int             `cbor:",omitempty"`
	Shared         []SharedSegment `cbor:",omitempty"`
}

// PurgedSegment is a segment of a purged key. The zero ID stands for its versions that had died before the purge.
type PurgedSegment struct {
	_   struct{} `cbor:",toarray"`
	Key string
	ID  segment.ID
}

// ListPurgedRequest selects a page of the segments of Purge, whose Cursor is nil. Start is nil or the previous page's Next.
type ListPurgedRequest struct {
	Purge PurgeRequest
	Start *PurgedSegment
	// AcceptsShared is always set. Without it, a page ends before a shared segment, as before any that is not dead yet.
	AcceptsShared bool `cbor:",omitempty"`
	// AcceptsCopies is always set. Without it, PurgedPage.Copies are in Shared, with only their Key.
	AcceptsCopies bool `cbor:",omitempty"`
	// Kind selects another listing than that of the purged segments. It needs format 5.
	Kind FormerKeyKind `cbor:",omitempty"`
}

// FormerKeyKind selects keys that no longer have a version whose sources another version still uses. A purge of such a key names that one.
type FormerKeyKind uint8

// The kinds differ in whether the version's retention has ended. A key goes from the first to the second.
const (
	RetainedFormerKeys FormerKeyKind = iota + 1
	EndedFormerKeys
)

// SharedSegment says that a segment of the purged Key cannot die, because Version of Holder uses it. Only Key is set for a caller who may
// not read the bucket.
type SharedSegment struct {
	_           struct{} `cbor:",toarray"`
	Key, Holder string
	Version     Tag
	// HasOtherContents means that a purge of Holder would also erase a version or an upload that does not use the segment.
	HasOtherContents bool
}

// PurgedPage is the last page if Next is nil.
type PurgedPage struct {
	Segments []PurgedSegment
	Next     *PurgedSegment
	Shared   []SharedSegment `cbor:",omitempty"`
	// Copies holds the holders that a SharedSegment cannot name. It is empty before format 6.
	Copies []CopyHolder `cbor:",omitempty"`
	// IsFull means that the page does not end at a segment that has yet to die, although Shared is not full.
	IsFull bool `cbor:",omitempty"`
}

// CopyHolder is a version in another bucket, or an unfinished upload, with a copy of bytes of a purged key. Only SharedSegment.Key is
// set for a caller who may not read Bucket.
type CopyHolder struct {
	Shared SharedSegment `cbor:"1,keyasint"`
	Bucket string        `cbor:"2,keyasint,omitempty"`
	// IsUpload means that Shared.Version is the ID of an upload.
	IsUpload bool `cbor:"3,keyasint,omitempty"`
}

// HideHolders leaves of each holder in a bucket that peer may not read only that it exists. bucket is that of the purge.
func (p *PurgedPage) HideHolders(peer *identity.Peer, bucket string) {
	if !peer.CanRead(bucket) {
		for index := range p.Shared {
			p.Shared[index] = SharedSegment{Key: p.Shared[index].Key}
		}
	}
	var copies []CopyHolder
	isHidden := map[string]bool{}
	for _, holder := range p.Copies {
		if key := holder.Shared.Key; peer.CanRead(holder.Bucket) {
			copies = append(copies, holder)
		} else if !isHidden[key] {
			isHidden[key] = true
			copies = append(copies, CopyHolder{Shared: SharedSegment{Key: key}})
		}
	}
	p.Copies = copies
}

// ConfirmErasureRequest states that no server stores a share of Segments.
type ConfirmErasureRequest struct {
	Bucket   string
	Segments []PurgedSegment
}

func (r *ConfirmErasureRequest) validate() error {
	for _, purged := range r.Segments {
		if err := ValidateKey(purged.Key); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateBucketName(r.Bucket), checkRange("segment count", len(r.Segments), 0, MaxListLimit))
}

// DestroyedVersionEndpoint tells whether a version that was current at some time has been destroyed.
var DestroyedVersionEndpoint = newEndpoint[DestroyedVersionQuery, bool](0x258, transport.Interactive)

// DestroyedVersionQuery selects Key and, with IsRecursive, every key under the directory Key, which may be empty.
type DestroyedVersionQuery struct {
	Bucket      string
	Key         string
	IsRecursive bool
	Time        Timestamp
	// IncludesLaterTimes also selects every time after Time.
	IncludesLaterTimes bool `cbor:",omitempty"`
	// EndTime, if set, also selects the times after Time and before EndTime.
	EndTime Timestamp `cbor:",omitempty"`
}

// Validate returns errcode.ErrInvalid unless the query is within the limits.
func (q *DestroyedVersionQuery) Validate() error {
	return cmp.Or(ValidateBucketName(q.Bucket), checkRange("key length", len(q.Key), 0, MaxKeyLength))
}
