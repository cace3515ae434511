package transfer

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

func acquireSlots(t *testing.T, limiter *Limiter, count int) (slots []Slot) {
	for range count {
		slot, err := limiter.Acquire(t.Context())
		require.NoError(t, err)
		slots = append(slots, slot)
	}
	return slots
}

func countOperations(limiter *Limiter) int {
	operationCount, _ := limiter.getBacklog()
	return operationCount
}

func TestLimiterQueuesRefusesAndExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter("reads", maxSlotCount, slotLease/3)
		slots := acquireSlots(t, limiter, maxSlotCount)
		_, err := limiter.Acquire(t.Context())
		require.ErrorIs(t, err, errcode.ErrOverloaded)

		time.AfterFunc(time.Millisecond, func() { slots[0].Release(false) })
		acquireSlots(t, limiter, 1)

		time.Sleep(2 * slotLease)
		require.Zero(t, countOperations(limiter), "every lease has expired")
		acquireSlots(t, limiter, 1)
		slots[1].Release(false)
		require.Equal(t, 1, countOperations(limiter), "a release after the lease frees no other slot")
	})
}

func TestLimiterNeedsRefusalAndDelayedMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter("reads", maxSlotCount, time.Millisecond)
		slots := acquireSlots(t, limiter, 100)
		recordLatency := func(latency time.Duration) { limiter.recordLatency(wait.GetMonotonicTime() - latency) }
		for range 100 {
			for _, latency := range []time.Duration{0, 0, time.Second, 0, 0, 0, 0} {
				recordLatency(latency)
			}
			slots[0].RecordRefusal()
		}
		require.False(t, limiter.IsLimited(), "a quarter of the operations are delayed or refused")
		for range 100 {
			recordLatency(time.Second)
		}
		require.NoError(t, limiter.checkCapacity(), "no refusal since most operations are delayed")

		time.Sleep(time.Millisecond)
		slots[0].RecordRefusal()
		slots[1].RecordRefusal()
		require.InDelta(t, 50, limiter.limit, 0, "operations from before a decrease cause no further one")
		require.ErrorIs(t, limiter.checkCapacity(), errcode.ErrOverloaded)
		_, err := limiter.Acquire(t.Context())
		require.ErrorIs(t, err, errcode.ErrOverloaded)

		for _, slot := range slots {
			slot.Release(false)
		}
		require.NoError(t, limiter.checkCapacity())
		time.Sleep(overloadExpiry + time.Millisecond)
		require.False(t, limiter.IsLimited())
		require.Zero(t, countOperations(limiter))
	})
}

// saturatedCore serves one operation at a time and refuses none. Each operation also waits for a round trip.
type saturatedCore struct {
	engine                 *Engine
	serviceTime, roundTrip time.Duration

	mutex     sync.Mutex
	idleAt    time.Time
	latencies []time.Duration
}

func (c *saturatedCore) admit(t *testing.T) error {
	_, _, err := c.engine.Admit(t.Context())
	return err
}

func (c *saturatedCore) runOperation(t *testing.T) {
	startTime := time.Now()
	slot, err := c.engine.WriteLimiter.Acquire(t.Context())
	assert.NoError(t, err)
	c.mutex.Lock()
	c.idleAt = time.Now().Add(max(0, time.Until(c.idleAt)) + c.serviceTime)
	duration := time.Until(c.idleAt) + c.roundTrip
	c.mutex.Unlock()
	time.Sleep(duration)
	slot.Release(true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.latencies = append(c.latencies, time.Since(startTime))
}

// offerLoad starts factor times the saturating rate, and returns the admitted fraction of that rate and the highest latency.
func (c *saturatedCore) offerLoad(t *testing.T, factor float64, duration time.Duration) (goodput float64, maxLatency time.Duration) {
	c.mutex.Lock()
	c.latencies = nil
	c.mutex.Unlock()
	admittedCount := 0
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Duration(float64(c.serviceTime) / factor)) {
		if c.admit(t) == nil {
			admittedCount++
			go c.runOperation(t)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return float64(admittedCount) * c.serviceTime.Seconds() / duration.Seconds(), slices.Max(c.latencies)
}

func TestLimiterFindsTheCapacityOfSaturatedCores(t *testing.T) {
	for name, idleDuration := range map[string]time.Duration{"after a low load": time.Second, "from the start": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				core := &saturatedCore{engine: NewEngine(Options{Timeout: time.Minute, MemoryLimit: 1 << 28}), serviceTime: time.Millisecond, roundTrip: 60 * time.Millisecond}
				if idleDuration > 0 {
					core.offerLoad(t, 0.3, idleDuration)
				}
				core.offerLoad(t, 2, 10*time.Second)
				goodput, maxLatency := core.offerLoad(t, 2, 5*time.Second)
				t.Logf("goodput %.2f, latency at most %s", goodput, maxLatency)
				assert.GreaterOrEqual(t, goodput, 0.95)
				assert.LessOrEqual(t, maxLatency, 3*core.roundTrip)

				core.offerLoad(t, 0.3, 3*time.Second)
				assert.False(t, core.engine.WriteLimiter.IsLimited())
				time.Sleep(time.Second)
			})
		})
	}
}

func TestLimiterRecoversWhenOperationsBecomeSlower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := &saturatedCore{engine: NewEngine(Options{Timeout: time.Minute, MemoryLimit: 1 << 28}), serviceTime: 5 * time.Millisecond}
		core.offerLoad(t, 0.3, time.Second)
		core.offerLoad(t, 2, 10*time.Second)
		core.mutex.Lock()
		core.roundTrip = 100 * time.Millisecond
		core.mutex.Unlock()
		core.offerLoad(t, 2, 2*baseLifetime)
		goodput, _ := core.offerLoad(t, 2, 5*time.Second)
		assert.GreaterOrEqual(t, goodput, 0.95)
		time.Sleep(time.Second)
	})
}

func TestLimiterRefusesNoClosedLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		core := &saturatedCore{engine: NewEngine(Options{Timeout: time.Minute, MemoryLimit: 1 << 28}), serviceTime: time.Millisecond}
		var workers sync.WaitGroup
		for range delayedBacklog {
			workers.Go(func() {
				for range 10 {
					assert.NoError(t, core.admit(t))
					core.runOperation(t)
				}
			})
		}
		workers.Wait()
	})
}
