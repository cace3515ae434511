package repair

import (
	"maps"

	"github.com/tinmoor/coset/internal/topology"
)

// Accusations counts the failed attempts that named each server. One does not prove a fault: a server is also named when
// a dealer lies, or when it aborts because another participant did. The zero value is empty.
type Accusations struct{ counts map[topology.ServerID]int }

// AddServers records one attempt that named servers. It does not modify the copies of a.
func (a *Accusations) AddServers(servers ...topology.ServerID) {
	counts := map[topology.ServerID]int{}
	maps.Copy(counts, a.counts)
	for _, server := range servers {
		counts[server]++
	}
	a.counts = counts
}

// IsExcluded reports whether two attempts named server, so that the next should do without it.
func (a Accusations) IsExcluded(server topology.ServerID) bool { return a.counts[server] >= 2 }
