package diskqueue

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/wait"
)

const operationsPerSecond = 150

// device blocks for the duration of one request.
type device interface{ runRequest(isStep bool) }

// hardDisk seeks for each request, except for a step that follows a step.
type hardDisk struct {
	head    wait.Mutex
	wasStep bool
}

func (d *hardDisk) runRequest(isStep bool) {
	d.head.Lock()
	defer d.head.Unlock()
	if !isStep || !d.wasStep {
		time.Sleep(time.Second / operationsPerSecond)
	}
	if isStep {
		time.Sleep(5 * time.Millisecond)
	}
	d.wasStep = isStep
}

// cappedDisk is an SSD behind a hypervisor's token bucket, which stops all requests for 100 ms when it is empty.
type cappedDisk struct {
	mutex      wait.Mutex
	tokenCount float64
	refilledAt time.Time
}

func (d *cappedDisk) runRequest(isStep bool) {
	d.mutex.Lock()
	for {
		d.tokenCount = min(operationsPerSecond/10, d.tokenCount+time.Since(d.refilledAt).Seconds()*operationsPerSecond)
		d.refilledAt = time.Now()
		if d.tokenCount >= 1 {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	d.tokenCount--
	d.mutex.Unlock()
	time.Sleep(200 * time.Microsecond)
	if isStep {
		time.Sleep(time.Millisecond)
	}
}

type backgroundMode uint8

const (
	noBackground backgroundMode = iota
	onTimeBackground
	lateBackground
)

type loadResult struct {
	p99                          time.Duration
	refusedCount, stepsPerSecond int
}

// runSteps returns the number of steps that end before ctx.
func runSteps(ctx context.Context, queue *Queue, disk device) (stepCount int) {
	for ctx.Err() == nil {
		queue.Yield()
		start := time.Now()
		disk.runRequest(true)
		queue.RecordStep(start)
		stepCount++
	}
	return stepCount
}

// measureLoad sends interactive reads in an open loop, at clientLoad of the disk's operations. Each latency includes a round trip of 20 ms.
func measureLoad(t *testing.T, disk device, clientLoad float64, mode backgroundMode) (result loadResult) {
	const seconds = 60
	synctest.Test(t, func(t *testing.T) {
		queue := New(func() time.Duration { return time.Second / operationsPerSecond })
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var tasks sync.WaitGroup
		if mode == lateBackground {
			defer queue.SetDeadline(0)()
		}
		if mode != noBackground {
			tasks.Go(func() { result.stepsPerSecond = runSteps(ctx, queue, disk) / seconds })
		}
		var mutex sync.Mutex
		var latencies []time.Duration
		random := rand.New(rand.NewPCG(1, 1))
		for wait.Sleep(ctx, time.Duration(random.ExpFloat64()/clientLoad/operationsPerSecond*float64(time.Second))) == nil {
			tasks.Go(func() {
				start := time.Now()
				release, err := queue.Admit(t.Context(), "lab", InteractiveRead, nil)
				if err == nil {
					disk.runRequest(false)
					release()
				}
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					result.refusedCount++
				}
				latencies = append(latencies, 20*time.Millisecond+time.Since(start))
			})
		}
		tasks.Wait()
		slices.Sort(latencies)
		result.p99 = latencies[len(latencies)*99/100]
	})
	t.Logf("%T at %.0f%%, mode %d: p99 %v, %d refused, %d steps/s", disk, 100*clientLoad, mode, result.p99, result.refusedCount, result.stepsPerSecond)
	return result
}

func TestBackgroundWorkTakesWhatClientsLeave(t *testing.T) {
	for _, test := range []struct {
		newDisk              func() device
		clientLoad, maxRatio float64
		minStepsPerSecond    int
	}{
		{func() device { return new(hardDisk) }, 0.3, 1.25, 90},
		{func() device { return new(hardDisk) }, 0.7, 1.25, 20},
		{func() device { return new(hardDisk) }, 0.85, 1.25, 8},
		{func() device { return new(cappedDisk) }, 0.3, 1.25, 86},
		{func() device { return new(cappedDisk) }, 0.7, 1.5, 20},
	} {
		healthy := measureLoad(t, test.newDisk(), test.clientLoad, noBackground)
		loaded := measureLoad(t, test.newDisk(), test.clientLoad, onTimeBackground)
		assert.Zero(t, loaded.refusedCount)
		assert.Less(t, loaded.p99.Seconds(), test.maxRatio*healthy.p99.Seconds())
		assert.GreaterOrEqual(t, loaded.stepsPerSecond, test.minStepsPerSecond)
	}
}

func TestLateWorkCausesNoRefusal(t *testing.T) {
	for _, clientLoad := range []float64{0.7, 0.85} {
		assert.Zero(t, measureLoad(t, new(hardDisk), clientLoad, lateBackground).refusedCount)
		assert.Zero(t, measureLoad(t, new(cappedDisk), clientLoad, lateBackground).refusedCount)
	}
}

func TestOnlyLateWorkTakesTimeFromBulkReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk()
		releaseSlot, err := disk.Admit(t.Context(), "lab", BulkRead, nil)
		require.NoError(t, err)
		defer releaseSlot()
		measureSteps := func() time.Duration {
			start := time.Now()
			for range lateStepCount {
				disk.Yield()
			}
			return time.Since(start)
		}
		releaseTurn, err := disk.AcquireTurn(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, lateStepCount*maxYieldDuration, measureSteps())

		clearDeadline := disk.SetDeadline(0)
		require.Equal(t, lateYieldDuration, measureSteps())
		clearDeadline()
		require.Equal(t, lateStepCount*maxYieldDuration, measureSteps())

		time.Sleep(MaxTurnDuration)
		require.Equal(t, lateYieldDuration, measureSteps(), "a long call is late")
		releaseTurn()
		require.Equal(t, lateStepCount*maxYieldDuration, measureSteps())
	})
}

func TestLateWorkProgressesInAnOverload(t *testing.T) {
	const clientLoad = 2
	require.LessOrEqual(t, measureLoad(t, new(hardDisk), clientLoad, onTimeBackground).stepsPerSecond, 2)
	// A fifth of a hard disk is 17 steps per second, because each of them seeks.
	require.GreaterOrEqual(t, measureLoad(t, new(hardDisk), clientLoad, lateBackground).stepsPerSecond, 12)
}

func TestShortStepsShareTheWaitOfAWholeStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := newTestDisk()
		releaseSlot, err := disk.Admit(t.Context(), "lab", BulkRead, nil)
		require.NoError(t, err)
		defer releaseSlot()
		start := time.Now()
		for range 2 * StepSize / minStepCostBytes {
			disk.YieldForBytes(100)
		}
		require.Equal(t, 2*maxYieldDuration, time.Since(start))
	})
}
