package catalogclient

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
)

// SetLock changes the lock of a version, and returns that version. It fails with errcode.ErrLocked if the lock forbids the change.
func (c *Client) SetLock(ctx context.Context, request catalog.SetLockRequest) (*catalog.VersionSummary, error) {
	return c.mutateVersion(ctx, &catalog.Mutation{SetLock: &request})
}

// ListLockLog returns the first page of selected, on which two voters agree. The caller must be a server.
func (c *Client) ListLockLog(ctx context.Context, selected objectlock.LogRange) (*objectlock.LogPage, error) {
	return queryVoters(ctx, c, catalog.LockLogEndpoint, &selected, findEqualValue)
}
