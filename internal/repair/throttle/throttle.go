// Package throttle gives repair and scrubbing the capacity of links, cores and disks that clients leave.
//
// It measures each resource's queueing delay and holds that near a target. A resource that several servers share, which is the
// link from one zone to another or a machine's cores, has one limit, which one of those servers arbitrates. A floor that rises with
// a job's priority prevents starvation. See "Throttle" in docs/repair.md.
package throttle

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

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
	// clientIdleTimeout is the time without a client request after which repair has no limit on cores and disks.
	clientIdleTimeout = 5 * time.Second
	// defaultCoreFraction of a machine's cores is the default floor.
	defaultCoreFraction = 0.1
	// minClusterCoreCount is the lowest sum of all machines' default floors, even under saturation, because the
	// handshakes of one placement cost 10 CPU-seconds however small the machines are.
	minClusterCoreCount = 1.0
	// lowestCPUShare is the lowest Options.MinCPUShare.
	lowestCPUShare = 0.005
)

// Machine measures the cores.
type Machine interface {
	// ReadProcessTime returns the CPU time that this process has used.
	ReadProcessTime() time.Duration
	// ReadCoreWait returns the mean time for which a runnable thread has waited for a core since the previous call.
	// It is not called concurrently.
	ReadCoreWait() time.Duration
}

// Options configures a Throttle.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	// Client must be the one that carries the admitted messages.
	Client *transport.Client
	// GetMap returns the cached map, or nil.
	GetMap func() *topology.Map
	// Machine is nil if cores have no limit.
	Machine Machine
	// MinCPUShare is the number of cores per server of the machine that repair gets however busy clients are, short of saturation.
	// Zero selects the default.
	MinCPUShare float64
	// NetworkRate limits the bytes that repair sends per second, and DiskRate those that it reads and writes.
	// Zero means no limit; any other value counts as at least MinByteRate.
	NetworkRate, DiskRate int64
}

// Throttle admits one server's background work, and arbitrates for other servers.
type Throttle struct {
	ctx     context.Context
	options Options
	self    *identity.Peer
	arbiter *arbiter
	// links is indexed by the receivers' zone.
	links []*linkSender
	// cores is nil without Options.Machine.
	cores                       *coreAccount
	disk                        *diskPacer
	networkLimiter, diskLimiter wait.Limiter

	prepaidBytes          atomic.Int64
	lastClientNanoseconds atomic.Int64
}

// New registers the throttle's methods with options.Server. The Throttle works until ctx ends.
func New(ctx context.Context, options Options) *Throttle {
	config := options.Credentials.GetConfig()
	t := &Throttle{ctx: ctx, options: options, self: options.Credentials.GetSelf(), disk: newDiskPacer()}
	t.arbiter = newArbiter(config.Shape.ZoneCount, getCoreLimits(config, t.self.Server, options.MinCPUShare, runtime.NumCPU()))
	t.arbiter.machine, t.arbiter.measureRoundTrip = options.Machine, t.measureZoneRoundTrip
	zoneSelector := t.newSelector(func(config *topology.Config, server topology.ServerID) bool {
		return config.FindGroup(server.Group).Zone == t.self.Zone
	})
	for zone := range config.Shape.ZoneCount {
		t.links = append(t.links, newLinkSender(t, zone, zoneSelector))
	}
	t.links[t.self.Zone].selector = t.newSelector(func(*topology.Config, topology.ServerID) bool { return false })
	if options.Machine != nil {
		t.cores = newCoreAccount(t, t.newSelector(t.isOnSameHost))
	}
	t.registerHandlers(options.Server)
	return t
}

func (t *Throttle) newSelector(isSharing func(*topology.Config, topology.ServerID) bool) *arbiterSelector {
	return &arbiterSelector{options: &t.options, isSharing: isSharing}
}

func (t *Throttle) isOnSameHost(config *topology.Config, server topology.ServerID) bool {
	return config.GetHost(server) == config.GetHost(t.self.Server)
}

