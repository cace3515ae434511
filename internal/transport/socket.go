package transport

import (
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// batchSize is the plaintext size after which a batch of frames is written to the socket.
	batchSize = 256 << 10
	// socketBufferSize holds the TLS records of a batch, which ends with a whole chunk.
	socketBufferSize = 384 << 10
	// maxReadSize is the most bytes of one read. A client holds such a buffer for each server of a large read.
	maxReadSize = 128 << 10
	// maxUnsentSize limits the bytes that wait in the kernel, where no message can pass another.
	maxUnsentSize = 256 << 10
)

// socket sits below crypto/tls, which otherwise makes one system call per 16 KiB record.
// It holds a buffer only while a transfer is in progress.
type socket struct {
	net.Conn
	isMarked bool

	// The fields of the read side belong to the read loop.
	// expectedSize is the size of the large message whose rest the peer owes, or 0.
	expectedSize int
	input        *buffer.Buffer
	records      recordScanner
	// beforeRead, if set, is called before each read from the kernel.
	beforeRead func()
	progress   progressReporter
	// handshake is set during the handshake of an accepted connection.
	handshake *handshakeSlot
	// isHandshaking makes Write collect in batch.heldRecords, which the next read from the kernel sends.
	isHandshaking bool

	batch recordBatch
	// unsent holds what tryFlush could not write. It belongs to whoever runs the flush.
	unsent *buffer.Buffer

	// readCount and writeCount count completed system calls; the health checks compare them over time.
	readCount  atomic.Uint64
	writeCount atomic.Uint64
	// readTime is when bytes last arrived.
	readTime atomic.Int64
	// byteCount counts the bytes of both directions.
	byteCount atomic.Int64
}

func newSocket(conn net.Conn) *socket {
	if tcpConn := findTCPConn(conn); tcpConn != nil {
		rawtcp.LimitUnsentBytes(tcpConn, maxUnsentSize)
	}
	return &socket{Conn: conn}
}

// findTCPConn returns the connection that conn is or wraps, or nil.
func findTCPConn(conn net.Conn) *net.TCPConn {
	for {
		wrapper, isWrapper := conn.(interface{ NetConn() net.Conn })
		if !isWrapper {
			tcpConn, _ := conn.(*net.TCPConn)
			return tcpConn
		}
		conn = wrapper.NetConn()
	}
}

// enableReset makes Close send one RST. An orderly close takes up to four packets and a minute in TIME_WAIT.
func (s *socket) enableReset() {
	if tcpConn := findTCPConn(s.Conn); tcpConn != nil {
		_ = tcpConn.SetLinger(0) // After a failure the close is orderly.
	}
}

// setMark gives the packets codePoint, or no mark. The caller holds the remote's mutex.
func (s *socket) setMark(isMarked bool, codePoint int) {
	if isMarked == s.isMarked {
		return
	}
	s.isMarked = isMarked
	if !isMarked {
		codePoint = 0
	}
	if tcpConn := findTCPConn(s.Conn); tcpConn != nil {
		rawtcp.SetDSCP(tcpConn, codePoint)
	} else if marker, isMarker := s.Conn.(rawtcp.Marker); isMarker {
		marker.SetDSCP(codePoint)
	}
}

// Read returns bytes of one TLS record at a time. Given more, crypto/tls moves the surplus within its
// buffer and doubles that buffer, which it then keeps for the life of the connection.
func (s *socket) Read(destination []byte) (int, error) {
	if s.input == nil && s.expectedSize == 0 {
		size, err := s.readFromKernel(destination)
		recordPartSize := s.records.advance(destination[:size])
		if recordPartSize < size {
			s.input, err = buffer.Get(size-recordPartSize), nil
			copy(s.input.Bytes, destination[recordPartSize:])
		}
		return recordPartSize, err
	}
	if s.input == nil {
		input := buffer.Get(min(maxReadSize, 2*s.expectedSize))
		size, err := s.readFromKernel(input.Bytes)
		if size == 0 {
			input.Release()
			return 0, err
		}
		s.input, input.Bytes = input, input.Bytes[:size]
	}
	available := s.input.Bytes
	size := copy(destination, available[:s.records.advance(available[:min(len(available), len(destination))])])
	if s.input.Bytes = available[size:]; size == len(available) {
		s.input.Release()
		s.input = nil
	}
	return size, nil
}

