// Package throttle decides when the steps of repair and scrubbing may use cores, disks and links.
package throttle

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

// MinByteRate is the lowest network or disk limit, at which the largest job still ends in time.
const MinByteRate = 2 << 20

// Options configures a Throttle.
type Options struct {
	// NetworkRate limits the bytes that repair sends per second, and DiskRate those that it reads and writes.
	// Zero means no limit; any other value counts as at least MinByteRate.
	NetworkRate, DiskRate int64
}

// Throttle admits one server's background work.
type Throttle struct {
	options       Options
	network, disk wait.Limiter
}

// New returns a Throttle.
func New(options Options) *Throttle { return &Throttle{options: options} }

// ObserveClientRequest records a client's request, and the time that the server took for it.
func (t *Throttle) ObserveClientRequest(bool, time.Duration) {}

// AdmitWork returns when work may start.
func (t *Throttle) AdmitWork(ctx context.Context, work Work) (permit Permit, err error) {
	switch work.Kind {
	case Send:
		err = admitBytes(ctx, &t.network, work.ByteCount, t.options.NetworkRate)
	case Disk:
		err = admitBytes(ctx, &t.disk, work.ByteCount, t.options.DiskRate)
	case Compute, Dial:
	}
	return Permit{ByteCount: work.ByteCount, Finish: func(error) {}}, err
}

func admitBytes(ctx context.Context, limiter *wait.Limiter, byteCount int, rate int64) error {
	if rate <= 0 || byteCount == 0 {
		return nil
	}
	return limiter.Admit(ctx, 0, float64(byteCount), 0, func() float64 { return float64(max(rate, MinByteRate)) })
}
