package transfer

import (
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// A server is avoided for minPenalty after a fault. If it fails again when it is next used, the penalty grows
// by penaltyFactor, up to maxPenalties.
const (
	minPenalty    = time.Second
	penaltyFactor = 8
)

// Operation separates the penalties of reads and writes: a server that lacks old shares can store new ones.
type Operation int

// The values of Operation.
const (
	ReadOperation Operation = iota
	WriteOperation
)

// A write has fewer alternatives than a read, so it returns to a server sooner.
var maxPenalties = [...]time.Duration{ReadOperation: time.Minute, WriteOperation: penaltyFactor * minPenalty}

// HealthTable holds the servers that answered late or wrongly, or refused. The transport knows the silent and the
// unreachable ones. Every penalty ends, so no server is avoided permanently. It is safe for concurrent use.
type HealthTable struct {
	penalties [len(maxPenalties)]topology.ServerTable[penalty]
	// expiryTime is when the last of penalties is forgotten. It makes lookups free on a healthy cluster.
	expiryTime atomic.Int64
}

type penaltyKey struct {
	server    topology.ServerID
	operation Operation
}

type penalty struct {
	endTime, duration time.Duration
	// isForDelay means that the server has only been late.
	isForDelay bool
}

func (p penalty) getExpiryTime() time.Duration { return p.endTime + penaltyFactor*p.duration }

// findPenalty returns the zero penalty if the last one is forgotten.
func (h *HealthTable) findPenalty(key penaltyKey, now time.Duration) penalty {
	if int64(now) < h.expiryTime.Load() {
		if last := h.penalties[key.operation].Find(key.server); last != nil && now < last.getExpiryTime() {
			return *last
		}
	}
	return penalty{}
}

func (h *HealthTable) setPenalty(key penaltyKey, next penalty) {
	h.penalties[key.operation].GetEntry(key.server).Store(&next)
	wait.RaiseMaximum(&h.expiryTime, int64(next.getExpiryTime()))
}

// IsAvoided reports whether server has a penalty for operation at now.
func (h *HealthTable) IsAvoided(server topology.ServerID, operation Operation, now time.Duration) bool {
	return now < h.findPenalty(penaltyKey{server, operation}, now).endTime
}

// GetReadPenalty is IsAvoided for reads that also reports whether server has only been late, and so still has its shares.
func (h *HealthTable) GetReadPenalty(server topology.ServerID, now time.Duration) (isAvoided, isForDelay bool) {
	last := h.findPenalty(penaltyKey{server, ReadOperation}, now)
	return now < last.endTime, last.isForDelay
}

// RecordFault starts the next penalty of server, unless one is in force.
func (h *HealthTable) RecordFault(server topology.ServerID, operation Operation) {
	h.startPenalty(penaltyKey{server, operation}, false)
}

func (h *HealthTable) startPenalty(key penaltyKey, isForDelay bool) {
	now := wait.GetMonotonicTime()
	if last := h.findPenalty(key, now); now >= last.endTime {
		duration := min(max(minPenalty, penaltyFactor*last.duration), maxPenalties[key.operation])
		h.setPenalty(key, penalty{now + duration, duration, isForDelay})
	} else if last.isForDelay && !isForDelay {
		h.setPenalty(key, penalty{endTime: last.endTime, duration: last.duration})
	}
}

// RecordSevereFault starts the longest penalty, after a wrong share or a write that server has held up.
func (h *HealthTable) RecordSevereFault(server topology.ServerID, operation Operation) {
	h.setPenalty(penaltyKey{server, operation}, penalty{endTime: wait.GetMonotonicTime() + maxPenalties[operation], duration: maxPenalties[operation]})
}

// RecordRead takes the result of a complete fetch from servers. A timely share makes its server's next penalty the shortest.
func (h *HealthTable) RecordRead(servers []topology.ServerID, timely, late, refused mrlrc.ShareSet) {
	now, penalties := wait.GetMonotonicTime(), &h.penalties[ReadOperation]
	for index := range timely.All() {
		if last := penalties.Find(servers[index]); last != nil && now >= last.endTime {
			penalties.GetEntry(servers[index]).CompareAndSwap(last, nil)
		}
	}
	for index := range late.Union(refused).All() {
		h.startPenalty(penaltyKey{servers[index], ReadOperation}, !refused.Has(index))
	}
}
