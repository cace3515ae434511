package consensus

import (
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// maxRetentionFactor bounds, as a multiple of RetainedEntryCount, the log that is kept for a member after a snapshot.
const maxRetentionFactor = 100

// logRetention decides how much of the applied log a member keeps for the others.
type logRetention struct {
	retainedCount uint64
	// snapshotIndexes maps each member that is receiving a snapshot, or catching up after one, to its index.
	snapshotIndexes map[quorum.MemberID]uint64
}

// planTruncation returns the last index to delete once a tenth of the retained length can go, and otherwise 0.
func (r *logRetention) planTruncation(truncatedIndex, appliedIndex uint64, getProgress func(quorum.MemberID) (tracker.Progress, bool)) uint64 {
	if appliedIndex < truncatedIndex+r.retainedCount+r.retainedCount/10+1 {
		return 0
	}
	index := appliedIndex - r.retainedCount
	for member, snapshotIndex := range r.snapshotIndexes {
		progress, isMember := getProgress(member)
		if neededIndex := max(snapshotIndex, progress.Match); isMember && neededIndex+maxRetentionFactor*r.retainedCount > appliedIndex {
			index = min(index, neededIndex)
		}
		if !isMember || progress.Match+r.retainedCount/2 > appliedIndex {
			delete(r.snapshotIndexes, member)
		}
	}
	if index <= truncatedIndex+r.retainedCount/10 {
		return 0
	}
	return index
}
