package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetBucket returns a bucket.
func (v *View) GetBucket(name string) (*catalog.Bucket, error) {
	bucket, err := v.GetBucketRecord(name)
	if err != nil {
		return nil, err
	}
	return &bucket.Bucket, nil
}

// ListBuckets returns the buckets among the next catalog.MaxListLimit that isVisible accepts.
func (v *View) ListBuckets(startAfter string, isVisible func(name string) bool) *catalog.Page[catalog.Bucket] {
	return listNamedRecords[catalog.Bucket](v, schema.TableBucket, startAfter, isVisible)
}

func listNamedRecords[Record any](v *View, table byte, startAfter string, isVisible func(name string) bool) *catalog.Page[Record] {
	page, scannedCount := new(catalog.Page[Record]), 0
	for key, value := range scanValues(v, schema.MakeNextKey(schema.MakeNameKey(table, startAfter)), schema.MakePrefixEnd(schema.MakeKey(table))) {
		// The page ends on a visible name, so that its cursor reveals no other.
		if page.IsTruncated = scannedCount >= catalog.MaxListLimit && len(page.Items) > 0; page.IsTruncated {
			break
		}
		scannedCount++
		if name := string(key[1:]); isVisible(name) {
			record := new(Record)
			v.decodeRecord(key, value, record)
			page.Items, page.NextStartAfter = append(page.Items, *record), name
		}
	}
	return page
}

func (v *View) GetBucketRecord(name string) (*schema.BucketRecord, error) {
	bucket := new(schema.BucketRecord)
	if !v.LoadRecord(schema.MakeNameKey(schema.TableBucket, name), bucket) {
		return nil, catalog.NewLookupError(errcode.BucketNotFound, name, "")
	}
	return bucket, nil
}

// GetCORS returns the CORS rules of a bucket.
func (v *View) GetCORS(bucket string) (*catalog.CORSConfiguration, error) {
	if _, err := v.GetBucketRecord(bucket); err != nil {
		return nil, err
	}
	configuration := new(catalog.CORSConfiguration)
	v.LoadRecord(schema.MakeNameKey(schema.TableCORS, bucket), configuration)
	return configuration, nil
}

// GetExpiryRules returns those of a bucket.
func (v *View) GetExpiryRules(bucket string) (*catalog.ExpiryRules, error) {
	_, err := v.GetBucketRecord(bucket)
	rules := new(catalog.ExpiryRules)
	v.LoadRecord(schema.MakeNameKey(schema.TableExpiryRules, bucket), rules)
	return rules, err
}

// CheckDestruction refuses a caller without the admin grant if the bucket protects its versions.
func CheckDestruction(bucket *schema.BucketRecord, isAdministrator bool, operation string) error {
	switch {
	case isAdministrator:
		return nil
	case bucket.IsWriteOnce:
		return errcode.New(errcode.WriteOnce, "bucket %q is write-once; %s needs its admin grant", bucket.Name, operation)
	case bucket.Versioning != catalog.Unversioned:
		return errcode.New(errcode.Permission, "bucket %q is versioned; %s needs its admin grant", bucket.Name, operation)
	default:
		return nil
	}
}
