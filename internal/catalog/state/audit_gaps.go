package state

import (
	"slices"
	"time"
)

// auditGap is the audit sequences in (After, Last], which a restore has skipped.
type auditGap struct{ After, Last uint64 }

// skipAuditSequence is skipCounter in microseconds, so that a sequence stays exact in JSON parsers that use float64.
func (t *transaction) skipAuditSequence() {
	gap := auditGap{After: t.counters.AuditSequence, Last: max(t.counters.AuditSequence+1<<22, t.getUnixTime(time.Microsecond))}
	cluster := t.editCluster()
	cluster.AuditGaps, t.counters.AuditSequence = append(slices.Clone(cluster.AuditGaps), gap), gap.Last
}

// countAuditRecords counts the sequences in (after, last] that are in no gap. last is the end of the log.
func (c *clusterRecord) countAuditRecords(after, last uint64) uint64 {
	count := last - after
	for _, gap := range c.AuditGaps {
		count -= max(gap.Last, after) - max(gap.After, after)
	}
	return count
}

// subtractAuditRecords returns the sequence that count records follow, or 0. last is the end of the log.
func (c *clusterRecord) subtractAuditRecords(last, count uint64) uint64 {
	for _, gap := range slices.Backward(c.AuditGaps) {
		if last-gap.Last > count {
			break
		}
		last, count = gap.After, count-(last-gap.Last)
	}
	return last - min(last, count)
}
