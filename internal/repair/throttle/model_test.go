//go:build !race

// The model has one goroutine, so the race detector would only make it ten times as slow.

package throttle

import (
	"flag"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sort"
	"strconv"
	"time"
)

var seedOffset = flag.Uint64("seed-offset", 0, "added to every seed of the link model, to check that a bound does not depend on the seeds")

var modelStart = time.Date(2027, 1, 1, 0, 0, 1, 0, time.UTC)

type event struct {
	// time counts from modelStart.
	time   time.Duration
	action func()
}

// transmission ends when the link has served each backlogged queue up to finishBytes.
type transmission struct {
	finishBytes float64
	queueIndex  int
	onSent      func()
}

// linkModel is a link that carries Poisson arrivals of range reads, and the fragments of senders that always have more to send.
type linkModel struct {
	bytesPerSecond float64
	roundTrip      time.Duration
	// readerShare is the fraction of the link that the reads use.
	readerShare float64
	// Each zone has hostCount hosts, and a read has parts on readHostCount of them. Each sender has messageCount messages at a time.
	hostCount, readHostCount, messageCount int
	// readFraction is the part of each read that crosses this link.
	readFraction float64
	// isFair gives each host its own queue. Otherwise all share one that is first in, first out.
	isFair        bool
	isBulkStopped bool
	isUrgent      bool
	// jitter is the most that each probe is delayed at random, whatever the load.
	jitter time.Duration
	// medianCoreWait, unless it is 0, is the wait for a core after each message; see sendFragmentOnSaturatedHosts.
	medianCoreWait time.Duration
	// machines has the hosts that pause, by index.
	machines map[int]*pausingMachine

	readRandom, noiseRandom, hostRandom *rand.Rand
	now                                 time.Time
	events                              []event
	// transmissions is in the order of finishBytes. queueEnds has the highest one of each backlogged queue.
	transmissions []transmission
	queueEnds     map[int]float64
	servedBytes   float64
	latencies     []time.Duration
	readBytes     float64
	// repairBytes has an entry for each policy.
	repairBytes []float64
}

func newLinkModel(seed uint64, megabitsPerSecond float64, roundTrip time.Duration, readerShare float64) *linkModel {
	seed += *seedOffset
	m := &linkModel{
		bytesPerSecond: megabitsPerSecond * 1e6 / 8, roundTrip: roundTrip, readerShare: readerShare, readFraction: 1, now: modelStart,
		hostCount: 8, readHostCount: 1, messageCount: 3, queueEnds: map[int]float64{},
		readRandom: rand.New(rand.NewPCG(seed, 1)), noiseRandom: rand.New(rand.NewPCG(seed, 2)), hostRandom: rand.New(rand.NewPCG(seed, 3)),
	}
	m.scheduleEvent(modelStart, m.startRead)
	return m
}

// insertItem is slices.Insert for a queue that loses its first items. That would copy a short one at almost every call.
func insertItem[T any](queue []T, position int, item T) []T {
	if len(queue) == cap(queue) {
		queue = slices.Grow(queue, 1000)
	}
	return slices.Insert(queue, position, item)
}

func (m *linkModel) scheduleEvent(at time.Time, action func()) {
	added := event{at.Sub(modelStart), action}
	position := sort.Search(len(m.events), func(index int) bool { return m.events[index].time > added.time })
	m.events = insertItem(m.events, position, added)
}

// transmitBytes passes onAcknowledged the round trip of the last of byteCount bytes from a host.
func (m *linkModel) transmitBytes(hostIndex int, byteCount float64, onAcknowledged func(roundTrip time.Duration)) {
	if !m.isFair {
		hostIndex = 0
	}
	start, finishBytes := m.now, max(m.servedBytes, m.queueEnds[hostIndex])+max(1, byteCount)
	m.queueEnds[hostIndex] = finishBytes
	position := sort.Search(len(m.transmissions), func(index int) bool { return m.transmissions[index].finishBytes > finishBytes })
	m.transmissions = insertItem(m.transmissions, position, transmission{finishBytes, hostIndex, func() {
		m.scheduleEvent(m.now.Add(m.roundTrip), func() { onAcknowledged(m.now.Sub(start)) })
	}})
}

// serveQueues advances the time to end, or to the end of a transmission before it, and reports whether one has ended.
func (m *linkModel) serveQueues(end time.Time) bool {
	if len(m.transmissions) == 0 {
		m.now = end
		return false
	}
	first, queueRate := m.transmissions[0], m.bytesPerSecond/float64(len(m.queueEnds))
	finishTime := m.now.Add(convertSeconds((first.finishBytes - m.servedBytes) / queueRate))
	if finishTime.After(end) {
		m.servedBytes, m.now = m.servedBytes+end.Sub(m.now).Seconds()*queueRate, end
		return false
	}
	m.servedBytes, m.now, m.transmissions = first.finishBytes, finishTime, m.transmissions[1:]
	if m.queueEnds[first.queueIndex] == first.finishBytes {
		delete(m.queueEnds, first.queueIndex)
	}
	first.onSent()
	return true
}

