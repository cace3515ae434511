package service

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
)

// GetExposedIndexCount returns catalog.RetiredDisks.ExposedIndexCount on the leader, and 0 on any other server.
func (s *Service) GetExposedIndexCount() (count int) {
	if s.controller.Load() == nil {
		return 0
	}
	// A member that cannot read its state stops, and the next leader reports the count.
	_ = s.host.ReadLocal(func(reader pebble.Reader) error {
		retired, err := state.Read(reader, func(view *state.View) (*catalog.RetiredDisks, error) { return view.ListRetiredDisks(), nil })
		if err == nil {
			count = retired.ExposedIndexCount
		}
		return err
	})
	return count
}
