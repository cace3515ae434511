package diskqueue

import (
	"encoding/binary"
	"math"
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
}

func (r *ranker) getRank(lab string, readID []byte) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if period := time.Now().UnixNano() / int64(rankPeriod); period != r.period {
		if r.previousCounts = nil; period == r.period+1 {
			r.previousCounts = r.readCounts
		}
		r.period, r.readCounts = period, map[string]int{}
	}
	hash := xxhash.Sum64(binary.BigEndian.AppendUint64(append([]byte(lab), readID...), uint64(r.period)))
	usage := max(1, float64(r.readCounts[lab]+r.previousCounts[lab])/freeReadCount)
	return float64(hash)/math.MaxUint64 + math.Log(usage)/math.Log(usageRankBase)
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

// hasRecentRefusal keeps the pauses that refusals cause from making the next reads a burst.
func (r *ranker) hasRecentRefusal() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Since(r.refusedAt) < rankPeriod
}
