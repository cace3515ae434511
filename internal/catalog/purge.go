package catalog

import (
	"cmp"
	"context"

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
}

// PurgedPage is the last page if Next is nil.
type PurgedPage struct {
	Segments []PurgedSegment
	Next     *PurgedSegment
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

// Purge runs one step of the removal of every version, delete marker and unfinished upload of the selected keys.
// Their segments die at the next tick, whatever the retention. A purge of one step is atomic.
func (c *Client) Purge(ctx context.Context, request PurgeRequest) (*PurgeResponse, error) {
	result, err := c.executeMutation(ctx, &Mutation{Purge: &request})
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.Purge, &PurgeResponse{}), nil
}

// ListPurged returns one page of the purged segments of the selected keys that no ConfirmErasure has named.
// A page ends before a segment that is not dead yet, so it may be empty and not the last. The parts of that
// segment may be added to earlier pages. The last page waits for the bucket's segments that format 1 retired without their key.
func (c *Client) ListPurged(ctx context.Context, request ListPurgedRequest) (*PurgedPage, error) {
	return queryVoters(ctx, c, PurgedEndpoint, &request, findEqualValue)
}

// ConfirmErasure removes segments from the answers of ListPurged.
func (c *Client) ConfirmErasure(ctx context.Context, request ConfirmErasureRequest) error {
	_, err := c.executeMutation(ctx, &Mutation{ConfirmErasure: &request})
	return err
}
