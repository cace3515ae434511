package catalogclient

import (
	"cmp"
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// Purge runs one step of the removal of every version, delete marker and unfinished upload of the selected keys.
// Their segments die at the next tick, whatever the retention. A purge of one step is atomic.
func (c *Client) Purge(ctx context.Context, request catalog.PurgeRequest) (*catalog.PurgeResponse, error) {
	request.AcceptsLocks = true
	result, err := c.executeMutation(ctx, &catalog.Mutation{Purge: &request})
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.Purge, &catalog.PurgeResponse{}), nil
}

// ListPurged returns one page of the purged segments of the selected keys that no ConfirmErasure has named.
// A page ends before a segment that is not dead yet, so it may be empty and not the last. The parts of that
// segment may be added to earlier pages. The last page waits for the bucket's segments that format 1 retired without their key.
func (c *Client) ListPurged(ctx context.Context, request catalog.ListPurgedRequest) (*catalog.PurgedPage, error) {
	request.AcceptsShared = true
	request.AcceptsCopies = true
	return queryVoters(ctx, c, catalog.PurgedEndpoint, &request, findEqualValue)
}

// ConfirmErasure removes segments from the answers of ListPurged.
func (c *Client) ConfirmErasure(ctx context.Context, request catalog.ConfirmErasureRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ConfirmErasure: &request})
	return err
}

// HasDestroyedVersion reports whether what a selected key held at query.Time may have been destroyed.
func (c *Client) HasDestroyedVersion(ctx context.Context, query catalog.DestroyedVersionQuery) (bool, error) {
	isDestroyed, err := queryVoters(ctx, c, catalog.DestroyedVersionEndpoint, &query, findEqualValue)
	return err == nil && *isDestroyed, err
}

// HadFormat4At reports whether the catalog had format 4 at instant.
func (c *Client) HadFormat4At(ctx context.Context, instant time.Time) (bool, error) {
	clusterMap, err := c.GetMap(ctx)
	return err == nil && !clusterMap.Origin.LackedFormat4At(instant), err
}
