package simulation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/topology"
)

// checkReplicasEqual stops the voters, and compares the databases of those that have applied the same entries.
func (s *simulation) checkReplicasEqual() {
	s.recordStep("compare the replicas")
	s.Network.SetPartition(func(_, _ *memnet.Host) bool { return true })
	time.Sleep(time.Second)
	votersByIndex := map[uint64][]topology.ServerID{}
	for _, member := range s.countVoters().withOpenGate {
		index := s.GetServer(member.GetServer()).CatalogService.GetConsensusStatus().AppliedIndex
		votersByIndex[index] = append(votersByIndex[index], member.GetServer())
	}
	comparisonCount := 0
	for index, voters := range votersByIndex {
		s.Stop(formatTargets(voters)...)
		expected := s.hashCatalog(voters[0])
		for _, id := range voters[1:] {
			if comparisonCount++; s.hashCatalog(id) != expected {
				s.reportViolation(safety, "the catalogs of %s and %s differ at index %d", voters[0], id, index)
			}
		}
	}
	if comparisonCount == 0 {
		s.reportViolation(liveness, "no two voters have applied the same entries: %v", votersByIndex)
	}
}

// hashCatalog returns the hash of the state machine's keys and values on a stopped server.
func (s *simulation) hashCatalog(id topology.ServerID) [sha256.Size]byte {
	options := storage.NewPebbleOptions(s.GetDisk(id).GetFiles(), s.logger, func(err error) { s.test.Error(err) })
	options.ReadOnly = true
	database, err := pebble.Open(getDataPath(consensus.DatabaseDirectoryName), options)
	s.requireNoError(err)
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{0x01}, UpperBound: []byte{0xff}})
	s.requireNoError(err)
	hash := sha256.New()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		fmt.Fprintf(hash, "%x=%x\n", iterator.Key(), iterator.Value())
	}
	s.requireNoError(errors.Join(iterator.Close(), database.Close()))
	return [sha256.Size]byte(hash.Sum(nil))
}

// checkQuarantines reports a voter that has set its database aside. No fault damages a file, so its state has diverged.
func (m *monitor) checkQuarantines() {
	for _, id := range m.config.ListServers() {
		if _, err := m.GetDisk(id).GetFiles().Stat(getDataPath("catalog-damaged")); err == nil && !m.hasHadDiskFault(id) {
			m.reportViolation(safety, "%s has set its catalog aside as damaged or diverged", id)
		}
	}
}
