package session

import (
	"bytes"
	"os"
	"path"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// placementsFileSuffix is appended to the path of the signed configuration. That file holds the last placements that a
	// process has seen, if they differ from the initial ones. It only selects the servers to dial, so it needs no trust.
	placementsFileSuffix = ".placements"
	// redialInterval is well below the idle timeout of a connection.
	redialInterval = time.Minute
	// A placement that has frequentUseCount calls of DialPlacement within redialInterval is dialed whole, so that a hedge needs no dial.
	frequentUseCount = 6
)

// placementHints lets a client connect to the servers of a key before the catalog has answered.
type placementHints struct {
	path string

	mutex sync.Mutex
	// stored is nil until a guess has needed it.
	stored []topology.Placement
	uses   map[topology.PlacementID]placementUse
}

// placementUse describes the calls of DialPlacement since startTime.
type placementUse struct {
	startTime time.Duration
	count     int
	dialed    mrlrc.ShareSet
}

// GetPlacementSeed returns the seed by which this client ranks the placements for key.
func (s *Session) GetPlacementSeed(bucket, key string) uint64 {
	if s.placesByDirectory {
		key, _ = path.Split(key)
	}
	return topology.HashKey(bucket, key)
}

// GuessPlacement returns the placement that a write of key prefers, or nil. It contacts no server.
func (s *Session) GuessPlacement(bucket, key string) *topology.Placement {
	placements := s.listLastPlacements()
	ranked := topology.RankPlacements(placements, s.GetPlacementSeed(bucket, key))
	if len(ranked) == 0 {
		return nil
	}
	return &placements[ranked[0]]
}

func (s *Session) listLastPlacements() []topology.Placement {
	if clusterMap := s.Catalog.GetCachedMap(); clusterMap != nil {
		return clusterMap.Placements
	}
	s.hints.mutex.Lock()
	defer s.hints.mutex.Unlock()
	if s.hints.stored == nil {
		if encoded, err := os.ReadFile(s.hints.path); err != nil || codec.Unmarshal(encoded, &s.hints.stored) != nil {
			s.hints.stored = topology.GeneratePlacements(s.Credentials.GetConfig())
		}
	}
	return s.hints.stored
}

// storePlacements replaces the file if a guess has used other placements than the map has.
func (s *Session) storePlacements() {
	s.hints.mutex.Lock()
	defer s.hints.mutex.Unlock()
	if clusterMap := s.Catalog.GetCachedMap(); clusterMap != nil && s.hints.stored != nil {
		if encoded := codec.Marshal(clusterMap.Placements); !bytes.Equal(encoded, codec.Marshal(s.hints.stored)) {
			_ = atomicfile.Write(s.hints.path, encoded, 0o644) // The directory may be read-only.
		}
	}
}

// DialPlacement starts to connect to the servers that hold shares of placement, which may be nil or invalid. On a busy link
// it dials only a placement in frequent use.
func (s *Session) DialPlacement(placement *topology.Placement, shares mrlrc.ShareSet) {
	config, clusterMap := s.Credentials.GetConfig(), s.Catalog.GetCachedMap()
	if placement == nil || placement.Validate(config) != nil {
		return
	}
	if s.Transport.IsBusy() {
		shares = mrlrc.ShareSet{}
	}
	for index := range s.hints.recordUse(placement.ID, shares, config.Shape.GetAllShares()).All() {
		if server := placement.GetServer(config, index); clusterMap == nil || clusterMap.GetServer(server).Up {
			s.Transport.StartDial(server, transport.Bulk)
		}
	}
}

// recordUse returns the shares to dial, each at most once per redialInterval.
func (h *placementHints) recordUse(placement topology.PlacementID, shares, allShares mrlrc.ShareSet) mrlrc.ShareSet {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	use, now := h.uses[placement], wait.GetMonotonicTime()
	if use.count == 0 || now-use.startTime >= redialInterval {
		use = placementUse{startTime: now}
	}
	if use.count++; use.count >= frequentUseCount {
		shares = allShares
	}
	shares, use.dialed = shares.Subtract(use.dialed), use.dialed.Union(shares)
	h.uses[placement] = use
	return shares
}
