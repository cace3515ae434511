package objectrules

import (
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

func (t *Rules) hasChangeLimits() bool {
	return t.Request.Mutation.Limits != catalog.ChangeLimits{}
}

// checkUnchangedSince refuses the request if the last change of subject, at changedAt, may have followed it.
func (t *Rules) checkUnchangedSince(subject string, changedAt catalog.Position) error {
	switch limit := t.Request.Mutation.Limits.UnchangedSince; {
	case changedAt > limit:
		return errcode.New(errcode.Late, "%s has changed since the request was sent", subject)
	case limit < t.Counters.RecordedSince || limit >= t.Counters.Position:
		return errcode.New(errcode.Late, "the request is older than the catalog's record of changes to %s", subject)
	default:
		return nil
	}
}

func (t *Rules) checkUnpurged(bucket *schema.BucketRecord, key string) error {
	if limit := t.Request.Mutation.Limits.UnpurgedSince; t.Counters.LastPurgePosition > limit && t.FindLastPurge(bucket.Name, key).Position > limit {
		return errcode.New(errcode.Late, "key %q has been purged since the request was signed", key)
	}
	return nil
}

// checkKeyUnchanged applies the request's catalog.ChangeLimits to key, whose current version is current, or nil.
func (t *Rules) checkKeyUnchanged(bucket *schema.BucketRecord, key string, current *schema.ObjectRecord) error {
	if !t.hasChangeLimits() {
		return nil
	}
	if err := t.checkUnpurged(bucket, key); err != nil {
		return err
	}
	subject := fmt.Sprintf("key %q", key)
	if current != nil {
		return t.checkUnchangedSince(subject, current.ChangedAt)
	}
	return t.checkUnchangedSince(subject, max(t.FindTombstone(schema.HashName(bucket.Name, key)).ChangedAt, bucket.PredecessorDeletedAt))
}

// checkTargetsUnchanged refuses a whole request for one target, because S3 clients do not repeat the failed keys of a batch.
// It skips the targets whose deletion has no effect.
func (t *Rules) checkTargetsUnchanged(bucket *schema.BucketRecord, targets []catalog.DeleteTarget) error {
	if !t.hasChangeLimits() {
		return nil
	}
	for _, target := range targets {
		current := t.FindObject(bucket.Name, target.Key)
		hasEffect := current != nil || bucket.Versioning != catalog.Unversioned
		if target.Version != nil {
			version, entry := t.FindVersion(bucket.Name, target.Key, *target.Version)
			hasEffect = version != nil || entry != nil
		}
		if !hasEffect {
			continue
		}
		if err := t.checkKeyUnchanged(bucket, target.Key, current); err != nil {
			return err
		}
	}
	return nil
}

// checkBucketUnchanged applies the request's catalog.ChangeLimits to the tombstones of bucket with the given names.
// predecessorDeletedAt is that of the bucket's record.
func (t *Rules) checkBucketUnchanged(bucket string, predecessorDeletedAt catalog.Position, names ...string) error {
	if !t.hasChangeLimits() {
		return nil
	}
	changedAt := predecessorDeletedAt
	for _, name := range names {
		changedAt = max(changedAt, t.FindTombstone(schema.HashName(bucket, name)).ChangedAt)
	}
	return t.checkUnchangedSince(fmt.Sprintf("bucket %q", bucket), changedAt)
}

// recordBucketChange is checkBucketUnchanged that then renews the tombstones.
func (t *Rules) recordBucketChange(bucket string, predecessorDeletedAt catalog.Position, names ...string) error {
	if err := t.checkBucketUnchanged(bucket, predecessorDeletedAt, names...); err != nil {
		return err
	}
	for _, name := range names {
		t.storeTombstone(bucket, name, nil)
	}
	return nil
}

// listSettingNames returns the tombstone names of the settings that request replaces.
func listSettingNames(request *catalog.ConfigureBucketRequest) (names []string) {
	if request.Versioning != nil {
		names = append(names, versioningTombstoneName)
	}
	if request.ChangesLifecycle() {
		names = append(names, lifecycleTombstoneName)
	}
	if request.DefaultRetention != nil {
		names = append(names, lockTombstoneName)
	}
	if request.CORS != nil {
		names = append(names, corsTombstoneName)
	}
	return names
}
