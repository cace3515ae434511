package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// detectionDelay is how long coset status may overlook a failed disk, or the missing shares of a new segment.
	detectionDelay = 15 * time.Second
	// maxSnapshotGap is the longest time between two snapshots in which a segment cannot leave a group and return.
	maxSnapshotGap = 30 * time.Second
)

// monitor checks the invariants throughout a run.
type monitor struct {
	*simulation
	// The fields below describe the catalog's history since the restore with the number observedRestoreCount.
	observedRestoreCount int
	previous             *clusterSnapshot
	leadersByTerm        map[uint64]quorum.MemberID
	// firstSeenTimes holds when each segment was first live.
	firstSeenTimes map[segment.ID]time.Time
	// hasLeft holds the groups that each segment has moved away from.
	hasLeft map[segmentGroup]bool
	// reportedShares holds the deletions that checkReportedShare has yet to decide.
	reportedShares []*reportedShare
}

type segmentGroup struct {
	segment segment.ID
	group   topology.GroupID
}

func newMonitor(s *simulation) *monitor { return &monitor{simulation: s, observedRestoreCount: -1} }

func (m *monitor) run(ctx context.Context) {
	for m.sleepBetweenOperations(ctx, time.Second, 15*time.Second) {
		m.followRestores()
		m.checkLeaders()
		m.checkExits()
		m.checkQuarantines()
		stepCount := m.stepCount.Load()
		before := m.observe()
		if before == nil {
			continue
		}
		report, err := health.FetchReport(ctx, m.Session)
		// Without a step, only repair changes the margin, so it cannot peak between the two snapshots.
		if after := m.observe(); err == nil && after != nil && !m.isStopping.Load() && !m.hasLiars() &&
			stepCount == m.stepCount.Load() {
			m.checkScrubClaim(report, before, after)
			m.checkReport(report, before, after)
		}
	}
}

// followRestores forgets the previous history after a restore, and reports whether there was one.
func (m *monitor) followRestores() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.observedRestoreCount == m.restoreCount {
		return false
	}
	m.observedRestoreCount, m.previous, m.leadersByTerm = m.restoreCount, nil, map[uint64]quorum.MemberID{}
	m.firstSeenTimes, m.hasLeft = map[segment.ID]time.Time{}, map[segmentGroup]bool{}
	return true
}

// observe takes a snapshot and compares it with the previous one. It returns nil if the catalog does not answer.
func (m *monitor) observe() *clusterSnapshot {
	current, err := m.takeSnapshot()
	if m.followRestores() || err != nil {
		return nil
	}
	for id := range current.segments {
		if _, isKnown := m.firstSeenTimes[id]; !isKnown {
			m.firstSeenTimes[id] = current.time
		}
	}
	if m.previous != nil {
		m.checkDeletions(m.previous, current)
	}
	m.reportedShares = slices.DeleteFunc(m.reportedShares, func(reported *reportedShare) bool { return m.checkReportedShare(reported, current) })
	m.previous = current
	return current
}

func (m *monitor) checkLeaders() {
	for _, id := range m.config.ListServers() {
		running := m.GetServer(id)
		if running == nil {
			continue
		}
		if status := running.CatalogService.GetConsensusStatus(); status.IsLeader {
			if earlier, isKnown := m.leadersByTerm[status.Term]; isKnown && earlier != status.Member {
				m.reportViolation(safety, "%s and %s have both led term %d", earlier, status.Member, status.Term)
			}
			m.leadersByTerm[status.Term] = status.Member
		}
	}
}

// checkExits reports a server that has stopped itself although its disk never had a fault.
func (m *monitor) checkExits() {
	for _, id := range m.config.ListServers() {
		if err := m.GetFailure(id); err != nil && !m.hasHadDiskFault(id) {
			m.reportViolation(liveness, "server %s: %v", id, err)
		}
	}
}

// checkDeletions reports a share that has disappeared from a sound disk while its segment was live in that group. A
// group that the segment has left once may delete its old copy even after the segment's return.
func (m *monitor) checkDeletions(previous, current *clusterSnapshot) {
	for id, earlier := range previous.segments {
		live, isLive := current.segments[id]
		if _, isReplaceable := m.replaceableSegments.Load(id); !isLive || isReplaceable {
			continue
		}
		for _, group := range earlier.placement.Groups {
			if !live.placement.HasGroup(group) || live.placement.ID != earlier.placement.ID && current.time.Sub(previous.time) > maxSnapshotGap {
				m.hasLeft[segmentGroup{id, group}] = true
			}
			if m.hasLeft[segmentGroup{id, group}] {
				continue
			}
			for _, server := range previous.listHolders(id, group) {
				if current.shares[server] == nil || current.machines[server] != previous.machines[server] || m.isLiar(server) ||
					m.hasDiskChangedSince(server, previous.time) {
					continue
				}
				if decided := live.decision.Generation; !current.shares[server][id] {
					m.confirmDeletion(server, id, live)
				} else if previous.hasGeneration(server, id, decided) && !current.hasGeneration(server, id, decided) &&
					current.generations[server][id].DecisionNumber <= live.decision.Number {
					m.reportViolation(safety, "%s has erased the generation of decision %+v of segment %s, and has %+v",
						server, live.decision, id, current.generations[server][id])
				}
			}
		}
	}
}

