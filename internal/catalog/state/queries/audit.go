package queries

import (
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

const (
	// AuditTrimInterval is the number of records between two deletions of the oldest.
	AuditTrimInterval = 1_000_000
	// maxAuditDisorder is how far the times of audit records may be out of sequence without a query
	// by time missing any, beyond counters.MaxAuditDelay. The voters' clocks differ.
	maxAuditDisorder = time.Hour
	// MaxFormerVoterSkew is how far the records of a former voter may be dated after its replacement.
	MaxFormerVoterSkew = catalog.Timestamp(5 * time.Minute)
	// MaxAuditProbeLength is the number of records that one step of a search by time reads.
	MaxAuditProbeLength = 4096
	// maxAuditPageSize is the bytes of keys and details at which a page ends, so that it fits into a reply.
	maxAuditPageSize = 2 << 20
	// CatalogCaller is the caller of the actions that the catalog takes by itself. No lab has this name.
	CatalogCaller = "(catalog)"
)

// ListAuditRecords returns the matching records among the next catalog.MaxSegmentBatchSize, or fewer if they are large.
func (v *View) ListAuditRecords(query *catalog.AuditQuery) *catalog.AuditPage {
	page := &catalog.AuditPage{NextAfterSequence: query.AfterSequence}
	if query.AfterSequence == 0 && query.Since != 0 {
		page.NextAfterSequence = v.findAuditSequenceBefore(query.Since - catalog.Timestamp(maxAuditDisorder) - catalog.Timestamp(v.GetCounters().MaxAuditDelay))
	}
	scannedCount, pageSize := 0, 0
	for key, record := range ScanRecords[catalog.AuditRecord](v, schema.MakeNextKey(schema.MakeKey(schema.TableAudit, page.NextAfterSequence)), schema.MakePrefixEnd(schema.MakeKey(schema.TableAudit))) {
		if page.IsTruncated = scannedCount == catalog.MaxSegmentBatchSize || pageSize >= maxAuditPageSize; page.IsTruncated {
			break
		}
		scannedCount++
		record.Sequence = schema.GetLastNumber(key)
		page.NextAfterSequence = record.Sequence
		if matchesAuditQuery(record, query) {
			page.Records = append(page.Records, *record)
			pageSize += len(record.Caller) + len(record.Key) + len(record.Detail)
		}
	}
	return page
}

// findAuditSequenceBefore returns, by binary search, 0 or a sequence whose record is older than limit.
func (v *View) findAuditSequenceBefore(limit catalog.Timestamp) uint64 {
	origin := v.GetCluster().Map.Origin
	return uint64(sort.Search(int(v.GetCounters().AuditSequence), func(index int) bool {
		skippedCount := 0
		// index+1 may be trimmed, or in a gap.
		for _, record := range ScanRecords[catalog.AuditRecord](v, schema.MakeKey(schema.TableAudit, uint64(index+1)), schema.MakePrefixEnd(schema.MakeKey(schema.TableAudit))) {
			// Before format 4, the delay of a reported record has no known bound.
			if !IsReportedAction(record.Action) || !origin.LackedFormat4At(record.Time.ToTime()) || record.Time >= limit {
				return record.Time >= limit
			}
			if skippedCount++; skippedCount == MaxAuditProbeLength {
				break
			}
		}
		return true
	}))
}

func matchesAuditQuery(record *catalog.AuditRecord, query *catalog.AuditQuery) bool {
	lab, person := record.SplitCaller()
	return record.Time >= query.Since && strings.HasPrefix(record.Key, query.KeyPrefix) &&
		(query.Caller == "" || query.Caller == lab) && (query.Person == "" || query.Person == person) &&
		(query.Action == "" || query.Action == record.Action) &&
		(query.Bucket == "" || query.Bucket == record.Bucket)
}

// IsReportedAction reports whether a voter sets the time of action's records, before their commit.
func IsReportedAction(action catalog.AuditAction) bool {
	return slices.Contains([]catalog.AuditAction{catalog.AuditRead, catalog.AuditStat, catalog.AuditList, catalog.AuditDenied, catalog.AuditBackup}, action)
}
