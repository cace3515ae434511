package transfer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxSlotCount is well above the concurrency that saturates a cluster, and well below that at which servers refuse one
	// connection's requests. minLimit keeps a disk's slots busy.
	maxSlotCount = 768
	minLimit     = 4
	// slotLease frees the slot of an operation that waits for its input or for a failed server.
	slotLease = 3 * time.Second

	// An overload ends when no operation has been refused or has waited for overloadExpiry.
	overloadExpiry = 2 * time.Second

	// An operation is delayed if it takes half more than the base latency, and at least minDelay more. Shorter queues give too small batches.
	minDelay = 40 * time.Millisecond
	// If the limit has not fallen for baseLifetime and is still at its minimum, the operations have become slower by themselves.
	baseLifetime = 5 * time.Second
	// During an overload, an admitted operation waits for a slot for a quarter of its latency, or for minSlotWait.
	minSlotWait = 15 * time.Millisecond
	// A refusal multiplies the limit by refusalFactor. A delayed operation scales it toward the target, by a factor between the two.
	refusalFactor, delayFactor = 0.5, 0.8
	// smoothingDivisor is the reciprocal of the weight of a new sample in the moving averages.
	smoothingDivisor = 16
)

// Limiter bounds the operations of one kind that a client has in progress, and queues the others in order. An operation needs most
// servers to answer, so when all start at once, each is refused somewhere and none finishes.
//
// During an overload of disks or cores, the limit follows the operations' latency, by additive increase and multiplicative
// decrease. It is safe for concurrent use.
type Limiter struct {
	slots    *fairqueue.Queue
	name     string
	maxLimit int
	timeout  time.Duration

	mutex sync.Mutex
	// limit is 0 unless there is an overload. While isStarting, it doubles in each round.
	limit      float64
	isStarting bool
	// operationCount counts those that wait or run.
	operationCount int
	// baseLatency is the lowest meanLatency of the operations that have started since resetTime. lowestLatency is that of one
	// operation since decreaseTime.
	meanLatency, baseLatency, lowestLatency, resetTime time.Duration
	// delayedFraction is the moving average of the delayed or refused operations. The limit falls only if they are the
	// majority, so one overloaded placement does not limit the use of the others.
	delayedFraction float64
	// decreaseTime is when limit last fell. Operations that started earlier do not change it.
	decreaseTime, expiryTime time.Duration
}

// NewLimiter returns a Limiter of at most maxLimit slots, for each of which an operation waits at most timeout. name is the plural noun for them.
func NewLimiter(name string, maxLimit int, timeout time.Duration) *Limiter {
	return &Limiter{slots: fairqueue.New("the cluster", name+" of this client", maxLimit), name: name, maxLimit: maxLimit, timeout: timeout}
}

// Slot is the permission to run one operation. The methods of the zero Slot do nothing.
type Slot struct {
	limiter   *Limiter
	startTime time.Duration
	lease     *time.Timer
	free      func()
}

// Acquire waits in arrival order for a slot, which the caller must release. It returns the error of ctx, or
// errcode.ErrOverloaded if the wait would exceed the timeout.
func (l *Limiter) Acquire(ctx context.Context) (Slot, error) {
	l.addOperation(+1)
	releaseSlot, err := l.slots.Acquire(ctx, "", l.timeout)
	if err != nil {
		l.addOperation(-1)
		return Slot{}, cmp.Or(ctx.Err(), err)
	}
	free := func() {
		releaseSlot()
		l.addOperation(-1)
	}
	return Slot{l, wait.GetMonotonicTime(), time.AfterFunc(slotLease, free), free}, nil
}

// Release frees the slot, and may be called repeatedly. With isComplete, the operation's latency adjusts the limit.
func (s Slot) Release(isComplete bool) {
	if s.limiter == nil {
		return
	}
	if isComplete {
		s.limiter.recordLatency(s.startTime)
	}
	if s.lease.Stop() {
		s.free()
	}
}

