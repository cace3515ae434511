package throttle

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/congestion"
)

const (
	minLinkFragmentBytes    = 16 << 10
	minMachineFragmentBytes = 128 << 10
	maxFragmentBytes        = 1 << 20
	maxWindowBytes          = 1 << 30
	windowIncrementBytes    = 256
	// A read takes at least one round trip between zones. A link's queue may add that over linkTargetDivisor, and a machine's that over
	// machineTargetDivisor, because a read can do without one server of each group.
	linkTargetDivisor, machineTargetDivisor = 10, 5
	minLinkTarget, minMachineTarget         = 2 * time.Millisecond, 500 * time.Microsecond
	// A link's probes also meet the queues of single machines, which its lower quartile ignores.
	linkQuantile, machineQuantile = 0.25, 0.5
	// idleTarget applies while no client is active, and keeps the queue from running empty.
	idleTarget = 10 * time.Millisecond
	// urgentTargetFactor multiplies the target while an urgent job waits.
	urgentTargetFactor = 3
	// A host's window starts at a link's over hostShareDivisor, and beyond that much in flight other hosts pass it.
	hostShareDivisor, minShareDivisor = 8, 4
	// holdSmoothing is the reciprocal of the weight of one lease in the mean hold time.
	holdSmoothing = 16
	// A lease ends without a release after leaseTimeoutFactor mean hold times, and at least minLeaseTimeout.
	leaseTimeoutFactor = 8
	minLeaseTimeout    = 250 * time.Millisecond
)

type lease struct {
	host      *hostFlow
	id        uint64
	byteCount int
	grantedAt time.Time
}

// windowPolicy grants the bytes that the users of one resource may have in flight. It performs no I/O.
//
// Between the controller's rounds the window itself yields to clients: their queue delays the acknowledgements, and repair
// sends nothing new until these arrive.
type windowPolicy struct {
	controller       *congestion.Controller
	minFragmentBytes int
	// getTarget returns the delay that repair may add while clients are active.
	getTarget func() time.Duration
	// leases is in order of time.
	leases      []lease
	lastLeaseID uint64
	flow
	meanInFlightBytes float64
	// hosts is nil for a machine.
	hosts map[string]*hostFlow
	// holdTime is the mean time from a grant to its release.
	holdTime                   time.Duration
	lastClientAt, lastUrgentAt time.Time
}

func newWindowPolicy(minFragmentBytes int, minFragmentCount, quantile float64) *windowPolicy {
	return &windowPolicy{
		controller: congestion.New(congestion.Settings{
			MinLimit: minFragmentCount * float64(minFragmentBytes), MaxLimit: maxWindowBytes, Quantile: quantile,
			Increment: windowIncrementBytes,
		}),
		minFragmentBytes: minFragmentBytes, holdTime: minLinkTarget,
	}
}

func newLinkPolicy() *windowPolicy {
	p := newWindowPolicy(minLinkFragmentBytes, 1, linkQuantile)
	p.hosts = map[string]*hostFlow{}
	p.getTarget = func() time.Duration { return max(minLinkTarget, p.controller.GetBase()/linkTargetDivisor) }
	return p
}

func newMachinePolicy(getTarget func() time.Duration) *windowPolicy {
	p := newWindowPolicy(minMachineFragmentBytes, 1, machineQuantile)
	p.getTarget = getTarget
	return p
}

// selectTarget lets an urgent job queue as much as the clients do, which gives it half of a resource that they saturate.
func (p *windowPolicy) selectTarget(now time.Time) time.Duration {
	target := p.getTarget()
	if now.Sub(p.lastUrgentAt) < maxAcquireWait {
		target = max(urgentTargetFactor*target, p.controller.GetForeignDelay())
	}
	if now.Sub(p.lastClientAt) >= clientIdleTimeout {
		target = max(target, idleTarget)
	}
	return target
}

func (p *windowPolicy) observeRequest(now time.Time, request *acquireRequest) {
	if request.HasClients {
		p.lastClientAt = now
	}
	if request.IsUrgent {
		p.lastUrgentAt = now
	}
}

// findHost returns a flow without a limit of its own for a machine.
func (p *windowPolicy) findHost(name string) *hostFlow {
	if p.hosts == nil {
		return &hostFlow{window: maxWindowBytes}
	}
	if p.hosts[name] == nil {
		p.hosts[name] = &hostFlow{window: max(2*minLinkFragmentBytes, p.controller.GetLimit()/hostShareDivisor)}
	}
	return p.hosts[name]
}

