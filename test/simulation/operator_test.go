package simulation

import (
	"context"
	"io"
	"time"

	"github.com/tinmoor/coset/internal/catalog/recovery"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/topology"
)

// operatorDelay is how long the catalog gets to recover unaided before the operator considers recover-catalog.
const operatorDelay = 30 * time.Second

// requireCatalog waits until the catalog answers. The operator steps in only where the product may ask for that.
func (s *simulation) requireCatalog() {
	startTime, wasRecovered := time.Now(), false
	s.requireWithin(recoveryTimeout, func() error {
		_, err := s.takeSnapshot()
		if voters := s.countVoters(); err != nil && time.Since(startTime) > operatorDelay && voters.needsOperator() {
			s.recordStep("recover the catalog from %v of %+v", voters.withState, voters.membership)
			s.recordCoverage("recover-catalog")
			wasRecovered = true
			s.startServersForRecovery()
			options := recovery.Options{IsConfirmed: true, Timeout: time.Minute, Output: io.Discard}
			return recovery.RecoverCatalog(s.test.Context(), s.Session, options)
		}
		return err
	})
	if wasRecovered {
		s.acceptLostCommits()
	}
}

// startServersForRecovery starts as few servers as recover-catalog needs to exclude a partition. None of them has catalog state.
func (s *simulation) startServersForRecovery() {
	missingCount, candidates := s.config.CountLineageQuorum(), []topology.ServerID(nil)
	for _, id := range s.config.ListServers() {
		if s.GetServer(id) != nil {
			missingCount--
		} else if !s.destroyed[id] && !s.hasCatalogDatabase(id) {
			candidates = append(candidates, id)
		}
	}
	s.startServers(candidates[:max(0, min(missingCount, len(candidates)))])
}

func (s *simulation) acceptLostCommits() {
	s.recordStep("accept the lost commits")
	s.callCatalog(s.Session.Catalog.AcceptLostCommits)
}

// startScrub is coset admin scrub. A server keeps a share that has moved away until the scrub has verified the new one.
func (s *simulation) startScrub() {
	s.recordStep("start the scrub")
	ctx, cancel := context.WithTimeout(s.test.Context(), snapshotTimeout)
	defer cancel()
	_ = scrub.StartPasses(ctx, s.Session.Transport, s.fetchLeaderMap()) // A group that is down scrubs later by itself.
}

// needsOperator reports whether the quorum is lost, or a cold start has too few voters to exclude a rolled-back group.
func (v voterSnapshot) needsOperator() bool {
	spareCount := v.countSpareVoters(v.withState, excludeNone)
	requiredCount := len(v.membership.Voters) - v.getQuorumSize() + v.getMostVotersInGroup() + 1
	return spareCount < 0 || v.countSpareVoters(v.withOpenGate, excludeNone) < 0 && v.getQuorumSize()+spareCount < requiredCount
}
