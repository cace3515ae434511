package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// trackedSegment is a segment whose right shares the simulation has copied from the disks.
type trackedSegment struct {
	id         segment.ID
	descriptor segment.Descriptor
	// holders and shares are indexed by share index. holders is the placement at the time of the copy.
	holders []topology.ServerID
	shares  [][]byte
}

// putTrackedObject writes a key that no client reads, and returns its segments once they have all their shares.
func (s *simulation) putTrackedObject(key string) []*trackedSegment {
	s.requireWithin(failoverTimeout, func() error { return s.workload.putObject(0, key, false) })
	return s.trackSegments(key)
}

// trackSegments returns the segments of the current version of key, once they have all their shares.
func (s *simulation) trackSegments(key string) (segments []*trackedSegment) {
	s.requireWithin(recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(s.test.Context(), snapshotTimeout)
		defer cancel()
		version, err := s.Session.Catalog.Lookup(ctx, clustertest.Bucket, key)
		if segments = nil; err != nil {
			return err
		}
		for _, record := range append([]catalog.SegmentRecord{version.Head}, version.Parts...) {
			placement, err := s.Session.Catalog.GetPlacement(ctx, record.Placement)
			if err != nil {
				return err
			}
			tracked := &trackedSegment{id: record.Descriptor.ComputeID(), descriptor: record.Descriptor, holders: placement.ListServers(s.config)}
			for index, holder := range tracked.holders {
				if tracked.shares = append(tracked.shares, s.readShare(holder, tracked.id)); tracked.shares[index] == nil {
					return fmt.Errorf("%s lacks its share of %s", holder, key)
				}
			}
			segments = append(segments, tracked)
		}
		return nil
	})
	return segments
}

// readShare returns nil if the server does not run or has no share of id.
func (s *simulation) readShare(server topology.ServerID, id segment.ID) []byte {
	running := s.GetServer(server)
	if running == nil {
		return nil
	}
	info, isStored := running.Store.Stat(id)
	share := make([]byte, info.Length)
	if !isStored || running.Store.ReadAt(id, share, 0) != nil {
		return nil
	}
	return share
}

func (s *simulation) getShareIndex(id topology.ServerID) int {
	return s.config.Shape.GetIndex(s.config.FindGroup(id.Group).Zone, int(id.Slot))
}

// listWrongHolders returns the running servers that store another share of tracked than the right one.
func (s *simulation) listWrongHolders(tracked *trackedSegment) []topology.ServerID {
	return slices.DeleteFunc(s.config.ListServers(), func(id topology.ServerID) bool {
		share := s.readShare(id, tracked.id)
		return share == nil || bytes.Equal(share, tracked.shares[s.getShareIndex(id)])
	})
}

// checkNoVerifiedWrongShare reports an honest holder of tracked that counts a wrong share as verified.
func (s *simulation) checkNoVerifiedWrongShare(tracked *trackedSegment, liars []topology.ServerID) {
	for _, id := range excludeServers(s.listWrongHolders(tracked), liars) {
		if info, _ := s.GetServer(id).Store.Stat(tracked.id); info.UnverifiedSince.IsZero() && slices.Contains(tracked.holders, id) {
			s.reportViolation(safety, "%s stores a wrong share of segment %s as verified", id, tracked.id)
			return
		}
	}
}

// requireRightShares waits until no running server has a wrong share of segments.
func (s *simulation) requireRightShares(timeout time.Duration, segments ...*trackedSegment) {
	s.requireWithin(timeout, func() error {
		for _, tracked := range segments {
			if wrong := s.listWrongHolders(tracked); len(wrong) > 0 {
				return fmt.Errorf("%v have wrong shares of segment %s", wrong, tracked.id)
			}
		}
		return nil
	})
}
