package transport

import "time"

// progressInterval is how long a message may be arriving before its receiver says so.
//
// On a slow link a ping waits behind the bytes that are already in the kernel, and a write returns only after hundreds
// of kilobytes. So the sender of a long message cannot tell that link from a dead peer, unless the receiver tells it.
const progressInterval = 200 * time.Millisecond

// progressReporter belongs to a connection's read loop.
type progressReporter struct {
	// startTime is the first read within an incomplete message after write number writeCount; zero if there is none.
	startTime  time.Duration
	writeCount uint64
}

// isProgressDue reports whether the caller must send a kindProgress frame. The read loop calls it before each read.
func (s *socket) isProgressDue(receiver *receiver) bool {
	reporter := &s.progress
	if s.records.remainingSize == 0 && receiver.openCount.Load() == 0 {
		reporter.startTime = 0
		return false
	}
	readTime, writeCount := s.getReadTime(), s.writeCount.Load()
	isDue := reporter.startTime != 0 && reporter.writeCount == writeCount && readTime-reporter.startTime >= progressInterval
	if isDue || reporter.startTime == 0 || reporter.writeCount != writeCount {
		reporter.startTime, reporter.writeCount = readTime, writeCount
	}
	return isDue
}

func (c *clientConnection) reportProgress(receiver *receiver) {
	if c.socket.isProgressDue(receiver) {
		c.remote.mutex.Lock()
		defer c.remote.mutex.Unlock()
		c.progressTime = c.socket.getReadTime()
		c.sender.enqueueControl(frameHeader{kind: kindProgress})
		c.startFlush(c.claimFlushLocked())
	}
}
