package filesync

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/errcode"
)

// maxRenameRoundCount ends the pursuit of a file that is renamed again before each visit.
const maxRenameRoundCount = 100

// maxCopyRoundCount is the number of rounds in which a write and a later delete of its size count as a rename. Short-lived files of
// one size have the same changes, and must not fail the command.
const maxCopyRoundCount = 50

// VersionVisitor applies a command to a version. It returns coset.ErrNotFound if that is gone. isHandled means that the command needs
// no further visit if the change log shows that this version was renamed, at whatever time.
type VersionVisitor func(context.Context, coset.ObjectInfo) (isHandled bool, err error)

// RenameTracker lets a recursive command reach the files that are renamed within its prefix while it runs. Their new keys may precede the
// listing's cursor, or be in a page that it has already read.
//
// The bucket's change log shows a rename as a delete and a write, in either order. So after the delete of a version that the command has not
// handled, the tracker visits every key under the prefix to which a version of the same size was written since the command's start.
// After that first round it follows only what changelog.RenameDetector reports, so that files that come and go do not prolong the command.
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
	detector     changelog.RenameDetector
	lastDelete   trackedDelete

	mutex sync.Mutex
	// isHandled has the result of each visit, and is false for a version that was gone.
	isHandled map[coset.VersionID]bool
}

// writtenKey is the last write of a key, and the sizes of all its writes. A renamed file may have been changed under its new key.
type writtenKey struct {
	last  coset.Change
	sizes []int64
}

// trackedDelete is a delete, and what the command has done with its version.
type trackedDelete struct {
	coset.Change
	isHandled, isMissed bool
}

// missedFiles says where the files may be that the command has yet to handle.
type missedFiles struct {
	// keys are the destinations of moves.
	keys map[string]bool
	// sizes select every written key that has had one of them.
	sizes map[int64]bool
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
		missed, err := t.readChanges(round)
		if err != nil {
			return err
		}
		candidates := t.listCandidates(missed)
		if len(candidates) == 0 {
			return nil
		}
		for _, version := range candidates {
			if err := t.StartVisit(version); err != nil {
				return err
			}
		}
	}
	return errcode.New(errcode.Unavailable, "other clients keep renaming files under %q, so some may be omitted; repeat the command", t.prefix)
}

// readChanges reads the change log to its end. No visit may be running.
func (t *RenameTracker) readChanges(round int) (missed missedFiles, err error) {
	missed = missedFiles{keys: map[string]bool{}, sizes: map[int64]bool{}}
	for page := (coset.ChangePage{Truncated: true}); page.Truncated; t.cursor = page.Next {
		if page, err = t.client.ListChanges(t.transfer.Ctx, t.bucket, t.prefix, t.cursor); err != nil {
			return missed, err
		}
		if page.HasGap {
			return missed, errcode.New(errcode.Unavailable, "the changes under %q during the command are unknown, so renamed files may be omitted; repeat it", t.prefix)
		}
		for _, change := range page.Changes {
			switch change.Kind {
			case coset.ChangeWrite:
				t.recordWrite(change, missed)
			case coset.ChangeDelete:
				t.recordDelete(change, round, missed)
			}
		}
	}
	return missed, nil
}

func (t *RenameTracker) recordWrite(change coset.Change, missed missedFiles) {
	t.written[change.Key] = writtenKey{last: change, sizes: append(t.written[change.Key].sizes, change.Size)}
	if !t.detector.RecordWrite(change.Key, change.Size, change.Time) {
		return
	}
	if t.lastDelete.isMissed {
		missed.keys[change.Key] = true
	} else if t.lastDelete.isHandled {
		t.recordHandledSize(t.lastDelete.Change)
	}
}

// recordDelete ignores, after round 0, a version that was neither visited nor the destination of a missed file's move.
func (t *RenameTracker) recordDelete(change coset.Change, round int, missed missedFiles) {
	isHandled, isVisited := t.isHandled[change.Version]
	isMissed := !isHandled && (isVisited || round == 0 || missed.keys[change.Key])
	t.lastDelete = trackedDelete{Change: change, isHandled: isHandled, isMissed: isMissed}
	delete(t.written, change.Key)
	delete(missed.keys, change.Key)
	mayHaveCopy := t.detector.RecordDelete(change.Key, change.Size, change.Time)
	if round > 0 && (!mayHaveCopy || round >= maxCopyRoundCount) {
		return
	}
	if isMissed {
		missed.sizes[change.Size] = true
	} else if isHandled {
		t.recordHandledSize(change)
	}
}

func (t *RenameTracker) recordHandledSize(deleted coset.Change) {
	t.handledSizes[deleted.Key] = append(t.handledSizes[deleted.Key], deleted.Size)
}

// listCandidates returns the last versions, unless they were visited, of the written keys that missed selects. No visit may be running.
func (t *RenameTracker) listCandidates(missed missedFiles) (versions []coset.ObjectInfo) {
	keysBySize := map[int64][]string{}
	for key, written := range t.written {
		for _, size := range written.sizes {
			keysBySize[size] = append(keysBySize[size], key)
		}
	}
	pendingKeys := slices.Collect(maps.Keys(missed.keys))
	addKeysOfSize := func(size int64) {
		pendingKeys = append(pendingKeys, keysBySize[size]...)
		delete(keysBySize, size)
	}
	for size := range missed.sizes {
		addKeysOfSize(size)
	}
	isListed := map[string]bool{}
	for len(pendingKeys) > 0 {
		key := pendingKeys[0]
		pendingKeys = pendingKeys[1:]
		last := t.written[key].last
		if _, isVisited := t.isHandled[last.Version]; isVisited || isListed[key] {
			continue
		}
		isListed[key] = true
		versions = append(versions, coset.ObjectInfo{Bucket: t.bucket, Key: key, Version: last.Version, Size: last.Size})
		for _, size := range t.handledSizes[key] {
			addKeysOfSize(size)
		}
		delete(t.handledSizes, key)
	}
	return versions
}
