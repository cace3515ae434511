package entropy

import (
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	// defaultDeviceTimeout also bounds how long a stalled device delays the shutdown of a server.
	defaultDeviceTimeout = 10 * time.Second
	// deviceReadSize limits one read, because a character device returns only when it has filled the buffer.
	deviceReadSize = 16 << 10
)

// ErrStalled is wrapped by the error of a source whose device has delivered nothing within its timeout.
var ErrStalled = errors.New("the entropy device has stalled")

// deviceReader opens and reads a device in the background, since neither call can be interrupted. After a timeout, every Read
// fails at once until the device answers. It is not safe for concurrent use.
type deviceReader struct {
	// getDevice opens the device on its first call.
	getDevice func() (io.Reader, error)
	timeout   time.Duration

	buffer [deviceReadSize]byte
	// pending is nil unless a read into buffer is in progress. It times out at deadline.
	pending  chan readResult
	deadline time.Time
}

type readResult struct {
	count int
	err   error
}

func (r *deviceReader) Read(p []byte) (int, error) {
	if r.pending == nil {
		r.pending, r.deadline = make(chan readResult, 1), time.Now().Add(r.timeout)
		go r.readDevice(r.buffer[:min(len(p), deviceReadSize)], r.pending)
	}
	var result readResult
	select {
	case result = <-r.pending:
	case <-time.After(time.Until(r.deadline)):
		if len(r.pending) == 0 {
			return 0, fmt.Errorf("%w: it has delivered nothing for %s; check entropy_device", ErrStalled, r.timeout)
		}
		result = <-r.pending
	}
	r.pending = nil
	defer clear(r.buffer[:result.count])
	return copy(p, r.buffer[:result.count]), result.err
}

func (r *deviceReader) readDevice(buffer []byte, results chan<- readResult) {
	device, err := r.getDevice()
	count := 0
	if err == nil {
		count, err = device.Read(buffer)
	}
	results <- readResult{count, err}
}
