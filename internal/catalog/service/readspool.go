package service

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

// The spool is a copy of readLog.pending that outlasts the process. It is not synced, so that no read waits for a busy disk.
// Each frame has the length and the CRC-32 of a CBOR array of records in 4 bytes each, and that array. An empty frame ends the file.
const (
	readSpoolName        = "audit-spool"
	spoolFrameHeaderSize = 8
	// spoolWriteTimeout is the longest that a stalled write delays reads.
	spoolWriteTimeout = 20 * time.Millisecond
)

// readSpool is the state of the file. readLog.mutex guards it.
type readSpool struct {
	// writtenCount is the number of pending records in the file. With 0, the next write starts the file again.
	writtenCount int
	// written is closed at the end of the next write, and nil if nobody waits for that.
	written chan struct{}
	// writeStartedAt is zero unless a write is in progress.
	writeStartedAt time.Time
	wake           chan struct{}
}

func (s *Service) getReadSpoolPath() string {
	return s.options.FS.PathJoin(s.options.DataDirectory, readSpoolName)
}

// loadReadSpool makes the records before the first invalid frame pending.
func (s *Service) loadReadSpool() {
	data, _ := vfsfile.Read(s.options.FS, s.getReadSpoolPath())
	for len(data) >= spoolFrameHeaderSize {
		length, checksum := binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[4:])
		var records []catalog.AuditRecord
		if data = data[spoolFrameHeaderSize:]; int64(length) > int64(len(data)) || crc32.ChecksumIEEE(data[:length]) != checksum ||
			codec.Unmarshal(data[:length], &records) != nil || len(records) == 0 {
			break
		}
		s.reads.pending, data = append(s.reads.pending, records...), data[length:]
		wait.SendSignal(s.reads.wake)
	}
}

// waitForSpool returns once the pending records are in the file, or its write has failed or stalled.
func (l *readLog) waitForSpool() {
	l.mutex.Lock()
	if l.spool.written == nil {
		l.spool.written = make(chan struct{})
	}
	written, startedAt := l.spool.written, l.spool.writeStartedAt
	l.mutex.Unlock()
	if wait.SendSignal(l.spool.wake); startedAt.IsZero() || time.Since(startedAt) < spoolWriteTimeout {
		select {
		case <-written:
		case <-time.After(spoolWriteTimeout):
		}
	}
}

// runReadSpool writes the file until stop is closed.
func (s *Service) runReadSpool(stop <-chan struct{}) {
	writer := spoolWriter{files: s.options.FS, path: s.getReadSpoolPath()}
	for {
		select {
		case <-s.reads.spool.wake:
			s.reads.updateSpool(&writer)
		case <-stop:
			if len(s.reads.spool.wake) > 0 {
				s.reads.updateSpool(&writer)
			}
			if writer.file != nil {
				_ = writer.file.Close()
			}
			return
		}
	}
}

func (l *readLog) updateSpool(writer *spoolWriter) {
	l.mutex.Lock()
	records, written := l.pending[l.spool.writtenCount:], l.spool.written
	if l.spool.writtenCount == 0 {
		writer.offset = 0
	}
	l.spool.writtenCount, l.spool.written, l.spool.writeStartedAt = len(l.pending), nil, time.Now()
	l.mutex.Unlock()
	_ = writer.writeRecords(records) // A voter with a full disk must still answer, and the records are in memory too.
	l.mutex.Lock()
	l.spool.writeStartedAt = time.Time{}
	l.mutex.Unlock()
	if written != nil {
		close(written)
	}
}

type spoolWriter struct {
	files vfs.FS
	path  string
	// file is nil before the first write. offset is that of the empty frame.
	file   vfs.File
	offset int64
}

func (w *spoolWriter) writeRecords(records []catalog.AuditRecord) error {
	if w.file == nil {
		file, err := w.files.OpenReadWrite(w.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.file = file
	}
	var frames []byte
	for chunk := range slices.Chunk(records, readLogBatchSize) {
		encoded := codec.Marshal(chunk)
		frames = binary.BigEndian.AppendUint32(frames, uint32(len(encoded)))
		frames = append(binary.BigEndian.AppendUint32(frames, crc32.ChecksumIEEE(encoded)), encoded...)
	}
	_, err := w.file.WriteAt(append(frames, make([]byte, spoolFrameHeaderSize)...), w.offset)
	if err == nil {
		w.offset += int64(len(frames))
	}
	return err
}
