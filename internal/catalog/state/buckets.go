package state

import (
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetBucket returns a bucket.
func (v *View) GetBucket(name string) (*catalog.Bucket, error) {
	bucket, err := v.getBucketRecord(name)
	if err != nil {
		return nil, err
	}
	return &bucket.Bucket, nil
}

// ListBuckets returns the buckets among the next catalog.MaxListLimit that isVisible accepts.
func (v *View) ListBuckets(startAfter string, isVisible func(name string) bool) *catalog.Page[catalog.Bucket] {
	return listNamedRecords[catalog.Bucket](v, tableBucket, startAfter, isVisible)
}

func listNamedRecords[Record any](v *View, table byte, startAfter string, isVisible func(name string) bool) *catalog.Page[Record] {
	page, scannedCount := new(catalog.Page[Record]), 0
	for key, record := range scanRecords[Record](v, makeNextKey(makeNameKey(table, startAfter)), makePrefixEnd(makeKey(table))) {
		// The page ends on a visible name, so that its cursor reveals no other.
		if page.IsTruncated = scannedCount >= catalog.MaxListLimit && len(page.Items) > 0; page.IsTruncated {
			break
		}
		scannedCount++
		if name := string(key[1:]); isVisible(name) {
			page.Items, page.NextStartAfter = append(page.Items, *record), name
		}
	}
	return page
}

func (v *View) getBucketRecord(name string) (*bucketRecord, error) {
	bucket := new(bucketRecord)
	if !v.loadRecord(makeNameKey(tableBucket, name), bucket) {
		return nil, catalog.NewLookupError(errcode.BucketNotFound, name, "")
	}
	return bucket, nil
}

func (t *transaction) storeBucket(bucket *bucketRecord) {
	t.storeRecord(makeNameKey(tableBucket, bucket.Name), bucket)
}

func (t *transaction) createBucket(request *catalog.CreateBucketRequest) error {
	if _, err := t.getBucketRecord(request.Name); err == nil {
		return errcode.New(errcode.Exists, "bucket %q already exists", request.Name)
	}
	if t.counters.Totals.BucketCount >= catalog.MaxBucketCount {
		return errcode.New(errcode.Quota, "the cluster has reached its limit of %d buckets", catalog.MaxBucketCount)
	}
	bucket := &bucketRecord{Bucket: catalog.Bucket{Name: request.Name, CreatedAt: t.counters.Time, IsWriteOnce: request.IsWriteOnce}}
	bucket.PredecessorDeletedAt = t.findTombstone(hashName(bucket.Name, bucketTombstoneName)).ChangedAt
	if err := t.recordBucketChange(bucket.Name, 0, bucketTombstoneName); err != nil {
		return err
	}
	bucket.PurgedKeyCount = t.countPurgeMarkers(bucket.Name)
	t.storeBucket(bucket)
	t.counters.Totals.BucketCount++
	t.appendAudit(catalog.AuditCreateBucket, request.Name, "", fmt.Sprintf("write_once=%t", request.IsWriteOnce))
	return nil
}

func (t *transaction) deleteBucket(name string) error {
	bucket, err := t.getBucketRecord(name)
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
	if err := t.recordBucketChange(name, 0, bucketTombstoneName); err != nil {
		return err
	}
	prefix := makeBucketPrefix(tableUpload, name)
	for _, upload := range scanRecords[uploadRecord](&t.View, prefix, makePrefixEnd(prefix)) {
		t.discardUpload(bucket, upload)
	}
	prefix = makeBucketPrefix(tableCompletedUpload, name)
	t.deleteRange(prefix, makePrefixEnd(prefix))
	prefix = makeBucketPrefix(tableDestroyedPeriods, name)
	t.deleteRange(prefix, makePrefixEnd(prefix))
	t.deleteRecord(makeNameKey(tableBucket, name))
	t.deleteRecord(makeNameKey(tableCORS, name))
	t.counters.Totals.BucketCount--
	t.appendAudit(catalog.AuditDeleteBucket, name, "", "")
	return nil
}
