package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// diskFault is a fault of one server's disk.
type diskFault struct {
	memdisk.Fault
	isFull    bool
	startTime time.Time
}

func (f diskFault) isSet() bool { return !f.startTime.IsZero() }

func formatTargets(servers []topology.ServerID) []string {
	return clustertest.FormatTargets(servers...)
}

// hasFailed reports whether the disk completes no write.
func (f diskFault) hasFailed() bool { return f.IsBlocked || f.Err != nil }

// outage describes a stopped server.
type outage struct {
	startTime time.Time
	shares    []segment.ID
}

// recordOutages must be called at the instant before servers crash.
func (s *simulation) recordOutages(servers []topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range servers {
		if running := s.Cluster.GetServer(id); running != nil {
			s.outages[id] = outage{time.Now(), running.Store.ListIDs()}
		}
	}
}

func (s *simulation) forgetOutages(servers []topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range servers {
		delete(s.outages, id)
	}
}

// stopServers takes servers down with their disks intact, sometimes cleanly.
func (s *simulation) stopServers(servers []topology.ServerID) {
	if s.drawChance(85) || slices.ContainsFunc(servers, func(id topology.ServerID) bool { return s.getDiskFault(id).isSet() }) {
		s.crashServers(servers)
		return
	}
	s.recordStep("stop %v", servers)
	s.isStopping.Store(true)
	defer s.isStopping.Store(false)
	s.Stop(formatTargets(servers)...)
	s.recordStep("the servers have stopped")
}

// crashServers takes servers down at once, by SIGKILL or a power loss.
func (s *simulation) crashServers(servers []topology.ServerID) {
	s.recordOutages(servers)
	switch s.random.IntN(3) {
	case 0:
		s.recordStep("kill %v", servers)
		s.Kill(formatTargets(servers)...)
	case 1:
		s.recordStep("cut the power of %v", servers)
		s.CutPower(formatTargets(servers)...)
	default:
		s.recordStep("cut the power of %v, and drop every unsynced write", servers)
		s.CutPowerAndDropWrites(formatTargets(servers)...)
	}
}

// startServers starts those of servers that are stopped and not destroyed.
func (s *simulation) startServers(servers []topology.ServerID) {
	servers = slices.DeleteFunc(slices.Clone(servers), func(id topology.ServerID) bool { return s.destroyed[id] || s.Cluster.GetServer(id) != nil })
	if len(servers) > 0 {
		s.recordStep("start %v", servers)
		s.forgetOutages(servers)
		s.Launch(formatTargets(servers)...)
	}
}

// destroyServers takes servers down and erases their disks. They stay down until replaceServers.
func (s *simulation) destroyServers(servers []topology.ServerID) {
	s.crashServers(servers)
	s.recordStep("destroy %v", servers)
	s.forgetOutages(servers)
	s.Wipe(formatTargets(servers)...)
	s.recordDiskChange(servers, diskFault{})
	for _, id := range servers {
		s.destroyed[id] = true
	}
}

// replaceServers starts destroyed servers with empty disks.
func (s *simulation) replaceServers(servers []topology.ServerID) {
	for _, id := range servers {
		delete(s.destroyed, id)
	}
	s.startServers(servers)
}

func (s *simulation) listDestroyedServers() []topology.ServerID {
	return slices.SortedFunc(maps.Keys(s.destroyed), topology.ServerID.Compare)
}

func (s *simulation) replaceDestroyedServers() { s.replaceServers(s.listDestroyedServers()) }

// rollBackDisks kills the servers of images and gives them those contents.
func (s *simulation) rollBackDisks(images map[topology.ServerID]memdisk.Image) {
	servers := slices.SortedFunc(maps.Keys(images), topology.ServerID.Compare)
	s.recordStep("roll back %v", servers)
	s.RollBackDisks(images)
	s.recordDiskChange(servers, diskFault{})
}

// setDiskFault replaces the fault of the servers' disks. The zero diskFault ends it.
func (s *simulation) setDiskFault(servers []topology.ServerID, fault diskFault) {
	s.recordStep("set the disk fault %+v, full=%t on %v", fault.Fault, fault.isFull, servers)
	if fault != (diskFault{}) {
		fault.startTime = time.Now()
	}
	s.recordDiskChange(servers, fault)
	s.SetDiskFault(fault.Fault, formatTargets(servers)...)
	freeBytes := int64(memdisk.DefaultCapacity)
	if fault.isFull {
		freeBytes = drawElement(s.random, []int64{0, 10_000, 1 << 20})
	}
	s.SetFreeBytes(freeBytes, formatTargets(servers)...)
}

func (s *simulation) recordDiskChange(servers []topology.ServerID, fault diskFault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range servers {
		s.diskChangeTimes[id], s.diskFaults[id] = time.Now(), fault
		s.faultyDiskServers[id] = s.faultyDiskServers[id] || fault.isSet()
	}
}

func (s *simulation) getDiskFault(id topology.ServerID) diskFault {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.diskFaults[id]
}

func (s *simulation) hasHadDiskFault(id topology.ServerID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.faultyDiskServers[id]
}

// hasDiskChangedSince reports whether the server's disk has been wiped, rolled back or faulty at or after startTime.
func (s *simulation) hasDiskChangedSince(id topology.ServerID, startTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.diskFaults[id].isSet() || !s.diskChangeTimes[id].Before(startTime)
}

// partitionServers cuts servers off in one direction or both, often together with the second client.
func (s *simulation) partitionServers(servers []topology.ServerID) {
	targets := formatTargets(servers)
	if s.drawChance(60) {
		targets = append(targets, s.workload.labs[1].Name)
	}
	switch s.random.IntN(4) {
	case 0:
		s.recordStep("drop the inbound traffic of %v", targets)
		s.DropInbound(targets...)
	case 1:
		s.recordStep("drop the outbound traffic of %v", targets)
		s.DropOutbound(targets...)
	default:
		s.recordStep("partition %v", targets)
		s.DropInbound(targets...)
		s.DropOutbound(targets...)
	}
}

// makeUnavailable stops or partitions servers until endTransientFaults.
func (s *simulation) makeUnavailable(servers []topology.ServerID) {
	if s.drawChance(65) {
		s.stopServers(servers)
	} else {
		s.partitionServers(servers)
	}
}

// limitLinks limits the links between zones, or those of the labs.
func (s *simulation) limitLinks() {
	link := memnet.Link{
		BitsPerSecond: drawElement(s.random, []int64{20e6, 100e6, 300e6}),
		Delay:         drawDuration(s.random, time.Millisecond, 20*time.Millisecond),
	}
	if s.drawChance(60) {
		s.recordStep("limit the links between zones to %+v", link)
		s.SetZoneLinks(link)
		return
	}
	s.recordStep("limit the labs' links to %+v", link)
	for _, lab := range s.workload.labs {
		lab.SetLink(link)
	}
}

// endTransientFaults ends the partitions and the faults of disks, and starts every server that is not destroyed.
// Limits of links stay, because recovery must succeed under them.
func (s *simulation) endTransientFaults() {
	s.recordStep("heal the network")
	s.Heal()
	isHealthy := func(id topology.ServerID) bool { return !s.getDiskFault(id).isSet() }
	if faulty := slices.DeleteFunc(s.config.ListServers(), isHealthy); len(faulty) > 0 {
		s.setDiskFault(faulty, diskFault{})
	}
	s.startServers(s.config.ListServers())
}
