package catalog

import (
	"context"
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

// List returns one page of a bucket's keys, linearizably.
func (c *Client) List(ctx context.Context, request ListRequest) (*ListResponse, error) {
	return queryListing(ctx, c, ListEndpoint, &request, func(page *ListResponse) bool {
		return slices.ContainsFunc(page.Objects, func(object ListedObject) bool { return !strings.HasPrefix(object.Key, request.Prefix) })
	})
}

// ListVersions returns one page of a bucket's versions and delete markers, linearizably.
func (c *Client) ListVersions(ctx context.Context, request ListVersionsRequest) (*ListVersionsResponse, error) {
	return queryListing(ctx, c, VersionsEndpoint, &request, func(page *ListVersionsResponse) bool {
		return slices.ContainsFunc(page.Versions, func(version ListedVersion) bool { return !strings.HasPrefix(version.Key, request.Prefix) })
	})
}

// ListUploads returns one page of a bucket's unfinished uploads.
func (c *Client) ListUploads(ctx context.Context, request ListUploadsRequest) (*ListUploadsResponse, error) {
	return queryListing(ctx, c, UploadsEndpoint, &request, func(page *ListUploadsResponse) bool {
		return slices.ContainsFunc(page.Uploads, func(upload Upload) bool { return !strings.HasPrefix(upload.Key, request.Prefix) })
	})
}

// queryListing asks another voter if a page has a key outside the requested prefix. A recursive delete would remove that key.
func queryListing[Request, Page any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, Reply[Page]],
	request *Request, hasForeignKey func(*Page) bool,
) (*Page, error) {
	listing := newCall(client, endpoint, request, toAnyVoter)
	listing.checkReply = func(reply *Reply[Page]) error {
		if hasForeignKey(reply.Value) {
			return errcode.New(errcode.Unavailable, "a voter listed a key outside the requested prefix")
		}
		return nil
	}
	return fetchValue(ctx, listing)
}
