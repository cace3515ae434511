// Package throttle gives repair and scrubbing the capacity of links and machines that clients leave. Each disk has its own queue, in the share store.
//
// Each resource has a congestion.Controller, which yields to the delay that repair causes there. The link from one zone to another,
// and a machine, each have one window for all servers that share them, which one of those servers arbitrates. See "Throttle" in docs/repair.md.
package throttle

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// MinByteRate is the lowest network or disk limit.
	MinByteRate = 2 << 20
	// limitedFragmentBytes is the largest fragment under Options.NetworkRate.
	limitedFragmentBytes = 64 << 10
	// clientIdleTimeout is the time without a client request after which repair has no limit on the machine.
	clientIdleTimeout = 5 * time.Second
	// serialFragmentBytes is what each of a group's servers may have in flight when all send to one. No sender's probes show that queue.
	serialFragmentBytes = 64 << 10
	// handshakeBytes is the mean that a TLS handshake has in flight: it sends 3 KiB, and holds its lease for about three round trips.
	// A higher charge lets handshakes raise a window that fragments then overfill.
	handshakeBytes = 1 << 10
	// minMessageCostBytes is the part of a machine's window that the smallest message takes.
	minMessageCostBytes = 16 << 10
)

// Options configures a Throttle.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	// Client must be the one that carries the admitted messages.
	Client *transport.Client
	// GetMap returns the cached map, or nil.
	GetMap func() *topology.Map
	// ReadProcessTime is the function of that name. If it is nil, the cores of a host with several servers have no limit.
	ReadProcessTime func() time.Duration
	// CPUShare is the number of cores per server that repair gets on such a host while clients are active. Zero selects the idle cores.
	CPUShare float64
	// NetworkRate limits the bytes that repair sends per second, and DiskRate those that it reads and writes.
	// Zero means no limit; any other value counts as at least MinByteRate.
	NetworkRate, DiskRate int64
	// IsMarked says that repair has a DSCP, which the links between zones serve last.
	IsMarked bool
}

// Throttle admits one server's background work, and arbitrates for other servers.
type Throttle struct {
	ctx     context.Context
	options Options
	self    *identity.Peer
	// queues holds the windows that this server has as an arbiter, and requesters its own queues.
	queues                      map[resourceID]*resourceQueue
	requesters                  map[resourceID]*requester
	networkLimiter, diskLimiter wait.Limiter
	zoneRoundTrip               zoneRoundTrip
	isHostShared                bool
	// cores is nil unless the host is shared.
	cores *coreAccount
	times stepTimes

	// unusedTokenBytes have passed the operator's limit and the machine's window, but not yet a link's.
	unusedTokenBytes      atomic.Int64
	lastClientNanoseconds atomic.Int64
}

// New registers the throttle's methods with options.Server. The Throttle works until ctx ends.
func New(ctx context.Context, options Options) *Throttle {
	config := options.Credentials.GetConfig()
	t := &Throttle{
		ctx: ctx, options: options, self: options.Credentials.GetSelf(),
		queues: map[resourceID]*resourceQueue{}, requesters: map[resourceID]*requester{},
	}
	t.queues[machineResource] = &resourceQueue{policy: newMachinePolicy(t.getMachineTarget)}
	t.requesters[machineResource] = t.newRequester(machineResource, &arbiterSelector{options: &t.options, isSharing: t.isOnSameHost})
	hostServerCount := config.CountHostServers(t.self.Server)
	if t.isHostShared = hostServerCount > 1; t.isHostShared && options.ReadProcessTime != nil {
		t.queues[machineResource].policy = newCorePolicy(config, hostServerCount, options.CPUShare)
		t.cores = newCoreAccount(t.requesters[machineResource])
	}
	zoneSelector := &arbiterSelector{options: &t.options, isSharing: t.isInSameZone}
	newPolicy := newLinkPolicy
	if options.IsMarked {
		newPolicy = newMarkedLinkPolicy
	}
	for id := range resourceID(config.Shape.ZoneCount) {
		t.queues[id] = &resourceQueue{policy: newPolicy()}
		t.requesters[id] = t.newRequester(id, zoneSelector)
	}
	t.registerHandlers(options.Server)
	return t
}

func (t *Throttle) getMachineTarget() time.Duration {
	return max(minMachineTarget, t.getZoneRoundTrip()/machineTargetDivisor)
}

func (t *Throttle) getHost(server topology.ServerID) string {
	return t.options.Credentials.GetConfig().GetHost(server)
}

func (t *Throttle) isOnSameHost(config *topology.Config, server topology.ServerID) bool {
	return config.GetHost(server) == config.GetHost(t.self.Server)
}

func (t *Throttle) isInSameZone(config *topology.Config, server topology.ServerID) bool {
	group := config.FindGroup(server.Group)
	return group == nil || group.Zone == t.self.Zone
}

// ObserveClientRequest records that a client is active. It does not block.
func (t *Throttle) ObserveClientRequest() { t.lastClientNanoseconds.Store(time.Now().UnixNano()) }

func (t *Throttle) hasClients() bool {
	return time.Since(time.Unix(0, t.lastClientNanoseconds.Load())).Abs() < clientIdleTimeout
}

// AdmitWork returns when work may start.
func (t *Throttle) AdmitWork(ctx context.Context, work Work) (Permit, error) {
	permit := Permit{ByteCount: work.ByteCount, Finish: func(error) {}}
	var err error
	if t.cores != nil && t.hasClients() {
		err = t.cores.admitStep(ctx, work, &permit, func() error { return t.admitKind(ctx, work, &permit) })
	} else {
		err = t.admitKind(ctx, work, &permit)
	}
	t.times.recordPermit(work.Kind, &permit)
	return permit, err
}