func (s *socket) readFromKernel(destination []byte) (int, error) {
	if s.beforeRead != nil {
		s.beforeRead()
	}
	if s.handshake.release(); s.isHandshaking {
		if err := s.writeHeldRecords(); err != nil {
			return 0, err
		}
	}
	size, err := s.Conn.Read(destination)
	if s.handshake != nil && size > 0 && destination[0] == originQueryMarker && s.readCount.Load() == 0 {
		return 0, originQuery(slices.Clone(destination[:size]))
	}
	if err == nil {
		if err = s.handshake.acquire(); err != nil {
			size = 0
		}
	}
	s.readCount.Add(1)
	s.byteCount.Add(int64(size))
	s.readTime.Store(int64(wait.GetMonotonicTime()))
	return size, err
}

func (s *socket) getReadTime() time.Duration { return time.Duration(s.readTime.Load()) }

// Write collects records for flush. Between the handshake and the start of the sender, it sends them.
func (s *socket) Write(records []byte) (int, error) {
	if s.isHandshaking {
		s.batch.heldRecords = append(s.batch.heldRecords, records...)
		return len(records), nil
	}
	if !s.batch.isEnabled {
		if err := s.writeHeldRecords(); err != nil {
			return 0, err
		}
		return s.Conn.Write(records)
	}
	s.byteCount.Add(int64(len(records)))
	return s.batch.append(records)
}

// writeHeldRecords must precede the start of the sender.
func (s *socket) writeHeldRecords() (err error) {
	if records := s.batch.heldRecords; records != nil {
		s.batch.heldRecords = nil
		_, err = s.Conn.Write(records)
	}
	return err
}

// flush writes the collected records. One goroutine at a time may call it.
func (s *socket) flush() error {
	records := s.unsent
	if s.unsent = nil; records == nil {
		records = s.batch.take()
	}
	if records == nil {
		return nil
	}
	defer records.Release()
	_, err := s.Conn.Write(records.Bytes)
	s.writeCount.Add(1)
	return err
}

// tryFlush writes the collected records as far as the socket takes them at once, and reports whether it took all.
func (s *socket) tryFlush() bool {
	writer, canTry := s.Conn.(rawtcp.TryWriter)
	if !canTry {
		return false
	}
	records := s.batch.take()
	if records.Bytes = records.Bytes[writer.TryWrite(records.Bytes):]; len(records.Bytes) > 0 {
		s.unsent = records
		return false
	}
	s.writeCount.Add(1)
	records.Release()
	return true
}

// recordBatch collects TLS records. It has a mutex because crypto/tls also writes from its read
// path (alerts and key updates); those records leave with the next batch.
type recordBatch struct {
	isEnabled bool // set once, after the handshake
	mutex     sync.Mutex
	records   *buffer.Buffer
	// heldRecords is the last flight of the handshake: a client's certificate, or a server's session ticket. It starts the first batch.
	heldRecords []byte
}

// reserve makes room for size more bytes.
func (b *recordBatch) reserve(size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.growLocked(size)
}

func (b *recordBatch) growLocked(size int) {
	existing := b.records.GetBytes()
	if b.heldRecords != nil {
		existing, b.heldRecords = slices.Clip(b.heldRecords), nil
	}
	if cap(existing)-len(existing) >= max(size, 1) {
		return
	}
	grown := buffer.Get(len(existing) + size)
	grown.Bytes = append(grown.Bytes[:0], existing...)
	b.records.Release()
	b.records = grown
}

func (b *recordBatch) append(records []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.records.GetBytes()) > socketBufferSize {
		return 0, fmt.Errorf("%w: more than %d bytes of TLS records are waiting", errProtocol, socketBufferSize)
	}
	b.growLocked(len(records))
	b.records.Bytes = append(b.records.Bytes, records...)
	return len(records), nil
}

func (b *recordBatch) take() *buffer.Buffer {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	records := b.records
	b.records = nil
	return records
}

// recordScanner finds the boundaries of TLS records. A record has a 5-byte header that ends in the
// big-endian length of the rest.
type recordScanner struct {
	header        [5]byte
	headerSize    int
	remainingSize int
}

// advance consumes the start of data up to the end of the current record, and returns its size.
func (r *recordScanner) advance(data []byte) (size int) {
	if r.remainingSize == 0 {
		size = copy(r.header[r.headerSize:], data)
		if r.headerSize += size; r.headerSize < len(r.header) {
			return size
		}
		r.headerSize, r.remainingSize = 0, int(binary.BigEndian.Uint16(r.header[3:]))
	}
	bodySize := min(r.remainingSize, len(data)-size)
	r.remainingSize -= bodySize
	return size + bodySize
}
