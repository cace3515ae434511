package state

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// auditTrimInterval is the number of records between two deletions of the oldest.
	auditTrimInterval = 1_000_000
	// maxAuditDisorder is how far the times of audit records may be out of sequence without a query
	// by time missing any, beyond counters.MaxAuditDelay. The voters' clocks differ.
	maxAuditDisorder = time.Hour
	// maxFormerVoterSkew is how far the records of a former voter may be dated after its replacement.
	maxFormerVoterSkew = catalog.Timestamp(5 * time.Minute)
	// maxAuditProbeLength is the number of records that one step of a search by time reads.
	maxAuditProbeLength = 4096
	// maxAuditPageSize is the bytes of keys and details at which a page ends, so that it fits into a reply.
	maxAuditPageSize = 2 << 20
	// catalogCaller is the caller of the actions that the catalog takes by itself. No lab has this name.
	catalogCaller = "(catalog)"
)

// ListAuditRecords returns the matching records among the next catalog.MaxSegmentBatchSize, or fewer if they are large.
func (v *View) ListAuditRecords(query *catalog.AuditQuery) *catalog.AuditPage {
	page := &catalog.AuditPage{NextAfterSequence: query.AfterSequence}
	if query.AfterSequence == 0 && query.Since != 0 {
		page.NextAfterSequence = v.findAuditSequenceBefore(query.Since - catalog.Timestamp(maxAuditDisorder) - catalog.Timestamp(v.getCounters().MaxAuditDelay))
	}
	scannedCount, pageSize := 0, 0
	for key, record := range scanRecords[catalog.AuditRecord](v, makeNextKey(makeKey(tableAudit, page.NextAfterSequence)), makePrefixEnd(makeKey(tableAudit))) {
		if page.IsTruncated = scannedCount == catalog.MaxSegmentBatchSize || pageSize >= maxAuditPageSize; page.IsTruncated {
			break
		}
		scannedCount++
		record.Sequence = getLastNumber(key)
		page.NextAfterSequence = record.Sequence
		if matchesAuditQuery(record, query) {
			page.Records = append(page.Records, *record)
			pageSize += len(record.Key) + len(record.Detail)
		}
	}
	return page
}

// findAuditSequenceBefore returns, by binary search, 0 or a sequence whose record is older than limit.
func (v *View) findAuditSequenceBefore(limit catalog.Timestamp) uint64 {
	origin := v.getCluster().Map.Origin
	return uint64(sort.Search(int(v.getCounters().AuditSequence), func(index int) bool {
		skippedCount := 0
		// index+1 may be trimmed, or in a gap.
		for _, record := range scanRecords[catalog.AuditRecord](v, makeKey(tableAudit, uint64(index+1)), makePrefixEnd(makeKey(tableAudit))) {
			// Before format 4, the delay of a reported record has no known bound.
			if !isReportedAction(record.Action) || !origin.LackedFormat4At(record.Time.ToTime()) || record.Time >= limit {
				return record.Time >= limit
			}
			if skippedCount++; skippedCount == maxAuditProbeLength {
				break
			}
		}
		return true
	}))
}

func matchesAuditQuery(record *catalog.AuditRecord, query *catalog.AuditQuery) bool {
	return record.Time >= query.Since && strings.HasPrefix(record.Key, query.KeyPrefix) &&
		(query.Caller == "" || query.Caller == record.Caller) &&
		(query.Action == "" || query.Action == record.Action) &&
		(query.Bucket == "" || query.Bucket == record.Bucket)
}

// appendAudit records an action of the command's caller.
func (t *transaction) appendAudit(action catalog.AuditAction, bucket, key, detail string) {
	caller := catalogCaller
	if t.request != nil {
		caller = t.request.Caller
	}
	t.storeAuditRecord(catalog.AuditRecord{Time: t.counters.Time, Caller: caller, Action: action, Bucket: bucket, Key: key, Detail: detail})
}

func makeFormerVoterKey(server topology.ServerID) []byte {
	return makeKey(tableFormerVoter, uint64(server.Group), uint64(server.Slot))
}

// recordFormerVoters precedes a change of the voters.
func (t *transaction) recordFormerVoters(newVoters []topology.ServerID) {
	for _, voter := range t.cluster.Map.Voters {
		if t.hasFormat5() && !slices.Contains(newVoters, voter) {
			t.storeRecord(makeFormerVoterKey(voter), t.counters.Time)
		}
	}
}

// recordReads stores the reads and denials that a voter reports, or a former voter from before its replacement. It accepts no other
// action from a server.
func (t *transaction) recordReads(records []catalog.AuditRecord, ids []catalog.CallID) error {
	var replacedAt catalog.Timestamp
	isVoter := slices.Contains(t.cluster.Map.Voters, *t.request.Server)
	if !isVoter && !t.loadRecord(makeFormerVoterKey(*t.request.Server), &replacedAt) {
		return errcode.New(errcode.Permission, "server %s is not a catalog voter", t.request.Server)
	}
	for index, record := range records {
		if !isVoter && record.Time > replacedAt+maxFormerVoterSkew {
			continue
		}
		if isReportedAction(record.Action) {
			t.storeAuditRecord(record)
			if t.OnRead != nil && index < len(ids) {
				t.OnRead(&record, ids[index])
			}
		}
		t.trackBackup(&record)
		t.counters.MaxAuditDelay = max(t.counters.MaxAuditDelay, time.Duration(t.counters.Time-record.Time))
	}
	return nil
}

// isReportedAction reports whether a voter sets the time of action's records, before their commit.
func isReportedAction(action catalog.AuditAction) bool {
	return slices.Contains([]catalog.AuditAction{catalog.AuditRead, catalog.AuditStat, catalog.AuditList, catalog.AuditDenied, catalog.AuditBackup}, action)
}

func (t *transaction) storeAuditRecord(record catalog.AuditRecord) {
	t.counters.AuditSequence++
	sequence := t.counters.AuditSequence
	t.storeRecord(makeKey(tableAudit, sequence), &record)
	if sequence > catalog.AuditCapacity && sequence%auditTrimInterval == 0 {
		t.deleteRange(makeKey(tableAudit), makeKey(tableAudit, t.cluster.subtractAuditRecords(sequence, catalog.AuditCapacity)))
	}
}

func (t *transaction) confirmAuditExport(sequence uint64) error {
	if sequence > t.counters.AuditSequence {
		return errcode.New(errcode.Invalid, "the audit log ends at sequence %d, so it cannot be exported up to %d", t.counters.AuditSequence, sequence)
	}
	t.counters.ExportedAuditSequence = sequence
	t.appendAudit(catalog.AuditConfirmExport, "", "", fmt.Sprintf("sequence=%d", sequence))
	return nil
}
