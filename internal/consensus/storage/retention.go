package storage

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// maxRetentionFactor bounds, as a multiple of RetainedEntryCount, the log that is kept for a member after a snapshot.
const maxRetentionFactor = 100

// LogRetention decides how much of the applied log a member keeps for the others.
type LogRetention struct {
	RetainedCount uint64
	// SnapshotIndexes maps each member that is receiving a snapshot, or catching up after one, to its index.
	SnapshotIndexes map[quorum.MemberID]uint64
	// PinnedIndexes are those of the LearnerSnapshots. Followers keep the log after them too, because they may become the leader.
	PinnedIndexes []uint64
}

// PlanTruncation returns the last index to delete once a tenth of the retained length can go, and otherwise 0.
func (r *LogRetention) PlanTruncation(truncatedIndex, appliedIndex uint64, getProgress func(quorum.MemberID) (tracker.Progress, bool)) uint64 {
	if appliedIndex < truncatedIndex+r.RetainedCount+r.RetainedCount/10+1 {
		return 0
	}
	index := appliedIndex - r.RetainedCount
	for _, pinnedIndex := range r.PinnedIndexes {
		if pinnedIndex+maxRetentionFactor*r.RetainedCount > appliedIndex {
			index = min(index, pinnedIndex)
		}
	}
	for member, snapshotIndex := range r.SnapshotIndexes {
		progress, isMember := getProgress(member)
		if neededIndex := max(snapshotIndex, progress.Match); isMember && neededIndex+maxRetentionFactor*r.RetainedCount > appliedIndex {
			index = min(index, neededIndex)
		}
		if !isMember || progress.Match+r.RetainedCount/2 > appliedIndex {
			delete(r.SnapshotIndexes, member)
		}
	}
	if index <= truncatedIndex+r.RetainedCount/10 {
		return 0
	}
	return index
}
