package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// wrongShareCheck compares status with the wrong shares of one segment.
type wrongShareCheck struct {
	*simulation
	tracked   *trackedSegment
	plantTime time.Time
	// detectionTime is when status first reported a finding, or a complete check that began after plantTime.
	detectionTime time.Time
}

func (s *simulation) runWrongKeyBlocks() { s.runWrongShares(0) }

func (s *simulation) runWrongRows() { s.runWrongShares(segment.KeyBlockSize) }

// runWrongShares gives a file shares that are wrong at offset, with valid fingerprints. Once the scrub has found them, status must count them as lost,
// whichever servers restart, until coset admin check has replaced them, or the rewrite for which it asks.
func (s *simulation) runWrongShares(offset int64) {
	key := fmt.Sprint("scrubbed/", s.workload.lastValue.Add(1))
	c := &wrongShareCheck{simulation: s, tracked: drawElement(s.random, s.putTrackedObject(key)), plantTime: time.Now()}
	wrong := drawSubset(s.random, c.tracked.holders, 1+s.random.IntN(8))
	if s.drawChance(50) {
		wrong = s.config.ListGroupServers(wrong[0].Group)
	}
	s.recordStep("plant wrong shares of segment %s on %v", c.tracked.id, wrong)
	s.markReplaceable(c.tracked.id)
	// The check names any wrong rows, but only a single wrong key block.
	mayNeedRewrite := offset < segment.KeyBlockSize && len(wrong) > 1
	for _, id := range wrong {
		repairtest.PlantWrongShare(s.test, s.GetServer(id).Store, c.tracked.id, offset)
	}
	if s.drawChance(30) {
		// A pass that runs without some of the wrong shares must not count as complete.
		s.stopServers(drawSubset(s.random, wrong, 1+s.random.IntN(len(wrong))))
		s.startScrub()
		c.checkStatusFor(s.config.Timing.GracePeriod / 2)
		s.endTransientFaults()
		s.requireRecovery()
	}
	s.startScrub()
	s.requireWithin(recoveryTimeout, func() error {
		if c.checkStatus(); c.detectionTime.IsZero() && len(c.listWrongPlacedHolders()) > 0 {
			return fmt.Errorf("the scrub has not found the wrong shares of %v", wrong)
		}
		return nil
	})
	c.checkStatusFor(detectionDelay + 2*time.Second)
	var coordinators []topology.ServerID
	for _, group := range s.config.Groups {
		coordinators = append(coordinators, s.listCoordinator(group.ID)...)
	}
	s.stopServers(drawElement(s.random, [][]topology.ServerID{coordinators, append(s.listLeader(), coordinators...), s.config.ListServers()}))
	c.checkStatusFor(drawDuration(s.random, time.Second, 10*time.Second))
	s.endTransientFaults()
	c.checkStatusFor(20 * time.Second)

	s.recordStep("check %s", key)
	s.requireWithin(recoveryTimeout, func() error {
		report, err := filecheck.CheckFile(s.test.Context(), s.Session, clustertest.Bucket, key, clientTimeout)
		if err == nil && report.NeedsRewrite && mayNeedRewrite {
			_, _, err = s.workload.clients[0].Rewrite(s.test.Context(), clustertest.Bucket, key, coset.RewriteOptions{})
		}
		if remaining := c.listWrongPlacedHolders(); err == nil && len(remaining) > 0 {
			return fmt.Errorf("%v still have wrong shares", remaining)
		}
		return err
	})
}

// listWrongPlacedHolders omits the servers that the segment has moved away from.
func (c *wrongShareCheck) listWrongPlacedHolders() []topology.ServerID {
	wrong := c.listWrongHolders(c.tracked)
	if snapshot, err := c.takeSnapshot(); err == nil {
		if record, exists := snapshot.segments[c.tracked.id]; exists {
			wrong = slices.DeleteFunc(wrong, func(id topology.ServerID) bool { return !record.placement.HasGroup(id.Group) })
		}
	}
	return wrong
}

func (c *wrongShareCheck) checkStatusFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
		c.checkStatus()
		c.stopAfterViolation()
	}
}

func (c *wrongShareCheck) checkStatus() {
	report, err := health.FetchReport(c.test.Context(), c.Session)
	if err != nil || report.CatalogError != "" {
		return
	}
	if c.detectionTime.IsZero() && (report.Scrub.InconsistentSegmentCount > 0 || report.Scrub.CheckedAt.After(c.plantTime)) {
		c.detectionTime = time.Now()
	}
	// Nothing but a repair changes a wrong share, so these were wrong throughout the report.
	wrong := c.listWrongPlacedHolders()
	if c.detectionTime.IsZero() || time.Since(c.detectionTime) < detectionDelay || len(wrong) == 0 {
		return
	}
	c.recordCoverage("status was compared with wrong shares")
	counts := countByGroup(c.tracked.holders, func(id topology.ServerID) bool { return slices.Contains(wrong, id) })
	margin := countSurvivableLosses(counts, c.tracked.descriptor.Dimension)
	if report.Healthy || !report.IsMarginUnknown && report.FileSurvivableLosses > margin {
		c.reportViolation(statusAccuracy, "status says healthy=%t and that every file survives %d losses, but %v have wrong shares of segment %s, "+
			"which survives %d", report.Healthy, report.FileSurvivableLosses, wrong, c.tracked.id, margin)
	}
}

// markReplaceable permits servers to drop their shares of id, which may be wrong.
func (s *simulation) markReplaceable(id segment.ID) { s.replaceableSegments.Store(id, true) }
