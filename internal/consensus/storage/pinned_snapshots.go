package storage

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// PinnedSnapshot is a view of the database that stays open until its last user has released it.
type PinnedSnapshot struct {
	*pebble.Snapshot
	// Index is the applied index of the view.
	Index     uint64
	userCount atomic.Int64
}

// NewPinnedSnapshot returns a view of database, whose applied index is index. The caller must release it.
func NewPinnedSnapshot(database *pebble.DB, index uint64) *PinnedSnapshot {
	pinned := &PinnedSnapshot{Snapshot: database.NewSnapshot(), Index: index}
	pinned.userCount.Store(1)
	return pinned
}

// Release ends one use of the view.
func (p *PinnedSnapshot) Release() {
	if p.userCount.Add(-1) == 0 {
		_ = p.Close() // Closing a snapshot writes nothing.
	}
}

// LearnerSnapshots holds, for each learner, the state at the log entry that added it. Every member applies that entry, and so
// has the same state to send. A new leader can therefore resume the transfer of its predecessor.
// It is safe for concurrent use.
type LearnerSnapshots struct {
	// mutex is never held during a call of Pebble, which may wait for the disk.
	mutex     sync.Mutex
	snapshots map[quorum.MemberID]*PinnedSnapshot
}

// AddSnapshot takes over the caller's use of snapshot. The learner must have none.
func (l *LearnerSnapshots) AddSnapshot(learner quorum.MemberID, snapshot *PinnedSnapshot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.snapshots == nil {
		l.snapshots = map[quorum.MemberID]*PinnedSnapshot{}
	}
	l.snapshots[learner] = snapshot
}

// AcquireSnapshot returns the snapshot of learner, which the caller must release, or nil.
func (l *LearnerSnapshots) AcquireSnapshot(learner quorum.MemberID) *PinnedSnapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	snapshot := l.snapshots[learner]
	if snapshot != nil {
		snapshot.userCount.Add(1)
	}
	return snapshot
}

// GetIndex returns the index of the snapshot of learner, or 0 if it has none.
func (l *LearnerSnapshots) GetIndex(learner quorum.MemberID) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if snapshot := l.snapshots[learner]; snapshot != nil {
		return snapshot.Index
	}
	return 0
}

// ListIndexes returns the indexes of all snapshots.
func (l *LearnerSnapshots) ListIndexes() (indexes []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, snapshot := range l.snapshots {
		indexes = append(indexes, snapshot.Index)
	}
	return indexes
}

// RetainSnapshots releases the snapshots of all members but learners.
func (l *LearnerSnapshots) RetainSnapshots(learners []quorum.MemberID) {
	var removed []*PinnedSnapshot
	l.mutex.Lock()
	maps.DeleteFunc(l.snapshots, func(member quorum.MemberID, snapshot *PinnedSnapshot) bool {
		if slices.Contains(learners, member) {
			return false
		}
		removed = append(removed, snapshot)
		return true
	})
	l.mutex.Unlock()
	for _, snapshot := range removed {
		snapshot.Release()
	}
}
