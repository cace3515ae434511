package filesync

import (
	"context"
	"errors"
	"sync"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/errcode"
)

// maxRenameRoundCount ends the pursuit of a file that is renamed again before each visit.
const maxRenameRoundCount = 100

// VersionVisitor applies a command to a version. It returns coset.ErrNotFound if that is gone. isHandled means that the command needs
// no further visit if the change log shows that this version was renamed, at whatever time.
type VersionVisitor func(context.Context, coset.ObjectInfo) (isHandled bool, err error)

// RenameTracker lets a recursive command reach the files that are renamed within its prefix while it runs. Their new keys may precede the
// listing's cursor, or be in a page that it has already read.
//
// The bucket's change log shows a rename as a delete and a write, in either order. So after the delete of a version that the command has not
// handled, the tracker visits every version of the same size that was written under the prefix since the command's start.
type RenameTracker struct {
	client         *coset.Client
	transfer       *TreeTransfer
	bucket, prefix string
	visit          VersionVisitor
	cursor         coset.Cursor
	// written holds the last write of each key that has a version from after the start.
	written map[string]coset.Change

	mutex sync.Mutex
	// isHandled has the result of each visit, and is false for a version that was gone.
	isHandled map[coset.VersionID]bool
}

// NewRenameTracker must precede the command's listing of prefix.
func NewRenameTracker(client *coset.Client, transfer *TreeTransfer, bucket, prefix string, visit VersionVisitor) (*RenameTracker, error) {
	page, err := client.ListChanges(transfer.Ctx, bucket, prefix, "")
	if err != nil {
		return nil, err
	}
	return &RenameTracker{
		client: client, transfer: transfer, bucket: bucket, prefix: prefix, visit: visit, cursor: page.Next,
		written: map[string]coset.Change{}, isHandled: map[coset.VersionID]bool{},
	}, nil
}

// StartVisit is TreeTransfer.StartFile for the visit of a version.
func (t *RenameTracker) StartVisit(version coset.ObjectInfo) error {
	return t.transfer.StartFile(version.Size, func(ctx context.Context) error {
		isHandled, err := t.visit(ctx, version)
		isGone := errors.Is(err, coset.ErrNotFound)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.isHandled[version.Version] = isHandled && !isGone
		if isGone {
			return nil
		}
		return err
	})
}

// VisitRenamedFiles follows the last StartVisit of the listing.
func (t *RenameTracker) VisitRenamedFiles() error {
	for round := range maxRenameRoundCount {
		if err := t.transfer.waitUntilIdle(); err != nil {
			return err
		}
		missedSizes, err := t.readChanges(round == 0)
		if err != nil || len(missedSizes) == 0 {
			return err
		}
		for _, version := range t.listCandidates(missedSizes) {
			if err := t.StartVisit(version); err != nil {
				return err
			}
		}
	}
	return errcode.New(errcode.Unavailable, "other clients keep renaming files under %q, so some may be omitted; repeat the command", t.prefix)
}

// readChanges returns the sizes of the deleted versions that were not handled. After the first round only visited ones count, so that
// files that come and go do not prolong the command. No visit may be running.
func (t *RenameTracker) readChanges(isFirstRound bool) (missedSizes map[int64]bool, err error) {
	missedSizes = map[int64]bool{}
	for page := (coset.ChangePage{Truncated: true}); page.Truncated; t.cursor = page.Next {
		if page, err = t.client.ListChanges(t.transfer.Ctx, t.bucket, t.prefix, t.cursor); err != nil {
			return nil, err
		}
		if page.HasGap {
			return nil, errcode.New(errcode.Unavailable, "the changes under %q during the command are unknown, so renamed files may be omitted; repeat it", t.prefix)
		}
		for _, change := range page.Changes {
			switch change.Kind {
			case coset.ChangeWrite:
				t.written[change.Key] = change
			case coset.ChangeDelete:
				delete(t.written, change.Key)
				isHandled, isVisited := t.isHandled[change.Version]
				if !isHandled && (isVisited || isFirstRound) {
					missedSizes[change.Size] = true
				}
			}
		}
	}
	return missedSizes, nil
}

// listCandidates returns the written versions with one of sizes that were not visited. No visit may be running.
func (t *RenameTracker) listCandidates(sizes map[int64]bool) (versions []coset.ObjectInfo) {
	for key, change := range t.written {
		if _, isVisited := t.isHandled[change.Version]; sizes[change.Size] && !isVisited {
			versions = append(versions, coset.ObjectInfo{Bucket: t.bucket, Key: key, Version: change.Version, Size: change.Size})
		}
	}
	return versions
}
