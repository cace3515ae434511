package writestate

import (
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// An extent has no last batch. Some of its batches are syncs, which a server accepts once its share is durable up to their end.

// IsSynced reports whether the extent may be committed up to the end of a sync. Like GetOutcome, it prefers the disks that the map expects.
func (s *State) IsSynced(sync *Batch) bool {
	return s.satisfiesWriteRule(sync.accepted.Intersect(s.registered)) ||
		sync.isSent && sync.pending.Intersect(s.live).IsEmpty() && s.satisfiesWriteRule(sync.accepted)
}

// ListSyncAcknowledgements is ListAcknowledgements for the shares that are durable up to the end of sync.
func (s *State) ListSyncAcknowledgements(sync *Batch) []topology.DiskID {
	disks := make([]topology.DiskID, len(s.disks))
	for index := range sync.accepted.All() {
		disks[index] = s.disks[index]
	}
	return disks
}

// RecordCommit records that a restart would no longer lose the work before now.
func (s *State) RecordCommit(now time.Duration) {
	if s.startTime = now; s.deadline != nil {
		s.deadline.Restart(now)
	}
}
