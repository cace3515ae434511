package clusterrules

import "time"

// recordRetentionChange precedes the change to retention. An open reader learns of it only at its next renewal.
func (t *Rules) recordRetentionChange(retention time.Duration) {
	if retention < t.Config.Timing.Retention {
		t.EditCluster().MinRetentionEnd = t.GetRetentionEnd()
	}
}

// GetRetentionEnd returns the catalog time at which a retention ends that begins now.
func (t *Rules) GetRetentionEnd() time.Duration {
	return max(t.Counters.Clock+t.Config.Timing.Retention, t.Cluster.MinRetentionEnd)
}
