package transfer

import (
	"sync"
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

// operation separates the penalties of reads and writes: a server that lacks old shares can store new ones.
type operation int

const (
	readOperation operation = iota
	writeOperation
)

// A write has fewer alternatives than a read, so it returns to a server sooner.
var maxPenalties = [...]time.Duration{readOperation: time.Minute, writeOperation: penaltyFactor * minPenalty}

// healthTable holds the servers that answered late or wrongly, or refused. The transport knows the silent and the
// unreachable ones. Every penalty ends, so no server is avoided permanently. It is safe for concurrent use.
type healthTable struct {
	penalties sync.Map // penaltyKey to penalty
	// expiryTime is when the last of penalties is forgotten. It makes lookups free on a healthy cluster.
	expiryTime atomic.Int64
}

type penaltyKey struct {
	server    topology.ServerID
	operation operation
}

type penalty struct{ endTime, duration time.Duration }

func (p penalty) getExpiryTime() time.Duration { return p.endTime + penaltyFactor*p.duration }

// findPenalty returns the zero penalty if the last one is forgotten.
func (h *healthTable) findPenalty(key penaltyKey, now time.Duration) penalty {
	if int64(now) < h.expiryTime.Load() {
		if last, exists := h.penalties.Load(key); exists && now < last.(penalty).getExpiryTime() {
			return last.(penalty)
		}
	}
	return penalty{}
}

func (h *healthTable) setPenalty(key penaltyKey, now, duration time.Duration) {
	next := penalty{endTime: now + duration, duration: duration}
	h.penalties.Store(key, next)
	raiseMaximum(&h.expiryTime, int64(next.getExpiryTime()))
}

func (h *healthTable) isAvoided(server topology.ServerID, operation operation, now time.Duration) bool {
	return now < h.findPenalty(penaltyKey{server, operation}, now).endTime
}

// recordFault starts the next penalty of server, unless one is in force.
func (h *healthTable) recordFault(server topology.ServerID, operation operation) {
	key, now := penaltyKey{server, operation}, wait.GetMonotonicTime()
	if last := h.findPenalty(key, now); now >= last.endTime {
		h.setPenalty(key, now, min(max(minPenalty, penaltyFactor*last.duration), maxPenalties[operation]))
	}
}

// recordSevereFault starts the longest penalty, after a wrong share or a write that server has held up.
func (h *healthTable) recordSevereFault(server topology.ServerID, operation operation) {
	h.setPenalty(penaltyKey{server, operation}, wait.GetMonotonicTime(), maxPenalties[operation])
}

// recordRead takes the result of a complete fetch from servers. A timely share makes its server's next penalty the shortest.
func (h *healthTable) recordRead(servers []topology.ServerID, timely, faulty mrlrc.ShareSet) {
	now := wait.GetMonotonicTime()
	for index := range timely.All() {
		key := penaltyKey{servers[index], readOperation}
		if last := h.findPenalty(key, now); last.duration != 0 && now >= last.endTime {
			h.penalties.CompareAndDelete(key, last)
		}
	}
	for index := range faulty.All() {
		h.recordFault(servers[index], readOperation)
	}
}
