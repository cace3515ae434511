package planner

import (
	"maps"

	"github.com/tinmoor/coset/internal/topology"
)

// FailureCounts counts the failed attempts that named each server. One does not prove a fault: a server is also named when
// a dealer lies, or when it aborts because another participant did. The zero value is empty.
type FailureCounts struct{ counts map[topology.ServerID]int }

// AddServers records one attempt that named servers. It does not modify the copies of f.
func (f *FailureCounts) AddServers(servers ...topology.ServerID) {
	counts := map[topology.ServerID]int{}
	maps.Copy(counts, f.counts)
	for _, server := range servers {
		counts[server]++
	}
	f.counts = counts
}

// IsExcluded reports whether two attempts named server, so that the next should do without it.
func (f FailureCounts) IsExcluded(server topology.ServerID) bool { return f.counts[server] >= 2 }
