package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// A running group is silent if its configuration names none of the present voters, or if only its coordinator cannot reach the
// leader. So the leader asks the servers of a silent group to call it back, and gives them its configuration and lineage.

const (
	callbackInterval = time.Second
	// callbackLifetime is how long a heartbeat names a callback. It outlasts one round of requestCallbacks.
	callbackLifetime = 2*callbackInterval + pollTimeout
	// isolationTimeout is how long a coordinator may fail to report while another member reaches the leader.
	isolationTimeout = 3 * time.Second
)

// callbackRequest has an Update only after a reply has shown an older configuration, which may lack the leader's address.
type callbackRequest struct {
	ConfigSerial uint64
	Update       lineage.Update
}

var callbackEndpoint = transport.Endpoint[callbackRequest, lineage.Query]{Method: transport.MembershipMethods + 2, Priority: transport.Interactive}

// requestCallbacks calls, while this server leads, the groups that have been down for two checks in a row. While the server is
// isolated, it calls the leader.
func (m *Monitor) requestCallbacks(ctx context.Context) {
	var previous []topology.ServerID
	for wait.Sleep(ctx, callbackInterval) == nil {
		if leader := m.unreachableLeader.Load(); leader != nil {
			m.callLeader(ctx, *leader)
		}
		silent := m.listServersOfSilentGroups()
		called := slices.DeleteFunc(previous, func(server topology.ServerID) bool { return !slices.Contains(silent, server) })
		var calls sync.WaitGroup
		for _, server := range called {
			calls.Go(func() { m.requestCallback(ctx, server) })
		}
		calls.Wait()
		previous = silent
	}
}

func (m *Monitor) requestCallback(ctx context.Context, server topology.ServerID) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request := &callbackRequest{ConfigSerial: m.options.Credentials.GetConfig().Serial}
	if query, err := callbackEndpoint.Call(ctx, m.options.Client, server, request); err == nil && query.KnownConfigSerial < request.ConfigSerial {
		request.Update = m.options.Catalog.GetLineage().AnswerQuery(query)
		_, _ = callbackEndpoint.Call(ctx, m.options.Client, server, request) // The next round repeats it.
	}
}

func (m *Monitor) listServersOfSilentGroups() (servers []topology.ServerID) {
	clusterMap := m.options.GetLeaderMap() // The cached map is stale if this server's own group is silent.
	if clusterMap == nil {
		return nil
	}
	for _, group := range clusterMap.Groups {
		if !slices.ContainsFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up }) {
			servers = append(servers, m.options.Credentials.GetConfig().ListGroupServers(group.ID)...)
		}
	}
	return servers
}

func (m *Monitor) handleCallback(ctx context.Context, peer *identity.Peer, request *callbackRequest) (*lineage.Query, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	tracker := m.options.Catalog.GetLineage()
	if err := tracker.ApplyUpdate(&request.Update); err != nil {
		return nil, err
	}
	if m.options.Credentials.GetConfig().Serial >= request.ConfigSerial && m.callLeader(ctx, peer.Server) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.reachedLeader, m.reachedLeaderAt = peer.Server, time.Now()
	}
	return new(tracker.NewQuery()), nil
}

// callLeader reports whether leader has answered, which ends this server's isolation.
func (m *Monitor) callLeader(ctx context.Context, leader topology.ServerID) bool {
	hasAnswered := len(m.options.Catalog.GetLineage().AskServers(ctx, m.options.Client, []topology.ServerID{leader}, 1)) > 0
	if hasAnswered {
		m.unreachableLeader.Store(nil)
	}
	return hasAnswered
}

// detectIsolation makes this coordinator leave its role if only other members reach the leader. The caller holds the mutex.
func (m *Monitor) detectIsolation() {
	index := slices.IndexFunc(m.members, func(record member) bool { return record.isWorking() && record.heartbeat.ReachedLeader != nil })
	switch now := time.Now(); {
	case index < 0:
		m.unreportedSince = time.Time{}
	case m.unreportedSince.IsZero():
		m.unreportedSince = now
	case now.Sub(m.unreportedSince) >= isolationTimeout:
		m.unreachableLeader.Store(m.members[index].heartbeat.ReachedLeader)
		m.unreportedSince, m.lastPoll = time.Time{}, now
	}
}
