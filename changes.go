package coset

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog/changelog"
)

// ChangeLifetime is the time for which a bucket's log keeps a change, at least.
const ChangeLifetime = changelog.MinLifetime

// Cursor is a point in the log of one bucket's changes. It is printable, and valid in any process. The empty one stands for the log's end.
type Cursor string

// ChangeKind says what has happened to the current version of a key.
type ChangeKind string

// The kinds of a Change. A rename is a delete and a write.
const (
	// ChangeWrite gives the key a current version, also by a copy or an undelete.
	ChangeWrite ChangeKind = "write"
	// ChangeDelete leaves the key without one, also by an expiry or a purge.
	ChangeDelete ChangeKind = "delete"
	// ChangeRewrite gives the same contents a new VersionID.
	ChangeRewrite ChangeKind = "rewrite"
	// ChangeTags changes only the tags.
	ChangeTags ChangeKind = "tags"
)

// Change describes the current version of Key after the change, or the one that a delete has removed.
type Change struct {
	Kind    ChangeKind
	Key     string
	Version VersionID
	TagsID  TagsID
	Size    int64 // in bytes
	// Time is that of the change. ModifiedAt is that of the version, which may be much earlier, also for a ChangeWrite.
	Time, ModifiedAt time.Time
	// Cursor continues after this change.
	Cursor Cursor
}

// ChangePage has every change after a cursor and up to Next, in commit order, unless it has a gap.
type ChangePage struct {
	Changes []Change
	Next    Cursor
	// Truncated means that the log goes on after Next. Changes may be empty even so.
	Truncated bool
	// HasGap means that the changes after the cursor are unknown: they are too old, the catalog was restored, the bucket was created again,
	// or they precede the client's prefix grant. Changes is empty then. List the keys again, and then continue from Next.
	HasGap bool
}

// ListChanges returns one page of the changes of the keys that start with prefix. Unless that is truncated, it has every change that
// was acknowledged before the call. It needs the read or list grant, and catalog format 5, without which it returns ErrPrecondition.
func (c *Client) ListChanges(ctx context.Context, bucket, prefix string, after Cursor) (ChangePage, error) {
	return c.readChanges(ctx, bucket, prefix, after, false)
}

// AwaitChanges is ListChanges that waits while there is no change, and then returns an empty page after at most about 20 seconds.
// Its page may end before the latest change, although it is not truncated. With the empty cursor it does not wait.
func (c *Client) AwaitChanges(ctx context.Context, bucket, prefix string, after Cursor) (ChangePage, error) {
	return c.readChanges(ctx, bucket, prefix, after, true)
}

func (c *Client) readChanges(ctx context.Context, bucket, prefix string, after Cursor, shouldWait bool) (_ ChangePage, err error) {
	request := changelog.Request{Bucket: bucket, Prefix: prefix}
	if err = request.Validate(); err == nil && after != "" {
		request.After = new(changelog.Cursor)
		*request.After, err = changelog.ParseCursor(string(after))
	}
	var page *changelog.Page
	if err == nil && shouldWait && after != "" {
		page = c.cluster.Catalog.AwaitChanges(ctx, request)
	}
	if err == nil && page == nil {
		page, err = callCatalog(ctx, c, c.cluster.Catalog.ListChanges, request)
	}
	if err != nil {
		return ChangePage{}, err
	}
	changes := convertSlice(page.Changes, func(change changelog.Change) Change {
		return Change{
			Kind: ChangeKind(change.Kind.String()), Key: change.Key, Version: change.Version, TagsID: change.TagsID, Size: change.Size,
			Time: change.Time.ToTime(), ModifiedAt: change.ModifiedAt.ToTime(),
			Cursor: Cursor(changelog.Cursor{Origin: page.Next.Origin, Sequence: change.Sequence}.String()),
		}
	})
	return ChangePage{Changes: changes, Next: Cursor(page.Next.String()), Truncated: page.IsTruncated, HasGap: page.HasGap}, nil
}
