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
	// status is the last answer. Its Up is false if a poll has failed since.
	status        Status
	arrivalNumber uint64
}

// coordinateGroup polls and reports until ctx ends or a lower slot takes over.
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
		request := m.update
		for slot, server := range servers {
			if !m.members[slot].isPolling {
				m.members[slot].isPolling = true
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
	m.members, m.update = members, pollRequest{}
}

func (m *Monitor) fetchStatus(ctx context.Context, server topology.ServerID, request *pollRequest) (*Status, error) {
	if server == m.self {
		status := m.options.GetStatus()
		return &status, nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	return pollEndpoint.Call(ctx, m.options.Client, server, request)
}

func (m *Monitor) pollMember(ctx context.Context, server topology.ServerID, request *pollRequest) {
	start := time.Now()
	status, err := m.fetchStatus(ctx, server, request)
	if elapsed := time.Since(start); err != nil && (elapsed < pollInterval || elapsed > pollTimeout+pollInterval) {
		// A connection that was closed for a renewed certificate, or a pause of this process, says nothing of the member.
		status, err = m.fetchStatus(ctx, server, request)
	}
	if ctx.Err() == nil {
		m.recordPoll(server, status, err)
	}
}

func (m *Monitor) recordPoll(server topology.ServerID, status *Status, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	record := &m.members[server.Slot]
	previous := *record
	record.isKnown, record.isPolling, record.status.Up = true, false, false
	if err == nil {
		record.status = *status
	}
	if record.status.Up && !previous.status.Up {
		m.lastArrivalNumber++
		record.arrivalNumber = m.lastArrivalNumber
	}
	if previous.status.Up && err != nil {
		m.options.Logger.Warn("a server of the group is down", "member", server, "error", err)
	}
	if !previous.isKnown || previous.status.Up != record.status.Up || previous.status.DiskID != record.status.DiskID ||
		previous.status.Full != record.status.Full {
		wait.SendSignal(m.reportSignal)
	}
}

// sendReports reports the group periodically, and at once after a change.
func (m *Monitor) sendReports(ctx context.Context) {
	for wait.SleepUntilSignal(ctx, catalog.GroupReportInterval, m.reportSignal) == nil {
		members := m.listMemberReports()
		if members == nil {
			continue
		}
		report := catalog.GroupReport{Group: m.self.Group, Members: members, Repair: m.options.GetRepairProgress()}
		reportContext, cancel := context.WithTimeout(ctx, 2*catalog.GroupReportInterval)
		update, err := m.options.Catalog.ReportGroup(reportContext, report)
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
		m.mutex.Unlock()
		m.options.SetDeadLogEnd(update.DeadLogCursor)
		m.options.ObserveGroupUpdate(update)
	}
}

// listMemberReports returns the members by slot. A member whose first poll is pending keeps its state in the map.
func (m *Monitor) listMemberReports() []catalog.MemberReport {
	clusterMap := m.options.Catalog.GetCachedMap()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports := make([]catalog.MemberReport, len(m.members))
	for slot, member := range m.members {
		reports[slot] = member.status.MemberReport
		if !member.status.Up && !member.isKnown {
			if clusterMap == nil {
				return nil
			}
			reports[slot].Up = clusterMap.GetServer(topology.ServerID{Group: m.self.Group, Slot: uint8(slot)}).Up
		}
	}
	return reports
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
			Up: member.status.Up, BootID: member.status.BootID, DamageCount: member.status.DamageCount, ArrivalNumber: member.arrivalNumber,
		})
	}
	return view
}
