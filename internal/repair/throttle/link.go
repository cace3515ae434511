package throttle

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	minFragmentBytes = 16 << 10
	maxFragmentBytes = 1 << 20
	// pacingGain is the rate of grants over that which the window sustains. timerAllowance is the time by which a grant may be early.
	pacingGain     = 1.5
	timerAllowance = 2 * time.Millisecond
	// While others wait, a sender gets the window over senderShareDivisor. The whole window would form a queue on its own
	// uplink, which the probes of the other senders do not see.
	senderShareDivisor = 8
	// holdSmoothing is the reciprocal of the weight of one lease in the mean hold time.
	holdSmoothing = 16
	// There are up to probesPerHold probes per mean hold time, at least minProbeInterval apart.
	probesPerHold    = 8
	minProbeInterval = 2 * time.Millisecond
	// A lease ends without a release after leaseTimeoutFactor mean hold times, and at least minLeaseTimeout.
	leaseTimeoutFactor = 8
	minLeaseTimeout    = time.Second
	// However busy the link, repair gets lowestFloorShare of the highest rate that it has seen there, and at least lowestFloorRate
	// bytes per second. Both double with each level.
	lowestFloorShare = 0.02
	lowestFloorRate  = 64 << 10
	// rateInterval is the period over which the rate is measured, and peakDecay the part of the highest rate that remains after each.
	rateInterval = time.Second
	peakDecay    = 0.999
)

type lease struct {
	sender           topology.ServerID
	id               uint64
	byteCount, level int
	grantedAt        time.Time
}

// linkPolicy grants the bytes that all senders of one zone may have in flight to another. It performs no I/O.
type linkPolicy struct {
	controller windowController
	// leases is in order of time.
	leases        []lease
	lastLeaseID   uint64
	inFlightBytes int
	senderBytes   map[topology.ServerID]int
	// holdTime is the mean time from a grant to its release.
	holdTime                              time.Duration
	nextGrantAt, lastGrantAt, lastProbeAt time.Time
	lastClientAt                          time.Time

	peakRate      float64
	intervalStart time.Time
	intervalBytes int
}

func newLinkPolicy() *linkPolicy {
	return &linkPolicy{controller: windowController{window: initialWindow}, holdTime: minTargetDelay, senderBytes: map[topology.ServerID]int{}}
}

func (p *linkPolicy) hasClients(now time.Time) bool {
	return now.Sub(p.lastClientAt) < clientIdleTimeout
}

func (p *linkPolicy) observeRequest(now time.Time, request *acquireRequest) {
	if request.HasClients {
		p.lastClientAt = now
	}
}

func (p *linkPolicy) tryGrant(now time.Time, sender topology.ServerID, level, byteCount int) (granted grant, retryAt time.Time) {
	p.expireLeases(now)
	window := p.controller.getWindow(now)
	rate := p.controller.window / p.holdTime.Seconds()
	// A fragment arrives as one burst, so it must fit in half of the target delay.
	burstBytes := int(rate * p.controller.getTargetDelay(p.hasClients(now)).Seconds() / 2)
	byteCount = min(byteCount, max(minFragmentBytes, min(maxFragmentBytes, window/2, burstBytes)))
	retryAt = p.lastGrantAt.Add(convertSeconds(float64(byteCount) / p.getFloorRate(level)))
	if p.inFlightBytes+byteCount <= window {
		retryAt = getEarlier(retryAt, p.nextGrantAt.Add(-timerAllowance))
	}
	if now.Before(retryAt) {
		p.controller.isLimited = true
		return grant{}, retryAt
	}
	p.lastLeaseID++
	p.leases = append(p.leases, lease{sender, p.lastLeaseID, byteCount, level, now})
	p.addInFlightBytes(sender, byteCount)
	// The grants of the floor must not delay later ones.
	pacedAt := getEarlier(getLater(now, p.nextGrantAt), now.Add(timerAllowance))
	p.lastGrantAt, p.nextGrantAt = now, pacedAt.Add(convertSeconds(float64(byteCount)/rate/pacingGain))
	granted = grant{Amount: byteCount, Lease: p.lastLeaseID}
	granted.NeedsProbe = now.Sub(p.lastProbeAt) >= max(minProbeInterval, p.holdTime/probesPerHold)
	if granted.NeedsProbe {
		p.lastProbeAt = now
	}
	return granted, time.Time{}
}

func (p *linkPolicy) hasFullShare(sender topology.ServerID) bool {
	return float64(p.senderBytes[sender]) > p.controller.window/senderShareDivisor
}

func (p *linkPolicy) addInFlightBytes(sender topology.ServerID, byteCount int) {
	p.inFlightBytes += byteCount
	p.senderBytes[sender] += byteCount
	if p.senderBytes[sender] == 0 {
		delete(p.senderBytes, sender)
	}
}

func (p *linkPolicy) getFloorRate(level int) float64 {
	return max(lowestFloorRate, lowestFloorShare*p.peakRate) * float64(int(1)<<level)
}

// expireLeases frees the window that a dead sender, or one whose receiver is frozen, still holds.
func (p *linkPolicy) expireLeases(now time.Time) {
	timeout := max(minLeaseTimeout, leaseTimeoutFactor*p.holdTime)
	for len(p.leases) > 0 && now.Sub(p.leases[0].grantedAt) > timeout {
		p.addInFlightBytes(p.leases[0].sender, -p.leases[0].byteCount)
		p.leases = p.leases[1:]
	}
}

func (p *linkPolicy) releaseLease(now time.Time, release *releaseRequest) {
	position := slices.IndexFunc(p.leases, func(held lease) bool { return held.id == release.Lease })
	if position < 0 {
		return
	}
	released := p.leases[position]
	p.leases = slices.Delete(p.leases, position, position+1)
	p.addInFlightBytes(released.sender, -released.byteCount)
	if release.HasClients {
		p.lastClientAt = now
	}
	if release.SentBytes > 0 {
		p.holdTime += (max(time.Microsecond, now.Sub(released.grantedAt)) - p.holdTime) / holdSmoothing
		p.recordRate(now, min(release.SentBytes, released.byteCount))
	}
	if release.RoundTripMicroseconds > 0 {
		roundTrip := time.Duration(release.RoundTripMicroseconds) * time.Microsecond
		probe := probeResult{path{release.SenderGroup, release.ProbedGroup}, released.grantedAt, roundTrip}
		p.controller.observeProbe(now, probe, p.hasClients(now), p.getFloorRate(released.level))
	}
}

func (p *linkPolicy) recordRate(now time.Time, byteCount int) {
	if elapsed := now.Sub(p.intervalStart); elapsed >= rateInterval {
		p.peakRate = max(peakDecay*p.peakRate, float64(p.intervalBytes)/elapsed.Seconds())
		p.intervalStart, p.intervalBytes = now, 0
	}
	p.intervalBytes += byteCount
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func getLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