// confirmDeletion reports the deletion unless the segment died or moved between the listing and the count of shares.
func (m *monitor) confirmDeletion(server topology.ServerID, id segment.ID, live liveSegment) {
	if reported := m.findReportedShare(server, id); reported != nil {
		m.reportedShares = append(m.reportedShares, reported)
		return
	}
	later, err := m.takeSnapshot()
	if err == nil && later.segments[id].placement != nil && later.segments[id].placement.ID == live.placement.ID {
		m.reportViolation(safety, "%s has deleted its share of segment %s, which is live at placement %+v", server, id, *live.placement)
	}
}

// isBeingErased reports whether id has lost a share between the snapshots and is now dead. It then died between the listing and the count of after.
func (m *monitor) isBeingErased(id segment.ID, before, after *clusterSnapshot) bool {
	if !slices.ContainsFunc(before.listHolders(id, after.segments[id].placement.Groups...), func(server topology.ServerID) bool {
		return after.shares[server] != nil && !after.shares[server][id]
	}) {
		return false
	}
	current, err := m.takeSnapshot()
	return err == nil && current.segments[id].placement == nil
}

// isSuperseded reports whether no version or upload refers to id. It does not use the query behind coset status.
func (m *monitor) isSuperseded(id segment.ID, bucket string) (bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), snapshotTimeout)
	defer cancel()
	// The workload stays far below the size of a page. A truncated page exempts no segment.
	page, err := m.Session.Catalog.ListSegmentReferences(ctx, catalog.ReferencesRequest{Bucket: bucket})
	if err != nil || page.NextCursor != nil {
		return false, err
	}
	return !slices.ContainsFunc(page.References, func(reference catalog.SegmentReference) bool { return slices.Contains(reference.Segments, id) }), nil
}

// hasFailedDisk reports whether every call to a server's disk has failed or blocked for longer than detectionDelay.
func (m *monitor) hasFailedDisk(id topology.ServerID, now time.Time) bool {
	fault := m.getDiskFault(id)
	return fault.hasFailed() && fault.Operations == memdisk.AllOperations && now.Sub(fault.startTime) > detectionDelay
}

// checkReport requires that report claims no more than the better of the snapshots before and after it.
func (m *monitor) checkReport(report *health.Report, before, after *clusterSnapshot) {
	if report.CatalogError != "" || report.IsMarginUnknown {
		return
	}
	isFailed := func(id topology.ServerID) bool { return m.hasFailedDisk(id, before.time) }
	countSpareVoters := func(c *clusterSnapshot) int { return c.voters.countSpareVoters(c.voters.withState, isFailed) }
	claim := max(report.SurvivableLosses, report.CatalogSurvivableLosses)
	if margin := max(countSpareVoters(before), countSpareVoters(after), -1); claim > margin {
		m.reportViolation(statusAccuracy, "status says that the catalog survives %d losses, but it survives %d: %v of %+v run",
			claim, margin, after.voters.withState, after.voters.membership)
	}
	claim = max(report.SurvivableLosses, report.FileSurvivableLosses)
	for id, earlier := range before.segments {
		later, isLive := after.segments[id]
		if !isLive || before.time.Sub(m.firstSeenTimes[id]) < detectionDelay {
			continue
		}
		earlierCounts := countByGroup(before.listHolders(id, earlier.placement.Groups...), isFailed)
		laterCounts := countByGroup(after.listHolders(id, later.placement.Groups...), isFailed)
		margin := max(countSurvivableLosses(earlierCounts, earlier.dimension), countSurvivableLosses(laterCounts, later.dimension))
		isComplete := max(sumCounts(earlierCounts), sumCounts(laterCounts)) == m.config.CountShares()
		if (claim > margin || report.Healthy && !isComplete) && m.isBeingErased(id, before, after) {
			// The erased shares may have existed together with those that were rebuilt meanwhile.
			holders := slices.Concat(before.listHolders(id, later.placement.Groups...), after.listHolders(id, later.placement.Groups...))
			slices.SortFunc(holders, topology.ServerID.Compare)
			counts := countByGroup(slices.Compact(holders), isFailed)
			margin = max(margin, countSurvivableLosses(counts, later.dimension))
			isComplete = isComplete || sumCounts(counts) == m.config.CountShares()
		}
		if claim > margin && report.OmitsSuperseded && !report.Healthy {
			if isSuperseded, err := m.isSuperseded(id, later.bucket); isSuperseded || err != nil {
				continue
			}
		}
		if claim > margin || report.Healthy && !isComplete {
			m.reportViolation(statusAccuracy, "status says healthy=%t and that every file survives %d losses, but segment %s of placement %+v "+
				"has the share counts %v and then %v, and survives %d", report.Healthy, claim, id, *later.placement, earlierCounts, laterCounts, margin)
			return
		}
	}
}

// checkScrubClaim requires that a complete check did not begin after the crash of a server that still holds a live share.
// With spares, another machine may have had the share checked.
func (m *monitor) checkScrubClaim(report *health.Report, before, after *clusterSnapshot) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for server, outage := range m.outages {
		for _, id := range outage.shares {
			earlier, later := before.segments[id].placement, after.segments[id].placement
			if earlier != nil && later != nil && len(m.spares) == 0 && earlier.HasGroup(server.Group) && later.HasGroup(server.Group) &&
				report.Scrub.CheckedAt.After(outage.startTime) {
				m.reportViolation(statusAccuracy, "status says that every share was checked after %s, but %s has been down with a share of segment %s since %s",
					report.Scrub.CheckedAt, server, id, outage.startTime)
				return
			}
		}
	}
}

func sumCounts(counts []int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
