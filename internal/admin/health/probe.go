package health

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// probeAllSegments returns an error unless every segment has all its shares.
func probeAllSegments(ctx context.Context, cluster *session.Session) error {
	before, err := fetchCatalogStatus(ctx, cluster)
	if err != nil {
		return err
	}
	probes, probeContext := errgroup.WithContext(ctx)
	probes.SetLimit(probeConcurrency)
	if slices.ContainsFunc(before.Map.Placements, func(placement topology.Placement) bool { return placement.Successor != 0 }) {
		// A segment only moves to a higher placement ID, so it cannot escape probes that run in ascending order.
		probes.SetLimit(1)
	}
	for _, placement := range before.Map.Placements {
		probes.Go(func() error { return probePlacement(probeContext, cluster, &placement) })
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	after, err := fetchCatalogStatus(ctx, cluster)
	if err == nil && after.Map.LastPlacementID != before.Map.LastPlacementID {
		return errors.New("a move began during the check")
	}
	return err
}

func fetchCatalogStatus(ctx context.Context, cluster *session.Session) (*catalog.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return cluster.Catalog.GetStatus(ctx)
}

func probePlacement(ctx context.Context, cluster *session.Session, placement *topology.Placement) error {
	config := cluster.Credentials.GetConfig()
	if err := placement.Validate(config); err != nil {
		return err
	}
	return VisitIndexPages(ctx, cluster, placement.ID, func(_ []catalog.IndexEntry, request *shareapi.ProbeRequest) error {
		if probeSegments(ctx, cluster, placement, request) == nil {
			return nil
		}
		return errors.Join(wait.Sleep(ctx, lateShareDelay), probeSegments(ctx, cluster, placement, request))
	})
}

// VisitIndexPages calls visit with each page of a placement's segments, and with the request that probes for them.
func VisitIndexPages(ctx context.Context, cluster *session.Session, placement topology.PlacementID,
	visit func([]catalog.IndexEntry, *shareapi.ProbeRequest) error) error {
	return survey.VisitIndexPages(ctx, cluster.Catalog, placement, 0, catalogTimeout, visit)
}

func probeSegments(ctx context.Context, cluster *session.Session, placement *topology.Placement, request *shareapi.ProbeRequest) error {
	config := cluster.Credentials.GetConfig()
	result := survey.ProbeServers(ctx, cluster.Transport, config, placement.ListServers(config), request, probeTimeout)
	for index, holders := range result.Holders {
		if holders.Count() < config.CountShares() {
			return fmt.Errorf("segment %s has %d of %d shares", request.Segments[index], holders.Count(), config.CountShares())
		}
	}
	return nil
}
