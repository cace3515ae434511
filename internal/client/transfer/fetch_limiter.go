package transfer

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// minFetchLimit keeps a disk's slots busy.
	minFetchLimit = 4
	// A refusal multiplies the limit by refusalFactor. A delayed fetch scales it toward targetQueueDelay, by a factor between the two.
	refusalFactor, delayFactor = 0.5, 0.8
	// targetQueueDelay is below the 150 ms at which the queue of an overloaded disk refuses a read.
	targetQueueDelay = 60 * time.Millisecond
	// delaySmoothing is the reciprocal of the weight of a new sample in FetchLimiter.delayedFraction.
	delaySmoothing = 16
	// The limit is removed when no fetch has been refused or has waited for overloadExpiry.
	overloadExpiry = 2 * time.Second
	unlimitedCount = 1 << 30
)

// FetchLimiter bounds the concurrency of a client's interactive fetches by additive increase and multiplicative decrease.
// It has no limit until servers refuse a fetch. It is safe for concurrent use.
type FetchLimiter struct {
	slots *fairqueue.Queue

	mutex sync.Mutex
	// limit is 0 unless the servers are overloaded.
	limit float64
	// fetchCount counts the fetches that wait or run.
	fetchCount int
	// delayedFraction is the moving average of the fetches above targetQueueDelay. The limit starts or falls only if they are the
	// majority, so one overloaded placement does not limit the reads from the others.
	delayedFraction float64
	// decreaseTime is when limit last fell. Fetches that started earlier do not change it.
	decreaseTime, expiryTime time.Duration
}

// NewFetchLimiter returns a FetchLimiter without a limit.
func NewFetchLimiter() *FetchLimiter {
	return &FetchLimiter{slots: fairqueue.New("the cluster", "reads of this client", unlimitedCount)}
}

// IsLimited reports whether the servers are overloaded.
func (l *FetchLimiter) IsLimited() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isLimitedLocked()
}

func (l *FetchLimiter) isLimitedLocked() bool {
	if l.limit == 0 {
		return false
	}
	if now := wait.GetMonotonicTime(); l.fetchCount > int(l.limit) {
		l.expiryTime = now + overloadExpiry
	} else if now > l.expiryTime {
		l.limit = 0
		l.slots.SetSlotCount(unlimitedCount)
	}
	return l.limit != 0
}

// CheckCapacity returns errcode.ErrOverloaded if the waiting fetches exceed a quarter of the limit.
func (l *FetchLimiter) CheckCapacity() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isLimitedLocked() && float64(l.fetchCount) > 1.25*l.limit {
		return errcode.New(errcode.Overloaded, "the servers are overloaded: this client has %d reads in progress, and they have capacity for %d; retry later",
			l.fetchCount, int(l.limit))
	}
	return nil
}

// Acquire waits in arrival order for a slot, which the caller must release. It returns errcode.ErrOverloaded if ctx ends,
// or if the wait would exceed timeout.
func (l *FetchLimiter) Acquire(ctx context.Context, timeout time.Duration) (release func(), err error) {
	l.addFetch(+1)
	releaseSlot, err := l.slots.Acquire(ctx, "", timeout)
	if err != nil {
		l.addFetch(-1)
		return nil, err
	}
	return startLease(func() {
		releaseSlot()
		l.addFetch(-1)
	}), nil
}

func (l *FetchLimiter) addFetch(delta int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLimitedLocked()
	l.fetchCount += delta
}

// RecordRefusal starts or lowers the limit, because many servers have refused a fetch that got its slot at startTime.
func (l *FetchLimiter) RecordRefusal(startTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.delayedFraction <= 0.5 {
		return
	}
	if !l.isLimitedLocked() {
		l.setLimitLocked(refusalFactor * float64(l.fetchCount))
	} else if startTime >= l.decreaseTime {
		l.setLimitLocked(refusalFactor * l.limit)
	}
	l.expiryTime = wait.GetMonotonicTime() + overloadExpiry
}

// RecordCompletion adjusts the limit after a fetch that got its slot at startTime, and whose median share took queueDelay more than a round trip.
func (l *FetchLimiter) RecordCompletion(startTime, queueDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isDelayed := queueDelay > targetQueueDelay
	if l.delayedFraction -= l.delayedFraction / delaySmoothing; isDelayed {
		l.delayedFraction += 1.0 / delaySmoothing
	}
	switch {
	case !l.isLimitedLocked() || startTime < l.decreaseTime:
	case isDelayed && l.delayedFraction > 0.5:
		l.setLimitLocked(min(max(float64(targetQueueDelay)/float64(queueDelay), refusalFactor), delayFactor) * l.limit)
	case l.fetchCount > int(l.limit):
		l.setLimitLocked(l.limit + 1/l.limit)
	}
}

func (l *FetchLimiter) setLimitLocked(limit float64) {
	if l.limit == 0 || limit < l.limit {
		l.decreaseTime = wait.GetMonotonicTime()
	}
	l.limit = max(limit, minFetchLimit)
	l.slots.SetSlotCount(int(l.limit))
}
