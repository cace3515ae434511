// Package versions is the client of a versioned bucket in the fault campaign and the simulation.
//
// It is the only writer of its keys, so it knows their exact histories until a change has an unknown outcome. It then
// continues with a new key, and still requires the acknowledged versions of the old one to be readable.
package versions

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

const (
	// Bucket is the bucket that CreateBucket creates.
	Bucket = "versioned"
	// maxHistoryLength is the number of versions and delete markers at which a key is purged.
	maxHistoryLength = 5
)

// ErrViolation marks an answer that contradicts the acknowledged changes. Every other error is the client's own.
var ErrViolation = errors.New("wrong answer in a versioned bucket")

// maxAliasCount is the number of aliases that the catalog keeps of each version.
const maxAliasCount = 16

// version is a version or a delete marker.
type version struct {
	coset.ObjectInfo
	data []byte
}

// Workload is not safe for concurrent use.
type Workload struct {
	Client *coset.Client
	Random *rand.Rand
	// CheckErased, if set, is called before a purge. Its result is called after the purge has been confirmed.
	CheckErased func() func(coset.VersionID) error
	// PurgeCount and UndeleteCount count the acknowledged calls.
	PurgeCount, UndeleteCount int

	keyNumber, writeCount int
	// history is that of the present key, the latest entry first.
	history []version
	// aliasCount counts the undeletes that have changed the present key.
	aliasCount int
	// archive holds the acknowledged versions of earlier keys.
	archive []version
	// locked holds the versions with an acknowledged legal hold. No restore removes one.
	locked []version
}

// CreateBucket may be repeated after an error.
func (w *Workload) CreateBucket(ctx context.Context) error {
	if err := w.Client.CreateBucket(ctx, Bucket, coset.BucketOptions{}); err != nil && !errors.Is(err, coset.ErrExists) {
		return err
	}
	return w.Client.ConfigureBucket(ctx, Bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)})
}

func (w *Workload) getKey() string { return fmt.Sprintf("key%06d", w.keyNumber) }

func (w *Workload) startNewKey() {
	w.archive = slices.Concat(w.archive, slices.DeleteFunc(w.history, func(v version) bool { return v.DeleteMarker }))
	w.keyNumber, w.history, w.aliasCount = w.keyNumber+1, nil, 0
}

// MarkBackup must be called at a backup of the catalog, and its result at the restore of that backup.
func (w *Workload) MarkBackup() (markRestore func()) {
	w.startNewKey()
	archive := w.archive
	return func() {
		w.startNewKey()
		w.archive = archive
	}
}

// RunOperation performs one random operation. Without mayChange it only reads.
func (w *Workload) RunOperation(ctx context.Context, mayChange bool) (err error) {
	switch percent := w.Random.IntN(100); {
	case !mayChange || percent < 20:
		if all := slices.Concat(w.history, w.locked, w.archive); len(all) > 0 {
			return w.readVersion(ctx, all[w.Random.IntN(1+w.Random.IntN(len(all)))])
		}
	case percent < 25 && len(w.locked) > 0:
		return w.checkLock(ctx, w.locked[w.Random.IntN(len(w.locked))])
	case percent < 35:
		return w.checkHistory(ctx)
	case len(w.history) >= 2 && w.keyNumber%lockedKeyInterval == 1:
		return w.lockVersion(ctx)
	case len(w.history) >= maxHistoryLength || w.aliasCount >= maxAliasCount:
		return w.purgeKey(ctx)
	case percent < 65 || len(w.history) == 0:
		err = w.putVersion(ctx)
	case percent < 80 && !w.history[0].DeleteMarker:
		err = w.deleteKey(ctx)
	default:
		err = w.undeleteVersion(ctx, w.Random.IntN(len(w.history)))
	}
	if errors.Is(err, coset.ErrOutcomeUnknown) || ctx.Err() != nil {
		w.startNewKey()
	}
	return err
}

func (w *Workload) putVersion(ctx context.Context) error {
	w.writeCount++
	data := clienttest.GenerateData(fmt.Sprint(Bucket, w.writeCount), 1+w.Random.IntN(20_000))
	info, err := w.Client.Put(ctx, Bucket, w.getKey(), bytes.NewReader(data), coset.PutOptions{})
	if err == nil {
		w.history = slices.Insert(w.history, 0, version{info, data})
	}
	return err
}

