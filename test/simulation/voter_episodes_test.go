package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// replacementStartTimeout covers the silence after which a voter is replaced.
const replacementStartTimeout = 90 * time.Second

// waitForReplacementPhase waits until a change of voters has reached a random phase, and returns the joining servers.
func (s *simulation) waitForReplacementPhase() []topology.ServerID {
	initial := s.countVoters().membership
	// A change of voters takes several entries: it adds learners, enters the joint membership, and leaves it.
	changeCount, current := 1+s.random.IntN(3), initial
	s.waitForPhase(fmt.Sprintf("change %d of the membership", changeCount), replacementStartTimeout, func() bool {
		if membership := s.countVoters().membership; membership.Index > current.Index {
			current, changeCount = membership, changeCount-1
		}
		return changeCount == 0
	})
	return quorum.ListServers(slices.DeleteFunc(current.ListMembers(), initial.HasMember))
}

// runLossDuringReplacement destroys voters, and injects a second fault in a random phase of their replacement.
func (s *simulation) runLossDuringReplacement() {
	if s.drawChance(30) {
		s.limitLinks()
	}
	voters := drawSubset(s.random, s.countVoters().listServers(), 1+s.random.IntN(4))
	s.planLoss(func(plan *lossPlan) { plan.addEach(voters) }, s.destroyServers)
	if s.drawChance(30) {
		s.replaceServers(drawSubset(s.random, s.listDestroyedServers(), 1+s.random.IntN(len(voters))))
	}
	s.injectSecondFault(s.waitForReplacementPhase())
}

// runZoneLoss takes a zone down and then a group plus 2 voters. After a write has been acknowledged without the zone,
// the catalog must survive that unaided. Before, it may need recover-catalog. The servers keep their shares, because
// the older objects have dimension 54 and would not survive both losses.
func (s *simulation) runZoneLoss() {
	zone := s.listZoneServers(s.random.IntN(s.config.Shape.ZoneCount))
	s.stopServers(zone)
	if s.drawChance(50) {
		s.destroyCatalogs(zone)
	}
	if s.drawChance(40) {
		if s.drawChance(50) {
			s.waitForReplacementPhase()
		}
		s.loseQuorum(s.drawGroupPlusTwoVoters(zone))
		return
	}
	s.sleepBetween(5*time.Second, 90*time.Second)
	s.requireWithin(failoverTimeout, s.workload.putArchiveObject)
	keys := *s.workload.archiveKeys.Load()
	s.stopServers(s.drawGroupPlusTwoVoters(zone))
	s.requireDegradedReads(keys[len(keys)-1:])
}

// requireDegradedReads requires the catalog to work unaided, and keys to be readable.
func (s *simulation) requireDegradedReads(keys []string) {
	s.requireWithin(time.Minute, func() error {
		_, err := s.takeSnapshot()
		for index := 0; err == nil && index < len(keys); index++ {
			err = s.workload.readObject(0, keys[index])
		}
		return err
	})
}

// destroyCatalogs erases the catalog's state on stopped servers, and keeps their shares.
func (s *simulation) destroyCatalogs(servers []topology.ServerID) {
	s.recordStep("erase the catalogs of %v", servers)
	for _, id := range servers {
		disk := s.GetDisk(id)
		s.requireNoError(disk.GetFiles().RemoveAll(getDataPath(consensus.DatabaseDirectoryName)))
		s.requireNoError(disk.CreateDirectory(getDataPath("")))
	}
}

// loseQuorum stops servers, but fewer than a quorum of voters in all, and has the operator recover the catalog if needed.
func (s *simulation) loseQuorum(servers []topology.ServerID) {
	voters := s.countVoters()
	var lost []topology.ServerID
	// Every commit is on a quorum, so one of the voters beyond those that may lack it must be left.
	minSpareVoters := 1 - (2*voters.getQuorumSize() - len(voters.membership.Voters))
	for _, id := range servers {
		isLost := func(other topology.ServerID) bool { return other == id || slices.Contains(lost, other) }
		if voters.countSpareVoters(voters.withOpenGate, isLost) >= minSpareVoters {
			lost = append(lost, id)
		}
	}
	s.stopServers(lost)
	s.requireCatalog()
	s.sleepBetween(time.Second, 30*time.Second)
}

// runColdStart restarts everything with one group rolled back, after writes that only a quorum of voters has. The
// servers start in waves, and those that have the writes often come last.
func (s *simulation) runColdStart() {
	s.runColdStartAfter(func() bool { return s.workload.putArchiveObject() == nil })
}

