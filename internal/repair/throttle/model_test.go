package throttle

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

var modelStart = time.Date(2027, 1, 1, 0, 0, 1, 0, time.UTC)

// modelHosts send in each zone.
var modelHosts = []string{"a", "b", "c", "d"}

type event struct {
	time   time.Time
	action func()
}

// linkModel is a first-in, first-out link that carries Poisson arrivals of range reads, and the fragments of senders
// that always have more to send.
type linkModel struct {
	bytesPerSecond float64
	roundTrip      time.Duration
	// readerShare is the fraction of the link that the reads use.
	readerShare float64
	// readFraction is the part of each read that crosses this link.
	readFraction  float64
	isBulkStopped bool
	isUrgent      bool
	// jitter is the most that each probe is delayed at random, whatever the load.
	jitter time.Duration

	readRandom, noiseRandom *rand.Rand
	now, busyUntil          time.Time
	events                  []event
	latencies               []time.Duration
	readBytes               float64
	// repairBytes has an entry for each policy.
	repairBytes []float64
}

func newLinkModel(seed uint64, megabitsPerSecond float64, roundTrip time.Duration, readerShare float64) *linkModel {
	m := &linkModel{
		bytesPerSecond: megabitsPerSecond * 1e6 / 8, roundTrip: roundTrip, readerShare: readerShare, readFraction: 1, now: modelStart,
		readRandom: rand.New(rand.NewPCG(seed, 1)), noiseRandom: rand.New(rand.NewPCG(seed, 2)),
	}
	m.scheduleEvent(modelStart, m.startRead)
	return m
}

func (m *linkModel) scheduleEvent(at time.Time, action func()) {
	position := sort.Search(len(m.events), func(index int) bool { return m.events[index].time.After(at) })
	m.events = slices.Insert(m.events, position, event{at, action})
}

// transmitBytes returns the round trips of the first and the last of byteCount bytes.
func (m *linkModel) transmitBytes(byteCount float64) (first, last time.Duration) {
	start := getLater(m.now, m.busyUntil)
	m.busyUntil = start.Add(convertSeconds(byteCount / m.bytesPerSecond))
	return start.Sub(m.now) + m.roundTrip, m.busyUntil.Sub(m.now) + m.roundTrip
}

func (m *linkModel) startRead() {
	const minSize, maxSize = 4000, 1 << 20
	if m.readerShare == 0 {
		return
	}
	size := m.readFraction * minSize * math.Pow(maxSize/minSize, m.readRandom.Float64())
	_, latency := m.transmitBytes(size)
	m.latencies, m.readBytes = append(m.latencies, latency), m.readBytes+size
	meanInterval := m.readFraction * (maxSize - minSize) / math.Log(maxSize/minSize) / (m.readerShare * m.bytesPerSecond)
	m.scheduleEvent(m.now.Add(convertSeconds(m.readRandom.ExpFloat64()*meanInterval)), m.startRead)
}

// addBulkTransfer keeps windowBytes of a client in flight, whatever the delay.
func (m *linkModel) addBulkTransfer(windowBytes float64) {
	const callCount = 64
	var sendCall func()
	sendCall = func() {
		_, latency := m.transmitBytes(windowBytes / callCount)
		if !m.isBulkStopped {
			m.scheduleEvent(m.now.Add(latency), sendCall)
		}
	}
	for range callCount {
		sendCall()
	}
}

func (m *linkModel) addSender(sender *windowPolicy) {
	index := len(m.repairBytes)
	m.repairBytes = append(m.repairBytes, 0)
	var sendFragments func()
	var timerAt time.Time
	hostIndex := 0
	sendFragments = func() {
		sender.observeRequest(m.now, &acquireRequest{HasClients: m.readerShare > 0, IsUrgent: m.isUrgent})
		var retryAt time.Time
		for ; ; hostIndex++ {
			host := modelHosts[hostIndex%len(modelHosts)]
			granted, readyAt := sender.tryGrant(m.now, host, maxFragmentBytes)
			if retryAt = readyAt; granted.ByteCount == 0 {
				break
			}
			first, last := m.transmitBytes(float64(granted.ByteCount))
			release := &releaseRequest{Lease: granted.Lease, IsDelivered: true}
			if granted.NeedsProbe {
				release.RoundTrip, release.ProbeAge = first+m.drawNoise(), last
			}
			m.scheduleEvent(m.now.Add(last), func() {
				m.repairBytes[index] += float64(granted.ByteCount)
				sender.releaseLease(m.now, host, release)
				sendFragments()
			})
		}
		if !timerAt.After(m.now) || retryAt.Before(timerAt) {
			timerAt = retryAt
			m.scheduleEvent(retryAt, func() {
				if timerAt.Equal(m.now) {
					sendFragments()
				}
			})
		}
	}
	m.scheduleEvent(m.now, sendFragments)
}

// drawNoise returns a probe's wait for a core. One probe in ten reaches a server that is 150 ms late.
func (m *linkModel) drawNoise() time.Duration {
	if m.noiseRandom.IntN(10) == 0 {
		return 150 * time.Millisecond
	}
	return convertSeconds(m.noiseRandom.ExpFloat64()*200e-6 + m.noiseRandom.Float64()*m.jitter.Seconds())
}

// modelResult describes one period.
type modelResult struct {
	readP99 time.Duration
	// utilization is the fraction of the capacity that the reads leave which repair uses, and shares that of each sender.
	utilization float64
	shares      []float64
}

func (m *linkModel) runFor(duration time.Duration) (result modelResult) {
	m.latencies, m.readBytes = nil, 0
	clear(m.repairBytes)
	end := m.now.Add(duration)
	for len(m.events) > 0 && m.events[0].time.Before(end) {
		next := m.events[0]
		m.events, m.now = m.events[1:], next.time
		next.action()
	}
	m.now = end
	if slices.Sort(m.latencies); len(m.latencies) > 0 {
		result.readP99 = m.latencies[len(m.latencies)*99/100]
	}
	for _, repairBytes := range m.repairBytes {
		share := repairBytes / (m.bytesPerSecond*duration.Seconds() - m.readBytes)
		result.shares, result.utilization = append(result.shares, share), result.utilization+share
	}
	return result
}
