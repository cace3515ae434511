package membership

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// member is a coordinator's record of one server.
type member struct {
	// isKnown is false until the first poll has ended.
	isKnown   bool
	isPolling bool
	// hasAnswered is false if a poll has failed since heartbeat.
	hasAnswered bool
	heartbeat   Heartbeat
	slowness    slowness
	// isUp is the result of selectUpSlots, unless the member is that of selectYieldingSlot.
	isUp, isYielding bool
	arrivalNumber    uint64
	// suspectedSince is the time since which the catalog leader has not reached the member, or zero.
	suspectedSince time.Time
	// isUnreachable is set while witnesses in other groups confirm that.
	isUnreachable bool
}

func (r *member) isWorking() bool { return r.hasAnswered && r.heartbeat.DiskFailure == "" }

func (r *member) getReport() catalog.MemberReport {
	return catalog.MemberReport{
		Up: r.isUp, IsYielding: r.isYielding, Full: r.heartbeat.Full, Slow: r.isWorking() && r.slowness.isSlow, DiskID: r.heartbeat.DiskID,
	}
}

// coordinateGroup polls and reports until ctx ends or this server must leave the role.
func (m *Monitor) coordinateGroup(ctx context.Context) {
	servers := m.options.Credentials.GetConfig().ListGroupServers(m.self.Group)
	m.setMembers(make([]member, len(servers)))
	defer m.setMembers(nil)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { m.sendReports(ctx) })
	for ctx.Err() == nil && m.getTakeoverDelay() <= 0 {
		m.mutex.Lock()
		m.detectIsolation()
		for slot, server := range servers {
			if record := &m.members[slot]; !record.isPolling {
				record.isPolling = true
				request := m.update
				request.IsImpaired = record.heartbeat.DiskFailure != "" || record.slowness.isSlow && !m.members[m.self.Slot].slowness.isSlow
				tasks.Go(func() { m.pollMember(ctx, server, &request) })
			}
		}
		m.mutex.Unlock()
		_ = wait.Sleep(ctx, pollInterval)
	}
}

func (m *Monitor) setMembers(members []member) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.members, m.update, m.clusterServiceTime, m.returningSlots = members, pollRequest{}, nil, nil
}

func (m *Monitor) fetchHeartbeat(ctx context.Context, server topology.ServerID, request *pollRequest) (*Heartbeat, error) {
	if server == m.self {
		return new(m.options.GetHeartbeat()), nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return pollEndpoint.Call(ctx, m.options.Client, server, request)
}

func (m *Monitor) pollMember(ctx context.Context, server topology.ServerID, request *pollRequest) {
	start := time.Now()
	heartbeat, err := m.fetchHeartbeat(ctx, server, request)
	if elapsed := time.Since(start); err != nil && (elapsed < pollInterval || elapsed > pollTimeout+pollInterval) {
		// A connection that was closed for a renewed certificate, or a pause of this process, says nothing of the member.
		heartbeat, err = m.fetchHeartbeat(ctx, server, request)
	}
	if ctx.Err() != nil {
		return
	}
	if previous, current := m.recordPoll(server, heartbeat, err); previous.Up && !current.Up || !previous.Slow && current.Slow {
		m.options.Logger.Warn("a server of the group is down or slow", "member", server, "is_slow", current.Slow, "error", err)
	}
}

// recordPoll returns the member's report before and after the poll.
func (m *Monitor) recordPoll(server topology.ServerID, heartbeat *Heartbeat, err error) (previous, current catalog.MemberReport) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now, record := time.Now(), &m.members[server.Slot]
	previous, wasKnown := record.getReport(), record.isKnown
	record.isKnown, record.isPolling, record.hasAnswered = true, false, err == nil
	if err == nil {
		if heartbeat.BootID != record.heartbeat.BootID {
			record.slowness = slowness{}
		}
		record.heartbeat = *heartbeat
		isOutlier := isGroupOutlier(m.members, int(server.Slot))
		// The comparison with other groups finds a group whose disks are slow together.
		isClusterOutlier := m.clusterServiceTime != nil && exceedsMedian(heartbeat.DiskServiceTime, *m.clusterServiceTime)
		record.slowness.recordSample(isOutlier || isClusterOutlier, now)
		record.slowness.recordLatency(heartbeat, now)
		// A member that is backing off was an outlier for slowOnsetDelay before this server became its coordinator.
		record.slowness.isSlow = record.slowness.isSlow || isOutlier && heartbeat.IsBackingOff
		if server == m.self && isOutlier && record.slowness.isSlow {
			m.backoff.startBackoff(now, 2*minBackoffDuration)
		}
	}
	hasChange := m.updateUpSlots()
	if current = record.getReport(); hasChange || !wasKnown || current != previous {
		wait.SendSignal(m.reportSignal)
	}
	return previous, current
}