// tryGrant returns a grant of some bytes, or the time at which to try again and whether that holds for all hosts.
func (p *windowPolicy) tryGrant(now time.Time, hostName string, byteCount int) (granted grant, retryAt time.Time, isFull bool) {
	leaseTimeout, expiresAt := max(minLeaseTimeout, leaseTimeoutFactor*p.holdTime), now
	// A dead sender, or one whose receiver is frozen, must not hold the window.
	for len(p.leases) > 0 {
		if expiresAt = p.leases[0].grantedAt.Add(leaseTimeout); expiresAt.After(now) {
			break
		}
		p.removeLease(0)
	}
	host, limit, holdSeconds := p.findHost(hostName), p.controller.GetLimit(), p.holdTime.Seconds()
	// A host's probes cannot tell its own queue from a lack of CPU time, so it keeps a part of an equal share.
	host.window = max(host.window, limit/float64(minShareDivisor*max(1, len(p.hosts))))
	window, hostWindow := limit, min(limit, host.window)
	// A fragment arrives as one burst, so it must fit in half of the target delay.
	fragmentBytes := min(maxFragmentBytes, hostWindow/2, min(limit, hostTargetFactor*hostWindow)/holdSeconds*p.selectTarget(now).Seconds()/2)
	drainedLimit, drainRemainder := p.controller.GetLimitStep(now)
	if drainRemainder > 0 {
		// Jobs send in bursts, so the mean load may be far below the limit. Small fragments give a drain enough probes.
		fraction := drainedLimit / limit
		if p.hosts != nil {
			// A window may be mostly queue.
			fraction *= min(1, 2*(p.controller.GetBase()-p.controller.GetForeignDelay()).Seconds()/holdSeconds)
		}
		window, hostWindow = fraction*min(limit, p.meanInFlightBytes), fraction*hostWindow
		fragmentBytes = min(fragmentBytes, window/probesPerHold)
	}
	byteCount = min(byteCount, max(p.minFragmentBytes, int(fragmentBytes)))
	if retryAt = p.getReadyTime(byteCount, int(window), expiresAt); now.Before(retryAt) {
		if float64(p.inFlightBytes+byteCount) > limit/2 && !p.hasBacklog(now) {
			p.controller.MarkLimited()
		}
		return grant{}, retryAt, true
	}
	if retryAt = host.getReadyTime(byteCount, int(hostWindow), expiresAt); now.Before(retryAt) {
		host.isLimited = host.isLimited || drainRemainder == 0 && host.window < limit && !p.hasBacklog(now)
		return grant{}, retryAt, false
	}
	p.lastLeaseID++
	p.leases = append(p.leases, lease{host, p.lastLeaseID, byteCount, now})
	needsProbe := p.addBytes(now, byteCount, limit/holdSeconds, p.holdTime/probesPerHold)
	needsHostProbe := p.hosts != nil && host.addBytes(now, byteCount, host.window/holdSeconds, 2*p.holdTime/probesPerHold)
	if drainRemainder == 0 {
		p.meanInFlightBytes += (float64(p.inFlightBytes) - p.meanInFlightBytes) / holdSmoothing
	}
	return grant{ByteCount: byteCount, Lease: p.lastLeaseID, NeedsProbe: needsProbe || needsHostProbe}, time.Time{}, false
}

// hasFullShare reports whether the requests of other hosts should pass those of this one.
func (p *windowPolicy) hasFullShare(hostName string) bool {
	return float64(p.findHost(hostName).inFlightBytes) > p.controller.GetLimit()/hostShareDivisor
}

// hasBacklog reports whether most of a link's bytes in flight wait where no probe sees them, as behind the small window of a new TCP
// connection. They will reach the link together, so no window may grow meanwhile.
func (p *windowPolicy) hasBacklog(now time.Time) bool {
	return p.hosts != nil && len(p.leases) > 0 && now.Sub(p.leases[len(p.leases)/2].grantedAt) > p.controller.GetBase()+p.selectTarget(now)
}

func (p *windowPolicy) removeLease(position int) {
	removed := p.leases[position]
	p.leases = slices.Delete(p.leases, position, position+1)
	p.inFlightBytes -= removed.byteCount
	removed.host.inFlightBytes -= removed.byteCount
}

func (p *windowPolicy) releaseLease(now time.Time, hostName string, release *releaseRequest) {
	if release.HasClients {
		p.lastClientAt = now
	}
	if release.RoundTrip > 0 {
		startTime, delay, target := now.Add(-release.ProbeAge), min(release.RoundTrip, probeTimeout), p.selectTarget(now)
		p.controller.ObserveDelay(now, startTime, delay, target)
		p.findHost(hostName).observeProbe(now, startTime, delay, p.controller.GetBase()+hostTargetFactor*target)
	}
	if position := slices.IndexFunc(p.leases, func(held lease) bool { return held.id == release.Lease }); position >= 0 {
		if release.IsDelivered {
			p.holdTime += (max(time.Microsecond, now.Sub(p.leases[position].grantedAt)) - p.holdTime) / holdSmoothing
		}
		p.removeLease(position)
	}
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func getLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
