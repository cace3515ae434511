package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	maxLiarCount = 3
	// maxLyingHolderCount is the number of liars among the holders of a file that its durability tolerates.
	maxLyingHolderCount = 2
	forgedJobCount      = 16
)

// runForgedPlans lets up to three colluding servers spread a wrong codeword that agrees with the written one on rank k - 1. Each of
// their jobs takes all servers that agree with it as holders, and some of the others as targets.
func (s *simulation) runForgedPlans() {
	tracked := drawElement(s.random, s.putTrackedObject(fmt.Sprint("forged/", s.workload.lastValue.Add(1))))
	forged := s.generateWrongCodeword(tracked)
	// The servers whose indexes have other shares in the wrong codeword, by group.
	var targetSets [][]topology.ServerID
	for _, group := range s.config.Groups {
		if targets := slices.DeleteFunc(s.config.ListGroupServers(group.ID), func(id topology.ServerID) bool {
			return bytes.Equal(forged[s.getShareIndex(id)], tracked.shares[s.getShareIndex(id)])
		}); len(targets) > 0 {
			targetSets = append(targetSets, targets)
		}
	}
	liars := drawSubset(s.random, drawElement(s.random, targetSets), drawElement(s.random, []int{1, 2, maxLiarCount, maxLiarCount, maxLiarCount}))
	if slices.Contains(tracked.holders, liars[0]) {
		liars = liars[:min(len(liars), maxLyingHolderCount)]
	}
	s.recordStep("let %v forge plans for segment %s", liars, tracked.id)
	s.markReplaceable(tracked.id)
	for range forgedJobCount {
		for _, id := range liars {
			repairtest.StoreVerifiedShare(s.test, s.GetServer(id).Store, tracked.descriptor, forged[s.getShareIndex(id)])
		}
		s.runForgedJob(tracked, forged, liars[0], excludeServers(drawElement(s.random, targetSets), liars))
		s.checkNoVerifiedWrongShare(tracked, liars)
	}
	s.planLoss(func(plan *lossPlan) { plan.addEach(liars) }, s.destroyServers)
	s.replaceDestroyedServers()
	s.requireRightShares(s.getRecoveryTimeout(), tracked)
}

// generateWrongCodeword returns shares with valid fingerprints that differ from those of tracked in as few zones as possible.
func (s *simulation) generateWrongCodeword(tracked *trackedSegment) [][]byte {
	code, err := s.config.GetCode(tracked.descriptor.Dimension)
	s.requireNoError(err)
	shape, order := s.config.Shape, []int(nil)
	for _, zone := range s.random.Perm(shape.ZoneCount) {
		for _, slot := range s.random.Perm(shape.GroupSize) {
			order = append(order, shape.GetIndex(zone, slot))
		}
	}
	helpers := shape.SelectIndependent(order, tracked.descriptor.Dimension)
	changedIndex := helpers.Subtract(shape.SelectIndependent(order, tracked.descriptor.Dimension-1)).ListIndexes()[0]
	difference := make([]byte, 2*gf64.SymbolSize)
	repairtest.AddUndetectedError(difference)
	forged := make([][]byte, len(tracked.shares))
	for index, share := range tracked.shares {
		var factor uint64
		if index == changedIndex {
			factor = 1
		} else if !slices.Contains(helpers.ListIndexes(), index) {
			rows, err := code.GetRepairCoefficients(helpers, mrlrc.NewShareSet(index))
			s.requireNoError(err)
			factor = rows[0][slices.Index(helpers.ListIndexes(), changedIndex)]
		}
		forged[index] = bytes.Clone(share)
		for offset := 0; offset < len(difference); offset += gf64.SymbolSize {
			symbol := gf64.Mul(factor, binary.LittleEndian.Uint64(difference[offset:]))
			gf64.Add(forged[index][offset:][:gf64.SymbolSize], binary.LittleEndian.AppendUint64(nil, symbol))
		}
	}
	return forged
}

// runForgedJob ignores a refusal, which is the right answer to most of these plans.
func (s *simulation) runForgedJob(tracked *trackedSegment, forged [][]byte, coordinator topology.ServerID, targets []topology.ServerID) {
	plan := repair.Plan{Dimension: tracked.descriptor.Dimension, Targets: targets}
	plan.IsReplacement = slices.ContainsFunc(targets, func(id topology.ServerID) bool { return s.readShare(id, tracked.id) != nil })
	agreeing, indexes := map[int]topology.ServerID{}, []int(nil)
	for _, id := range excludeServers(slices.Concat(tracked.holders, s.config.ListServers()), targets) {
		index := s.getShareIndex(id)
		if _, isTaken := agreeing[index]; !isTaken && bytes.Equal(s.readShare(id, tracked.id), forged[index]) {
			agreeing[index], indexes = id, append(indexes, index)
		}
	}
	// A helper must not have the index of a target.
	isTargetIndex := func(index int) bool {
		return slices.ContainsFunc(targets, func(id topology.ServerID) bool { return s.getShareIndex(id) == index })
	}
	helpers := s.config.Shape.SelectIndependent(slices.DeleteFunc(slices.Clone(indexes), isTargetIndex), plan.Dimension).ListIndexes()
	if len(targets) == 0 || len(helpers) < plan.Dimension {
		return
	}
	for _, index := range indexes {
		if slices.Contains(helpers, index) {
			plan.Helpers = append(plan.Helpers, agreeing[index])
		} else {
			plan.Witnesses = append(plan.Witnesses, agreeing[index])
		}
	}
	var ranges repair.Ranges
	ranges.AddShare(tracked.id, tracked.descriptor, int64(len(forged[0])))
	job := repair.NewJob(plan, ranges.Items, ranges.Descriptors)
	isRunning := func(server topology.ServerID) bool { return s.GetServer(server) != nil }
	if job.Plan.AssignRoles(s.config, repair.RoleOptions{IsUp: isRunning, Variation: s.random.Uint64(), OmitsRelays: true}) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.test.Context(), clientTimeout)
	defer cancel()
	err := repair.Coordinator{Client: s.GetServer(coordinator).TransportClient}.RunJob(ctx, job)
	if s.recordStep("a forged job for %v with %d witnesses has ended: %v", targets, len(plan.Witnesses), err); err == nil {
		s.recordCoverage("a forged job has completed")
	}
}
