// Package recovery finds the shares of a segment outside the placement that the catalog names. A read turns to it when the
// shares of that placement are not authentic, or are too few to verify a segment of format 1.
package recovery

import (
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// failedShareLifetime is how long reads of a segment avoid a share that was missing or wrong. Repair restores it meanwhile.
const failedShareLifetime = time.Minute

// Holders records from which server the reads of one segment request each share, and which shares they avoid.
// It is safe for concurrent use.
type Holders struct {
	mutex     sync.Mutex
	placement topology.PlacementID
	servers   []topology.ServerID // nil until placement is resolved; replaced, never modified
	// failedShares holds the shares that were missing or wrong, the first of them at failureTime.
	failedShares mrlrc.ShareSet
	failureTime  time.Duration
	// unverifiedShares holds the shares of format 1 that were unverified when last read. Each costs a further digest source.
	unverifiedShares mrlrc.ShareSet
	// foundHolders maps a share index to its holder outside placement. It is nil until a Search has run. searchTime is
	// when FindMissingShares last did.
	foundHolders map[int]topology.ServerID
	searchTime   time.Duration
	// placementServers is servers without foundHolders. selections holds the untried results of listSelections, and selectionTime is their last change.
	placementServers []topology.ServerID
	selections       []map[int]topology.ServerID
	selectionTime    time.Duration
}

// GetLocation returns the placement, and the server of each share index. servers is nil until the placement is resolved.
func (h *Holders) GetLocation() (placement topology.PlacementID, servers []topology.ServerID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.placement, h.servers
}

// SetPlacement records where the catalog now says that the segment is.
func (h *Holders) SetPlacement(placement topology.PlacementID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.setPlacementLocked(placement)
}

func (h *Holders) setPlacementLocked(placement topology.PlacementID) {
	if placement != h.placement {
		h.placement, h.servers, h.foundHolders = placement, nil, nil
		h.placementServers, h.selections, h.selectionTime = nil, nil, 0
		h.failedShares, h.unverifiedShares = mrlrc.ShareSet{}, mrlrc.ShareSet{}
	}
}

// SetPlacementServers records placement and its servers, and returns them with the holders that a Search has found.
func (h *Holders) SetPlacementServers(placement topology.PlacementID, servers []topology.ServerID) []topology.ServerID {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.setPlacementLocked(placement)
	h.placementServers = servers
	h.setServersLocked(servers)
	return h.servers
}

// setServersLocked stores servers, with each of foundHolders at its share index.
func (h *Holders) setServersLocked(servers []topology.ServerID) {
	if h.servers = servers; len(h.foundHolders) > 0 {
		h.servers = slices.Clone(servers)
	}
	for index, holder := range h.foundHolders {
		h.servers[index] = holder
		h.failedShares.Remove(index)
		h.unverifiedShares.Remove(index)
	}
}

// HasFoundHolders reports whether reads use servers outside the placement.
func (h *Holders) HasFoundHolders() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.foundHolders) > 0
}

// GetFailedShares returns the shares that were recently missing or wrong.
func (h *Holders) GetFailedShares() mrlrc.ShareSet {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.failedShares.IsEmpty() && wait.GetMonotonicTime()-h.failureTime > failedShareLifetime {
		h.failedShares = mrlrc.ShareSet{}
	}
	return h.failedShares
}

// AddFailedShares records that shares were missing or wrong.
func (h *Holders) AddFailedShares(shares mrlrc.ShareSet) {
	if shares.IsEmpty() {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.failedShares.IsEmpty() {
		h.failureTime = wait.GetMonotonicTime()
	}
	h.failedShares = h.failedShares.Union(shares)
}

// GetUnverifiedShares returns the shares of format 1 that were unverified when last read.
func (h *Holders) GetUnverifiedShares() mrlrc.ShareSet {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.unverifiedShares
}

// UpdateUnverifiedShares records the result of a read of format 1: of the shares answered, only unverified are so.
func (h *Holders) UpdateUnverifiedShares(answered, unverified mrlrc.ShareSet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unverifiedShares = h.unverifiedShares.Subtract(answered).Union(unverified)
}
