package catalogclient

import (
	"cmp"
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// PartResult is the outcome for one part of ExtendUpload. Part is nil unless Err is.
type PartResult struct {
	Part *catalog.Part
	Err  error
}

// Extension is the result of ExtendUpload.
type Extension struct {
	// Parts has an element for each part of the request.
	Parts []PartResult
	// RemainingQuota is that of catalog.MutationResult.
	RemainingQuota *int64
}

// partContextsKey is the key of a context value that maps the salt of each part of an ExtendUpload to its caller's context.
type partContextsKey struct{}

// ExtendUpload commits rows of an extent and the parts that end within them. Its errors are those
// of RegisterPart; after errcode.ErrStale the writer must continue in a new extent.
//
// partContexts is nil, or holds the context of each part's caller. A part is left out of every attempt that starts after its context
// has ended, so that it cannot replace a later attempt of that part. It then gets its context's error.
func (c *Client) ExtendUpload(ctx context.Context, request catalog.ExtendUploadRequest, partContexts []context.Context) (*Extension, error) {
	if !request.StartsStream || !c.GetCachedMap().HasFormat6() {
		request.WriterTimeout = 0
	}
	contexts := map[segment.Salt]context.Context{}
	for index, partContext := range partContexts {
		contexts[request.Parts[index].Salt] = partContext
	}
	result, err := c.executeMutation(context.WithValue(ctx, partContextsKey{}, contexts), &catalog.Mutation{ExtendUpload: &request})
	if err != nil {
		return nil, err
	}
	codes := map[catalog.Tag]errcode.Code{}
	for _, outcome := range result.Parts {
		codes[outcome.ID] = outcome.Code
	}
	results := make([]PartResult, len(request.Parts))
	for index, part := range request.Parts {
		switch code, isListed := codes[part.ComputeID()]; {
		case !isListed:
			results[index].Err = cmp.Or(cmp.Or(contexts[part.Salt], ctx).Err(), newLengthError(len(result.Parts), len(request.Parts)))
		case code != errcode.OK:
			results[index].Err = errcode.New(code, "the catalog does not have all rows of part %d; upload that part again", part.Number)
		default:
			results[index].Part = &catalog.Part{Appended: &part, ModifiedAt: result.Time}
		}
	}
	return &Extension{Parts: results, RemainingQuota: result.RemainingQuota}, nil
}

// dropCancelledParts precedes each use of a new ticket, which vouches for the callers of all remaining parts.
func dropCancelledParts(ctx context.Context, request catalog.ExtendUploadRequest) *catalog.ExtendUploadRequest {
	contexts, _ := ctx.Value(partContextsKey{}).(map[segment.Salt]context.Context)
	request.Parts = slices.DeleteFunc(slices.Clone(request.Parts), func(part catalog.AppendedPart) bool {
		return contexts[part.Salt] != nil && wait.PollCancellation(contexts[part.Salt]) != nil
	})
	return &request
}

// RenewStream keeps a stream's upload for another topology.Timing.GetStreamLifetime, or fails with errcode.ErrUploadNotFound.
func (c *Client) RenewStream(ctx context.Context, upload catalog.UploadReference) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{RenewStream: &upload})
	return err
}

// GetSources returns the record of each segment, or a zero one for a segment that is not registered. The caller must compare the IDs.
func (c *Client) GetSources(ctx context.Context, ids []segment.ID) ([]catalog.SegmentRecord, error) {
	return queryBatch(ctx, c, catalog.SourcesEndpoint, &ids, len(ids))
}
