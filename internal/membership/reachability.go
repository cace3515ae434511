package membership

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// A server is up only if others can reach it. The polls do not show that for the coordinator itself, nor for callers outside the
// group. So the coordinator asks witnesses to call: its members call it, and the voters of other groups call the servers that the
// catalog leader cannot reach. A server is unreachable if most of the witnesses that answer fail, and at least two.

const (
	reachabilityInterval = 2 * time.Second
	// suspicionDelay is how long the leader must fail to reach a server before witnesses are asked. It calls each one every 2 s.
	suspicionDelay = 3 * time.Second
	// controlTimeout is well below the lineage.ExchangeTimeout that the suspected servers get.
	controlTimeout = time.Second
	// minWitnessCount keeps the fault of one witness from deciding.
	minWitnessCount = 2
	// maxReachTargetCount bounds the calls that one request causes.
	maxReachTargetCount = 64
)

// reachEndpoint asks a witness to call servers. The response lists those that have answered.
var reachEndpoint = transport.Endpoint[[]topology.ServerID, []topology.ServerID]{Method: transport.MembershipMethods + 3, Priority: transport.Interactive}

// connectivity is the result of a server's last check of its own links.
type connectivity int32

const (
	fullyConnected connectivity = iota
	// isolatedFromOtherGroups means that the server reaches no voter of another group, although its members do.
	isolatedFromOtherGroups
	unreachableFromOtherGroups
	// unreachableInGroup keeps a server out of the coordinator role even though nobody polls it.
	unreachableInGroup
)

func (m *Monitor) getConnectivity() connectivity { return connectivity(m.connectivity.Load()) }

// handleReach tests the caller itself with a new connection to its own machine, and each other server with a call.
func (m *Monitor) handleReach(ctx context.Context, request *transport.Request) (transport.Response, error) {
	if err := request.Peer.RequireServer(); err != nil {
		return transport.Response{}, err
	}
	targets, err := reachEndpoint.DecodeRequest(request.Header)
	if err != nil {
		return transport.Response{}, err
	}
	if len(*targets) > maxReachTargetCount {
		return transport.Response{}, errcode.New(errcode.Invalid, "the request names %d servers, and the limit is %d", len(*targets), maxReachTargetCount)
	}
	ctx, cancel := context.WithTimeout(ctx, lineage.ExchangeTimeout)
	defer cancel()
	caller := request.Peer.Server
	others := removeServer(*targets, caller)
	var isCallerReached, isControlReached bool
	var calls sync.WaitGroup
	if slices.Contains(*targets, caller) {
		calls.Go(func() { isCallerReached = request.CheckOrigin(ctx) == nil })
	}
	if caller.Group != m.self.Group {
		calls.Go(func() { isControlReached = m.callControlServer(ctx, caller.Group) })
	}
	reached := m.callServers(ctx, others)
	calls.Wait()
	if isCallerReached {
		reached = append(reached, caller)
	}
	if caller.Group != m.self.Group && !isControlReached && len(reached) < len(*targets) {
		return transport.Response{}, errcode.New(errcode.Unavailable, "%s is slow to reach other servers too, so its failures prove nothing", m.self)
	}
	return transport.Response{Header: codec.Marshal(reached)}, nil
}

// callControlServer reports whether a random live server outside excluded answers promptly. The voters are overloaded together,
// and would otherwise confirm each other's timeouts.
func (m *Monitor) callControlServer(ctx context.Context, excluded topology.GroupID) bool {
	clusterMap := m.options.Catalog.GetCachedMap()
	servers := slices.DeleteFunc(m.options.Credentials.GetConfig().ListServers(), func(server topology.ServerID) bool {
		return clusterMap == nil || server.Group == excluded || server == m.self || !clusterMap.GetServer(server).Up
	})
	// A suspected server needs a new connection too.
	isConnected := func(server topology.ServerID) bool { return m.options.Client.GetLoad(server).IsConnected }
	if unconnected := slices.DeleteFunc(slices.Clone(servers), isConnected); len(unconnected) > 0 {
		servers = unconnected
	}
	if len(servers) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, controlTimeout)
	defer cancel()
	return len(m.callServers(ctx, []topology.ServerID{servers[rand.IntN(len(servers))]})) > 0
}

