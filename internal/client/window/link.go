package window

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/congestion"
)

const (
	// initialLimit holds a 64 KB range or a 128 KB file. A larger one costs a slow link seconds of packet loss.
	initialLimit = 256 << 10
	// minLimit is less than one call, which is then sent less often than once per round trip.
	minLimit = 4 << 10
	maxLimit = 1 << 30

	// The queueing delay that a client aims at is queueTarget, plus as much again at referenceRate. The second part grows
	// as the rate falls, so clients on one link converge even if their bases differ a little, and a slow link holds whole calls.
	queueTarget   = 8 * time.Millisecond
	referenceRate = 25e6
	// An urgent flight may exceed the limit by what the link carries in a round trip and burstDuration.
	burstDuration = 50 * time.Millisecond
	// A rate is measured over at least minRateDuration, because a shaper lets a short burst pass at any rate.
	minRateDuration = 5 * time.Millisecond
	// A delay is the median of this many calls, which ignores a slow server.
	medianSampleCount = 5
	// After pathLifetime without a sample, the route to a zone may be another one.
	pathLifetime = time.Minute
	// smoothingDivisor is the reciprocal of the weight of a new sample in a moving average.
	smoothingDivisor = 16

	// A call should be at most 1/minCallCount of the window and occupy the link for at most maxCallDuration.
	// Below minCallSize, its headers would waste more than 2% of the link.
	minCallCount    = 8
	maxCallDuration = 2 * time.Millisecond
	minCallSize     = 16 << 10
)

// recentDelays holds the last medianSampleCount delays.
type recentDelays struct {
	delays []time.Duration
	median time.Duration
}

func (r *recentDelays) add(delay time.Duration) {
	r.delays = append(r.delays[max(0, len(r.delays)+1-medianSampleCount):], delay)
	var sorted [medianSampleCount]time.Duration
	slices.Sort(sorted[:copy(sorted[:], r.delays)])
	r.median = sorted[(len(r.delays)-1)/2]
}

// path is the way to one zone.
type path struct {
	// firstIndex is the zone's first share index.
	firstIndex  int
	lowestDelay time.Duration
	// queueDelays are in excess of lowestDelay. The last is from sampleTime.
	queueDelays recentDelays
	sampleTime  time.Time
	// firstStartTime and lastStartTime are when the first and the last sample were sent. lastDelay is that of the last.
	firstStartTime, lastStartTime time.Time
	lastDelay                     time.Duration
}

// link estimates the client's connection to the cluster. It does no I/O.
type link struct {
	controller     *congestion.Controller
	paths          []*path
	transitTimes   recentDelays
	serviceTime    time.Duration
	bytesPerSecond float64
	// hostDelay is the part of a transit time that the client's own host explains; see host_delay.go.
	hostDelay time.Duration
}

func newLink() link {
	return link{controller: congestion.New(congestion.Settings{
		MinLimit: minLimit, InitialLimit: initialLimit, MaxLimit: maxLimit, Quantile: 0.25, IsWindow: true,
	})}
}

// measurement is the result of one call.
type measurement struct {
	congestion.Sample
	firstIndex int
	// deliveredBytes counts all calls that ended during this one.
	deliveredBytes int64
	wasQueued      bool
}

func (l *link) recordCall(now time.Time, m measurement) {
	l.paths = slices.DeleteFunc(l.paths, func(p *path) bool { return now.Sub(p.sampleTime) > pathLifetime })
	rate := float64(m.deliveredBytes) / max(m.Delay+m.ServiceTime, minRateDuration).Seconds()
	if m.wasQueued && m.Load >= l.controller.GetLimit()/2 {
		l.bytesPerSecond += (rate - l.bytesPerSecond) / smoothingDivisor
	} else {
		l.bytesPerSecond = max(l.bytesPerSecond, rate)
	}
	if !l.controller.HasQueued() {
		// The servers answer a burst in any order, and the first answers have met no queue, whatever was sent before them.
		m.Load = min(m.Load, float64(m.deliveredBytes))
	}
	l.transitTimes.add(m.Delay)
	p, target := l.getPath(m.firstIndex), l.getTarget()
	p.lowestDelay, p.lastDelay, p.sampleTime = min(p.lowestDelay, m.Delay), m.Delay, now
	p.firstStartTime, p.lastStartTime = cmp.Or(p.firstStartTime, m.StartTime), m.StartTime
	// The controller sees every zone at the distance of the nearest. The rest of the way holds no queue, like a server's own time.
	nearest := slices.MinFunc(l.paths, func(a, b *path) int { return cmp.Compare(a.lowestDelay, b.lowestDelay) })
	distance := p.lowestDelay - nearest.lowestDelay
	if distance < target/2 {
		// This may be a queue that the path's few samples have always met.
		distance = 0
	}
	if distance > 0 && !l.controller.HasQueued() && now.Sub(nearest.sampleTime) < lateFactor*m.Delay {
		// Every sample of p may have met the queue of the first burst, and the startup would take that for an empty link at a distance.
		// A call on the nearest path that was sent after that burst shows the queue that all paths share.
		if nearest.lastStartTime.Sub(p.firstStartTime) < nearest.lowestDelay/2 {
			return
		}
		distance = min(distance, max(0, m.Delay-nearest.lastDelay))
	}
	l.serviceTime += (m.ServiceTime + distance - l.serviceTime) / smoothingDivisor
	m.Delay, m.ServiceTime = m.Delay-distance, l.serviceTime
	p.queueDelays.add(m.Delay - nearest.lowestDelay)
	// A queue on one path must not hide behind the calls on the others, which are the majority.
	if l.getLongestQueue(now) <= p.queueDelays.median+target/2 {
		l.controller.Observe(now, m.Sample, target)
	}
}

// getLongestQueue returns the highest queueing delay among the paths that deliver.
func (l *link) getLongestQueue(now time.Time) (delay time.Duration) {
	for _, p := range l.paths {
		if now.Sub(p.sampleTime) < p.queueDelays.median {
			delay = max(delay, p.queueDelays.median)
		}
	}
	return delay
}

func (l *link) getPath(firstIndex int) *path {
	position := slices.IndexFunc(l.paths, func(p *path) bool { return p.firstIndex == firstIndex })
	if position < 0 {
		position, l.paths = len(l.paths), append(l.paths, &path{firstIndex: firstIndex, lowestDelay: math.MaxInt64})
	}
	return l.paths[position]
}

func (l *link) getTarget() time.Duration {
	rate := l.controller.GetLimit() / max(l.transitTimes.median+l.serviceTime, minRateDuration).Seconds()
	return l.hostDelay + queueTarget + time.Duration(float64(queueTarget)*math.Sqrt(referenceRate/rate))
}

// getLimitAt returns the bytes that may be in flight at now, which may be in a drain.
func (l *link) getLimitAt(now time.Time) int64 { return int64(l.controller.GetLimitAt(now)) }

func (l *link) getEstimate() Estimate {
	estimate, limit := Estimate{BytesPerSecond: l.bytesPerSecond, TransitTime: l.transitTimes.median}, l.controller.GetLimit()
	for _, p := range l.paths {
		estimate.RoundTrip = max(estimate.RoundTrip, p.lowestDelay)
	}
	estimate.Limit = int64(limit + l.bytesPerSecond*(estimate.RoundTrip+burstDuration).Seconds())
	estimate.CallSize = int(max(minCallSize, min(limit/minCallCount, l.bytesPerSecond*maxCallDuration.Seconds())))
	return estimate
}
