// Package fdlimit keeps the last file descriptors of a server for its databases, which cannot continue after a failed open.
//
// The kernel assigns the lowest free number, so a user that closes each descriptor above a threshold never holds any of those.
package fdlimit

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"

	"github.com/tinmoor/coset/internal/errcode"
)

// Class is a kind of user. Its value is the number of eighths of the limit that it leaves free.
type Class int64

// The classes.
const (
	// OwnWork is an outgoing connection or a share's file.
	OwnWork Class = 2
	// Incoming is an accepted connection.
	Incoming Class = 3
)

const (
	// minLimit leaves room for the connections to the other servers of one placement.
	minLimit = 256
	// maxReserveUnit bounds an eighth of a high limit.
	maxReserveUnit = 1024
	// unlimited is the result of GetLimit on a system without a limit.
	unlimited = math.MaxInt32
)

var hasReserve atomic.Bool

// EnableReserve makes CheckDescriptor refuse descriptors in this process. It fails if the limit is too low for a server.
func EnableReserve() error {
	if limit := GetLimit(); limit < minLimit {
		return errcode.New(errcode.Config, "RLIMIT_NOFILE is %d, and a server needs at least %d; raise it with ulimit -n or LimitNOFILE", limit, minLimit)
	}
	hasReserve.Store(true)
	return nil
}

// GetCacheCapacity returns the number of descriptors, up to maxCount, that one cache of open files may hold.
func GetCacheCapacity(maxCount int) int { return min(maxCount, int(GetLimit()/16)+1) }

// CheckDescriptor returns syscall.EMFILE if a user of class must close descriptor. An invalid descriptor is no error.
func CheckDescriptor(descriptor uintptr, class Class) error {
	if descriptor > unlimited || !hasReserve.Load() {
		return nil
	}
	limit := GetLimit()
	if reserve := int64(class) * min(limit/8, maxReserveUnit); int64(descriptor) >= limit-reserve {
		return fmt.Errorf("%w: RLIMIT_NOFILE is %d, of which %d are reserved", syscall.EMFILE, limit, reserve)
	}
	return nil
}

// CheckSocket is CheckDescriptor for a socket.
func CheckSocket(socket syscall.RawConn, class Class) (err error) {
	_ = socket.Control(func(descriptor uintptr) { err = CheckDescriptor(descriptor, class) }) // A closed socket has no descriptor.
	return err
}

var hasFailedDial atomic.Bool

// RecordDialError notes a connection that the limit has prevented. To its caller, that looks like a server that is down.
func RecordDialError(err error) {
	if errors.Is(err, syscall.EMFILE) {
		hasFailedDial.Store(true)
	}
}

// TakeDialFailure reports whether the limit has prevented a connection since the previous call.
func TakeDialFailure() bool { return hasFailedDial.Swap(false) }
