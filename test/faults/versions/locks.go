package versions

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tinmoor/coset"
)

// lockedKeyInterval selects the keys of which one version gets a legal hold, in place of their purge.
const lockedKeyInterval = 4

// lockVersion continues with a new key whatever the outcome.
func (w *Workload) lockVersion(ctx context.Context) error {
	defer w.startNewKey()
	selected := w.history[slices.IndexFunc(w.history, func(v version) bool { return !v.DeleteMarker })]
	_, err := w.Client.SetLock(ctx, Bucket, selected.Key, coset.LockChange{Version: selected.Version, HasLegalHold: new(true)})
	if err == nil {
		w.locked = append(w.locked, selected)
	}
	return requireFound(selected, err)
}

// checkLock requires that the version is still there and cannot be deleted, also after a restore of any backup.
func (w *Workload) checkLock(ctx context.Context, v version) error {
	results, err := w.Client.DeleteObjects(ctx, Bucket, []coset.Deletion{{Key: v.Key, Version: v.Version, BypassGovernance: true}})
	if err == nil && !errors.Is(results[0], coset.ErrLocked) {
		return fmt.Errorf("%w: the delete of the locked version %s of %s gave the result %q", ErrViolation, v.Version, v.Key, fmt.Sprint(results[0]))
	}
	return err
}

// CountLocks returns the number of acknowledged legal holds.
func (w *Workload) CountLocks() int { return len(w.locked) }

// ReleaseLocks ends every legal hold, also the unacknowledged ones. It may be repeated after an error.
func (w *Workload) ReleaseLocks(ctx context.Context) error {
	w.locked = nil
	for entry, err := range w.Client.ListAllVersions(ctx, Bucket, "") {
		if err == nil && entry.Lock.HasLegalHold {
			_, err = w.Client.SetLock(ctx, Bucket, entry.Key, coset.LockChange{Version: entry.Version, HasLegalHold: new(false)})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
