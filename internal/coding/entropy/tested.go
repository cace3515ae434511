package entropy

import (
	"fmt"
	"io"
	"sync"
)

// startupLength is the number of bytes that are tested and discarded before the first use.
const startupLength = 1024

// testedSource passes the bytes of a reader through the health tests.
type testedSource struct {
	reader io.Reader
	// readMutex serializes reads. It is nil if reader is safe for concurrent use.
	readMutex *sync.Mutex
	startup   func() error
	monitor   healthMonitor
}

// Unmixed is a source of exactly the bytes of a reader. Secrecy would rest on that reader alone, so only tests that
// record or replay the randomness use one by itself. It is also a reader, which New accepts and returns unchanged.
type Unmixed struct{ Source }

// NewUnmixed returns a source that reads from reader, one call at a time.
func NewUnmixed(reader io.Reader) Unmixed { return Unmixed{newTestedSource(reader, new(sync.Mutex))} }

func (u Unmixed) Read(p []byte) (int, error) {
	if err := u.Fill(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func newTestedSource(reader io.Reader, readMutex *sync.Mutex) *testedSource {
	source := &testedSource{reader: reader, readMutex: readMutex}
	source.startup = sync.OnceValue(func() error { return source.readTested(make([]byte, startupLength)) })
	return source
}

func (s *testedSource) Fill(p []byte) error {
	if err := s.startup(); err != nil || len(p) == 0 {
		return err
	}
	if len(p) >= sampleSize {
		return s.readTested(p)
	}
	sample := make([]byte, sampleSize)
	defer clear(sample)
	err := s.readTested(sample)
	copy(p, sample)
	return err
}

// readTested fills p, which holds at least one sample, and clears it on failure.
func (s *testedSource) readTested(p []byte) error {
	err := s.readUntested(p)
	if err == nil {
		err = s.monitor.checkOutput(p)
	}
	if err != nil {
		clear(p)
	}
	return err
}

func (s *testedSource) readUntested(p []byte) error {
	if s.readMutex != nil {
		s.readMutex.Lock()
		defer s.readMutex.Unlock()
	}
	if _, err := io.ReadFull(s.reader, p); err != nil {
		return fmt.Errorf("read %d bytes from the entropy source: %w", len(p), err)
	}
	return nil
}
