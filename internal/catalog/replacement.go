package catalog

import (
	"context"

	"github.com/tinmoor/coset/internal/transport"
)

// RecentReplacementEndpoint reports whether a key had another version than its current one within the retention.
var RecentReplacementEndpoint = newEndpoint[KeyReference, bool](0x228, transport.Interactive)

// KeyReference names a key.
type KeyReference struct{ Bucket, Key string }

// HasRecentReplacement queries RecentReplacementEndpoint. Voters that lack it answer with errcode.ErrUnavailable.
func (c *Client) HasRecentReplacement(ctx context.Context, key KeyReference) (bool, error) {
	isReplaced, err := queryVoters(ctx, c, RecentReplacementEndpoint, &key, findEqualValue[bool])
	return err == nil && *isReplaced, err
}
