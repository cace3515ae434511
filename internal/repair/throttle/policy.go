package throttle

import (
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/congestion"
)

const (
	minLinkWindowBytes      = 16 << 10
	minLinkFragmentBytes    = 4 << 10
	minMachineFragmentBytes = 128 << 10
	maxFragmentBytes        = 1 << 20
	maxWindowBytes          = 1 << 30
	// A fragment may have efficientFragmentBytes, which saves messages, if the window holds minWindowFragmentCount of them.
	// At 10 Mbit/s it would queue for 13 ms, and a small window of such fragments gives too few probes to control it.
	efficientFragmentBytes = 16 << 10
	minWindowFragmentCount = 8
	// With a quarter of windowIncrementBytes, chance divides a link between two zones as unevenly as 1 to 3.
	windowIncrementBytes = 1 << 10
	// A machine's window starts at initialMachineWindowBytes. A link's starts at its minimum: the windows of all zones open together,
	// and no round lowers them before the base is known. Four windows of 64 KiB would queue for 200 ms at 10 Mbit/s.
	initialMachineWindowBytes = 4 * minMachineFragmentBytes
	// A delayed request of at most maxNonLimitingBytes, such as a few handshakes, does not let a window grow: it says nothing about fragments.
	maxNonLimitingBytes = 3 * handshakeBytes
	// A read takes at least one round trip between zones. A link's queue may add that over linkTargetDivisor, and a machine's that over
	// machineTargetDivisor, because a read can do without one server of each group.
	linkTargetDivisor, machineTargetDivisor = 10, 5
	minLinkTarget, minMachineTarget         = 2 * time.Millisecond, 500 * time.Microsecond
	// minMarkedTarget is the shortest queue that repair keeps in a class of its own.
	minMarkedTarget = 20 * time.Millisecond
	// A link's probes also meet the queues of single machines, which its lower quartile ignores.
	linkQuantile, machineQuantile = 0.25, 0.5
	// idleTarget applies while no client is active, and keeps the queue from running empty.
	idleTarget = 10 * time.Millisecond
	// urgentTargetFactor multiplies the target while an urgent job waits.
	urgentTargetFactor = 3
	// A host sends probes only if it has busiestHostFraction of the bytes in flight of every other.
	busiestHostFraction = 0.75
	// pacingGain is the rate of grants over that which the window sustains. timerAllowance is the time by which a grant may be early.
	pacingGain     = 1.5
	timerAllowance = 2 * time.Millisecond
	// A fragment that covers the wait for its request has at most the window over maxGapDivisor.
	maxGapDivisor = 4
	// There are up to probesPerHold probes per mean hold time, at least minProbeInterval apart.
	probesPerHold    = 8
	minProbeInterval = 2 * time.Millisecond
	// holdSmoothing is the reciprocal of the weight of one lease in the mean hold time.
	holdSmoothing = 16
	// A lease ends without a release after leaseTimeoutFactor mean hold times, and at least minLeaseTimeout.
	leaseTimeoutFactor = 8
	minLeaseTimeout    = time.Second
)

type lease struct {
	host      string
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
	leases            []lease
	lastLeaseID       uint64
	inFlightBytes     int
	meanInFlightBytes float64
	// hostBytes has the bytes in flight of each host that has any.
	hostBytes map[string]int
	// recentDeliveredBytes is the result of getRecentDeliveredBytes at lastDeliveryAt.
	recentDeliveredBytes float64
	lastDeliveryAt       time.Time
	// unsampledBytes have been delivered since the last probe's result.
	unsampledBytes int
	// holdTime is the mean time from a grant to its release.
	holdTime time.Duration
	// partialGrantAt is the time of the last call of tryGrant if that granted a part of its request, and otherwise zero.
	partialGrantAt                                       time.Time
	nextGrantAt, lastProbeAt, lastClientAt, lastUrgentAt time.Time
}

