package simulation

import (
	"bytes"
	"context"
	"errors"
	"path"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/topology"
)

func getDataPath(name string) string { return path.Join(clustertest.DataDirectory, name) }

func (s *simulation) hasCatalogDatabase(id topology.ServerID) bool {
	_, err := s.GetDisk(id).GetFiles().Stat(getDataPath(consensus.DatabaseDirectoryName))
	return err == nil
}

// runRestore backs the catalog up, moves groups, restores the backup, and injects a second fault in a random phase of
// the restore. Every archive key of the backup must stay readable, also after release-lost-shares.
func (s *simulation) runRestore() { s.restoreBackup(s.installBackup) }

// runReturnAfterRestore is runRestore while the old voters are only down. They return with their catalogs, sometimes
// together with the disks that a group had before the restore.
func (s *simulation) runReturnAfterRestore() {
	var oldVoters []topology.ServerID
	s.restoreBackup(func(file []byte) []topology.ServerID {
		oldVoters = s.countVoters().listServers()
		s.episodeImages = s.CopyDisks(clustertest.AllServers)
		var voters []topology.ServerID
		for zone := range s.config.Shape.ZoneCount {
			voters = append(voters, drawSubset(s.random, excludeServers(s.listZoneServers(zone), oldVoters), topology.VotersPerZone)...)
		}
		s.stopServers(oldVoters)
		restoreFile := s.createRestoreFile(file, voters)
		s.stopServers(voters)
		// A recently removed voter still has its database, beside which a server refuses a restore file.
		s.destroyCatalogs(voters)
		s.writeRestoreFiles(restoreFile, voters)
		s.startServers(voters)
		s.sleepBetween(5*time.Second, 30*time.Second)
		return voters
	})
	s.writeArchive(2)
	if s.drawChance(50) {
		s.rollBackGroup(oldVoters)
	}
	s.readWithNewClients()
}

// restoreBackup calls install with the backup. install returns the new voters.
func (s *simulation) restoreBackup(install func(file []byte) []topology.ServerID) {
	// A hot key of the backup could name a version that has been erased since, which only the operator can resolve.
	resumeClients := suspend(s.workload.operationPermits)
	s.deleteHotKeys()
	var file bytes.Buffer
	s.recordStep("back the catalog up")
	s.callCatalog(func(ctx context.Context) error {
		file.Reset()
		_, err := backup.Write(ctx, s.Session, &file, clientTimeout)
		return err
	})
	archiveKeys, markRestore := s.workload.archiveKeys.Load(), s.workload.versions.MarkBackup()
	s.workload.generation.Add(1)
	resumeClients()

	s.moveGroups()
	s.writeArchive(2)
	s.requireRecovery()

	resumeClients = suspend(s.workload.operationPermits)
	s.workload.generation.Add(1)
	s.workload.archiveKeys.Store(archiveKeys)
	markRestore()
	voters := install(file.Bytes())
	resumeClients()
	s.finishRestore(voters)
}

func (s *simulation) deleteHotKeys() {
	s.callCatalog(func(ctx context.Context) error {
		for object, err := range s.workload.clients[0].ListAll(ctx, clustertest.Bucket, "hot/") {
			if err != nil {
				return err
			}
			s.workload.deleteObject(0, object.Key)
			return errors.New("a hot key exists")
		}
		return nil
	})
}

// moveGroups moves the placements of up to three groups, of different zones, and returns those groups to service.
func (s *simulation) moveGroups() {
	if len(s.config.Groups) == s.config.Shape.ZoneCount {
		return
	}
	for _, zone := range s.random.Perm(s.config.Shape.ZoneCount)[:drawElement(s.random, []int{0, 1, 2, 2, 3, 3})] {
		source := drawElement(s.random, s.config.ListZoneGroups(zone))
		if s.drawChance(75) || s.config.Timing.GracePeriod > shortTiming.GracePeriod {
			s.setGroupState(source, topology.GroupDraining)
		} else {
			s.stopServers(s.config.ListGroupServers(source))
		}
		s.waitForMoveStart(source)
		s.waitForMoveEnd(source)
		s.startServers(s.config.ListGroupServers(source))
		if s.drawChance(85) {
			s.waitForErasure(source)
		}
	}
}

// installBackup erases every catalog and gives the new voters the restore file. It leaves those servers stopped.
func (s *simulation) installBackup(file []byte) []topology.ServerID {
	voters := s.config.InitialVoters
	restoreFile := s.createRestoreFile(file, voters)
	stopped := voters
	for _, id := range excludeServers(s.config.ListServers(), voters) {
		if s.hasCatalogDatabase(id) {
			stopped = append([]topology.ServerID{id}, stopped...)
		}
	}
	if s.drawChance(25) {
		stopped = s.config.ListServers()
	}
	s.stopServers(stopped)
	s.episodeImages = nil
	s.destroyCatalogs(stopped)
	s.writeRestoreFiles(restoreFile, voters)
	return voters
}

func (s *simulation) createRestoreFile(file []byte, voters []topology.ServerID) []byte {
	var restoreFile bytes.Buffer
	_, err := backup.WriteRestoreFile(s.test.Context(), s.Session, &restoreFile, bytes.NewReader(file), voters)
	s.requireNoError(err)
	return restoreFile.Bytes()
}

func (s *simulation) writeRestoreFiles(restoreFile []byte, voters []topology.ServerID) {
	s.recordStep("give the restore file to %v", voters)
	s.mutex.Lock()
	s.restoreCount++
	s.mutex.Unlock()
	for _, id := range voters {
		output, err := s.GetDisk(id).GetFiles().Create(getDataPath(consensus.RestoreFileName), vfs.WriteCategoryUnspecified)
		s.requireNoError(err)
		_, err = output.Write(bytes.Clone(restoreFile))
		s.requireNoError(errors.Join(err, output.Sync(), output.Close(), s.GetDisk(id).CreateDirectory(clustertest.DataDirectory)))
	}
}

// finishRestore starts the restored catalog and releases the lost shares, with a second fault in one phase.
func (s *simulation) finishRestore(voters []topology.ServerID) {
	faultPhase := s.random.IntN(4)
	s.startServers(s.config.ListServers())
	if faultPhase == 0 {
		s.sleepBetween(time.Millisecond, 2*time.Second)
		s.makeUnavailable(drawElement(s.random, [][]topology.ServerID{drawSubset(s.random, voters, 4), s.drawGroupServers(), s.drawAnySet()}))
		s.sleepBetween(100*time.Millisecond, 90*time.Second)
		s.endTransientFaults()
	}
	s.requireCatalog()
	s.acceptLostCommits()
	if faultPhase == 1 {
		s.injectSecondFault(s.drawGroupServers())
		s.endTransientFaults()
		s.requireCatalog()
	}
	if s.drawChance(50) {
		s.requireRecovery()
	}
	s.releaseLostShares()
	s.sleepBetween(10*time.Millisecond, 20*time.Second)
	if faultPhase == 2 {
		s.injectSecondFault(s.drawGroupServers())
	}
}
