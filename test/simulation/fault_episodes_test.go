package simulation

import (
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/topology"
)

// failoverTimeout is how long reads and writes may be refused after a fault that the promise covers.
const failoverTimeout = time.Minute

func (s *simulation) drawDiskFault() diskFault {
	const all = memdisk.AllOperations
	operations := drawElement(s.random, []memdisk.Operation{all, all, memdisk.Syncs, memdisk.Writes | memdisk.Syncs})
	switch s.random.IntN(4) {
	case 0:
		return diskFault{Fault: memdisk.Fault{Operations: operations, Delay: drawDuration(s.random, 10*time.Millisecond, 5*time.Second)}}
	case 1:
		return diskFault{Fault: memdisk.Fault{Operations: operations, IsBlocked: true}}
	case 2:
		err := drawElement(s.random, []error{syscall.EIO, syscall.EROFS, syscall.EBADMSG})
		return diskFault{Fault: memdisk.Fault{Operations: operations, Err: err}}
	default:
		return diskFault{isFull: true}
	}
}

// runDiskFaults makes the disks of up to a group plus 2 servers slow, blocked, failed or full. Reads and writes must
// work meanwhile. The disks then recover, lose power first, or are replaced.
func (s *simulation) runDiskFaults() {
	if s.drawChance(30) {
		s.limitLinks()
	}
	var faulty []topology.ServerID
	s.planLoss(func(plan *lossPlan) { plan.addEach(s.drawToleratedSet()) }, func(servers []topology.ServerID) {
		faulty = servers
		s.setDiskFault(faulty, s.drawDiskFault())
	})
	s.requireWithin(failoverTimeout, s.workload.putArchiveObject)
	s.requireWithin(failoverTimeout, s.workload.readArchive)
	if len(faulty) > 0 && s.getDiskFault(faulty[0]).hasFailed() && s.drawChance(60) {
		s.recordCoverage("recovery with failed disks")
		s.requireRecovery()
	} else {
		s.sleepBetween(time.Second, 3*time.Minute)
	}
	s.requireWithin(failoverTimeout, s.workload.putArchiveObject)
	switch s.random.IntN(3) {
	case 0:
		s.stopServers(faulty)
	case 1:
		s.planLoss(func(plan *lossPlan) { plan.addEach(faulty) }, s.destroyServers)
		s.replaceSomeServers()
	}
}

// runTransientFaults injects a quick sequence of faults that destroy nothing.
func (s *simulation) runTransientFaults() {
	for range 3 + s.random.IntN(6) {
		s.injectTransientFault()
	}
}

// runPartition cuts the second client off with a minority of the voters, often with the leader. It reads there, also through new
// processes, while the first client writes on the other side.
func (s *simulation) runPartition() {
	voters := s.countVoters().listServers()
	minority := drawSubset(s.random, voters, 2+s.random.IntN(len(voters)/2-2))
	if s.drawChance(40) {
		minority = append(s.listLeader(), excludeServers(minority, s.listLeader())[1:]...)
	}
	if s.drawChance(30) {
		minority = s.listZoneServers(s.random.IntN(s.config.Shape.ZoneCount))
	}
	s.recordStep("partition %v and the second client", minority)
	s.Partition(append(formatTargets(minority), s.workload.labs[1].Name)...)
	s.sleepBetween(time.Millisecond, 2*time.Second)
	s.writeArchive(2)
	keys := *s.workload.archiveKeys.Load()
	s.workload.statObject(s.workload.clients[1], 1, keys[len(keys)-1])
	s.readWithNewClients()
}

// interruptRecovery sometimes injects transient faults into the recovery from an episode, and ends them.
func (s *simulation) interruptRecovery() {
	if !s.drawChance(30) {
		return
	}
	s.sleepBetween(5*time.Millisecond, 5*time.Second)
	for range 1 + s.random.IntN(2) {
		s.injectTransientFault()
	}
	s.endTransientFaults()
}

func (s *simulation) injectTransientFault() {
	switch s.random.IntN(11) {
	case 0, 1, 2:
		s.stopServers(s.drawAnySet())
	case 3, 4:
		s.partitionServers(s.drawAnySet())
	case 5:
		s.dropConnections(s.drawAnySet())
	case 6:
		s.limitLinks()
	case 7:
		slowSyncs := memdisk.Fault{Operations: memdisk.Syncs, Delay: drawDuration(s.random, time.Millisecond, time.Second)}
		s.setDiskFault(s.drawAnySet(), diskFault{Fault: slowSyncs})
	case 8:
		s.startScrub()
	case 9:
		s.startServers(s.drawAnySet())
	default:
		s.endTransientFaults()
	}
	s.sleepBetween(20*time.Millisecond, 20*time.Second)
}

func (s *simulation) dropConnections(servers []topology.ServerID) {
	s.recordStep("drop the connections of %v and of the labs", servers)
	for _, id := range servers {
		s.GetHost(id).DropConnections()
	}
	for _, lab := range s.workload.labs {
		lab.DropConnections()
	}
}