// newWindowPolicy completes settings with what all resources share.
func newWindowPolicy(minFragmentBytes int, settings congestion.Settings) *windowPolicy {
	settings.MaxLimit, settings.Increment = maxWindowBytes, windowIncrementBytes
	return &windowPolicy{controller: congestion.New(settings), minFragmentBytes: minFragmentBytes, holdTime: minLinkTarget, hostBytes: map[string]int{}}
}

func newLinkPolicy() *windowPolicy {
	p := newWindowPolicy(minLinkFragmentBytes, congestion.Settings{
		MinLimit: minLinkWindowBytes, Quantile: linkQuantile, IgnoresPauses: true, HasDeliveries: true,
	})
	p.getTarget = func() time.Duration {
		roundTrip, foreignDelay := p.controller.GetBase(), p.controller.GetForeignDelay()
		if 2*foreignDelay > roundTrip {
			// A target that grew with the long queue of a client's transfer would take a tenth of that transfer's rate.
			roundTrip -= foreignDelay
		}
		return max(minLinkTarget, roundTrip/linkTargetDivisor)
	}
	return p
}

// newMarkedLinkPolicy is for a link whose routers serve clients first. Its queue only has to refill the link after their bursts.
func newMarkedLinkPolicy() *windowPolicy {
	p := newLinkPolicy()
	p.getTarget = func() time.Duration { return max(minMarkedTarget, p.controller.GetBase()) }
	return p
}