// updateUpSlots reports whether a member has come up or gone down. The caller holds the mutex.
func (m *Monitor) updateUpSlots() (hasChange bool) {
	upSlots := selectUpSlots(m.members)
	yieldingSlot := selectYieldingSlot(m.members, upSlots, m.returningSlots, m.isRepairIdle)
	for slot, isUp := range upSlots {
		record := &m.members[slot]
		record.isYielding = slot == yieldingSlot
		if isUp = isUp && !record.isYielding; record.isUp != isUp {
			m.lastArrivalNumber++
			record.isUp, record.arrivalNumber, hasChange = isUp, m.lastArrivalNumber, true
		}
	}
	return hasChange
}

// sendReports reports the group periodically, and at once after a change.
func (m *Monitor) sendReports(ctx context.Context) {
	var estimator timeEstimator
	for wait.SleepUntilSignal(ctx, catalog.GroupReportInterval, m.reportSignal) == nil {
		report := m.newGroupReport()
		if report == nil {
			continue
		}
		report.Repair = m.options.GetRepairProgress()
		report.RepairTimeLeft = estimator.recordProgress(&report.Repair, time.Now())
		reportContext, cancel := context.WithTimeout(ctx, 2*catalog.GroupReportInterval)
		update, err := m.options.Catalog.ReportGroup(reportContext, *report)
		if err == nil {
			_, err = m.options.Catalog.FetchMapVersion(reportContext, update.MapVersion)
		}
		cancel()
		if err != nil {
			m.options.Logger.Debug("report the group", "error", err)
			continue
		}
		m.mutex.Lock()
		m.update = pollRequest{MapVersion: update.MapVersion, DeadLogCursor: update.DeadLogCursor}
		m.clusterServiceTime, m.unreportedSince, m.returningSlots = &update.DiskServiceTime, time.Time{}, update.ReturningSlots
		m.recordSuspicionsLocked(update.UnansweredSlots)
		m.isRepairIdle = report.Repair.IsSurveyComplete && report.Repair.DegradedSegmentCount == 0
		m.mutex.Unlock()
		m.options.SetDeadLogEnd(update.DeadLogCursor)
		m.options.ObserveGroupUpdate(update)
	}
}

// newGroupReport describes the members. One whose first poll is pending keeps its state in the map; without a map the
// result is then nil.
func (m *Monitor) newGroupReport() *catalog.GroupReport {
	clusterMap := m.options.Catalog.GetCachedMap()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	report := &catalog.GroupReport{Group: m.self.Group, Members: make([]catalog.MemberReport, len(m.members)), Spares: map[uint8]topology.ServerID{}}
	report.DiskServiceTime, _, _ = computeMedians(m.members, -1)
	for slot, member := range m.members {
		report.Members[slot] = member.getReport()
		report.Members[slot].SpareBytes = member.heartbeat.SpareBytes
		report.Members[slot].SpareReserveBytes = member.heartbeat.SpareReserveBytes
		spare := member.heartbeat.Spare
		if !member.isKnown {
			if clusterMap == nil {
				return nil
			}
			previous := clusterMap.GetServer(topology.ServerID{Group: m.self.Group, Slot: uint8(slot)})
			report.Members[slot].Up, report.Members[slot].Full = previous.Up, previous.Full
			spare = new(clusterMap.GetHolder(topology.ServerID{Group: m.self.Group, Slot: uint8(slot)}))
			report.Members[slot].IsYielding = !previous.Up && spare.IsSpare()
		}
		if spare != nil && spare.IsSpare() {
			report.Spares[uint8(slot)] = *spare
		}
	}
	return report
}

// GetGroupReport returns the current report of the group, without RepairTimeLeft, or nil unless this server is its coordinator.
func (m *Monitor) GetGroupReport() *catalog.GroupReport {
	report := m.newGroupReport()
	if report == nil || !m.GetView().IsCoordinator {
		return nil
	}
	report.Repair = m.options.GetRepairProgress()
	return report
}

// GetView returns what this server knows of its group. A new coordinator says that it is one only after its first poll
// of every member has ended.
func (m *Monitor) GetView() View {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := View{IsCoordinator: m.members != nil}
	for _, member := range m.members {
		if !member.isKnown {
			return View{}
		}
		view.Members = append(view.Members, Member{
			Up: member.isUp, IsFull: member.heartbeat.Full, BootID: member.heartbeat.BootID, DamageCount: member.heartbeat.countLosses(),
			ArrivalNumber: member.arrivalNumber,
		})
	}
	return view
}
