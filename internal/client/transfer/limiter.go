package transfer

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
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

	// An overload begins when more than delayedBacklog operations, most of them delayed, have been in progress for backlogDuration.
	// A client that starts overloaded knows no lower latency, so maxBacklog operations suffice without a delay.
	delayedBacklog, maxBacklog = 512, 2 * maxSlotCount
	backlogDuration            = time.Second
	// It ends when no operation has been refused or has waited for overloadExpiry.
	overloadExpiry = 2 * time.Second

	// An operation is delayed if it takes twice the base latency, and at least minDelay more. Shorter queues give too small batches.
	minDelay = 30 * time.Millisecond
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
	// operationCount counts those that wait or run. It has been a backlog since backlogTime, unless that is 0.
	operationCount int
	backlogTime    time.Duration
	// baseLatency is the lowest meanLatency since the limit was last at its minimum.
	meanLatency, baseLatency time.Duration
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
	if now := wait.GetMonotonicTime(); l.operationCount > min(int(l.limit), delayedBacklog) {
		l.expiryTime = now + overloadExpiry
	} else if now > l.expiryTime {
		l.limit = 0
		l.slots.SetSlotCount(l.maxLimit)
	}
	return l.limit != 0
}

// checkCapacity returns errcode.ErrOverloaded during an overload, if the waiting operations exceed a quarter of the limit.
func (l *Limiter) checkCapacity() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isLimitedLocked() && float64(l.operationCount) > 1.25*l.limit {
		return errcode.New(errcode.Overloaded, "the cluster or this machine is overloaded: this client has %d %s in progress, and capacity for %d; retry later",
			l.operationCount, l.name, int(l.limit))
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
	now := wait.GetMonotonicTime()
	latency := max(now-startTime, 1)
	l.meanLatency = cmp.Or(l.meanLatency, latency)
	l.meanLatency += (latency - l.meanLatency) / smoothingDivisor
	l.baseLatency = min(cmp.Or(l.baseLatency, latency), l.meanLatency)
	targetDelay, delay := max(l.baseLatency, minDelay), latency-l.baseLatency
	areMostDelayed := l.recordDelayLocked(delay > targetDelay)
	switch {
	case !l.isLimitedLocked():
		l.checkBacklogLocked(now, areMostDelayed)
	case startTime < l.decreaseTime:
	case delay > targetDelay && areMostDelayed && l.limit < minLimit+1:
		// This client's own concurrency is not the cause. Its operations may have become larger.
		l.baseLatency += (latency - l.baseLatency) / smoothingDivisor
	case delay > targetDelay && areMostDelayed:
		l.decreaseLimitLocked(min(max(float64(targetDelay)/float64(delay), refusalFactor), delayFactor) * l.limit)
	case l.operationCount <= int(l.limit):
	case l.isStarting:
		l.setLimitLocked(l.limit + 1)
	default:
		l.setLimitLocked(l.limit + 1/l.limit)
	}
}

// checkBacklogLocked detects an overload of cores, at which nothing is refused. The limit then starts at its minimum, which measures the base latency.
func (l *Limiter) checkBacklogLocked(now time.Duration, areMostDelayed bool) {
	switch {
	case l.operationCount <= delayedBacklog || l.operationCount <= maxBacklog && !areMostDelayed:
		l.backlogTime = 0
	case l.backlogTime == 0:
		l.backlogTime = now
	case now-l.backlogTime >= backlogDuration:
		l.decreaseLimitLocked(minLimit)
		l.isStarting, l.backlogTime, l.delayedFraction, l.expiryTime = true, 0, 0, now+overloadExpiry
	}
}

func (l *Limiter) decreaseLimitLocked(limit float64) {
	l.decreaseTime, l.isStarting = wait.GetMonotonicTime(), false
	l.setLimitLocked(limit)
}

func (l *Limiter) setLimitLocked(limit float64) {
	l.limit = min(max(limit, minLimit), float64(l.maxLimit))
	l.slots.SetSlotCount(int(l.limit))
}
