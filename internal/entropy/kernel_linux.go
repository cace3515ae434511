package entropy

import (
	"crypto/rand"
	"io"
	"math"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minSystemCallLength is the shortest read that can earn back the cost of a system call.
	minSystemCallLength = 4 << 10
	// maxReadLength bounds the time for which the Go scheduler cannot preempt a read, to about 50 us.
	maxReadLength = 16 << 10
)

// kernelReader reads the kernel's generator. It is safe for concurrent use.
var kernelReader io.Reader = getrandomReader{}

// getrandomReader takes the faster of two paths to getrandom(2). crypto/rand calls it through the vDSO
// if the kernel has one, whose ChaCha20 is bound by the latency of vector instructions. On Zen 5 the
// system call's scalar code is faster, and on Zen 3 that code was slower.
type getrandomReader struct{}

func (getrandomReader) Read(p []byte) (int, error) {
	p = p[:min(len(p), maxReadLength)]
	if len(p) >= minSystemCallLength && isSystemCallFaster() {
		return readWithSystemCall(p)
	}
	return rand.Read(p)
}

// readWithSystemCall may read fewer than len(p) bytes, which must be positive. The call never blocks,
// so it bypasses the scheduler, which would otherwise wake another thread for each read.
func readWithSystemCall(p []byte) (int, error) {
	length, _, errno := unix.RawSyscall(unix.SYS_GETRANDOM, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), unix.GRND_NONBLOCK)
	if errno != 0 {
		return rand.Read(p)
	}
	return int(length), nil
}

// isSystemCallFaster compares the best of five reads on each path, once per process.
var isSystemCallFaster = sync.OnceValue(func() bool {
	p, bestDurations := make([]byte, 2*minSystemCallLength), [2]time.Duration{math.MaxInt64, math.MaxInt64}
	for range 5 {
		for path, read := range []func([]byte) (int, error){readWithSystemCall, rand.Read} {
			start := time.Now()
			if length, _ := read(p); length == len(p) {
				bestDurations[path] = min(bestDurations[path], time.Since(start))
			}
		}
	}
	return bestDurations[0] < bestDurations[1]
})
