package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// runReturnAfterRecovery recovers the catalog from a minority, and lets the other voters return with their disks: after the
// survivors have been replaced as voters, or in a cold start with one group rolled back to the time before the recovery.
func (s *simulation) runReturnAfterRecovery() {
	// Every voter has every commit when the others stop, so even a confirmed recovery may lose nothing.
	resumeClients := suspend(s.workload.operationPermits)
	time.Sleep(3 * time.Second)
	voters := s.countVoters().listServers()
	missing := drawSubset(s.random, voters, len(voters)/2+s.random.IntN(len(voters)/2))
	survivors := excludeServers(voters, missing)
	group := s.config.ListGroupServers(drawElement(s.random, survivors).Group)
	s.recordStep("copy the disks of %v", group)
	images := s.CopyDisks(formatTargets(group)...)
	s.stopServers(missing)
	s.requireCatalog()
	resumeClients()
	s.waitForVoters("the recovered catalog has all its voters", func(current []topology.ServerID) bool { return len(current) >= len(voters) })

	isColdStart := s.drawChance(50)
	if !isColdStart || s.drawChance(30) {
		s.replaceVoters(survivors)
	}
	s.writeArchive(3)
	if s.drawChance(30) {
		s.releaseLostShares()
	}
	if !isColdStart {
		s.startServers(missing)
		s.readWithNewClients()
		return
	}
	s.stopServers(s.config.ListServers())
	s.rollBackDisks(images)
	late := excludeServers(survivors, group)
	// Often none of the servers that start first knows of the recovery.
	others := excludeServers(s.config.ListServers(), group, missing)
	late = append(late, drawSubset(s.random, others, drawElement(s.random, []int{0, s.random.IntN(len(others)), len(others)}))...)
	s.startServers(excludeServers(s.config.ListServers(), late))
	s.readWithNewClients()
}

func (s *simulation) waitForVoters(phase string, isReached func([]topology.ServerID) bool) {
	s.waitForPhase(phase, replacementStartTimeout, func() bool {
		voters := s.countVoters()
		return len(voters.membership.OutgoingVoters) == 0 && isReached(voters.listServers())
	})
}

// replaceVoters stops servers, a few at a time, until they are no voters, and starts them again.
func (s *simulation) replaceVoters(servers []topology.ServerID) {
	for batch := range slices.Chunk(servers, 3) {
		s.stopServers(batch)
		s.waitForVoters("the stopped voters are replaced", func(voters []topology.ServerID) bool {
			return len(excludeServers(voters, batch)) == len(voters)
		})
		s.startServers(batch)
		s.sleepBetween(3*time.Second, 10*time.Second)
	}
}

// readWithNewClients reads the newest archive key through processes that start from the voters of the signed configuration.
func (s *simulation) readWithNewClients() {
	keys := *s.workload.archiveKeys.Load()
	for index := range 2 * clientCount {
		s.sleepBetween(100*time.Millisecond, 10*time.Second)
		s.recordStep("read with a new client")
		s.workload.statWithNewClient(index%clientCount, keys[len(keys)-1])
	}
}

func (s *simulation) releaseLostShares() {
	s.recordStep("release the lost shares")
	s.requireWithin(s.getRecoveryTimeout(), func() error {
		ctx, cancel := context.WithTimeout(s.test.Context(), clientTimeout)
		defer cancel()
		return s.Session.Catalog.ReleaseLostShares(ctx)
	})
}
