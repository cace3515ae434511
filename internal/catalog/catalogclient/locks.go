package catalogclient

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
)

// SetLock changes the lock of a version, and returns that version. It fails with errcode.ErrLocked if the lock forbids the change.
func (c *Client) SetLock(ctx context.Context, request catalog.SetLockRequest) (*catalog.VersionSummary, error) {
	return c.mutateVersion(ctx, &catalog.Mutation{SetLock: &request})
}
