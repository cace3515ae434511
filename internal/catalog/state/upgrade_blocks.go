package state

import (
	"cmp"
	"iter"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// Before format 4, voters of earlier releases must be able to apply every command, so none can write tableBlockedBucket.
// The leader instead sets a quota for a lab name that no certificate can have. Format 4 converts these records.

// blockRecordPrefix and a bucket name, or AllBuckets, form that lab name.
const blockRecordPrefix = "(blocked)"

// NewBlockCommand returns the command that blocks or unblocks bucket in a state before format 4, whose map is clusterMap.
func NewBlockCommand(clusterMap *topology.Map, caller, bucket string, isBlocked bool) *Command {
	quota := &catalog.QuotaRequest{Lab: blockRecordPrefix + bucket}
	if isBlocked {
		quota.QuotaBytes = 1
	}
	mutation := catalog.Mutation{RequestID: catalog.NewRequestID(clusterMap), SetQuota: quota}
	return &Command{Request: &Request{Mutation: mutation, Caller: cmp.Or(caller, catalogCaller)}}
}

// IsBlockRequest reports whether the request has the operation of a NewBlockCommand.
func (r *Request) IsBlockRequest() bool {
	return r.Mutation.SetQuota != nil && strings.HasPrefix(r.Mutation.SetQuota.Lab, blockRecordPrefix)
}

// isBlocking ignores the records that releaseLostShares has left before format 4.
func (v *View) isBlocking(record *catalog.Usage) bool {
	return record.QuotaBytes != 0 && len(v.getCluster().ProtectedEpochs) > 0
}

// scanBlockRecords yields the bucket of each record, and whether it is blocked.
func (v *View) scanBlockRecords() iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		prefix := makeNameKey(tableUsage, blockRecordPrefix)
		for key, record := range scanRecords[catalog.Usage](v, prefix, makePrefixEnd(prefix)) {
			if !yield(string(key[len(prefix):]), v.isBlocking(record)) {
				return
			}
		}
	}
}

func (t *transaction) convertBlockRecords() {
	for bucket, isBlocked := range t.scanBlockRecords() {
		if t.deleteRecord(makeNameKey(tableUsage, blockRecordPrefix+bucket)); isBlocked {
			t.storeRecord(makeNameKey(tableBlockedBucket, bucket), true)
		}
	}
}
