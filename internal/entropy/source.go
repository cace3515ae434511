// Package entropy supplies the random symbols of stripes and pads, at full length and under
// continuous health tests. It never expands a seed.
package entropy

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// ErrUnhealthy is wrapped by the error of a source that has failed a health test.
var ErrUnhealthy = errors.New("entropy source failed a health test")

// Source is a source of uniformly random bytes. It is safe for concurrent use.
type Source interface {
	// Fill overwrites p with random bytes. After an error, the caller must abort the
	// operation that needed them.
	Fill(p []byte) error
}

// startupLength is the number of bytes that are tested and discarded before the first use.
const startupLength = 1024

type testedSource struct {
	reader io.Reader
	// readMutex serializes reads. It is nil if reader is safe for concurrent use.
	readMutex *sync.Mutex
	startup   func() error
	monitor   healthMonitor
}

// New returns a source that reads from reader, or from crypto/rand if reader is nil.
// After a failed health test, every Fill fails. Concurrent calls read in parallel from
// crypto/rand, and one at a time from any other reader.
func New(reader io.Reader) Source {
	source := &testedSource{reader: rand.Reader}
	if reader != nil && reader != rand.Reader {
		source.reader, source.readMutex = reader, new(sync.Mutex)
	}
	source.startup = sync.OnceValue(func() error { return source.readTested(make([]byte, startupLength)) })
	return source
}

// Open returns a source that reads from the character device or named pipe at devicePath,
// or from crypto/rand if devicePath is empty. The device stays open while the source is
// reachable. A regular file is refused, because every restart would replay its bytes.
func Open(devicePath string) (Source, error) {
	if devicePath == "" {
		return New(nil), nil
	}
	info, err := os.Stat(devicePath)
	if err != nil {
		return nil, fmt.Errorf("open entropy device: %w", err)
	}
	if info.Mode()&(os.ModeCharDevice|os.ModeNamedPipe) == 0 {
		return nil, fmt.Errorf("entropy device %q is not a character device or a named pipe", devicePath)
	}
	device, err := os.Open(devicePath)
	if err != nil {
		return nil, fmt.Errorf("open entropy device: %w", err)
	}
	source := New(device)
	if err := source.Fill(nil); err != nil {
		device.Close()
		return nil, fmt.Errorf("entropy device %q: %w", devicePath, err)
	}
	return source, nil
}

func (s *testedSource) Fill(p []byte) error {
	if err := s.startup(); err != nil || len(p) == 0 {
		return err
	}
	if len(p) >= sampleSize {
		return s.readTested(p)
	}
	sample := make([]byte, sampleSize)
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
