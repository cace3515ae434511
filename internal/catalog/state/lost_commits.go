package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// A bucket is blocked while a restore may have lost commits in it, and no administrator has accepted that.

// allBuckets is the name in tableBlockedBucket that blocks every bucket until the leader has surveyed the servers.
const allBuckets = "*"

// LostCommitSurvey names the buckets of which servers hold unregistered shares of protected epochs.
type LostCommitSurvey struct {
	RestoreEpoch uint64
	Buckets      []string
	// IsComplete unblocks the buckets that no survey has named.
	IsComplete bool
}

// blockReads also blocks each versioned bucket by name, because a lost delete or undelete in it changes no share.
func (t *transaction) blockReads() {
	t.storeRecord(makeNameKey(tableBlockedBucket, allBuckets), true)
	for _, bucket := range scanRecords[bucketRecord](&t.View, makeKey(tableBucket), makePrefixEnd(makeKey(tableBucket))) {
		if bucket.Versioning != catalog.Unversioned && bucket.ObjectCount+bucket.KeptCount > 0 {
			t.storeRecord(makeNameKey(tableBlockedBucket, bucket.Name), true)
		}
	}
}

func (t *transaction) unblockReads() {
	t.deleteRange(makeKey(tableBlockedBucket), makePrefixEnd(makeKey(tableBlockedBucket)))
}

func (t *transaction) acceptLostCommits() {
	t.unblockReads()
	t.appendAudit(catalog.AuditAcceptLostCommits, "", "", "")
}

// NeedsLostCommitSurvey reports whether every bucket is still blocked.
func (v *View) NeedsLostCommitSurvey() bool { return v.isBlockedByName(allBuckets) }

func (v *View) isBlockedByName(bucket string) bool {
	return v.loadRecord(makeNameKey(tableBlockedBucket, bucket), new(bool))
}

// listBlockedBuckets returns the first limit names in tableBlockedBucket.
func (v *View) listBlockedBuckets(limit int) (names []string) {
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
		t.deleteRecord(makeNameKey(tableBlockedBucket, allBuckets))
	}
}

// CheckNotBlocked returns errcode.ErrUnavailable if bucket is blocked.
func (v *View) CheckNotBlocked(bucket string) error {
	const nextStep = "an administrator runs 'coset admin accept-lost-commits --confirm'"
	switch {
	case v.isBlockedByName(bucket):
		return errcode.New(errcode.Unavailable, "a restore or recovery of the catalog may have lost commits in bucket %q; it is blocked until %s", bucket, nextStep)
	case v.NeedsLostCommitSurvey():
		return errcode.New(errcode.Unavailable, "after a restore or recovery of the catalog, bucket %q is blocked until enough servers "+
			"have searched their shares for lost commits, or %s", bucket, nextStep)
	default:
		return nil
	}
}

// deferIfBlocked refuses a mutation of a blocked bucket whose outcome a lost commit may change.
func (t *transaction) deferIfBlocked(mutation *catalog.Mutation) error {
	if !t.cluster.Map.HasProtectedShares || !t.dependsOnLostCommits(mutation) {
		return nil
	}
	err := t.CheckNotBlocked(mutation.DescribeAccess().Bucket)
	t.result.IsProvisional = err != nil
	return err
}

func (t *transaction) dependsOnLostCommits(mutation *catalog.Mutation) bool {
	isConditional := func(condition catalog.Condition) bool {
		bucket, err := t.getBucketRecord(mutation.DescribeAccess().Bucket)
		return condition != catalog.Condition{} || err == nil && bucket.IsWriteOnce
	}
	switch {
	case mutation.Commit != nil:
		return isConditional(mutation.Commit.Condition)
	case mutation.CompleteUpload != nil:
		return isConditional(mutation.CompleteUpload.Condition) || t.isRestoredUpload(&mutation.CompleteUpload.Upload)
	case mutation.RegisterPart != nil:
		return t.isRestoredUpload(makeUploadReference(mutation.RegisterPart.Key, &mutation.RegisterPart.Part.Record))
	case mutation.AbortUpload != nil:
		return t.isRestoredUpload(mutation.AbortUpload)
	case mutation.Delete != nil:
		return slices.ContainsFunc(mutation.Delete.Targets, func(target catalog.DeleteTarget) bool { return target.IfMatch != nil })
	default:
		return mutation.Undelete != nil || mutation.DeleteBucket != nil
	}
}
