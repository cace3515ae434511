package state

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// skipAuditSequence is SkipCounter in microseconds, so that a sequence stays exact in JSON parsers that use float64.
func (t *execution) skipAuditSequence() {
	gap := schema.AuditGap{After: t.Counters.AuditSequence, Last: max(t.Counters.AuditSequence+1<<22, t.GetUnixTime(time.Microsecond))}
	cluster := t.EditCluster()
	cluster.AuditGaps, t.Counters.AuditSequence = append(slices.Clone(cluster.AuditGaps), gap), gap.Last
}
