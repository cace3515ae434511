package transport

import (
	"bufio"
	"io"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// recordSize is the most plaintext bytes in a TLS record.
	recordSize = 16 << 10
	// recordOverhead is the size that TLS 1.3 adds to a record.
	recordOverhead = 22
	// lowPriorityPeriod: every chunk with this period is taken from the lowest waiting priorities
	// in turn, so that none starves.
	lowPriorityPeriod = 4
	// maxControlFrameCount limits the queue of control frames to a peer that does not read.
	maxControlFrameCount = 1 << 16
)

var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordSize) }}

// outgoingMessage is a message in a sender's queue.
type outgoingMessage struct {
	frame  frameHeader
	header []byte
	body   []byte
	// owner, if not nil, is told when the sender no longer refers to header and body.
	owner interface{ releasePayload() }

	// isReleased is set by the sender's last access to the message.
	isReleased atomic.Bool

	// The sender's queueMutex guards these fields.
	offset    int // payload bytes that were taken for a batch
	isStarted bool
	isQueued  bool
}

func (m *outgoingMessage) reset(frame frameHeader, header, body []byte) {
	frame.headerSize, frame.bodySize = len(header), len(body)
	*m = outgoingMessage{frame: frame, header: header, body: body}
}

func (m *outgoingMessage) release() {
	if m.owner != nil {
		m.owner.releasePayload()
	}
	m.isReleased.Store(true)
}

// batchFrame is a frame that was taken from the queues.
type batchFrame struct {
	frame                frameHeader
	headerPart, bodyPart []byte
	completed            *outgoingMessage // set on the last frame of a message
}

var batchFrameLists = sync.Pool{New: func() any { return new([]batchFrame) }}

// sender is the write side of a connection. It has no goroutine of its own: whoever queues a message
// while no flush is running is told to run flush, which writes until the queues are empty.
// Messages that are queued meanwhile join the next batch.
//
// A batch is encrypted into memory first and written afterwards. So a caller that withdraws a message
// waits at most for the encryption of one batch, and never for the peer.
type sender struct {
	// sealMutex is held while a batch refers to the payloads of messages. It is locked before queueMutex.
	sealMutex  sync.Mutex
	queueMutex sync.Mutex

	plaintext  io.Writer // nil until start
	socket     *socket
	control    []frameHeader
	queues     [priorityCount][]*outgoingMessage
	queuedSize int
	chunkCount uint
	isFlushing bool
	isClosed   bool
}

// start attaches the established connection. No flush can be claimed before.
func (s *sender) start(plaintext io.Writer, socket *socket) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	socket.batch.isEnabled = true
	s.plaintext, s.socket = plaintext, socket
}

func (s *sender) claimFlushLocked() bool {
	if s.isFlushing || s.plaintext == nil || (s.queuedSize == 0 && len(s.control) == 0) {
		return false
	}
	s.isFlushing = true
	return true
}

// claimFlush reports whether the caller must run flush, because none is running.
func (s *sender) claimFlush() bool {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	return s.claimFlushLocked()
}

// enqueue queues message for the next flush. A closed sender drops it.
func (s *sender) enqueue(message *outgoingMessage) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if s.isClosed {
		message.release()
		return
	}
	message.isQueued = true
	s.queues[message.frame.priority] = append(s.queues[message.frame.priority], message)
	s.queuedSize += frameHeaderSize + message.frame.getPayloadSize()
}

// enqueueControl queues a control frame ahead of all messages.
func (s *sender) enqueueControl(frame frameHeader) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if len(s.control) < maxControlFrameCount {
		s.control = append(s.control, frame)
	}
}

// withdraw ends the sender's use of message, and cancels it at the peer if a part was sent.
// It reports whether the caller must run flush.
func (s *sender) withdraw(message *outgoingMessage) bool {
	s.sealMutex.Lock()
	defer s.sealMutex.Unlock()
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if message.isQueued {
		s.dequeueLocked(message)
	}
	if !message.isStarted || s.isClosed {
		return false
	}
	s.control = append(s.control, frameHeader{kind: kindCancel, priority: message.frame.priority, callID: message.frame.callID})
	return s.claimFlushLocked()
}

// reclaim ends the sender's use of a request that has been answered. It does not wait for the batches
// of other messages. It reports whether the caller must run flush.
func (s *sender) reclaim(message *outgoingMessage) bool {
	if message.isReleased.Load() {
		return false
	}
	return s.withdraw(message)
}

