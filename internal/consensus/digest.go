package consensus

import (
	"bytes"
	"crypto/sha256"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// checkpointData is an entry at which every member hashes its state. It is too short to be a proposal.
	checkpointData = "h"
	// The time between two checkpoints is checkpointCostFactor times what the last hash took, but at least
	// minCheckpointFactor election timeouts and at most storage.ScrubInterval.
	checkpointCostFactor = 100
	minCheckpointFactor  = 20
)

// stateDigest is the SHA-256 of the state machine's keys and values after the checkpoint at Index.
type stateDigest struct {
	Index uint64
	Sum   [sha256.Size]byte
}

// digestState is the progress of the comparison of states.
type digestState struct {
	own            stateDigest
	isHashing      bool
	nextCheckpoint time.Time
	// isOutvoted is set while the member waits for its turn to be rebuilt.
	isOutvoted bool
	// backups are the snapshots that a client compares. It has its own mutex.
	backups backupWaiters
}

func isCheckpoint(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && bytes.Equal(entry.GetData(), []byte(checkpointData))
}

func (n *node) proposeCheckpointLocked() {
	if n.isLeader && !n.digests.isHashing && time.Now().After(n.digests.nextCheckpoint) && n.raw.Propose([]byte(checkpointData)) == nil {
		n.digests.nextCheckpoint = time.Now().Add(minCheckpointFactor * n.getElectionTimeout())
		n.wakeReadyLoop.notify()
	}
}

// startHashing hashes the current state in the background, unless the previous hash is incomplete. The caller must
// hold applyLock, and must have applied the checkpoint at index last.
func (n *node) startHashing(index uint64) error {
	snapshot, isStarted := n.database.NewSnapshot(), false
	_ = n.withLock(func() error {
		if isStarted = !n.digests.isHashing && n.spawnLocked(func() error { return n.hashState(snapshot, index) }); isStarted {
			n.digests.isHashing = true
		}
		return nil
	})
	if isStarted {
		return nil
	}
	return snapshot.Close()
}

func (n *node) hashState(snapshot *pebble.Snapshot, index uint64) error {
	defer snapshot.Close()
	startTime, hash := time.Now(), sha256.New()
	if err := storage.ScanChunks(snapshot, func(chunk []byte) error {
		hash.Write(chunk)
		return wait.Sleep(n.ctx, time.Duration(len(chunk))*time.Second/storage.ScrubBytesPerSecond)
	}); err != nil {
		return storage.ClassifyDamage(err)
	}
	interval := min(max(checkpointCostFactor*time.Since(startTime), minCheckpointFactor*n.getElectionTimeout()), storage.ScrubInterval)
	return n.withLock(func() error {
		n.digests.own = stateDigest{Index: index, Sum: [sha256.Size]byte(hash.Sum(nil))}
		n.digests.isHashing, n.digests.nextCheckpoint = false, time.Now().Add(interval)
		return nil
	})
}

// compareDigestsLocked returns errcode.ErrCorrupt if this member must be rebuilt.
func (n *node) compareDigestsLocked() error {
	own := n.digests.own
	if own.Index == 0 {
		return nil
	}
	digests := map[quorum.MemberID]stateDigest{n.identity.Member: own}
	for member, peer := range n.peers.states {
		if peer.report.Digest.Index == own.Index {
			digests[member] = peer.report.Digest
		}
	}
	switch quorum.CompareReplicas(n.identity.Member, n.leader, n.log.Applied.Membership.Voters, digests) {
	case quorum.ReplicaMatches:
		n.digests.isOutvoted = false
	case quorum.ReplicaMustWait:
		n.digests.isOutvoted = true
	case quorum.ReplicaMustBeRebuilt:
		return errcode.New(errcode.Corrupt, "the state at index %d differs from that of the other voters", own.Index)
	case quorum.ReplicaUndecided:
	}
	return nil
}

// classifyApplyError marks the failure to apply the entry at index as corruption if a quorum of voters has applied it.
// A command that fails everywhere is a fault of the program, and must not make the members discard their state.
func (n *node) classifyApplyError(index uint64, err error) error {
	for attempt := 0; attempt < 4 && !storage.IsDiskError(err) && wait.Sleep(n.ctx, n.getElectionTimeout()) == nil; attempt++ {
		membership := n.getKnownMembership()
		var appliers []quorum.MemberID
		n.probeServers(quorum.ListServers(membership.Voters), new(probeRequest), func(server topology.ServerID, answer *gate.MemberState) bool {
			if answer.ClusterID == n.identity.ClusterID && answer.Member.GetServer() == server && answer.Applied.Index >= index {
				appliers = append(appliers, answer.Member)
			}
			return true
		})
		if membership.HasQuorum(appliers) {
			return errcode.New(errcode.Corrupt, "the state differs from that of the other voters: %w", err)
		}
	}
	return err
}
