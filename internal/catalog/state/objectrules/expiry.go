package objectrules

import (
	"slices"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// checkExpiryRules applies catalog.ConfigureBucketRequest.IfExpiryRules.
func (t *Rules) checkExpiryRules(bucket *schema.BucketRecord, expected *catalog.ExpiryRules) error {
	if expected == nil {
		return nil
	}
	stored, _ := t.GetExpiryRules(bucket.Name) // The bucket exists.
	if !slices.Equal(stored.Rules, expected.Rules) {
		return errcode.New(errcode.Precondition, "the expiry rules of bucket %q have changed meanwhile", bucket.Name)
	}
	return nil
}

// configureLifecycle stores the rules and the document of a request for which ChangesLifecycle holds. The caller stores bucket.
func (t *Rules) configureLifecycle(bucket *schema.BucketRecord, request *catalog.ConfigureBucketRequest) {
	bucket.LifecycleDocument = request.LifecycleDocument
	stored, _ := t.GetExpiryRules(bucket.Name) // The bucket exists.
	if request.ExpiryRules != nil {
		stored.Rules = *request.ExpiryRules
	} else if request.VersionExpiry != nil && request.UploadExpiry != nil && !request.KeepsExpiryRules {
		stored.Rules = nil
	}
	if len(stored.Rules) > 0 {
		stored.Document, bucket.LifecycleDocument = request.LifecycleDocument, ""
	}
	t.storeExpiryRules(bucket, stored)
}

func (t *Rules) storeExpiryRules(bucket *schema.BucketRecord, rules *catalog.ExpiryRules) {
	key := schema.MakeNameKey(schema.TableExpiryRules, bucket.Name)
	if len(rules.Rules) > 0 {
		t.StoreRecord(key, rules)
	} else if bucket.HasExpiryRules {
		t.DeleteRecord(key)
	} else {
		return
	}
	bucket.HasExpiryRules, t.Counters.ExpiryRulesPosition = len(rules.Rules) > 0, t.Counters.Position
}

// ExpireObjects deletes those keys of the leader's search that a rule still covers, as a client's delete would. So a versioned bucket
// keeps the version and its lock. After a restore it waits for the release, because the lost history may have removed the rule.
func (t *Rules) ExpireObjects(expired *commands.ExpiredObjects) {
	bucket, err := t.GetBucketRecord(expired.Bucket)
	if err != nil || t.Cluster.Map.HasProtectedShares || t.ConfirmedTime == 0 {
		return
	}
	rules, _ := t.GetExpiryRules(bucket.Name) // The bucket exists.
	for _, key := range expired.Keys {
		if object := t.FindObject(bucket.Name, key); object != nil && slices.ContainsFunc(rules.Rules, func(rule catalog.ExpiryRule) bool {
			return strings.HasPrefix(key, rule.Prefix) && object.ComputeAge(t.ConfirmedTime, t.Counters.Position) >= rule.Age
		}) {
			t.deleteObject(bucket, catalog.DeleteTarget{Key: key})
		}
	}
	t.storeBucket(bucket)
}

// getDeleteAction returns the audit action of deleteObject.
func (t *Rules) getDeleteAction() catalog.AuditAction {
	if t.Request == nil {
		return catalog.AuditExpire
	}
	return catalog.AuditDelete
}
