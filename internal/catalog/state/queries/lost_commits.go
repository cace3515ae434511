package queries

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// A bucket is blocked while a restore may have lost commits in it, and no administrator has accepted that.

// ListBucketsWithVersions returns the versioned buckets that are not empty.
func (v *View) ListBucketsWithVersions() (names []string) {
	for _, bucket := range ScanRecords[schema.BucketRecord](v, schema.MakeKey(schema.TableBucket), schema.MakePrefixEnd(schema.MakeKey(schema.TableBucket))) {
		if bucket.Versioning != catalog.Unversioned && bucket.ObjectCount+bucket.KeptCount > 0 {
			names = append(names, bucket.Name)
		}
	}
	return names
}

// NeedsLostCommitSurvey reports whether every bucket is still blocked.
func (v *View) NeedsLostCommitSurvey() bool { return v.isBlockedByName(schema.AllBuckets) }

func (v *View) isBlockedByName(bucket string) bool {
	return v.LoadRecord(schema.MakeNameKey(schema.TableBlockedBucket, bucket), new(bool))
}

// ListBlockedBuckets returns up to limit names, which may include AllBuckets.
func (v *View) ListBlockedBuckets(limit int) (names []string) {
	for key := range ScanRecords[bool](v, schema.MakeKey(schema.TableBlockedBucket), schema.MakePrefixEnd(schema.MakeKey(schema.TableBlockedBucket))) {
		if names = append(names, string(key[1:])); len(names) == limit {
			break
		}
	}
	return names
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

// CheckMutationNotBlocked is CheckNotBlocked for a mutation whose outcome a lost commit may change, and accepts any other.
func (v *View) CheckMutationNotBlocked(mutation *catalog.Mutation) error {
	if err := v.CheckNotBlocked(mutation.DescribeAccess().Bucket); err != nil && v.dependsOnLostCommits(mutation) {
		return err
	}
	return nil
}

func (v *View) dependsOnLostCommits(mutation *catalog.Mutation) bool {
	isConditional := func(condition catalog.Condition) bool {
		bucket, err := v.GetBucketRecord(mutation.DescribeAccess().Bucket)
		_, isMove := mutation.GetMovedKey()
		return isMove || condition != catalog.Condition{} || err == nil && bucket.IsWriteOnce
	}
	switch {
	case mutation.Commit != nil:
		return isConditional(mutation.Commit.Condition) || mutation.Commit.Original != nil
	case mutation.CompleteUpload != nil:
		return isConditional(mutation.CompleteUpload.Condition) || v.IsRestoredUpload(&mutation.CompleteUpload.Upload)
	case mutation.RegisterPart != nil:
		return v.IsRestoredUpload(MakeUploadReference(mutation.RegisterPart.Key, &mutation.RegisterPart.Part.Record))
	case mutation.ExtendUpload != nil:
		return len(mutation.ExtendUpload.Parts) > 0 && v.IsRestoredUpload(mutation.ExtendUpload.GetUpload())
	case mutation.AbortUpload != nil:
		return v.IsRestoredUpload(mutation.AbortUpload)
	case mutation.Delete != nil:
		return slices.ContainsFunc(mutation.Delete.Targets, func(target catalog.DeleteTarget) bool {
			// A lost commit may have created a key or version that the reply would call absent.
			if target.Version != nil {
				current, entry := v.FindVersion(mutation.Delete.Bucket, target.Key, *target.Version)
				return target.IfMatch != nil || current == nil && entry == nil
			}
			return target.IfMatch != nil || v.FindObject(mutation.Delete.Bucket, target.Key) == nil
		})
	default:
		return mutation.Undelete != nil || mutation.DeleteBucket != nil || mutation.SetTags != nil || mutation.SetLock != nil || mutation.SetFileTime != nil ||
			mutation.ConfirmVersions != nil
	}
}

func (v *View) IsRestoredUpload(reference *catalog.UploadReference) bool {
	_, upload, err := v.GetUploadOrStream(reference)
	return err == nil && upload.GetFirstEpoch() < v.GetCluster().GetProtectedEpochEnd()
}