// runColdStartAfterDelete is runColdStart with a delete, which unlike a put does not wait for the missing voters.
func (s *simulation) runColdStartAfterDelete() {
	key := fmt.Sprintf("hot/deleted/%d", s.workload.lastValue.Add(1))
	s.requireWithin(failoverTimeout, func() error { return s.workload.putObject(0, key, false) })
	s.runColdStartAfter(func() bool { return s.workload.deleteObject(0, key) })
	s.requireCatalog()
	s.workload.statWithNewClient(0, key)
}

// runColdStartAfter calls writeKey, which reports its acknowledgement, while only a quorum of voters is available.
func (s *simulation) runColdStartAfter(writeKey func() bool) {
	group := s.drawVoterGroup(nil)
	s.recordStep("copy the disks of %v", group)
	images := s.CopyDisks(formatTargets(group)...)
	lagging := s.drawSpareVoters(group)
	spareCount := len(lagging)
	if s.drawChance(20) {
		lagging = drawSubset(s.random, lagging, s.random.IntN(len(lagging)+1))
	}
	s.makeUnavailable(lagging)
	// The catalog delays writes as soon as it has noticed the loss, and replaces the voters.
	s.sleepBetween(time.Millisecond, 4*time.Second)
	membership := s.countVoters().membership
	if writeKey() && s.countVoters().membership.Index == membership.Index && len(lagging) == spareCount {
		s.recordCoverage("cold start after a write on exactly a quorum")
	}
	late := excludeServers(s.countVoters().listServers(), group, lagging)
	if s.drawChance(30) {
		late = drawSubset(s.random, s.countVoters().listServers(), s.random.IntN(6))
	}
	s.stopServers(s.config.ListServers())
	s.Heal()
	s.rollBackDisks(images)
	s.startServers(excludeServers(s.config.ListServers(), late))
	for wave := range slices.Chunk(drawSubset(s.random, late, len(late)), 1+s.random.IntN(4)) {
		s.sleepBetween(200*time.Millisecond, 20*time.Second)
		s.startServers(wave)
	}
}

// runRollbackDuringCommit rolls a group back while its voters' acknowledgements of a write are the only ones that the
// leader has. Just enough other voters then acknowledge, and those that hold the write become unavailable.
func (s *simulation) runRollbackDuringCommit() {
	defer suspend(s.workload.writePermits)()
	voters, leader := s.countVoters(), []topology.ServerID{s.WaitForLeader()}
	group := s.drawVoterGroup(leader)
	others := excludeServers(voters.listServers(), group, leader)
	delayed := drawSubset(s.random, others, voters.getQuorumSize()-(len(voters.membership.Voters)-len(others)))
	lagging := excludeServers(others, delayed)

	s.recordStep("copy the disks of %v", group)
	images := s.CopyDisks(formatTargets(group)...)
	blockedLog := memdisk.Fault{IsBlocked: true, Operations: memdisk.Writes, PathContains: consensus.DatabaseDirectoryName}
	s.setDiskFault(others, diskFault{Fault: blockedLog})
	var write sync.WaitGroup
	write.Go(func() {
		if s.workload.putArchiveObject() == nil {
			s.recordCoverage("write acknowledged across a rollback")
		}
	})
	defer write.Wait()
	s.sleepBetween(50*time.Millisecond, 500*time.Millisecond)
	s.rollBackDisks(images)
	if s.drawChance(80) {
		s.recordStep("partition %v from %v", leader, group)
		s.DropTraffic(formatTargets(leader), formatTargets(group))
		s.DropTraffic(formatTargets(group), formatTargets(leader))
	}
	s.startServers(group)
	s.sleepBetween(20*time.Millisecond, 2*time.Second)
	s.setDiskFault(delayed, diskFault{})
	write.Wait()
	s.makeUnavailable(append(delayed, leader...))
	s.stopServers(lagging)
	s.setDiskFault(lagging, diskFault{})
	s.startServers(lagging)
	s.sleepBetween(time.Second, 15*time.Second)
}

// runSequentialShutdown stops one server after another, slowly enough for the leader to replace their voters. The group
// that stopped last then loses its catalogs before the start, or returns to those disks after further writes.
func (s *simulation) runSequentialShutdown() {
	lastGroup := s.drawVoterGroup(nil)
	for _, id := range append(excludeServers(s.config.ListServers(), lastGroup), lastGroup...) {
		s.stopServers([]topology.ServerID{id})
		s.sleepBetween(500*time.Millisecond, 1500*time.Millisecond)
	}
	if s.drawChance(50) {
		s.destroyCatalogs(lastGroup)
		s.startServers(s.config.ListServers())
		s.requireDegradedReads(*s.workload.archiveKeys.Load())
		return
	}
	s.recordStep("copy the disks of %v", lastGroup)
	images := s.CopyDisks(formatTargets(lastGroup)...)
	s.startServers(s.config.ListServers())
	s.writeArchive(2)
	s.rollBackDisks(images)
	s.startServers(lastGroup)
	s.readWithNewClients()
}
