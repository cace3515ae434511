// Package bench generates load against an object store, verifies every byte that it reads and
// reports latency and throughput. It holds no file data: contents are computed from the seed.
package bench

import (
	"cmp"
	"math"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// Limits of a workload.
const (
	MaxObjectCount = 50_000_000
	MaxObjectSize  = 1 << 40
	// MaxOperationCount ends a run, because every operation keeps a Sample in memory.
	MaxOperationCount = 50_000_000
	// MaxConcurrency also limits the outstanding operations of an open loop; further ones count as failures.
	MaxConcurrency = 1 << 16
	MaxRate        = 1e7
)

// Dataset describes the objects of a Workload.
type Dataset struct {
	// Prefix starts every key. Nothing else may write under it while the Workload is in use.
	Prefix      string `json:"prefix"`
	ObjectCount int    `json:"object_count"`
	// The size in bytes of each version is uniform from MinSize to MaxSize.
	MinSize int64  `json:"min_size"`
	MaxSize int64  `json:"max_size"`
	Seed    uint64 `json:"seed"`
	// Timeout is the least latency that is recorded for a failed or refused operation. The default is
	// 30 seconds. It is not a deadline: the Store must end an operation that makes no progress.
	Timeout time.Duration `json:"-"`
}

// Load describes one run.
type Load struct {
	// ReadShare is the fraction of operations that are reads. The others overwrite an object.
	ReadShare float64 `json:"read_share"`
	// ZipfExponent makes the probability of the object of rank r proportional to r^-ZipfExponent. 0 is uniform.
	ZipfExponent float64 `json:"zipf_exponent"`
	// ColdScan makes reads visit every object once before any is read again, across runs.
	ColdScan bool `json:"cold_scan"`
	// MaxRangeSize, if positive, makes each read cover a range at a uniformly random offset. The logarithm of its size is
	// uniform from MinRangeSize to MaxRangeSize. Such a load has no writes.
	MinRangeSize int64 `json:"min_range_size,omitzero"`
	MaxRangeSize int64 `json:"max_range_size,omitzero"`
	// GetRateFactor, if set, returns a positive factor by which Rate is multiplied for the next arrival.
	GetRateFactor func() float64 `json:"-"`
	// Rate, if positive, starts operations in an open loop with Poisson arrivals, at this many per second.
	// Latency then counts from the scheduled arrival.
	Rate float64 `json:"rate"`
	// Ramp is the time in which the rate rises exponentially from a tenth of Rate.
	Ramp time.Duration `json:"ramp_ns,omitzero"`
	// RefusesOverload makes a Store that is an Admitter refuse what an open loop offers beyond its capacity, as the gateway does.
	RefusesOverload bool `json:"refuses_overload,omitzero"`
	// Concurrency is the number of closed-loop workers, used if Rate is 0.
	Concurrency int `json:"concurrency"`
	// Seed varies the sequence of operations and arrivals, for several Workloads that read one Dataset.
	Seed uint64 `json:"-"`
	// ObserveSample, if set, is called concurrently with each finished operation and its error.
	ObserveSample func(Sample, error) `json:"-"`
	// Duration and OperationCount end the run, as does its context. Zero means no limit.
	Duration       time.Duration `json:"-"`
	OperationCount int           `json:"-"`
}

// Validate returns errcode.ErrInvalid if a field is out of range.
func (d Dataset) Validate() error {
	return cmp.Or(
		checkRange("object count", d.ObjectCount, 1, MaxObjectCount),
		checkRange("minimum size", d.MinSize, 0, MaxObjectSize),
		checkRange("maximum size", d.MaxSize, d.MinSize, MaxObjectSize),
	)
}

// Validate returns errcode.ErrInvalid if a field is out of range.
func (l Load) Validate() error {
	minimumConcurrency := 1
	if l.Rate > 0 {
		minimumConcurrency = 0
	}
	minimumReadShare, minimumRangeSize := 0.0, int64(0)
	if l.MaxRangeSize > 0 {
		minimumReadShare, minimumRangeSize = 1, 1
	}
	return cmp.Or(
		checkRange("read share", l.ReadShare, minimumReadShare, 1),
		checkRange("minimum range size", l.MinRangeSize, minimumRangeSize, l.MaxRangeSize),
		checkRange("maximum range size", l.MaxRangeSize, 0, MaxObjectSize),
		checkRange("Zipf exponent", l.ZipfExponent, 0, 10),
		checkRange("rate", l.Rate, 0, MaxRate),
		checkRange("concurrency", l.Concurrency, minimumConcurrency, MaxConcurrency),
		checkRange("ramp", l.Ramp, 0, math.MaxInt64),
		checkRange("duration", l.Duration, 0, math.MaxInt64),
		checkRange("operation count", l.OperationCount, 0, MaxOperationCount),
	)
}

func checkRange[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return errcode.New(errcode.Invalid, "%s is %v; expected %v to %v", name, value, minimum, maximum)
}
