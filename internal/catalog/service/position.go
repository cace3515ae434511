package service

import (
	"context"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

// positionClock continues the applied catalog.Position with the monotonic clock. A follower sets it at each of the leader's readings,
// which it applies after they were taken. So an election loses the latency of one commit, and never gains time.
type positionClock struct {
	applied atomic.Int64
	// offset is the position at the monotonic time 0.
	offset atomic.Int64
}

func (c *positionClock) readPosition() catalog.Position {
	return catalog.Position(c.offset.Load()).Add(wait.GetMonotonicTime())
}

// observePosition is state.Machine.OnPosition.
func (s *Service) observePosition(applied catalog.Position, hasClockReading bool) {
	offset := int64(applied.Add(-wait.GetMonotonicTime()))
	isFirst, isFollowing := s.clock.applied.Load() == 0, hasClockReading && s.controller.Load() == nil
	if isFirst || isFollowing || offset > s.clock.offset.Load() {
		s.clock.offset.Store(offset)
	}
	s.clock.applied.Store(int64(applied))
}

// getCommandPosition returns state.Command.Position. It is 0 until this leader has applied the readings of all earlier terms.
func (s *Service) getCommandPosition() catalog.Position {
	if s.controller.Load() == nil {
		return 0
	}
	return s.clock.readPosition()
}

// handlePosition reads only memory. The answer of a deposed leader is too low, which can cause a refusal but admits nothing.
func (s *Service) handlePosition(_ context.Context, peer *identity.Peer, request *catalog.Empty) (*catalog.PositionSample, error) {
	if err := requireClient(peer, request); err != nil {
		return nil, err
	}
	if s.checkServing() != nil || s.getCommandPosition() == 0 {
		return nil, errNotServing
	}
	applied := catalog.Position(s.clock.applied.Load())
	return &catalog.PositionSample{Applied: applied, Now: max(applied, s.clock.readPosition()), Ticket: s.ordering.GetTicket()}, nil
}