func (t *Throttle) admitKind(ctx context.Context, work Work, permit *Permit) (err error) {
	switch work.Kind {
	case Send:
		err = t.admitSend(ctx, work, permit)
	case Disk:
		err = admitBytes(ctx, &t.diskLimiter, work.ByteCount, t.options.DiskRate, permit)
	case Dial:
		err = t.admitDial(ctx, work, permit)
	case Compute:
		_, err = t.admitMachine(ctx, work, minMachineFragmentBytes, permit)
	}
	return err
}

// measureWait adds the time from now until the call of its result to total.
func measureWait(total *time.Duration) (stop func()) {
	start := time.Now()
	return func() { *total += time.Since(start) }
}

// admitMachine returns the part of byteCount that the machine's window admits, which permit then holds.
func (t *Throttle) admitMachine(ctx context.Context, work Work, byteCount int, permit *Permit) (int, error) {
	if t.isHostShared || !t.hasClients() {
		return byteCount, ctx.Err()
	}
	defer measureWait(&permit.Waits[Host])()
	part, err := t.requesters[machineResource].acquire(ctx, work, max(minMessageCostBytes, byteCount))
	if err == nil {
		permit.Finish = func(err error) {
			// A probe at the start of a burst would pass before its queue has formed.
			part.probeIfAsked(t.selectGroupPeer)
			part.finish(err == nil && work.Kind == Send)
		}
	}
	return min(byteCount, part.byteCount), err
}

func (t *Throttle) admitSend(ctx context.Context, work Work, permit *Permit) (err error) {
	if !t.crossesLink(work.Peer) {
		if work.HasOtherSenders && !t.isHostShared && t.hasClients() {
			work.ByteCount, permit.IsSerial = min(work.ByteCount, serialFragmentBytes), true
		}
		permit.ByteCount, err = t.admitOutput(ctx, work, permit)
		return err
	}
	tokenBytes := int(t.unusedTokenBytes.Swap(0))
	if tokenBytes < min(work.ByteCount, minLinkFragmentBytes) {
		admittedBytes, err := t.admitOutput(ctx, work, permit)
		if err != nil {
			return err
		}
		t.finishAfterDeparture(permit)
		tokenBytes += admittedBytes
	}
	part, err := t.admitLink(ctx, work, min(work.ByteCount, tokenBytes), permit)
	t.unusedTokenBytes.Add(int64(tokenBytes - part.byteCount))
	permit.ByteCount, permit.Finish = part.byteCount, func(err error) { part.finish(err == nil) }
	return err
}

// admitDial counts a handshake as the machine's smallest fragment.
func (t *Throttle) admitDial(ctx context.Context, work Work, permit *Permit) error {
	if _, err := t.admitMachine(ctx, work, minMachineFragmentBytes, permit); err != nil || !t.crossesLink(work.Peer) {
		return err
	}
	t.finishAfterDeparture(permit)
	part, err := t.admitLink(ctx, work, handshakeBytes, permit)
	permit.Finish = func(err error) { part.finish(err == nil) }
	return err
}

// crossesLink is false within a zone or a host.
func (t *Throttle) crossesLink(peer topology.ServerID) bool {
	config := t.options.Credentials.GetConfig()
	return !t.isInSameZone(config, peer) && !t.isOnSameHost(config, peer)
}

// finishAfterDeparture ends the machine's lease of a step that goes on to wait for a link. No lease of a link may wait for anything
// else, so the machine's comes first. A fragment leaves its machine long before it is acknowledged, so that lease lasts for a fixed time.
func (t *Throttle) finishAfterDeparture(permit *Permit) {
	finish := permit.Finish
	time.AfterFunc(t.getMachineTarget(), func() { finish(nil) })
}

func (t *Throttle) admitLink(ctx context.Context, work Work, byteCount int, permit *Permit) (leasePart, error) {
	defer measureWait(&permit.Waits[Link])()
	group := t.options.Credentials.GetConfig().FindGroup(work.Peer.Group)
	if group == nil {
		return leasePart{}, errcode.New(errcode.Unavailable, "the group of %s has been removed", work.Peer)
	}
	link := t.requesters[resourceID(group.Zone)]
	part, err := link.acquire(ctx, work, byteCount)
	part.probeIfAsked(func() topology.ServerID { return link.selectRemotePeer(work.Peer) })
	return part, err
}

// admitOutput returns the bytes of a Send that the operator's limit and the machine's window admit.
func (t *Throttle) admitOutput(ctx context.Context, work Work, permit *Permit) (int, error) {
	if t.options.NetworkRate > 0 {
		work.ByteCount = min(work.ByteCount, limitedFragmentBytes)
	}
	if err := admitBytes(ctx, &t.networkLimiter, work.ByteCount, t.options.NetworkRate, permit); err != nil {
		return 0, err
	}
	return t.admitMachine(ctx, work, work.ByteCount, permit)
}

func admitBytes(ctx context.Context, limiter *wait.Limiter, byteCount int, rate int64, permit *Permit) error {
	if rate <= 0 || byteCount <= 0 {
		return ctx.Err()
	}
	defer measureWait(&permit.Waits[Setting])()
	return limiter.Admit(ctx, float64(byteCount), func() float64 { return float64(max(rate, MinByteRate)) })
}