// callServers returns those of servers that answer.
func (m *Monitor) callServers(ctx context.Context, servers []topology.ServerID) []topology.ServerID {
	if len(servers) == 0 {
		return nil
	}
	return m.options.Catalog.GetLineage().AskServers(ctx, m.options.Client, servers, len(servers))
}

// monitorReachability runs the checks while this server coordinates, or has left the role because of them.
func (m *Monitor) monitorReachability(ctx context.Context) {
	for wait.Sleep(ctx, reachabilityInterval) == nil {
		previous := m.getConnectivity()
		if previous == fullyConnected && !m.isCoordinating() {
			continue
		}
		current := m.checkReachability(ctx)
		if current != fullyConnected && current != previous && ctx.Err() == nil {
			m.options.Logger.Warn("this server lacks connections to or from others, and leaves the coordinator role; check its firewall",
				"accepts_connections", current == isolatedFromOtherGroups)
			m.mutex.Lock()
			m.lastPoll = time.Now() // The next slot gets the time to take over.
			m.mutex.Unlock()
		}
		m.connectivity.Store(int32(current))
		if current == unreachableInGroup {
			wait.SendSignal(m.mapSignal) // No poll names the newest map.
		}
	}
}

func (m *Monitor) isCoordinating() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.members != nil
}

// checkReachability returns the connectivity of this server. On a coordinator it also marks the unreachable members.
func (m *Monitor) checkReachability(ctx context.Context) connectivity {
	members, voters := m.listGroupWitnesses(), m.listOutsideVoters()
	previous := m.getConnectivity()
	wasUnreachableInGroup := func(topology.ServerID) bool { return previous == unreachableInGroup }
	if len(m.listUnreachable(ctx, members, []topology.ServerID{m.self}, wasUnreachableInGroup)) > 0 {
		return unreachableInGroup
	}
	if !m.reachesAnyServer(ctx, voters) {
		reachCounts, _ := m.askWitnesses(ctx, members[:min(len(members), minWitnessCount+1)], voters)
		isReachedByMembers := slices.ContainsFunc(voters, func(voter topology.ServerID) bool { return reachCounts[voter] >= minWitnessCount })
		// A partition of the whole group may have ended between the two checks.
		if isReachedByMembers && !m.reachesAnyServer(ctx, voters) {
			return isolatedFromOtherGroups
		}
		return fullyConnected
	}
	unreachable := m.listUnreachable(ctx, voters, m.listSuspectedServers(), m.isMarkedUnreachable)
	// If no member is reachable, another coordinator would do no better.
	if hasSuccessor := m.markUnreachable(unreachable); hasSuccessor && slices.Contains(unreachable, m.self) {
		return unreachableFromOtherGroups
	}
	return fullyConnected
}

// listGroupWitnesses returns the other servers of the group, those that the map has up first.
func (m *Monitor) listGroupWitnesses() []topology.ServerID {
	clusterMap := m.options.Catalog.GetCachedMap()
	var up, down []topology.ServerID
	for _, server := range removeServer(m.options.Credentials.GetConfig().ListGroupServers(m.self.Group), m.self) {
		if clusterMap != nil && clusterMap.GetServer(server).Up {
			up = append(up, server)
		} else {
			down = append(down, server)
		}
	}
	return append(up, down...)
}

func (m *Monitor) listOutsideVoters() []topology.ServerID {
	current := m.options.Catalog.GetLineage().GetState().Current
	if current == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(current.Voters), func(voter topology.ServerID) bool { return voter.Group == m.self.Group })
}

// reachesAnyServer makes no call if one of servers has just answered, as the leader does with each report. It is true for no servers.
func (m *Monitor) reachesAnyServer(ctx context.Context, servers []topology.ServerID) bool {
	hasJustAnswered := func(server topology.ServerID) bool {
		load := m.options.Client.GetLoad(server)
		return load.IsConnected && wait.GetMonotonicTime()-load.ReadTime < reachabilityInterval
	}
	if len(servers) == 0 || slices.ContainsFunc(servers, hasJustAnswered) || len(m.callServers(ctx, servers[:1])) > 0 {
		return true
	}
	return len(m.options.Catalog.GetLineage().AskServers(ctx, m.options.Client, servers, 1)) > 0
}

