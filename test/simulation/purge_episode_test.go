package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/topology"
)

// sampleLength is the number of leading bytes by which a share is found on a disk. They are key symbols, and so random.
const sampleLength = 16

// runPurge purges a key while its holders are away or move, before or after the retention of a version that it had.
// A confirmation is compared with the bytes on every disk, and a purge must be confirmed once the faults have ended.
func (s *simulation) runPurge() {
	key := fmt.Sprint("withdrawn/", s.workload.lastValue.Add(1))
	segments := s.putTrackedObject(key)
	holders := segments[0].holders
	disks := map[topology.ServerID]topology.DiskID{}
	for _, id := range holders {
		disks[id] = s.GetServer(id).Store.GetDiskID()
	}
	group := drawElement(s.random, holders).Group
	switch choice := s.random.IntN(5); {
	case choice == 0 && len(s.config.Groups) > s.config.Shape.ZoneCount:
		s.startMove(group)
		s.injectSecondFault(s.config.ListGroupServers(s.waitForMovePhase(group)))
	case choice == 1:
		s.makeUnavailable(drawSubset(s.random, holders, 1+s.random.IntN(2)))
	case choice == 2:
		s.planLoss(func(plan *lossPlan) { plan.addEach(s.drawToleratedSet()) }, s.destroyServers)
		s.replaceDestroyedServers()
	default:
		s.makeUnavailable(s.config.ListGroupServers(group))
	}
	if s.drawChance(70) {
		s.recordStep("delete or overwrite %s", key)
		if s.drawChance(60) {
			s.workload.deleteObject(0, key)
		} else {
			_ = s.workload.putObject(0, key, false) // A second fault may make the cluster refuse it.
		}
		time.Sleep(drawElement(s.random, []time.Duration{0, 1, 3, 3}) * s.config.Timing.Retention / 2)
	}
	purge := func() error {
		s.recordStep("purge %s", key)
		record, err := s.workload.clients[0].Purge(s.test.Context(), clustertest.Bucket, key, coset.PurgeOptions{})
		// The catalog may have stored the confirmation of an earlier call whose outcome was unknown.
		if err != nil && !errors.Is(err, coset.ErrNotFound) {
			return err
		}
		s.recordCoverage("a confirmed purge was compared with the disks")
		s.checkErased(segments)
		s.checkUnerasedDisks(record, disks)
		return nil
	}
	if purge() == nil {
		return
	}
	s.endTransientFaults()
	s.replaceDestroyedServers()
	s.requireWithin(s.getRecoveryTimeout(), func() error {
		err := purge()
		// The operator follows the error's instruction, which names unregistered shares that may be of the key.
		if err != nil && strings.Contains(err.Error(), "release-lost-shares") {
			s.releaseLostShares()
		}
		return err
	})
}

// checkUnerasedDisks requires record to name each of disks that its server no longer has.
func (s *simulation) checkUnerasedDisks(record coset.PurgeRecord, disks map[topology.ServerID]topology.DiskID) {
	for id, disk := range disks {
		isNamed := slices.ContainsFunc(record.UnerasedDisks, func(named coset.RetiredDisk) bool { return named.ID == catalog.FormatDiskID(disk) })
		if running := s.GetServer(id); running != nil && running.Store.GetDiskID() != disk && !isNamed {
			s.reportViolation(statusAccuracy, "a purge is confirmed, but its record omits the disk that %s had when the key was written", id)
			return
		}
	}
}

// checkErased reports a disk, of a running server or not, that has the first bytes of a share of segments.
func (s *simulation) checkErased(segments []*trackedSegment) {
	for _, id := range s.config.ListServers() {
		contents := readFiles(s.GetDisk(id).GetFiles(), getDataPath(config.ShareDirectoryName))
		for _, tracked := range segments {
			if bytes.Contains(contents, tracked.shares[s.getShareIndex(id)][:sampleLength]) {
				s.reportViolation(statusAccuracy, "a purge is confirmed, but the disk of %s has a share of segment %s", id, tracked.id)
				return
			}
		}
	}
}

// readFiles concatenates the files under path. A file that is removed meanwhile counts as empty.
func readFiles(files vfs.FS, path string) (contents []byte) {
	if names, err := files.List(path); err == nil {
		for _, name := range names {
			contents = append(contents, readFiles(files, files.PathJoin(path, name))...)
		}
	} else if file, err := files.Open(path); err == nil {
		defer file.Close()
		contents, _ = io.ReadAll(file)
	}
	return contents
}
