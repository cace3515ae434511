// Package membership detects failures inside a group and reports them to the catalog.
//
// The lowest live slot of a group is its coordinator. It polls the other members and sends one report for the group,
// so the catalog leader's work grows with groups, and a server's does not grow with the cluster. A server that no lower
// slot polls becomes a coordinator itself. Two coordinators at once only repeat each other's work.
// A server that is slow, or whose disk has failed, or that others cannot reach, or whose slot another machine holds, leaves the role to the next slot.
package membership

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	pollInterval = 500 * time.Millisecond
	// pollTimeout is how long a member may be silent before it is reported down.
	pollTimeout = 3 * time.Second
	// A server becomes coordinator after takeoverTimeout plus takeoverStep per slot without a poll from a lower slot.
	takeoverTimeout = 1500 * time.Millisecond
	takeoverStep    = 100 * time.Millisecond
	// fetchTimeout bounds one fetch of the map.
	fetchTimeout = 2 * time.Second
)

// pollRequest passes on the catalog's last reply to the coordinator.
type pollRequest struct {
	_                         struct{} `cbor:",toarray"`
	MapVersion, DeadLogCursor uint64
	// IsImpaired tells the member that it is slow or that its disk has failed, so that it follows a higher slot too.
	IsImpaired bool
}

var pollEndpoint = transport.Endpoint[pollRequest, Heartbeat]{Method: transport.MembershipMethods, Priority: transport.Interactive}

// Options configure New.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	Catalog     *catalogclient.Client
	Logger      *slog.Logger
	DiskID      topology.DiskID
	// GetHeartbeat describes this server. It must not wait for the disk.
	GetHeartbeat func() Heartbeat
	// GetLeaderMap returns the map of this server's own state while it leads the catalog, and otherwise nil.
	GetLeaderMap func() *topology.Map
	// GetRepairProgress describes the repair that this server drives as coordinator.
	GetRepairProgress func() catalog.RepairProgress
	// SetDeadLogEnd receives the cursor at the end of the group's dead log.
	SetDeadLogEnd func(cursor uint64)
	// ObserveGroupUpdate receives each reply to this coordinator, once the cached map has reached its version.
	ObserveGroupUpdate func(*catalog.GroupUpdate)
}

// Monitor is one server's part in its group's failure detection. It also keeps the server's map current.
type Monitor struct {
	options Options
	self    topology.ServerID
	// ready is closed after the first fetch of the map.
	ready        chan struct{}
	mapSignal    chan struct{}
	reportSignal chan struct{}
	// unreachableLeader is set while this server is isolated. It then coordinates only if no other slot does.
	unreachableLeader atomic.Pointer[topology.ServerID]
	// connectivity holds a value of that type. Any but fullyConnected has at least the same effect.
	connectivity atomic.Int32

	mutex sync.Mutex
	// lastPoll is when a coordinator that this server follows last polled it, and polledMapVersion what that named.
	lastPoll         time.Time
	polledMapVersion uint64
	backoff          coordinatorBackoff
	// reachedLeader and reachedLeaderAt describe the last callback.
	reachedLeader   topology.ServerID
	reachedLeaderAt time.Time
	// unreportedSince is when, after this coordinator's last report, a member first named a callback, or zero.
	unreportedSince time.Time
	// members is indexed by slot. It is nil unless this server is a coordinator.
	members           []member
	update            pollRequest
	lastArrivalNumber uint64
	// clusterServiceTime is the DiskServiceTime of the last GroupUpdate, or nil.
	clusterServiceTime *time.Duration
	// returningSlots is that of the last GroupUpdate, and isRepairIdle describes the report before it.
	returningSlots []uint8
	isRepairIdle   bool
}

// New registers the poll method with options.Server.
func New(options Options) *Monitor {
	m := &Monitor{
		options:      options,
		self:         options.Credentials.GetSelf().Server,
		ready:        make(chan struct{}),
		mapSignal:    make(chan struct{}, 1),
		reportSignal: make(chan struct{}, 1),
		lastPoll:     time.Now(),
	}
	pollEndpoint.Handle(options.Server, m.handlePoll)
	callbackEndpoint.Handle(options.Server, m.handleCallback)
	options.Server.Handle(reachEndpoint.Method, m.handleReach)
	return m
}

