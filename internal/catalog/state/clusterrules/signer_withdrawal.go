package clusterrules

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// revocationCost is the ExtraCost of one revocation beyond its read.
const revocationCost = 4

// startWithdrawal revokes the grants of key in the buckets that isWithdrawn accepts. Ticks revoke those beyond the command's limit of cost.
// isWithdrawn gives the same result for every bucket that is not among namedBuckets as for identity.AllBuckets.
func (t *Rules) startWithdrawal(key identity.PublicKey, namedBuckets []string, isWithdrawn func(bucket string) bool) {
	var unfinished schema.WithdrawalRecord
	hasTask := t.LoadRecord(schema.MakeWithdrawalKey(key), &unfinished)
	withdrawal := &schema.WithdrawalRecord{Buckets: map[string]bool{}}
	for _, bucket := range slices.Concat(namedBuckets, slices.Collect(maps.Keys(unfinished.Buckets))) {
		withdrawal.Buckets[bucket] = isWithdrawn(bucket) || unfinished.Covers(bucket)
	}
	if !t.revokeWithdrawnGrants(key, withdrawal) && !hasTask {
		t.ScheduleTask(t.Counters.Clock, &schema.Task{WithdrawnSigner: &key})
	}
}

// ContinueWithdrawal returns 0 if grants of key remain to be revoked, and otherwise budget.
func (t *Rules) ContinueWithdrawal(key identity.PublicKey, budget int) int {
	withdrawal := new(schema.WithdrawalRecord)
	if t.LoadRecord(schema.MakeWithdrawalKey(key), withdrawal) && !t.revokeWithdrawnGrants(key, withdrawal) {
		return 0
	}
	return budget
}

// revokeWithdrawnGrants stores withdrawal with its progress, or deletes it and returns true.
func (t *Rules) revokeWithdrawnGrants(key identity.PublicKey, withdrawal *schema.WithdrawalRecord) (isComplete bool) {
	tableKey := schema.MakeKey(schema.TableBucket)
	firstKey := schema.MakeNameKey(schema.TableBucket, withdrawal.NextBucket)
	for _, bucket := range queries.ScanRecords[schema.BucketRecord](&t.View, firstKey, schema.MakePrefixEnd(tableKey)) {
		if bucket.Name != withdrawal.NextBucket {
			withdrawal.NextBucket = bucket.Name
			withdrawal.LastGrantID = nil
		}
		t.ExtraCost++
		if t.IsOverCost() || withdrawal.Covers(bucket.Name) && !t.revokeInNextBucket(key, withdrawal) {
			t.StoreRecord(schema.MakeWithdrawalKey(key), withdrawal)
			return false
		}
	}
	t.DeleteRecord(schema.MakeWithdrawalKey(key))
	return true
}

func (t *Rules) revokeInNextBucket(key identity.PublicKey, withdrawal *schema.WithdrawalRecord) (isComplete bool) {
	for _, record := range t.ScanGrants(withdrawal.NextBucket, withdrawal.LastGrantID) {
		t.ExtraCost++
		if record.Signed.Grant.SignerKey == key && record.RevocationSequence == 0 {
			t.ExtraCost += revocationCost
			t.revokeRecord(record)
		}
		if t.IsOverCost() {
			id := record.Signed.Grant.ComputeID()
			withdrawal.LastGrantID = id[:]
			return false
		}
	}
	return true
}

// checkNotWithdrawing keeps an unfinished withdrawal from revoking a grant that is newer than its certificate.
func (t *Rules) checkNotWithdrawing(request *catalog.CreateGrantRequest) error {
	created := &request.Signed.Grant
	if !t.IsBeingRevoked(created) {
		return nil
	}
	t.Result.IsUnfinished = true
	return errcode.New(errcode.Unavailable, "the catalog is still revoking the grants that this key signed for bucket %q under an earlier certificate; "+
		"repeat the command", created.Bucket)
}
