package service

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/topology"
)

// GetLocalStatus returns the replicated part of the status on the leader, and the zero value on any other server.
func (s *Service) GetLocalStatus() (status catalog.Status) {
	if s.controller.Load() == nil {
		return status
	}
	// A member that cannot read its state stops, and the next leader reports the status.
	_ = s.host.ReadLocal(func(reader pebble.Reader) error {
		stored, err := queries.Read(reader, func(view *queries.View) (*catalog.Status, error) { return view.GetStatus(), nil })
		if err == nil {
			status = *stored
		}
		return err
	})
	return status
}

// IsServing reports whether this voter has the catalog's state and a lease, without which it refuses queries.
func (s *Service) IsServing() bool { return s.checkServing() == nil }

// GetLeaderMap returns the current map on the leader, and nil on any other server.
func (s *Service) GetLeaderMap() *topology.Map {
	if s.controller.Load() == nil {
		return nil
	}
	return s.getOwnMap()
}