// listUnreachable returns those of targets that most witnesses cannot reach. It asks all witnesses only about the targets that
// the first one has not reached. A target that wasUnreachable stays so until a witness reaches it.
func (m *Monitor) listUnreachable(ctx context.Context, witnesses, targets []topology.ServerID, wasUnreachable func(topology.ServerID) bool) []topology.ServerID {
	reachCounts, _ := m.askWitnesses(ctx, witnesses[:min(len(witnesses), 1)], targets)
	targets = slices.DeleteFunc(slices.Clone(targets), func(target topology.ServerID) bool { return reachCounts[target] > 0 })
	reachCounts, answerCount := m.askWitnesses(ctx, witnesses, targets)
	return slices.DeleteFunc(targets, func(target topology.ServerID) bool {
		failureCount := answerCount - reachCounts[target]
		isConfirmed := failureCount >= minWitnessCount && failureCount > reachCounts[target]
		return !isConfirmed && (reachCounts[target] > 0 || !wasUnreachable(target))
	})
}

// askWitnesses returns how many of witnesses have reached each of targets, and how many have answered. Release 0.5.0 gives no answer.
func (m *Monitor) askWitnesses(ctx context.Context, witnesses, targets []topology.ServerID) (reachCounts map[topology.ServerID]int, answerCount int) {
	if len(targets) == 0 || len(witnesses) == 0 {
		return nil, 0
	}
	ctx, cancel := context.WithTimeout(ctx, lineage.ExchangeTimeout+time.Second)
	defer cancel()
	reachCounts = map[topology.ServerID]int{}
	reachEndpoint.CallServers(ctx, m.options.Client, witnesses, &targets, func(_ topology.ServerID, reached *[]topology.ServerID, err error) bool {
		if err != nil {
			return true
		}
		answerCount++
		for _, target := range targets {
			if slices.Contains(*reached, target) {
				reachCounts[target]++
			}
		}
		return true
	})
	return reachCounts, answerCount
}

// recordSuspicionsLocked takes the GroupUpdate.UnansweredSlots of a reply.
func (m *Monitor) recordSuspicionsLocked(slots []uint8) {
	for slot := range m.members {
		record := &m.members[slot]
		if !record.isWorking() || !slices.Contains(slots, uint8(slot)) {
			record.suspectedSince = time.Time{}
		} else if record.suspectedSince.IsZero() {
			record.suspectedSince = time.Now()
		}
	}
}

// listSuspectedServers returns the servers whose reachability from other groups must be checked. Once one has been suspected
// for suspicionDelay, all suspects are, so that a whole group gets its result at once.
func (m *Monitor) listSuspectedServers() (servers []topology.ServerID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.members == nil {
		return []topology.ServerID{m.self}
	}
	isDue := false
	for slot, record := range m.members {
		if record.isUnreachable || !record.suspectedSince.IsZero() {
			servers = append(servers, topology.ServerID{Group: m.self.Group, Slot: uint8(slot)})
			isDue = isDue || record.isUnreachable || time.Since(record.suspectedSince) >= suspicionDelay
		}
	}
	if !isDue {
		return nil
	}
	return servers
}

func (m *Monitor) isMarkedUnreachable(server topology.ServerID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.members == nil {
		return m.getConnectivity() == unreachableFromOtherGroups
	}
	return m.members[server.Slot].isUnreachable
}

// markUnreachable makes exactly unreachable count as down for that cause. It reports whether another server can coordinate.
func (m *Monitor) markUnreachable(unreachable []topology.ServerID) (hasSuccessor bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.members == nil {
		return true
	}
	for slot := range m.members {
		record := &m.members[slot]
		server := topology.ServerID{Group: m.self.Group, Slot: uint8(slot)}
		isUnreachable := slices.Contains(unreachable, server)
		if isUnreachable && !record.isUnreachable {
			m.options.Logger.Warn("a server of the group accepts no connections from other groups; check its firewall", "member", server)
		}
		record.isUnreachable = isUnreachable
		hasSuccessor = hasSuccessor || server != m.self && record.isWorking() && !isUnreachable
	}
	if m.updateUpSlots() {
		wait.SendSignal(m.reportSignal)
	}
	return hasSuccessor
}

func removeServer(servers []topology.ServerID, removed topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return server == removed })
}