// RecordRefusal starts or lowers the limit, because many servers have refused the operation.
func (s Slot) RecordRefusal() {
	l := s.limiter
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.recordDelayLocked(true) {
		return
	}
	if !l.isLimitedLocked() {
		l.decreaseLimitLocked(refusalFactor * float64(l.operationCount))
	} else if s.startTime >= l.decreaseTime {
		l.decreaseLimitLocked(refusalFactor * l.limit)
	}
	l.expiryTime = wait.GetMonotonicTime() + overloadExpiry
}

// IsLimited reports whether there is an overload.
func (l *Limiter) IsLimited() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isLimitedLocked()
}

func (l *Limiter) isLimitedLocked() bool {
	if l.limit == 0 {
		return false
	}
	if now := wait.GetMonotonicTime(); l.operationCount > int(l.limit) {
		l.expiryTime = now + overloadExpiry
	} else if now > l.expiryTime {
		l.limit = 0
		l.slots.SetSlotCount(l.maxLimit)
	}
	return l.limit != 0
}

// checkCapacity returns errcode.ErrOverloaded during an overload, if enough operations wait.
func (l *Limiter) checkCapacity() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	waitingFraction := max(0.25, float64(minSlotWait)/float64(max(l.meanLatency, minSlotWait)))
	if l.isLimitedLocked() && float64(l.operationCount) > (1+waitingFraction)*l.limit {
		return newBacklogError(l.operationCount, l.name)
	}
	return nil
}

func (l *Limiter) addOperation(delta int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isLimitedLocked()
	l.operationCount += delta
}

// recordDelayLocked reports whether most recent operations are delayed.
func (l *Limiter) recordDelayLocked(isDelayed bool) bool {
	if l.delayedFraction -= l.delayedFraction / smoothingDivisor; isDelayed {
		l.delayedFraction += 1.0 / smoothingDivisor
	}
	return l.delayedFraction > 0.5
}

func (l *Limiter) recordLatency(startTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if startTime < l.resetTime {
		return
	}
	now := wait.GetMonotonicTime()
	latency := max(now-startTime, 1)
	l.lowestLatency = min(cmp.Or(l.lowestLatency, latency), latency)
	l.meanLatency = cmp.Or(l.meanLatency, latency)
	l.meanLatency += (latency - l.meanLatency) / smoothingDivisor
	l.baseLatency = min(cmp.Or(l.baseLatency, latency), l.meanLatency)
	targetDelay, delay := max(l.baseLatency/2, minDelay), latency-l.baseLatency
	areMostDelayed := l.recordDelayLocked(delay > targetDelay)
	switch {
	case !l.isLimitedLocked() || startTime < l.decreaseTime:
	case delay > targetDelay && areMostDelayed && l.limit < minLimit+1:
		if now-l.decreaseTime >= baseLifetime {
			l.baseLatency = max(l.baseLatency, l.lowestLatency)
			l.decreaseLimitLocked(minLimit)
		}
		l.setLimitLocked(minLimit)
	case delay > targetDelay && areMostDelayed:
		l.decreaseLimitLocked(min(max(float64(targetDelay)/float64(delay), refusalFactor), delayFactor) * l.limit)
	case l.operationCount <= int(l.limit):
	case l.isStarting:
		l.setLimitLocked(l.limit + 1)
	default:
		l.setLimitLocked(l.limit + 1/l.limit)
	}
}

// getBacklog returns the number of operations that wait or run, and whether most recent ones were delayed.
func (l *Limiter) getBacklog() (operationCount int, areMostDelayed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.operationCount, l.delayedFraction > 0.5
}

// startLimit begins an overload at the operations in progress. If those are few, the first rounds measure the base latency.
func (l *Limiter) startLimit() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.decreaseLimitLocked(float64(l.operationCount))
	l.isStarting, l.delayedFraction, l.meanLatency, l.baseLatency, l.resetTime = true, 0, 0, 0, l.decreaseTime
	l.expiryTime = wait.GetMonotonicTime() + overloadExpiry
}

func (l *Limiter) decreaseLimitLocked(limit float64) {
	l.decreaseTime, l.isStarting, l.lowestLatency = wait.GetMonotonicTime(), false, 0
	l.setLimitLocked(limit)
}

func (l *Limiter) setLimitLocked(limit float64) {
	l.limit = min(max(limit, minLimit), float64(l.maxLimit))
	l.slots.SetSlotCount(int(l.limit))
}
