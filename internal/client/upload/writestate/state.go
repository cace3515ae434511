// Package writestate holds the decisions of a write: which servers get each batch, when the shares suffice, which servers
// to give up, and when the write has timed out. It does no I/O, reads no clock and takes no lock. Package upload
// feeds it the responses and the time.
package writestate

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// Batch is a run of rows that goes to each server as one message.
type Batch struct {
	// MessageSize is the length of each share of the batch, and PayloadEnd the payload offset at which it ends.
	MessageSize int
	PayloadEnd  int64

	isSent            bool
	pending, accepted mrlrc.ShareSet
}

// GetPending returns the servers whose message has neither been accepted nor failed.
func (b *Batch) GetPending() mrlrc.ShareSet { return b.pending }

// getBacklogBytes is positive for an empty message too.
func (b *Batch) getBacklogBytes() int64 { return int64(max(1, b.MessageSize)) }

// State is one attempt to store the shares of a segment. Servers are identified by their share index.
//
// A batch is settled once the servers that accepted it satisfy the write rule. Only unsettled batches hold the input
// back, so the slowest server of each group delays nothing: it falls behind, and either catches up or is dropped.
type State struct {
	config    *topology.Config
	dimension int
	// deadline is nil once the attempt has finished.
	deadline *Deadline
	// startTime is when the first batch was sent.
	startTime time.Duration

	// live holds the servers that have accepted, or may still accept, every batch. holders have accepted at least one.
	live, holders mrlrc.ShareSet
	// stored holds the durable shares, and registered those on the disk that the map expects.
	stored, registered mrlrc.ShareSet
	disks              []topology.DiskID
	backlogBytes       []int64

	unsettled []*Batch
	// openBatchCount counts the batches that are being encoded or have a pending message.
	openBatchCount int
	settledCount   int
}

// NewState starts an attempt at recipients.
func NewState(config *topology.Config, dimension int, recipients mrlrc.ShareSet, deadline *Deadline) State {
	return State{
		config: config, dimension: dimension, deadline: deadline, live: recipients,
		disks: make([]topology.DiskID, config.CountShares()), backlogBytes: make([]int64, config.CountShares()),
	}
}

// AddBatch precedes the encoding of batch.
func (s *State) AddBatch(batch *Batch) {
	s.unsettled = append(s.unsettled, batch)
	s.openBatchCount++
}

// StartBatch returns the servers to which the caller must send the encoded batch. It first drops those that are more
// than maxBacklogBytes behind, as far as the write rule allows.
func (s *State) StartBatch(batch *Batch, maxBacklogBytes int64, now time.Duration) mrlrc.ShareSet {
	for index := range s.live.All() {
		if s.backlogBytes[index] > maxBacklogBytes && s.CanSpare(mrlrc.NewShareSet(index)) {
			s.live.Remove(index)
		} else {
			s.backlogBytes[index] += batch.getBacklogBytes()
		}
	}
	if batch.isSent, batch.pending = true, s.live; batch.pending.IsEmpty() {
		s.openBatchCount--
	}
	if s.startTime = cmp.Or(s.startTime, now); s.deadline != nil {
		s.deadline.RecordActivity(now)
	}
	return s.live
}

// RecordAcceptance ends a pending message. disk is zero while the share is incomplete, and expectedDisk is the map's.
// It reports whether a waiting writer may now be able to continue.
func (s *State) RecordAcceptance(batch *Batch, index int, disk, expectedDisk topology.DiskID, now time.Duration) bool {
	batch.accepted.Add(index)
	s.holders.Add(index)
	if disk != 0 {
		s.disks[index] = disk
		s.stored.Add(index)
		if disk == expectedDisk {
			s.registered.Add(index)
		}
	}
	if s.endMessage(batch, index); s.deadline == nil {
		return false
	}
	s.deadline.RecordActivity(now)
	return s.settleBatches(now) || s.openBatchCount == 0 || disk != 0 && s.satisfiesWriteRule(s.stored)
}

// RecordFailure ends a pending message, and drops its server.
func (s *State) RecordFailure(batch *Batch, index int, now time.Duration) {
	s.endMessage(batch, index)
	s.DropServers(mrlrc.NewShareSet(index), now)
}

// DropServers sends nothing more to servers, and stops waiting for them.
func (s *State) DropServers(servers mrlrc.ShareSet, now time.Duration) {
	if s.live = s.live.Subtract(servers); s.deadline != nil {
		s.settleBatches(now)
	}
}

func (s *State) endMessage(batch *Batch, index int) {
	s.backlogBytes[index] -= batch.getBacklogBytes()
	if batch.pending.Remove(index); batch.pending.IsEmpty() {
		s.openBatchCount--
	}
}

// settleBatches reports whether it has settled any.
func (s *State) settleBatches(now time.Duration) bool {
	previousCount := s.settledCount
	s.unsettled = slices.DeleteFunc(s.unsettled, func(batch *Batch) bool {
		accepted := batch.accepted.Intersect(s.live)
		if !batch.isSent || accepted != s.live && !s.satisfiesWriteRule(accepted) {
			return false
		}
		if s.settledCount++; s.hasRank(accepted) {
			s.deadline.recordLength(batch.PayloadEnd, now)
		}
		return true
	})
	return s.settledCount > previousCount
}

// Finish ends the attempt. Unless isKept is set, it drops every server. Responses may still be recorded.
func (s *State) Finish(isKept bool) {
	if s.deadline = nil; !isKept {
		s.live = mrlrc.ShareSet{}
	}
}
