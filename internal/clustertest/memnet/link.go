package memnet

import (
	"cmp"
	"time"
)

// DefaultQueueDelay is the default of Link.QueueDelay.
const DefaultQueueDelay = 100 * time.Millisecond

// A packet holds what its slowest link sends in packetDuration, within these sizes.
const (
	packetDuration = time.Millisecond
	minPacketSize  = 1500
	maxPacketSize  = 64 << 10
)

// Link describes a link that connections share. The zero value adds no delay and has no limit.
//
// A limited link has one FIFO queue for each direction. Bulk senders keep it full, as loss-based congestion control
// does, and then get equal parts of the bandwidth. Their writes block, and every other connection's bytes are delayed by
// QueueDelay plus one packet of each bulk sender.
type Link struct {
	// BitsPerSecond is the bandwidth of each direction, or 0 for no limit.
	BitsPerSecond int64
	// Delay is the one-way propagation delay.
	Delay time.Duration
	// QueueDelay is the capacity of the queue, as the time that the link needs to send it.
	QueueDelay time.Duration
	// HasPriorityQueue lets packets pass those that have a DSCP. Their time is taken from the marked packets that follow.
	HasPriorityQueue bool
}

// linkQueue is one direction of a Link.
type linkQueue struct {
	Link
	// idleTime is when the last queued packet will have been sent, and unmarkedIdleTime the last one without a DSCP.
	idleTime, unmarkedIdleTime time.Time
	byteCount                  int64
}

// route is the path of one direction of a connection.
type route struct {
	baseDelay time.Duration
	links     []*linkQueue
	isMarked  bool
}

func (r *route) getPacketSize() int {
	size := int64(maxPacketSize)
	for _, link := range r.links {
		if link.BitsPerSecond > 0 {
			size = min(size, link.BitsPerSecond/8/int64(time.Second/packetDuration))
		}
	}
	return int(max(size, minPacketSize))
}

// enqueuePacket reserves time for size bytes on each link. It returns when the packet arrives, and when it has entered
// every queue. The sender must not enqueue its next packet before admissionTime.
func (r *route) enqueuePacket(now time.Time, size int) (arrivalTime, admissionTime time.Time) {
	departureTime, admissionTime, delay := now, now, r.baseDelay
	for _, link := range r.links {
		link.byteCount += int64(size)
		delay += link.Delay
		if link.BitsPerSecond > 0 {
			duration := time.Duration(int64(size) * 8 * int64(time.Second) / link.BitsPerSecond)
			link.idleTime = getLater(link.idleTime, now).Add(duration)
			sentTime := link.idleTime
			if link.HasPriorityQueue && !r.isMarked {
				link.unmarkedIdleTime = getLater(link.unmarkedIdleTime, now).Add(duration)
				sentTime = link.unmarkedIdleTime
			}
			departureTime = getLater(departureTime, sentTime)
			admissionTime = getLater(admissionTime, sentTime.Add(-cmp.Or(link.QueueDelay, DefaultQueueDelay)))
		}
	}
	return departureTime.Add(delay), admissionTime
}

func getLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
