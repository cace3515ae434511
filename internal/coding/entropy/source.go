// Package entropy supplies keys and the random symbols of stripes and pads, under continuous health tests.
// No generator key outlives one call, and none is stored or sent.
package entropy

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// ErrUnhealthy is wrapped by the error of a source that has failed a health test.
var ErrUnhealthy = errors.New("entropy source failed a health test")

// Source is a source of uniformly random bytes. It is safe for concurrent use.
type Source interface {
	// Fill overwrites p with random bytes. After an error, the caller must abort the
	// operation that needed them.
	Fill(p []byte) error
}

// New returns the default source: ChaCha20 under keys from the kernel. If device is not nil, its output is
// XORed in at full length, so the result is as unpredictable as the better of the two.
// After a failed health test of either, every Fill fails.
func New(device io.Reader) Source {
	generator := chachaSource{kernel: prefixDiscardingSource{newTestedSource(rand.Reader, nil)}, fillStream: listStreams()[0]}
	switch device := device.(type) {
	case nil:
		return generator
	case Unmixed:
		return device
	}
	return mixedSource{generator: generator, device: NewUnmixed(device)}
}

// Open is OpenWithTimeout with the timeout of a server.
func Open(devicePath string) (Source, error) {
	return OpenWithTimeout(devicePath, defaultDeviceTimeout)
}

// OpenWithTimeout returns New for the character device or named pipe at devicePath, or New(nil) if devicePath is empty.
// The device stays open while the source is reachable. A regular file is refused, because every restart would replay its bytes.
// A Fill fails with ErrStalled if the device delivers nothing for timeout.
func OpenWithTimeout(devicePath string, timeout time.Duration) (Source, error) {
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
	source := New(&deviceReader{getDevice: sync.OnceValues(func() (io.Reader, error) { return os.Open(devicePath) }), timeout: timeout})
	if err := source.Fill(make([]byte, sampleSize)); err != nil {
		return nil, fmt.Errorf("entropy device %q: %w", devicePath, err)
	}
	return source, nil
}

// mixedSource is the XOR of two sources.
type mixedSource struct{ generator, device Source }

func (s mixedSource) Fill(p []byte) error {
	batch := batchPool.Get().(*[batchSize]byte)
	defer batchPool.Put(batch)
	defer clear(batch[:min(len(p), batchSize)])
	if err := s.generator.Fill(p); err != nil {
		return err
	}
	for piece := range slices.Chunk(p, batchSize) {
		if err := s.device.Fill(batch[:len(piece)]); err != nil {
			clear(p)
			return err
		}
		subtle.XORBytes(piece, piece, batch[:len(piece)])
	}
	return nil
}