func newMachinePolicy(getTarget func() time.Duration) *windowPolicy {
	// With one fragment at a time, a machine would be idle whenever its receiver is busy.
	p := newWindowPolicy(minMachineFragmentBytes, congestion.Settings{MinLimit: 2 * minMachineFragmentBytes, InitialLimit: initialMachineWindowBytes, Quantile: machineQuantile})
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

// tryGrant returns a grant of some bytes, or the time at which to try again.
func (p *windowPolicy) tryGrant(now time.Time, host string, byteCount int) (granted grant, retryAt time.Time) {
	leaseTimeout := max(minLeaseTimeout, leaseTimeoutFactor*p.holdTime)
	// A dead sender, or one whose receiver is frozen, must not hold the window.
	for len(p.leases) > 0 && now.Sub(p.leases[0].grantedAt) >= leaseTimeout {
		p.removeLease(0)
	}
	limit := p.controller.GetLimit()
	window, rate := limit, limit/p.holdTime.Seconds()
	// A fragment arrives as one burst, so it must fit in half of the target delay.
	burstDuration, requestGap := p.selectTarget(now)/2, p.takeRequestGap(now)
	fragmentBytes := min(maxFragmentBytes, limit/2, rate*max(burstDuration, requestGap).Seconds())
	drainedLimit, drainRemainder := p.controller.GetLimitStep(now)
	if drainRemainder > 0 {
		// Jobs send in bursts, so the mean load may be far below the limit. The window may also be mostly queue.
		window = drainedLimit / p.controller.GetLimit() * min(limit, p.meanInFlightBytes)
		window *= min(1, 2*(p.controller.GetBase()-p.controller.GetForeignDelay()).Seconds()/p.holdTime.Seconds())
		// Small fragments give a drain enough probes.
		fragmentBytes = min(fragmentBytes, window/probesPerHold)
	}
	requestedBytes := byteCount
	fragmentBytes = max(fragmentBytes, min(efficientFragmentBytes, limit/minWindowFragmentCount))
	byteCount = min(byteCount, max(p.minFragmentBytes, int(fragmentBytes)))
	load := float64(p.inFlightBytes + byteCount)
	if retryAt = p.nextGrantAt.Add(-timerAllowance); p.inFlightBytes > 0 && load > window {
		retryAt = p.leases[0].grantedAt.Add(leaseTimeout)
	}
	if now.Before(retryAt) {
		p.recordDelayedRequest(now, byteCount)
		return grant{}, retryAt
	}
	if byteCount < requestedBytes {
		if p.partialGrantAt = now; requestGap > burstDuration {
			p.recordDelayedRequest(now, byteCount)
		}
	}
	p.lastLeaseID++
	p.leases = append(p.leases, lease{host, p.lastLeaseID, byteCount, now})
	p.inFlightBytes, p.hostBytes[host] = p.inFlightBytes+byteCount, p.hostBytes[host]+byteCount
	if drainRemainder == 0 {
		p.meanInFlightBytes += (load - p.meanInFlightBytes) / holdSmoothing
	}
	p.nextGrantAt = getLater(now, p.nextGrantAt).Add(convertSeconds(float64(byteCount) / rate / pacingGain))
	granted = grant{ByteCount: byteCount, Lease: p.lastLeaseID}
	if granted.NeedsProbe = now.Sub(p.lastProbeAt) >= max(minProbeInterval, p.holdTime/probesPerHold) && p.isBusiest(host); granted.NeedsProbe {
		p.lastProbeAt = now
	}
	return granted, time.Time{}
}

// recordDelayedRequest lets the window grow if a grant of byteCount fills more than half of it.
func (p *windowPolicy) recordDelayedRequest(now time.Time, byteCount int) {
	halfLimit := p.controller.GetLimit() / 2
	// A lease may wait for a connection and leave the link idle. So until the first queue, only deliveries let the window grow.
	if float64(p.inFlightBytes+byteCount) > halfLimit && byteCount > maxNonLimitingBytes &&
		(p.controller.HasQueued() || p.getRecentDeliveredBytes(now) >= halfLimit) {
		p.controller.MarkLimited()
	}
}

// takeRequestGap returns the time for which the window has waited for the rest of a request, times pacingGain, or 0.
//
// A sender has one request at its arbiter, so a fragment must last for the round trip between them. Smaller ones would never
// fill the window, which then would not grow.
func (p *windowPolicy) takeRequestGap(now time.Time) time.Duration {
	gap := now.Sub(p.partialGrantAt)
	if p.partialGrantAt = (time.Time{}); gap > p.holdTime {
		return 0
	}
	return min(p.holdTime/maxGapDivisor, time.Duration(pacingGain*float64(gap)))
}

// getRecentDeliveredBytes returns the sum of the delivered bytes, which decays with a time constant of two round trips.
func (p *windowPolicy) getRecentDeliveredBytes(now time.Time) float64 {
	timeConstant := 2 * (p.controller.GetBase() + minLinkTarget)
	return p.recentDeliveredBytes * math.Exp(-now.Sub(p.lastDeliveryAt).Seconds()/timeConstant.Seconds())
}

// isBusiest reports whether host has about the most bytes in flight. On a link with a queue for each host, only the probes of such a host
// meet the longest queue.
func (p *windowPolicy) isBusiest(host string) bool {
	for _, byteCount := range p.hostBytes {
		if float64(p.hostBytes[host]) < busiestHostFraction*float64(byteCount) {
			return false
		}
	}
	return true
}

func (p *windowPolicy) removeLease(position int) {
	removed := p.leases[position]
	p.leases = slices.Delete(p.leases, position, position+1)
	p.inFlightBytes -= removed.byteCount
	if p.hostBytes[removed.host] -= removed.byteCount; p.hostBytes[removed.host] == 0 {
		delete(p.hostBytes, removed.host)
	}
}

func (p *windowPolicy) releaseLease(now time.Time, release *releaseRequest) {
	if release.HasClients {
		p.lastClientAt = now
	}
	if position := slices.IndexFunc(p.leases, func(held lease) bool { return held.id == release.Lease }); position >= 0 {
		if release.IsDelivered {
			p.recentDeliveredBytes, p.lastDeliveryAt = p.getRecentDeliveredBytes(now)+float64(p.leases[position].byteCount), now
			p.unsampledBytes += p.leases[position].byteCount
			p.holdTime += (max(time.Microsecond, now.Sub(p.leases[position].grantedAt)) - p.holdTime) / holdSmoothing
		}
		p.removeLease(position)
	}
	if release.RoundTrip > 0 {
		sample := congestion.Sample{StartTime: now.Add(-release.ProbeAge), Delay: min(release.RoundTrip, probeTimeout), DeliveredLoad: float64(p.unsampledBytes)}
		p.controller.Observe(now, sample, p.selectTarget(now))
		p.unsampledBytes = 0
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
