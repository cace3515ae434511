package diskqueue

import (
	"encoding/binary"
	"math"
	"sort"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// The ranks are drawn again after rankPeriod, so a read that waits out an overload gets further chances.
	rankPeriod = 2 * time.Second
	// A lab's rank rises by 1 for each factor of usageRankBase by which its recent reads exceed freeReadCount.
	freeReadCount = 16
	usageRankBase = 4
	// The threshold follows the last sampleCount reads, and is computed again after each thresholdInterval of them.
	sampleCount, thresholdInterval = 1024, 32
	// The reads below the threshold take thresholdLoad of the disk, so that hardly any of them waits too long.
	thresholdLoad = 0.86
	// A read within thresholdMargin above this disk's threshold may be below those of the other disks.
	thresholdMargin = 0.1
	// The threshold is a multiple of 1/thresholdPrecision, up to maxThreshold.
	thresholdPrecision, maxThreshold = 256, 16
)

// ranker orders the reads of an overloaded disk. A read needs 54 disks, so if each refused other ones, hardly any would complete.
// Every server therefore draws the same rank from 0 to 1 for a read. A lab could search for low ranks, so its usage is added.
// The clocks affect only the goodput.
type ranker struct {
	mutex     sync.Mutex
	period    int64
	refusedAt time.Time
	// readCounts and previousCounts hold the admitted reads of each lab in the current period and in the one before.
	readCounts, previousCounts map[string]int
	// samples is a ring of the latest reads, of which there have been resultCount since resetThreshold.
	samples     [sampleCount]readSample
	resultCount int
	threshold   float64
}

type readSample struct {
	usageRank  float64
	isAdmitted bool
}

func (r *ranker) getRank(lab string, readID []byte) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	usageRank := r.getUsageRankLocked(lab)
	hash := xxhash.Sum64(binary.BigEndian.AppendUint64(append([]byte(lab), readID...), uint64(r.period)))
	return float64(hash)/math.MaxUint64 + usageRank
}

// getUsageRankLocked returns the lowest rank that a read of lab can have. It also starts a new period when that is due.
func (r *ranker) getUsageRankLocked(lab string) float64 {
	if period := time.Now().UnixNano() / int64(rankPeriod); period != r.period {
		if r.previousCounts = nil; period == r.period+1 {
			r.previousCounts = r.readCounts
		}
		r.period, r.readCounts = period, map[string]int{}
	}
	usage := max(1, float64(r.readCounts[lab]+r.previousCounts[lab])/freeReadCount)
	return math.Log(usage) / math.Log(usageRankBase)
}

// getThreshold returns the rank up to which the disk can serve all reads.
func (r *ranker) getThreshold() float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.threshold
}

// recordResult follows getRank.
func (r *ranker) recordResult(lab string, isAdmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isAdmitted {
		r.readCounts[lab]++
	} else {
		r.refusedAt = time.Now()
	}
}

// recordSample also gets the reads of the burst with which an overload starts, because they take the disk's time meanwhile.
func (r *ranker) recordSample(lab string, isAdmitted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples[r.resultCount%sampleCount] = readSample{r.getUsageRankLocked(lab), isAdmitted}
	r.resultCount++
	if r.resultCount%thresholdInterval == 0 {
		r.threshold = computeThreshold(r.samples[:min(r.resultCount, sampleCount)])
	}
}

// computeThreshold returns the rank below which samples are expected to have thresholdLoad times as many reads as were admitted.
// It uses the distribution of the hashes, because their values would add noise, by which the disks' thresholds would differ.
func computeThreshold(samples []readSample) float64 {
	admittedCount := 0.0
	for _, sample := range samples {
		if sample.isAdmitted {
			admittedCount++
		}
	}
	index := sort.Search(maxThreshold*thresholdPrecision, func(index int) bool {
		expectedCount := 0.0
		for _, sample := range samples {
			expectedCount += min(max(float64(index)/thresholdPrecision-sample.usageRank, 0), 1)
		}
		return expectedCount >= thresholdLoad*admittedCount
	})
	return float64(index) / thresholdPrecision
}

// resetThreshold is called for a read that finds no overload and no waiter.
func (r *ranker) resetThreshold() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.resultCount = 0
	r.threshold = 0
}

// hasRecentRefusal keeps the pauses that refusals cause from making the next reads a burst.
func (r *ranker) hasRecentRefusal() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.refusedAt) < rankPeriod
}
