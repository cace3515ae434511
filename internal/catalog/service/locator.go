package service

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// locatorInterval is the least time between two passes over the unconfirmed segments. It also gives the groups time
	// to report to a new leader. A pause lasts locatorPauseFactor times as long as the pass before it.
	locatorInterval    = 2 * catalog.GroupReportInterval
	locatorPauseFactor = 4
	maxLocatorPause    = 5 * time.Minute
	// locatorConcurrency is the number of placements that are examined at once.
	locatorConcurrency = 4
	// locationChunkLength is the number of locations in one command. Client commits wait while it is applied.
	locationChunkLength = 128
)

// runLocator finds the shares of the segments that a restore has left unconfirmed, until ctx ends. Only the leader runs it.
func (s *Service) runLocator(ctx context.Context) {
	for pause := locatorInterval; wait.Sleep(ctx, pause) == nil; {
		start := time.Now()
		if summary := s.machine.GetSummary(); summary != nil && summary.WasRestored && canReachRank(summary) {
			var placements errgroup.Group
			placements.SetLimit(locatorConcurrency)
			for _, placement := range summary.Map.Placements {
				placements.Go(func() error { return s.locatePlacement(ctx, &placement) })
			}
			if err := placements.Wait(); err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("locate the shares of restored segments", "error", err)
			}
		}
		pause = min(max(locatorInterval, locatorPauseFactor*time.Since(start)), maxLocatorPause)
	}
}

// canReachRank reports whether enough servers are up for any segment to be found.
func canReachRank(summary *state.Summary) bool {
	upCount := 0
	for _, group := range summary.Map.Groups {
		upCount += group.CountUpServers()
	}
	return upCount >= slices.Min(summary.Config.ListDimensions())
}

// locatePlacement tries the placement's unconfirmed segments again, and then examines those that have not been.
func (s *Service) locatePlacement(ctx context.Context, placement *topology.Placement) error {
	for afterSequence := uint64(0); ; {
		entries, err := readLocal(s, func(view *queries.View) []catalog.IndexEntry {
			return view.ListUnconfirmedSegments(placement.ID, afterSequence)
		})
		if err != nil {
			return err
		}
		if len(entries) == 0 {
			return s.examinePlacement(ctx, placement)
		}
		locations, merges := s.locateEntries(ctx, placement, entries)
		locations = slices.DeleteFunc(locations, func(location commands.SegmentLocation) bool {
			return location.Groups == nil && !location.IsConfirmed
		})
		if err := s.proposeLocations(ctx, placement, locations, merges); err != nil {
			return err
		}
		afterSequence = entries[len(entries)-1].Sequence
	}
}

func (s *Service) examinePlacement(ctx context.Context, placement *topology.Placement) error {
	for {
		page, err := readLocal(s, func(view *queries.View) *catalog.IndexPage {
			totals := view.GetPlacementTotals(placement.ID)
			if !totals.HasUnexaminedSegments() {
				return nil
			}
			return view.ListPlacementSegments(&catalog.IndexRequest{Placement: placement.ID, AfterSequence: totals.ExaminedSequence})
		})
		if page == nil {
			return err
		}
		update := &commands.LocationUpdate{Placement: *placement, ExaminedSequence: page.Totals.RestoredSequence}
		if page.IsTruncated {
			update.ExaminedSequence = min(update.ExaminedSequence, page.Entries[len(page.Entries)-1].Sequence)
		}
		entries := slices.DeleteFunc(page.Entries, func(entry catalog.IndexEntry) bool { return entry.Sequence > update.ExaminedSequence })
		// The update below confirms the segments that are where the catalog says.
		locations, merges := s.locateEntries(ctx, placement, entries)
		locations = slices.DeleteFunc(locations, func(location commands.SegmentLocation) bool {
			return location.Groups == nil && location.IsConfirmed
		})
		if err := s.proposeLocations(ctx, placement, locations, merges); err != nil {
			return err
		}
		if current := s.machine.GetSummary(); current == nil || current.Map.FindPlacement(placement.ID) == nil {
			return nil
		}
		if err := s.proposeLocationUpdate(ctx, update); err != nil {
			return err
		}
	}
}

func (s *Service) proposeLocations(ctx context.Context, placement *topology.Placement, locations []commands.SegmentLocation, merges []commands.SegmentMerge) error {
	for chunk := range slices.Chunk(locations, locationChunkLength) {
		if err := s.proposeLocationUpdate(ctx, &commands.LocationUpdate{Placement: *placement, Locations: chunk}); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(merges, locationChunkLength) {
		if err := s.proposeLocationUpdate(ctx, &commands.LocationUpdate{Placement: *placement, Merges: chunk}); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) proposeLocationUpdate(ctx context.Context, update *commands.LocationUpdate) error {
	result, err := s.proposeCommand(ctx, &commands.Command{UpdateLocations: update})
	if err != nil {
		return err
	}
	return result.GetError()
}

// readLocal runs query on this voter's state, without a barrier.
func readLocal[Value any](s *Service, query func(*queries.View) Value) (value Value, err error) {
	err = s.host.ReadLocal(func(reader pebble.Reader) error {
		result, err := queries.Read(reader, func(view *queries.View) (*Value, error) { return new(query(view)), nil })
		if err == nil {
			value = *result
		}
		return err
	})
	return value, err
}
