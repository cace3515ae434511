package throttle

import (
	"slices"
	"time"
)

// fixedWindowPolicy grants up to windowBytes unacknowledged bytes. It sends no probes and has no drains.
type fixedWindowPolicy struct {
	windowBytes, inFlightBytes int
	leases                     []lease
	lastLeaseID                uint64
}

func (*fixedWindowPolicy) observeRequest(time.Time, *acquireRequest) {}

func (p *fixedWindowPolicy) tryGrant(now time.Time, host string, byteCount int) (grant, time.Time) {
	for len(p.leases) > 0 && now.Sub(p.leases[0].grantedAt) >= minLeaseTimeout {
		p.inFlightBytes, p.leases = p.inFlightBytes-p.leases[0].byteCount, p.leases[1:]
	}
	byteCount = min(byteCount, maxFragmentBytes, max(minLinkFragmentBytes, p.windowBytes/8))
	if p.inFlightBytes > 0 && p.inFlightBytes+byteCount > p.windowBytes {
		return grant{}, p.leases[0].grantedAt.Add(minLeaseTimeout)
	}
	p.lastLeaseID++
	p.leases, p.inFlightBytes = append(p.leases, lease{host, p.lastLeaseID, byteCount, now}), p.inFlightBytes+byteCount
	return grant{ByteCount: byteCount, Lease: p.lastLeaseID}, time.Time{}
}

func (p *fixedWindowPolicy) releaseLease(_ time.Time, release *releaseRequest) {
	if position := slices.IndexFunc(p.leases, func(held lease) bool { return held.id == release.Lease }); position >= 0 {
		p.inFlightBytes -= p.leases[position].byteCount
		p.leases = slices.Delete(p.leases, position, position+1)
	}
}