// GetReadyChannel returns a channel that is closed once the server has fetched the map and the signed configuration.
func (m *Monitor) GetReadyChannel() <-chan struct{} { return m.ready }

// Run works until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.followMap(ctx) })
	tasks.Go(func() { m.requestCallbacks(ctx) })
	tasks.Go(func() { m.monitorReachability(ctx) })
	for ctx.Err() == nil {
		if delay := m.getTakeoverDelay(); delay > 0 {
			_ = wait.Sleep(ctx, delay)
		} else {
			m.coordinateGroup(ctx)
		}
	}
}

// getTakeoverDelay returns the time until this server is a coordinator, unless a lower slot polls it first.
func (m *Monitor) getTakeoverDelay() time.Duration {
	heartbeat := m.options.GetHeartbeat()
	if heartbeat.DiskFailure != "" || m.options.Catalog.GetCachedMap().GetHolder(m.self) != m.options.Credentials.GetSelf().GetMachine() {
		return pollInterval
	}
	if m.getConnectivity() == unreachableInGroup {
		return pollInterval
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delay := min(m.backoff.updateDelay(&heartbeat, m.lastPoll, time.Now()), pollInterval)
	rank := int(m.self.Slot)
	if m.isDemoted() {
		rank += m.options.Credentials.GetConfig().Shape.GroupSize
	}
	if rank > 0 {
		delay = max(delay, takeoverTimeout+time.Duration(rank)*takeoverStep-time.Since(m.lastPoll))
	}
	return delay
}

// isDemoted reports whether this server coordinates only if no other slot does.
func (m *Monitor) isDemoted() bool {
	return m.unreachableLeader.Load() != nil || m.getConnectivity() != fullyConnected
}

func (m *Monitor) handlePoll(_ context.Context, peer *identity.Peer, request *pollRequest) (*Heartbeat, error) {
	if !peer.IsServer() || peer.Server.Group != m.self.Group {
		return nil, errcode.New(errcode.Permission, "%s is not a server of group %s", peer.GetSubject(), m.self.Group)
	}
	heartbeat := m.options.GetHeartbeat()
	m.mutex.Lock()
	if request.IsImpaired && peer.Server.Slot > m.self.Slot {
		m.backoff.startBackoff(time.Now(), minBackoffDuration)
	}
	heartbeat.IsBackingOff = m.backoff.isActive
	heartbeat.IsUnreachable = m.getConnectivity() >= unreachableFromOtherGroups
	if time.Since(m.reachedLeaderAt) < callbackLifetime {
		heartbeat.ReachedLeader = new(m.reachedLeader)
	}
	isFollowing := peer.Server.Slot < m.self.Slot || heartbeat.IsBackingOff || m.isDemoted()
	if isFollowing {
		m.lastPoll, m.polledMapVersion = time.Now(), request.MapVersion
	}
	m.mutex.Unlock()
	if isFollowing {
		m.applyUpdate(request)
	}
	return &heartbeat, nil
}

func (m *Monitor) applyUpdate(update *pollRequest) {
	if update.MapVersion == 0 {
		return // The coordinator has not reached the catalog yet.
	}
	if m.options.Catalog.IsMapOutdated(update.MapVersion) {
		wait.SendSignal(m.mapSignal)
	}
	m.options.SetDeadLogEnd(update.DeadLogCursor)
}

// followMap fetches the first map, and a later one whenever the coordinator names it.
func (m *Monitor) followMap(ctx context.Context) {
	for m.fetchMap(ctx, 0) != nil {
		if wait.Sleep(ctx, pollInterval/5) != nil {
			return
		}
	}
	close(m.ready)
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.mapSignal:
		}
		m.mutex.Lock()
		version := m.polledMapVersion
		m.mutex.Unlock()
		_ = m.fetchMap(ctx, version) // The next poll repeats the signal.
	}
}

func (m *Monitor) fetchMap(ctx context.Context, version uint64) (err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	if cached := m.options.Catalog.GetCachedMap(); cached != nil && cached.Version < version {
		_, err = m.options.Catalog.FetchMapVersion(ctx, version)
	} else {
		_, err = m.options.Catalog.RefreshMap(ctx)
	}
	if err != nil {
		m.options.Logger.Debug("fetch the map", "error", err)
	}
	return err
}
