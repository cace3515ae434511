package coset

import (
	"context"
	"slices"
	"time"
)

// SelectVersionOptions selects the version that an undelete restores.
type SelectVersionOptions struct {
	// AsOf selects the entry that was the latest at that time. Zero selects the version that the key holds, or held when it was deleted.
	AsOf time.Time
	// SkipsLatestCheck saves the query for a key whose latest entry is selected by AsOf. One recursive HasDestroyedVersion covers all such keys.
	SkipsLatestCheck bool
}

// SelectVersion returns the entry of history to restore, or nil if there is none. history is the listing of one key, from the
// latest entry to the oldest. isDestroyed means that the right entry may no longer be kept; selected is then nil.
func (c *Client) SelectVersion(ctx context.Context, history []VersionInfo, options SelectVersionOptions) (selected *VersionInfo, isDestroyed bool, err error) {
	if len(history) == 0 {
		return nil, false, nil
	}
	selected, isDestroyed = selectListedVersion(history, options.AsOf)
	if selected != nil && !selected.Lock.IsUsable() {
		// The results are those of a purge without a lock, which leaves no history.
		return nil, !options.AsOf.IsZero(), nil
	}
	if options.AsOf.IsZero() {
		isDestroyed, err = c.hasDestroyedSuccessor(ctx, history)
	}
	for _, asOf := range options.listQueryTimes(history, selected) {
		if !isDestroyed && err == nil {
			isDestroyed, err = c.HasDestroyedVersion(ctx, history[0].Bucket, history[0].Key, asOf, false)
		}
	}
	if isDestroyed || err != nil {
		return nil, isDestroyed, err
	}
	return selected, false, nil
}

// selectListedVersion returns the entry of a history that was the latest at asOf, or the newest version if asOf is zero. It returns nil
// if there is none. isDestroyed means that the key is known to have had another entry then.
func selectListedVersion(history []VersionInfo, asOf time.Time) (selected *VersionInfo, isDestroyed bool) {
	if asOf.IsZero() {
		if index := findNewestVersion(history); index >= 0 {
			return &history[index], false
		}
		return nil, false
	}
	var selectedAt time.Time
	for _, version := range history {
		startTimes := append(slices.Clone(version.RestoredAt), version.ModifiedAt)
		for _, since := range startTimes {
			if !since.After(asOf) && since.After(selectedAt) {
				selected, selectedAt = &version, since
			}
		}
		// The older entries were replaced before asOf, even if an earlier release has given one of them a later time.
		if !slices.ContainsFunc(startTimes, asOf.Before) {
			break
		}
	}
	if selected != nil && !selected.ReplacedAt.IsZero() && !selected.ReplacedAt.After(asOf) {
		return nil, true
	}
	return selected, false
}

// findNewestVersion returns the index of what a key holds, or held when it was deleted, or -1.
func findNewestVersion(history []VersionInfo) int {
	return slices.IndexFunc(history, func(version VersionInfo) bool { return !version.DeleteMarker })
}

// listQueryTimes returns the times at which the key may have held a destroyed version in place of selected, which may be nil.
func (o SelectVersionOptions) listQueryTimes(history []VersionInfo, selected *VersionInfo) (times []time.Time) {
	if !o.AsOf.IsZero() {
		if o.SkipsLatestCheck && selected != nil && selected.Latest {
			return nil
		}
		return []time.Time{o.AsOf}
	}
	// hasDestroyedSuccessor checks the delete marker that follows selected.
	for index, entry := range history {
		if !entry.DeleteMarker || index+1 < len(history) && !history[index+1].DeleteMarker {
			break
		}
		times = append(times, entry.ModifiedAt.Add(-time.Nanosecond))
	}
	return times
}

// hasDestroyedSuccessor reports whether a deleted key may have held a destroyed version after its newest kept one.
func (c *Client) hasDestroyedSuccessor(ctx context.Context, history []VersionInfo) (bool, error) {
	index := findNewestVersion(history)
	if index <= 0 {
		return false, nil
	}
	version, markedAt := history[index], history[index-1].ModifiedAt
	start := markedAt
	if !version.ReplacedAt.IsZero() && version.ReplacedAt.Before(markedAt) {
		// The entry that replaced version is destroyed. Only the catalog can tell that it was a delete marker.
		start = version.ReplacedAt
		if isTracked, err := c.TracksDestroyedVersionsSince(ctx, start); !isTracked {
			return true, err
		}
	}
	return c.HasDestroyedVersionBetween(ctx, version.Bucket, version.Key, start, history[0].ModifiedAt)
}