func (s *sender) dequeueLocked(message *outgoingMessage) {
	queue := &s.queues[message.frame.priority]
	if index := slices.Index(*queue, message); index == 0 && len(*queue) > 1 {
		(*queue)[0], *queue = nil, (*queue)[1:]
	} else {
		*queue = slices.Delete(*queue, index, index+1)
	}
	message.isQueued = false
	s.queuedSize -= frameHeaderSize + message.frame.getPayloadSize()
}

// getQueuedSize returns the size of the messages that are not completely sent.
func (s *sender) getQueuedSize() int {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	return s.queuedSize
}

// isBusy reports whether a flush is running.
func (s *sender) isBusy() bool {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	return s.isFlushing
}

// close drops all queued messages. Afterwards the sender refers to no payload.
func (s *sender) close() {
	s.sealMutex.Lock()
	defer s.sealMutex.Unlock()
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	for _, message := range slices.Concat(s.queues[:]...) {
		s.dequeueLocked(message)
		message.release()
	}
	s.control, s.isClosed = nil, true
}

// flush writes batches until the queues are empty. After an error no later flush is started.
func (s *sender) flush() error {
	for {
		if err := s.socket.flush(); err != nil {
			return err
		}
		if hasFrames, err := s.sealBatch(); err != nil || !hasFrames {
			return err
		}
	}
}

// tryFlush is flush for one batch, without waiting for the peer. If it returns false, flush must follow.
func (s *sender) tryFlush() bool {
	if s.getQueuedSize() > batchSize {
		return false
	}
	hasFrames, err := s.sealBatch()
	if !hasFrames {
		return true
	}
	if err != nil {
		// This makes the read loop close the connection.
		_ = s.socket.Close()
		return true
	}
	if !s.socket.tryFlush() {
		return false
	}
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	s.isFlushing = false
	return !s.claimFlushLocked()
}

// sealBatch encrypts the next batch into the socket's buffer. It ends the flush if there is none.
func (s *sender) sealBatch() (hasFrames bool, err error) {
	s.sealMutex.Lock()
	defer s.sealMutex.Unlock()
	frames := batchFrameLists.Get().(*[]batchFrame)
	defer batchFrameLists.Put(frames)
	size := s.takeBatch(frames)
	if size == 0 {
		return false, nil
	}
	// A frame can end two records early: one before its direct write, and one after it.
	s.socket.batch.reserve(size + (3*size/recordSize+1)*recordOverhead)
	writer := recordWriters.Get().(*bufio.Writer)
	writer.Reset(s.plaintext)
	for i := range *frames {
		frame := &(*frames)[i]
		// bufio.Writer keeps its first error and returns it from Flush.
		_, _ = writer.Write(frame.frame.appendTo(writer.AvailableBuffer()))
		_, _ = writer.Write(frame.headerPart)
		_, _ = writer.Write(frame.bodyPart)
		if frame.completed != nil {
			frame.completed.release()
		}
	}
	err = writer.Flush()
	writer.Reset(nil)
	recordWriters.Put(writer)
	clear(*frames)
	*frames = (*frames)[:0]
	return true, err
}

// takeBatch moves about batchSize bytes from the queues to frames, and returns their size.
func (s *sender) takeBatch(frames *[]batchFrame) (size int) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	for len(s.control) > 0 && size < batchSize {
		*frames = append(*frames, batchFrame{frame: s.control[0]})
		s.control = s.control[1:]
		size += frameHeaderSize
	}
	for s.queuedSize > 0 && size < batchSize {
		frame := s.takeChunkLocked(s.selectMessageLocked())
		*frames = append(*frames, frame)
		size += frameHeaderSize + len(frame.headerPart) + len(frame.bodyPart)
	}
	s.isFlushing = size > 0
	return size
}

// selectMessageLocked returns the message that sends the next chunk. A message must be queued.
func (s *sender) selectMessageLocked() *outgoingMessage {
	s.chunkCount++
	var priority uint
	if s.chunkCount%lowPriorityPeriod == 0 {
		priority = uint(Bulk) + s.chunkCount/lowPriorityPeriod%2
	}
	if len(s.queues[priority]) == 0 {
		for priority = 0; len(s.queues[priority]) == 0; {
			priority++
		}
	}
	return s.queues[priority][0]
}

func (s *sender) takeChunkLocked(message *outgoingMessage) batchFrame {
	frame := batchFrame{frame: message.frame}
	if message.isStarted {
		frame.frame = frameHeader{kind: kindContinuation, priority: message.frame.priority, callID: message.frame.callID}
	}
	frame.headerPart, frame.bodyPart = splitChunk(message.header, message.body, message.offset)
	message.isStarted = true
	message.offset += len(frame.headerPart) + len(frame.bodyPart)
	if message.offset == message.frame.getPayloadSize() {
		s.dequeueLocked(message)
		frame.completed = message
	}
	return frame
}
