package objectrules

import (
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

func (t *Rules) storeBucket(bucket *schema.BucketRecord) {
	t.StoreRecord(schema.MakeNameKey(schema.TableBucket, bucket.Name), bucket)
}

func (t *Rules) CreateBucket(request *catalog.CreateBucketRequest) error {
	if _, err := t.GetBucketRecord(request.Name); err == nil {
		return errcode.New(errcode.Exists, "bucket %q already exists", request.Name)
	}
	if t.Counters.Totals.BucketCount >= catalog.MaxBucketCount {
		return errcode.New(errcode.Quota, "the cluster has reached its limit of %d buckets", catalog.MaxBucketCount)
	}
	predecessorDeletedAt := t.FindTombstone(schema.HashName(request.Name, bucketTombstoneName)).ChangedAt
	if err := t.recordBucketChange(request.Name, 0, bucketTombstoneName); err != nil {
		return err
	}
	bucket := t.addBucket(request)
	bucket.PredecessorDeletedAt = predecessorDeletedAt
	t.storeBucket(bucket)
	return nil
}

// addBucket leaves it to the caller to store the result.
func (t *Rules) addBucket(request *catalog.CreateBucketRequest) *schema.BucketRecord {
	bucket := &schema.BucketRecord{Bucket: catalog.Bucket{Name: request.Name, CreatedAt: t.Counters.Time, IsWriteOnce: request.IsWriteOnce}}
	bucket.Changes.CreatedAt = t.Counters.Position
	bucket.PurgedKeyCount = t.GetPurgeMarkerCount(bucket.Name)
	if t.HasFormat6() {
		t.DeleteRecord(schema.MakeNameKey(schema.TablePurgeMarkerCount, bucket.Name))
	}
	if request.HasLocks {
		bucket.Versioning = catalog.VersioningEnabled
		t.logLockSettings(bucket)
	}
	t.Counters.Totals.BucketCount++
	t.AppendAudit(catalog.AuditCreateBucket, request.Name, "", fmt.Sprintf("write_once=%t", request.IsWriteOnce))
	return bucket
}

func (t *Rules) DeleteBucket(name string) error {
	bucket, err := t.GetBucketRecord(name)
	if err != nil {
		return err
	}
	if bucket.ObjectCount > 0 {
		return errcode.New(errcode.NotEmpty, "bucket %q has %d keys; delete them first", name, bucket.ObjectCount)
	}
	if bucket.KeptCount > 0 {
		return errcode.New(errcode.NotEmpty, "bucket %q has %d kept versions and delete markers; coset rm -r --purge --force removes them",
			name, bucket.KeptCount)
	}
	if err := t.checkBucketUnchanged(name, 0, bucketTombstoneName); err != nil {
		return err
	}
	if !t.discardBucketUploads(bucket) || !t.RevokeBucketGrants(bucket, t.limitWork(catalog.MaxDeleteCount)) {
		t.storeBucket(bucket)
		t.Result.IsUnfinished = true
		return errcode.New(errcode.Unavailable, "bucket %q is not deleted yet, because one request ends only %d of its unfinished uploads and grants; repeat the deletion",
			name, catalog.MaxDeleteCount)
	}
	t.storeTombstone(name, bucketTombstoneName, nil)
	t.storePurgeMarkerCount(bucket)
	prefix := schema.MakeBucketPrefix(schema.TableCompletedUpload, name)
	t.DeleteRange(prefix, schema.MakePrefixEnd(prefix))
	prefix = schema.MakeBucketPrefix(schema.TableDestroyedPeriods, name)
	t.DeleteRange(prefix, schema.MakePrefixEnd(prefix))
	t.DeleteRecord(schema.MakeNameKey(schema.TableBucket, name))
	t.DeleteRecord(schema.MakeNameKey(schema.TableCORS, name))
	t.dropChanges(bucket, bucket.Changes.End)
	t.ChangedKeys = append(t.ChangedKeys, catalog.KeyReference{Bucket: name})
	t.storeExpiryRules(bucket, new(catalog.ExpiryRules))
	t.logBucketDeletion(bucket)
	t.Counters.Totals.BucketCount--
	t.AppendAudit(catalog.AuditDeleteBucket, name, "", "")
	return nil
}

// discardBucketUploads reports whether it has discarded all. The caller stores or deletes bucket.
func (t *Rules) discardBucketUploads(bucket *schema.BucketRecord) bool {
	budget := t.limitWork(catalog.MaxDeleteCount)
	for _, table := range []byte{schema.TableUpload, schema.TableStream} {
		prefix := schema.MakeBucketPrefix(table, bucket.Name)
		for _, upload := range queries.ScanRecords[schema.UploadRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
			if budget == 0 {
				return false
			}
			t.discardUpload(bucket, upload)
			budget--
		}
	}
	return true
}