func getCoreLimits(config *topology.Config, self topology.ServerID, minCPUShare float64, coreCount int) coreLimits {
	serverCount, total := float64(max(1, config.CountHostServers(self))), float64(coreCount)
	if minCPUShare > 0 {
		floor := max(lowestCPUShare, minCPUShare) * serverCount
		return coreLimits{floor: floor, saturatedFloor: floor / 2, total: total}
	}
	floor, lowest := defaultCoreFraction*total, minClusterCoreCount*serverCount/float64(config.CountServers())
	return coreLimits{floor: max(lowest, floor), saturatedFloor: max(lowest, floor/2), total: total}
}

// ObserveClientRequest records a client's request, and the time that the server took for it. It takes no mutex.
func (t *Throttle) ObserveClientRequest(isRead bool, latency time.Duration) {
	now := time.Now()
	t.lastClientNanoseconds.Store(now.UnixNano())
	if isRead {
		t.disk.observeRead(now, latency)
	}
}

func (t *Throttle) hasClients() bool {
	return time.Since(time.Unix(0, t.lastClientNanoseconds.Load())).Abs() < clientIdleTimeout
}

// AdmitWork returns when work may start.
func (t *Throttle) AdmitWork(ctx context.Context, work Work) (Permit, error) {
	if t.cores == nil || !t.hasClients() {
		return t.admitDevice(ctx, work)
	}
	if err := t.cores.admitStep(ctx, work); err != nil {
		return Permit{}, err
	}
	permit, err := t.admitDevice(ctx, work)
	if err != nil {
		t.cores.returnDeposit()
		return Permit{}, err
	}
	t.cores.countRunningStep(work.Kind, 1)
	return Permit{ByteCount: permit.ByteCount, Finish: func(err error) {
		permit.Finish(err)
		t.cores.countRunningStep(work.Kind, -1)
		t.cores.returnDeposit()
	}}, nil
}

// admitDevice waits for the operator's limits, and for the link or the disk.
func (t *Throttle) admitDevice(ctx context.Context, work Work) (Permit, error) {
	switch work.Kind {
	case Send:
		return t.admitSend(ctx, work)
	case Disk:
		if err := admitBytes(ctx, &t.diskLimiter, work.ByteCount, t.options.DiskRate); err != nil {
			return Permit{}, err
		}
		if t.hasClients() {
			finish, err := t.disk.admitStep(ctx, getPrecedence(work).level)
			return Permit{ByteCount: work.ByteCount, Finish: func(error) { finish() }}, err
		}
	case Compute, Dial:
	}
	return Permit{ByteCount: work.ByteCount, Finish: func(error) {}}, ctx.Err()
}

func (t *Throttle) admitSend(ctx context.Context, work Work) (Permit, error) {
	if t.options.NetworkRate > 0 {
		work.ByteCount = min(work.ByteCount, limitedFragmentBytes)
	}
	// No lease may wait for the operator's limit, so that is charged first, and what the link does not admit is kept for the next step.
	if err := admitBytes(ctx, &t.networkLimiter, work.ByteCount-int(t.prepaidBytes.Swap(0)), t.options.NetworkRate); err != nil {
		return Permit{}, err
	}
	config := t.options.Credentials.GetConfig()
	group := config.FindGroup(work.Peer.Group)
	// A message within one host crosses no link.
	if work.ByteCount == 0 || group == nil || t.isOnSameHost(config, work.Peer) {
		return Permit{ByteCount: work.ByteCount, Finish: func(error) {}}, ctx.Err()
	}
	permit, err := t.links[group.Zone].admitSend(ctx, work)
	t.prepaidBytes.Add(int64(work.ByteCount - permit.ByteCount))
	return permit, err
}

func admitBytes(ctx context.Context, limiter *wait.Limiter, byteCount int, rate int64) error {
	if rate <= 0 || byteCount <= 0 {
		return nil
	}
	return limiter.Admit(ctx, float64(byteCount), func() float64 { return float64(max(rate, MinByteRate)) })
}
