package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

var errTooManyOutstanding = fmt.Errorf("more than %d operations are outstanding", MaxConcurrency)

type operation struct {
	object int
	isRead bool
	store  Store
	// rangeSize is 0 for a whole object. rangePosition, from 0 to 1, selects the offset.
	rangeSize     int64
	rangePosition float64
}

// newSelector returns the seeded sequence of a run's operations.
func (w *Workload) newSelector(load Load) func(sequence int) operation {
	random := rand.New(rand.NewPCG(w.dataset.Seed^mixBits(load.Seed), w.runCount))
	// math/rand's Zipf generator needs an exponent above 1.
	cumulativeWeights := make([]float64, w.dataset.ObjectCount)
	totalWeight := 0.0
	for rank := range cumulativeWeights {
		totalWeight += math.Pow(float64(rank+1), -load.ZipfExponent)
		cumulativeWeights[rank] = totalWeight
	}
	var scanOrder []int
	if load.ColdScan {
		scanOrder = rand.New(rand.NewPCG(w.dataset.Seed, 0)).Perm(w.dataset.ObjectCount)
	}
	return func(int) operation {
		isRead := random.Float64() < load.ReadShare
		object, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*totalWeight)
		if isRead && load.ColdScan {
			object = scanOrder[w.scanCount%len(scanOrder)]
			w.scanCount++
		}
		next := operation{object: object, isRead: isRead}
		if load.MaxRangeSize > 0 {
			next.rangeSize = int64(float64(load.MinRangeSize) * math.Pow(float64(load.MaxRangeSize)/float64(load.MinRangeSize), random.Float64()))
			next.rangePosition = random.Float64()
		}
		return next
	}
}

// run is the state of one Populate, Run or Verify.
type run struct {
	workload           *Workload
	load               Load
	isStoppedByFailure bool

	mutex           sync.Mutex
	selectOperation func(sequence int) operation
	startedCount    int
	result          Result
}

func newRun(workload *Workload, load Load, selectOperation func(int) operation) *run {
	load.OperationCount = cmp.Or(load.OperationCount, MaxOperationCount)
	return &run{workload: workload, load: load, selectOperation: selectOperation}
}

func (r *run) execute(ctx context.Context) *Result {
	r.result.StartTime = time.Now()
	if r.load.Rate > 0 {
		r.runOpenLoop(ctx)
	} else {
		r.runClosedLoop(ctx)
	}
	r.result.summarizeSamples(time.Since(r.result.StartTime))
	return &r.result
}

// takeOperation returns the next operation, or false if none may start at startTime.
func (r *run) takeOperation(ctx context.Context, startTime time.Time) (operation, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() != nil || r.startedCount == r.load.OperationCount || (r.isStoppedByFailure && r.result.firstError != nil) ||
		(r.load.Duration > 0 && startTime.Sub(r.result.StartTime) >= r.load.Duration) {
		return operation{}, false
	}
	next := r.selectOperation(r.startedCount)
	next.store = r.workload.stores[r.startedCount%len(r.workload.stores)]
	r.startedCount++
	return next, true
}

func (r *run) runClosedLoop(ctx context.Context) {
	var workers sync.WaitGroup
	for range r.load.Concurrency {
		workers.Go(func() {
			for {
				startTime := time.Now()
				next, isAvailable := r.takeOperation(ctx, startTime)
				if !isAvailable {
					return
				}
				r.performOperation(ctx, next, startTime)
			}
		})
	}
	workers.Wait()
}

func (r *run) getRate(elapsedSeconds float64) float64 {
	rate := r.load.Rate
	if rampSeconds := r.load.Ramp.Seconds(); elapsedSeconds < rampSeconds {
		rate *= math.Pow(10, elapsedSeconds/rampSeconds-1)
	}
	if r.load.GetRateFactor == nil {
		return rate
	}
	return rate * r.load.GetRateFactor()
}

func (r *run) runOpenLoop(ctx context.Context) {
	var operations sync.WaitGroup
	defer operations.Wait()
	var outstandingCount atomic.Int32
	random := rand.New(rand.NewPCG(^r.workload.dataset.Seed^mixBits(r.load.Seed), r.workload.runCount))
	for arrivalSeconds := 0.0; ; arrivalSeconds += random.ExpFloat64() / r.getRate(arrivalSeconds) {
		startTime := r.result.StartTime.Add(time.Duration(min(arrivalSeconds*float64(time.Second), 1<<62)))
		next, isAvailable := r.takeOperation(ctx, startTime)
		if !isAvailable {
			return
		}
		if delay := time.Until(startTime); delay > 0 && wait.Sleep(ctx, delay) != nil {
			return
		}
		if outstandingCount.Load() >= MaxConcurrency {
			r.recordSample(Sample{IsRead: next.isRead}, next, startTime, errTooManyOutstanding)
			continue
		}
		outstandingCount.Add(1)
		operations.Go(func() {
			defer outstandingCount.Add(-1)
			r.performOperation(ctx, next, startTime)
		})
	}
}

// performOperation finishes even if ctx ends, so that stopping a run does not drop its slowest operations.
func (r *run) performOperation(ctx context.Context, next operation, startTime time.Time) {
	ctx = context.WithoutCancel(ctx)
	sample := Sample{IsRead: next.isRead}
	var err error
	if admitter, canRefuse := next.store.(Admitter); canRefuse && r.load.RefusesOverload && r.load.Rate > 0 {
		ctx, _, err = admitter.Admit(ctx)
	}
	switch {
	case err != nil:
	case next.rangeSize > 0:
		err = r.workload.readRange(ctx, next, &sample, startTime)
	case next.isRead:
		err = r.workload.readObject(ctx, next.store, next.object, &sample, startTime)
	default:
		err = r.workload.writeObject(ctx, next.store, next.object, &sample)
	}
	r.recordSample(sample, next, startTime, err)
}

func (r *run) recordSample(sample Sample, finished operation, startTime time.Time, err error) {
	sample.Start, sample.Latency = startTime.Sub(r.result.StartTime), time.Since(startTime)
	if err != nil {
		err = fmt.Errorf("%s: %w", r.workload.GetKey(finished.object), err)
		sample.IsRefused = errors.Is(err, errcode.ErrOverloaded)
		sample.IsFailed, sample.Latency = true, max(sample.Latency, r.workload.dataset.Timeout)
		sample.FirstByte = sample.Latency
	}
	if r.load.ObserveSample != nil {
		r.load.ObserveSample(sample, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.result.Samples = append(r.result.Samples, sample)
	isMismatch := errors.Is(err, ErrMismatch)
	if isMismatch {
		r.result.MismatchCount++
	}
	if r.result.firstError == nil || (isMismatch && r.result.MismatchCount == 1) {
		r.result.firstError = err
	}
}
