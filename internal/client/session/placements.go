package session

import (
	"bytes"
	"os"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// placementsFileSuffix is appended to the path of the signed configuration. That file holds the last placements that a
	// process has seen, if they differ from the initial ones. It only selects the servers to dial, so it needs no trust.
	placementsFileSuffix = ".placements"
	// redialInterval is well below the idle timeout of a connection.
	redialInterval = time.Minute
)

// placementHints lets a client connect to the servers of a key before the catalog has answered.
type placementHints struct {
	path string

	mutex sync.Mutex
	// stored is nil until a guess has needed it.
	stored    []topology.Placement
	dialTimes map[dialedShares]time.Duration
}

type dialedShares struct {
	placement topology.PlacementID
	shares    mrlrc.ShareSet
}

// GuessPlacement returns the placement that a write of key prefers, or nil. It contacts no server.
func (s *Session) GuessPlacement(bucket, key string) *topology.Placement {
	placements := s.listLastPlacements()
	ranked := topology.RankPlacements(placements, topology.HashKey(bucket, key))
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

// DialPlacement starts to connect to the servers that hold shares of placement, which may be nil or invalid.
func (s *Session) DialPlacement(placement *topology.Placement, shares mrlrc.ShareSet) {
	config, clusterMap := s.Credentials.GetConfig(), s.Catalog.GetCachedMap()
	if placement == nil || placement.Validate(config) != nil || !s.hints.recordDial(dialedShares{placement.ID, shares}) {
		return
	}
	for index := range shares.All() {
		if server := placement.GetServer(config, index); clusterMap == nil || clusterMap.GetServer(server).Up {
			s.Transport.StartDialUnlessBusy(server)
		}
	}
}

// recordDial returns true at most once per redialInterval for equal arguments.
func (h *placementHints) recordDial(dialed dialedShares) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := wait.GetMonotonicTime()
	if lastTime, exists := h.dialTimes[dialed]; exists && now-lastTime < redialInterval {
		return false
	}
	h.dialTimes[dialed] = now
	return true
}