func (w *Workload) deleteKey(ctx context.Context) error {
	results, err := w.Client.DeleteVersions(ctx, Bucket, []coset.Deletion{{Key: w.getKey(), IfMatch: w.history[0].Version}})
	if err != nil {
		return err
	}
	if !results[0].Info.DeleteMarker {
		return fmt.Errorf("%w: the delete of %s gave %+v", ErrViolation, w.getKey(), results[0])
	}
	w.history = slices.Insert(w.history, 0, version{ObjectInfo: results[0].Info})
	return nil
}

func (w *Workload) undeleteVersion(ctx context.Context, index int) error {
	restored := w.history[index]
	if restored.DeleteMarker {
		return nil
	}
	_, err := w.Client.Undelete(ctx, Bucket, restored.Key, restored.Version, coset.Conditions{})
	if err == nil {
		w.history = slices.Insert(slices.Delete(w.history, index, index+1), 0, restored)
		w.UndeleteCount++
		w.aliasCount += min(index, 1)
	}
	return requireFound(restored, err)
}

// purgeKey forgets the key even after an error, because the purge may have removed it.
func (w *Workload) purgeKey(ctx context.Context) error {
	checkErased := func(coset.VersionID) error { return nil }
	if w.CheckErased != nil {
		checkErased = w.CheckErased()
	}
	purged := w.history
	w.history, w.aliasCount = nil, 0
	defer w.startNewKey()
	record, err := w.Client.Purge(ctx, Bucket, w.getKey(), coset.PurgeOptions{})
	if err != nil {
		return requireFound(purged[0], err)
	}
	w.PurgeCount++
	if record.VersionCount+record.DeleteMarkerCount != len(purged) || record.SegmentCounts[w.getKey()] != record.VersionCount {
		return fmt.Errorf("%w: the purge of %d entries of %s gave %+v", ErrViolation, len(purged), w.getKey(), record)
	}
	for _, v := range purged {
		if err := checkErased(v.Version); err != nil {
			return fmt.Errorf("%w: the purge of %s was confirmed, but %w", ErrViolation, v.Key, err)
		}
	}
	return w.checkHistory(ctx)
}

// checkHistory compares a listing, and then a lookup, with the history of the present key.
func (w *Workload) checkHistory(ctx context.Context) error {
	page, err := w.Client.ListVersions(ctx, Bucket, coset.ListVersionsOptions{ListOptions: coset.ListOptions{Prefix: w.getKey()}})
	if err != nil {
		return err
	}
	entries := slices.DeleteFunc(slices.Clone(page.Versions), func(entry coset.VersionInfo) bool { return entry.Alias })
	if len(page.Versions)-len(entries) != w.aliasCount ||
		!slices.EqualFunc(entries, w.history, func(a coset.VersionInfo, b version) bool { return a.Version == b.Version }) {
		return fmt.Errorf("%w: %s has the versions %+v; expected %d others", ErrViolation, w.getKey(), page.Versions, len(w.history))
	}
	var expected coset.VersionID
	if len(w.history) > 0 && !w.history[0].DeleteMarker {
		expected = w.history[0].Version
	}
	info, err := w.Client.Stat(ctx, Bucket, w.getKey())
	if err != nil && !errors.Is(err, coset.ErrNotFound) {
		return err
	}
	if info.Version != expected {
		return fmt.Errorf("%w: the current version of %s is %s; expected %s", ErrViolation, w.getKey(), info.Version, expected)
	}
	return nil
}

func (w *Workload) readVersion(ctx context.Context, v version) error {
	if v.DeleteMarker {
		return nil
	}
	object, err := w.Client.OpenVersion(ctx, Bucket, v.Key, coset.LookupOptions{Version: v.Version})
	if err != nil {
		return requireFound(v, err)
	}
	defer object.Close()
	data, err := io.ReadAll(io.NewSectionReader(object, 0, object.GetInfo().Size))
	if !bytes.HasPrefix(v.data, data) || err == nil && len(data) != len(v.data) || errors.Is(err, coset.ErrVersionExpired) {
		return fmt.Errorf("%w: version %s of %s gave %d bytes and the error %w", ErrViolation, v.Version, v.Key, len(data), err)
	}
	return err
}

// ReadAll returns the first error of a read of every version that must exist.
func (w *Workload) ReadAll(ctx context.Context) error {
	for _, v := range slices.Concat(w.history, w.locked, w.archive) {
		if err := w.readVersion(ctx, v); err != nil {
			return err
		}
	}
	return w.checkHistory(ctx)
}

func requireFound(v version, err error) error {
	if errors.Is(err, coset.ErrNotFound) {
		return fmt.Errorf("%w: the acknowledged version %s of %s is lost: %w", ErrViolation, v.Version, v.Key, err)
	}
	return err
}
