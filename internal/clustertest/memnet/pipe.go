package memnet

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
)

const (
	// sendBufferSize is the number of unsent bytes at which a write blocks.
	sendBufferSize = 256 << 10
	// windowSize limits the bytes that are in flight or unread.
	windowSize = 4 << 20
	// maxRetransmissionDelay bounds the time from the end of a partition to the next packet.
	maxRetransmissionDelay = 200 * time.Millisecond
	// timeResolution rounds arrival times up. The bubble must become idle once for each distinct time.
	timeResolution = 50 * time.Microsecond
)

// packet is a part of the byte stream. A nil data is the end of the stream (FIN).
type packet struct {
	data        *buffer.Buffer
	arrivalTime time.Time
}

// pipe is one direction of a connection. The network's mutex guards it.
type pipe struct {
	sender, receiver *Host
	route            route
	random           rand.PCG

	// packets[:sentCount] are in flight or unread, with ascending arrival times. The others are in the send buffer.
	packets              []packet
	sentCount            int
	sentSize, unsentSize int
	lastArrivalTime      time.Time
	// finTime is the arrival time of the FIN once it is sent.
	finTime time.Time
	// nextSendTime is when the previous packet has entered the queues of all links. sendTimer fires then.
	nextSendTime time.Time
	sendTimer    *time.Timer

	// readTimer wakes the blocked reader, if isReaderBlocked is set. writable wakes blocked writers.
	readTimer       *time.Timer
	isReaderBlocked bool
	readDeadline    time.Time
	writable        sync.Cond

	isReaderClosed, isDropped, isStalled bool
}

func newPipe(sender, receiver *Host) *pipe {
	network := sender.network
	p := &pipe{sender: sender, receiver: receiver, route: network.getRouteLocked(sender, receiver), readTimer: time.NewTimer(time.Hour)}
	p.random.Seed(network.options.Seed, uint64(sender.index)<<44|uint64(receiver.index)<<24|uint64(sender.dialCount))
	p.writable.L = &network.mutex
	return p
}

func (p *pipe) drawDuration(limit time.Duration) time.Duration {
	if limit <= 0 {
		return 0
	}
	return time.Duration(p.random.Uint64() % uint64(limit))
}

// writeLocked copies as much of data as the send buffer takes, and returns that size.
func (p *pipe) writeLocked(data []byte) (size int) {
	for packetSize := p.route.getPacketSize(); size < len(data) && p.unsentSize < sendBufferSize; {
		payload := buffer.Get(min(packetSize, len(data)-size))
		size += copy(payload.Bytes, data[size:])
		p.packets, p.unsentSize = append(p.packets, packet{data: payload}), p.unsentSize+len(payload.Bytes)
		p.transmitLocked()
	}
	return size
}

// transmitLocked sends packets until the send buffer is empty, the window or a link's queue is full, or the path is cut.
func (p *pipe) transmitLocked() {
	if p.sentCount == len(p.packets) || p.isDropped {
		return
	}
	network, now := p.sender.network, time.Now()
	if !network.canReachLocked(p.sender, p.receiver) {
		if !p.isStalled {
			p.isStalled, network.stalledPipes = true, append(network.stalledPipes, p)
		}
		return
	}
	for p.sentCount < len(p.packets) && p.sentSize < windowSize {
		if p.nextSendTime.After(now) {
			p.startSendTimerLocked()
			return
		}
		p.sendPacketLocked(now)
	}
}

func (p *pipe) sendPacketLocked(now time.Time) {
	next := &p.packets[p.sentCount]
	size := len(next.data.GetBytes())
	next.arrivalTime, p.nextSendTime = p.route.enqueuePacket(now, size)
	delay := next.arrivalTime.Sub(now) + p.drawDuration(p.sender.network.options.Jitter) + p.sender.getRemainingPauseLocked(now)
	delay += p.receiver.getRemainingPauseLocked(now.Add(delay))
	next.arrivalTime = getLater(now.Add((delay + timeResolution - 1).Truncate(timeResolution)), p.lastArrivalTime)
	p.lastArrivalTime = next.arrivalTime
	if next.data == nil {
		p.finTime = next.arrivalTime
	}
	p.sentCount, p.sentSize, p.unsentSize = p.sentCount+1, p.sentSize+size, p.unsentSize-size
	if p.unsentSize <= sendBufferSize/2 {
		p.writable.Broadcast()
	}
	if p.isReaderClosed {
		p.discardSentPacketsLocked()
	} else if p.sentCount == 1 {
		p.scheduleReaderLocked()
	}
}

func (p *pipe) scheduleRetransmissionLocked() {
	p.nextSendTime = getLater(p.nextSendTime, time.Now().Add(p.drawDuration(maxRetransmissionDelay)))
	p.transmitLocked()
}

func (p *pipe) startSendTimerLocked() {
	if p.sendTimer != nil {
		p.sendTimer.Reset(time.Until(p.nextSendTime))
		return
	}
	p.sendTimer = time.AfterFunc(time.Until(p.nextSendTime), func() {
		p.writable.L.Lock()
		defer p.writable.L.Unlock()
		p.transmitLocked()
	})
}

// scheduleReaderLocked sets readTimer to the next time at which the blocked reader can return.
func (p *pipe) scheduleReaderLocked() {
	if !p.isReaderBlocked {
		return
	}
	wakeTime := p.readDeadline
	if p.isReaderClosed {
		wakeTime = time.Now()
	} else if p.sentCount > 0 && (wakeTime.IsZero() || p.packets[0].arrivalTime.Before(wakeTime)) {
		wakeTime = p.packets[0].arrivalTime
	}
	if wakeTime.IsZero() {
		p.readTimer.Stop()
	} else {
		p.readTimer.Reset(time.Until(wakeTime))
	}
}

// readLocked copies the bytes that have arrived by now, and reports whether the stream has ended.
func (p *pipe) readLocked(destination []byte, now time.Time) (size int, isEOF bool) {
	for size < len(destination) && p.sentCount > 0 && !p.packets[0].arrivalTime.After(now) {
		data := p.packets[0].data
		if data == nil {
			return size, size == 0
		}
		count := copy(destination[size:], data.Bytes)
		data.Bytes, size, p.sentSize = data.Bytes[count:], size+count, p.sentSize-count
		if len(data.Bytes) == 0 {
			p.removeFirstPacketLocked()
		}
	}
	if size > 0 && p.sentSize+size >= windowSize {
		p.transmitLocked()
	}
	return size, false
}

func (p *pipe) removeFirstPacketLocked() {
	p.packets[0].data.Release()
	p.packets[0], p.sentCount = packet{}, p.sentCount-1
	if len(p.packets) == 1 {
		p.packets = p.packets[:0] // An RPC connection then reuses one array.
	} else {
		p.packets = p.packets[1:]
	}
}

func (p *pipe) discardSentPacketsLocked() {
	for p.sentSize = 0; p.sentCount > 0; {
		p.removeFirstPacketLocked()
	}
}
