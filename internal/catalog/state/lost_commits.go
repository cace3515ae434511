package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// A bucket is blocked while a restore may have lost commits in it, and no administrator has accepted that.

// AllBuckets is the name in tableBlockedBucket that blocks every bucket until the leader has surveyed the servers.
const AllBuckets = "*"

// LostCommitSurvey names the buckets of which servers hold unregistered shares of protected epochs.
type LostCommitSurvey struct {
	RestoreEpoch uint64
	Buckets      []string
	// IsComplete unblocks the buckets that no survey has named.
	IsComplete bool
}

// blockReads also blocks each versioned bucket by name, because a lost delete or undelete in it changes no share.
func (t *transaction) blockReads() {
	for _, bucket := range append(t.listBucketsWithVersions(), AllBuckets) {
		t.storeRecord(makeNameKey(tableBlockedBucket, bucket), true)
	}
}

// listBucketsWithVersions returns the versioned buckets that are not empty.
func (v *View) listBucketsWithVersions() (names []string) {
	for _, bucket := range scanRecords[bucketRecord](v, makeKey(tableBucket), makePrefixEnd(makeKey(tableBucket))) {
		if bucket.Versioning != catalog.Unversioned && bucket.ObjectCount+bucket.KeptCount > 0 {
			names = append(names, bucket.Name)
		}
	}
	return names
}

func (t *transaction) unblockReads() {
	t.deleteRange(makeKey(tableBlockedBucket), makePrefixEnd(makeKey(tableBlockedBucket)))
}

func (t *transaction) acceptLostCommits() {
	t.unblockReads()
	t.appendAudit(catalog.AuditAcceptLostCommits, "", "", "")
}

// NeedsLostCommitSurvey reports whether every bucket is still blocked.
func (v *View) NeedsLostCommitSurvey() bool { return v.isBlockedByName(AllBuckets) }

func (v *View) isBlockedByName(bucket string) bool {
	return v.loadRecord(makeNameKey(tableBlockedBucket, bucket), new(bool))
}

// ListBlockedBuckets returns up to limit names, which may include AllBuckets.
func (v *View) ListBlockedBuckets(limit int) (names []string) {
	for key := range scanRecords[bool](v, makeKey(tableBlockedBucket), makePrefixEnd(makeKey(tableBlockedBucket))) {
		if names = append(names, string(key[1:])); len(names) == limit {
			break
		}
	}
	return names
}

func (t *transaction) recordLostCommits(survey *LostCommitSurvey) {
	if survey.RestoreEpoch != t.cluster.Map.RestoreEpoch || !t.NeedsLostCommitSurvey() {
		return
	}
	for _, bucket := range survey.Buckets {
		t.storeRecord(makeNameKey(tableBlockedBucket, bucket), true)
	}
	if survey.IsComplete {
		t.deleteRecord(makeNameKey(tableBlockedBucket, AllBuckets))
	}
}

// CheckNotBlocked returns errcode.ErrUnavailable if bucket is blocked.
func (v *View) CheckNotBlocked(bucket string) error {
	const nextStep = catalog.UnblockStep
	switch {
	case v.isBlockedByName(bucket):
		return errcode.New(errcode.Unavailable, "%s in bucket %q; it is blocked until %s", catalog.LostCommitsCause, bucket, nextStep)
	case v.NeedsLostCommitSurvey():
		return errcode.New(errcode.Unavailable, "after a restore or recovery of the catalog, bucket %q is blocked until enough servers "+
			"have searched their shares for lost commits, or %s", bucket, nextStep)
	default:
		return nil
	}
}

func (t *transaction) deferIfBlocked(mutation *catalog.Mutation) error {
	if !t.cluster.Map.HasProtectedShares {
		return nil
	}
	err := t.checkMutationNotBlocked(mutation)
	t.result.IsProvisional = err != nil
	return err
}

// checkMutationNotBlocked is CheckNotBlocked for a mutation whose outcome a lost commit may change, and accepts any other.
func (v *View) checkMutationNotBlocked(mutation *catalog.Mutation) error {
	if err := v.CheckNotBlocked(mutation.DescribeAccess().Bucket); err != nil && v.dependsOnLostCommits(mutation) {
		return err
	}
	return nil
}

func (v *View) dependsOnLostCommits(mutation *catalog.Mutation) bool {
	isConditional := func(condition catalog.Condition) bool {
		bucket, err := v.getBucketRecord(mutation.DescribeAccess().Bucket)
		return condition != catalog.Condition{} || err == nil && bucket.IsWriteOnce
	}
	switch {
	case mutation.Commit != nil:
		return isConditional(mutation.Commit.Condition)
	case mutation.CompleteUpload != nil:
		return isConditional(mutation.CompleteUpload.Condition) || v.isRestoredUpload(&mutation.CompleteUpload.Upload)
	case mutation.RegisterPart != nil:
		return v.isRestoredUpload(makeUploadReference(mutation.RegisterPart.Key, &mutation.RegisterPart.Part.Record))
	case mutation.AbortUpload != nil:
		return v.isRestoredUpload(mutation.AbortUpload)
	case mutation.Delete != nil:
		return slices.ContainsFunc(mutation.Delete.Targets, func(target catalog.DeleteTarget) bool {
			// A lost commit may have created a key or version that the reply would call absent.
			if target.Version != nil {
				current, entry := v.findVersion(mutation.Delete.Bucket, target.Key, *target.Version)
				return target.IfMatch != nil || current == nil && entry == nil
			}
			return target.IfMatch != nil || v.findObject(mutation.Delete.Bucket, target.Key) == nil
		})
	default:
		return mutation.Undelete != nil || mutation.DeleteBucket != nil
	}
}
