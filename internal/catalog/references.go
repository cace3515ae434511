package catalog

import (
	"context"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/transport"
)

// ReferencesEndpoint tells an operator which keys refer to which segments.
var ReferencesEndpoint = newEndpoint[ReferencesRequest, ReferencesPage](0x230, transport.Bulk)

// ReferencesRequest selects a page of a bucket's references. Cursor is nil or the NextCursor of the previous page.
type ReferencesRequest struct {
	Bucket string
	Cursor []byte
}

// SegmentReference lists the segments of a version of a key, or of one of its unfinished uploads.
type SegmentReference struct {
	_   struct{} `cbor:",toarray"`
	Key string
	// Upload is nil for a version.
	Upload *UploadID
	// KeptVersion is nil for the current version and for an upload.
	KeptVersion *Tag
	Segments    []segment.ID
}

// ReferencesPage is the last page if NextCursor is nil.
type ReferencesPage struct {
	References []SegmentReference
	NextCursor []byte
}

// ListSegmentReferences returns one page of a bucket's versions and unfinished uploads. The caller needs the operate grant.
func (c *Client) ListSegmentReferences(ctx context.Context, request ReferencesRequest) (*ReferencesPage, error) {
	return queryVoters(ctx, c, ReferencesEndpoint, &request, findEqualValue)
}