func (m *linkModel) startRead() {
	const minSize, maxSize = 4000, 1 << 20
	if m.readerShare == 0 {
		return
	}
	size := m.readFraction * minSize * math.Pow(maxSize/minSize, m.readRandom.Float64())
	firstHost, remainingCount := m.hostRandom.IntN(m.hostCount), m.readHostCount
	for step := range m.readHostCount {
		m.transmitBytes((firstHost+step)%m.hostCount, size/float64(m.readHostCount), func(roundTrip time.Duration) {
			if remainingCount--; remainingCount == 0 {
				m.latencies, m.readBytes = append(m.latencies, roundTrip), m.readBytes+size
			}
		})
	}
	meanInterval := m.readFraction * (maxSize - minSize) / math.Log(maxSize/minSize) / (m.readerShare * m.bytesPerSecond)
	m.scheduleEvent(m.now.Add(convertSeconds(m.readRandom.ExpFloat64()*meanInterval)), m.startRead)
}

// addBulkTransfer keeps windowBytes of a client in flight, whatever the delay.
func (m *linkModel) addBulkTransfer(windowBytes float64) {
	const callCount = 64
	var sendCall func(time.Duration)
	sendCall = func(time.Duration) {
		if !m.isBulkStopped {
			m.transmitBytes(0, windowBytes/callCount, sendCall)
		}
	}
	for range callCount {
		sendCall(0)
	}
}

// drawMessage returns a processing node's values or, more often, a dealer's pads.
func (m *linkModel) drawMessage() *waiter[grant] {
	message := &waiter[grant]{host: strconv.Itoa(m.hostRandom.IntN(m.hostCount)), byteCount: 600_000}
	if m.hostRandom.IntN(30) == 0 {
		message.byteCount = 15 << 20
	}
	return message
}

func (m *linkModel) addSender(sender *windowPolicy) {
	index := len(m.repairBytes)
	m.repairBytes = append(m.repairBytes, 0)
	var sendFragments func()
	var timerAt time.Time
	var messages []*waiter[grant]
	sendFragments = func() {
		sender.observeRequest(m.now, &acquireRequest{HasClients: m.readerShare > 0, IsUrgent: m.isUrgent})
		var retryAt time.Time
		for {
			for len(messages) < m.messageCount {
				messages = append(messages, m.drawMessage())
			}
			// A server has one request at the arbiter, so the next message's fragments come between its own.
			position := m.hostRandom.IntN(len(messages))
			message := messages[position]
			granted, readyAt := sender.tryGrant(m.now, message.host, min(maxFragmentBytes, message.byteCount))
			if retryAt = readyAt; granted.ByteCount == 0 {
				break
			}
			if message.byteCount -= granted.ByteCount; message.byteCount == 0 {
				messages = slices.Delete(messages, position, position+1)
			}
			m.sendFragment(message.host, granted, func(release *releaseRequest) {
				m.repairBytes[index] += float64(granted.ByteCount)
				sender.releaseLease(m.now, release)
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

func (m *linkModel) sendFragment(host string, granted grant, onReleased func(*releaseRequest)) {
	if m.medianCoreWait > 0 {
		m.sendFragmentOnSaturatedHosts(granted, onReleased)
		return
	}
	hostIndex, _ := strconv.Atoi(host)
	release := &releaseRequest{Lease: granted.Lease, IsDelivered: true}
	if granted.NeedsProbe {
		m.transmitBetweenPauses(hostIndex, 0, func(roundTrip time.Duration) { release.RoundTrip = roundTrip + m.drawNoise() })
	}
	m.transmitBetweenPauses(hostIndex, float64(granted.ByteCount), func(roundTrip time.Duration) {
		release.ProbeAge = roundTrip
		onReleased(release)
	})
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
	latencies []time.Duration
	// utilization is the fraction of the capacity that the reads leave which repair uses, and shares that of each sender.
	utilization float64
	shares      []float64
}

func (m *linkModel) runFor(duration time.Duration) (result modelResult) {
	// With a heap of a few MB, the collector would take half of the time.
	defer debug.SetGCPercent(debug.SetGCPercent(1500))
	m.latencies, m.readBytes = nil, 0
	clear(m.repairBytes)
	for end := m.now.Add(duration); m.now.Before(end); {
		if len(m.events) == 0 || m.events[0].time >= end.Sub(modelStart) {
			m.serveQueues(end)
		} else if next := m.events[0]; !m.serveQueues(modelStart.Add(next.time)) {
			m.events = m.events[1:]
			next.action()
		}
	}
	result.latencies = m.latencies
	for _, repairBytes := range m.repairBytes {
		share := repairBytes / (m.bytesPerSecond*duration.Seconds() - m.readBytes)
		result.shares, result.utilization = append(result.shares, share), result.utilization+share
	}
	return result
}
