package schema

import "slices"

// AuditGap is the audit sequences in (After, Last], which a restore has skipped.
type AuditGap struct{ After, Last uint64 }

// CountAuditRecords counts the sequences in (after, last] that are in no gap. last is the end of the log.
func (c *ClusterRecord) CountAuditRecords(after, last uint64) uint64 {
	count := last - after
	for _, gap := range c.AuditGaps {
		count -= max(gap.Last, after) - max(gap.After, after)
	}
	return count
}

// SubtractAuditRecords returns the sequence that count records follow, or 0. last is the end of the log.
func (c *ClusterRecord) SubtractAuditRecords(last, count uint64) uint64 {
	for _, gap := range slices.Backward(c.AuditGaps) {
		if last-gap.Last > count {
			break
		}
		last, count = gap.After, count-(last-gap.Last)
	}
	return last - min(last, count)
}
