package filesync

import (
	"context"
	"errors"
	"maps"
	"slices"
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
// handled, the tracker visits every key under the prefix to which a version of the same size was written since the command's start.
type RenameTracker struct {
	client         *coset.Client
	transfer       *TreeTransfer
	bucket, prefix string
	visit          VersionVisitor
	cursor         coset.Cursor
	// written holds the keys that have a version from after the start.
	written map[string]writtenKey
	// handledSizes holds, by key, the sizes of the handled versions that have been deleted since. Another visit of that key replaces
	// their results, so they are then missed after all.
	handledSizes map[string][]int64

	mutex sync.Mutex
	// isHandled has the result of each visit, and is false for a version that was gone.
	isHandled map[coset.VersionID]bool
}

// writtenKey is the last write of a key, and the sizes of all its writes. A renamed file may have been changed under its new key.
type writtenKey struct {
	last  coset.Change
	sizes []int64
}

// NewRenameTracker must precede the command's listing of prefix.
func NewRenameTracker(client *coset.Client, transfer *TreeTransfer, bucket, prefix string, visit VersionVisitor) (*RenameTracker, error) {
	page, err := client.ListChanges(transfer.Ctx, bucket, prefix, "")
	if err != nil {
		return nil, err
	}
	return &RenameTracker{
		client: client, transfer: transfer, bucket: bucket, prefix: prefix, visit: visit, cursor: page.Next,
		written: map[string]writtenKey{}, handledSizes: map[string][]int64{}, isHandled: map[coset.VersionID]bool{},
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
				t.written[change.Key] = writtenKey{last: change, sizes: append(t.written[change.Key].sizes, change.Size)}
			case coset.ChangeDelete:
				delete(t.written, change.Key)
				isHandled, isVisited := t.isHandled[change.Version]
				if isHandled {
					t.handledSizes[change.Key] = append(t.handledSizes[change.Key], change.Size)
				} else if isVisited || isFirstRound {
					missedSizes[change.Size] = true
				}
			}
		}
	}
	return missedSizes, nil
}

// listCandidates returns the last versions, unless they were visited, of the written keys that have had one of missedSizes. No visit may be running.
func (t *RenameTracker) listCandidates(missedSizes map[int64]bool) (versions []coset.ObjectInfo) {
	keysBySize := map[int64][]string{}
	for key, written := range t.written {
		for _, size := range written.sizes {
			keysBySize[size] = append(keysBySize[size], key)
		}
	}
	isListed := map[string]bool{}
	pendingSizes := slices.Collect(maps.Keys(missedSizes))
	for len(pendingSizes) > 0 {
		size := pendingSizes[0]
		pendingSizes = pendingSizes[1:]
		for _, key := range keysBySize[size] {
			last := t.written[key].last
			if _, isVisited := t.isHandled[last.Version]; isVisited || isListed[key] {
				continue
			}
			isListed[key] = true
			versions = append(versions, coset.ObjectInfo{Bucket: t.bucket, Key: key, Version: last.Version, Size: last.Size})
			pendingSizes = append(pendingSizes, t.handledSizes[key]...)
			delete(t.handledSizes, key)
		}
		delete(keysBySize, size)
	}
	return versions
}
