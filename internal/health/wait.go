package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/session"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	probeTimeout = 5 * time.Second
	// stragglerDelay is how long the last shares of a new segment get to arrive before they count as missing.
	stragglerDelay   = 200 * time.Millisecond
	waitInterval     = 500 * time.Millisecond
	probeConcurrency = 4
)

// WaitUntilHealthy returns nil once a probe of every live segment, begun after the call, has found all its shares.
// It fails with errcode.ErrUnavailable when repair has made no progress for timeout. It passes each report to observe.
func WaitUntilHealthy(ctx context.Context, cluster *session.Session, timeout time.Duration, observe func(*Report)) error {
	var progress progressTracker
	for deadline := time.Now().Add(timeout); ; {
		// The groups' reports are cheap and say when a probe is worth its cost. They may be stale, so only the probe decides.
		report, err := FetchReport(ctx, cluster)
		if err == nil {
			observe(report)
			if progress.update(report) {
				deadline = time.Now().Add(timeout)
			}
			if err = report.explainDegradation(); err == nil {
				err = probeAllSegments(ctx, cluster)
			}
		}
		if err == nil {
			waitForLiveness(ctx, cluster, report)
			return nil
		}
		if errors.Is(err, errcode.ErrPermission) {
			return err
		}
		if time.Now().After(deadline) {
			return errcode.New(errcode.Unavailable, "repair made no progress for %s: %v; see coset status", timeout, err)
		}
		if err := wait.Sleep(ctx, waitInterval); err != nil {
			return err
		}
	}
}

// waitForLiveness gives the catalog a bounded time to learn that the live servers of report are up. Until it
// has, as just after a start, writers count them as down and choose a degraded dimension.
func waitForLiveness(ctx context.Context, cluster *session.Session, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, catalog.GroupSilenceTimeout)
	defer cancel()
	for _, group := range report.Groups {
		for _, server := range group.Servers {
			clusterMap, err := cluster.Catalog.GetMap(ctx)
			for err == nil && server.Up && !clusterMap.GetServer(server.ID).Up {
				clusterMap, err = cluster.Catalog.FetchMapVersion(ctx, clusterMap.Version+1)
			}
			if err != nil {
				return
			}
		}
	}
}

// progressTracker recognizes progress: more repair traffic, or fewer degraded segments or more live servers than ever.
// Traffic counts only while shares are being rebuilt, so that failing jobs do not extend the wait.
type progressTracker struct {
	isStarted         bool
	fewestDegraded    int64
	mostServersUp     int
	lastSentByteCount int64
}

func (t *progressTracker) update(report *Report) (hasProgressed bool) {
	if report.CatalogError != "" {
		return false
	}
	if !t.isStarted {
		*t = progressTracker{true, report.DegradedSegmentCount, report.ServersUp, report.Repair.SentBytes}
	}
	hasProgressed = report.DegradedSegmentCount < t.fewestDegraded || report.ServersUp > t.mostServersUp ||
		(report.Repair.SentBytes != t.lastSentByteCount && report.Repair.BytesPerSecond > 0)
	*t = progressTracker{true, min(t.fewestDegraded, report.DegradedSegmentCount), max(t.mostServersUp, report.ServersUp), report.Repair.SentBytes}
	return hasProgressed
}

func (r *Report) explainDegradation() error {
	switch {
	case r.CatalogError != "":
		return errors.New(r.CatalogError)
	case r.DegradedSegmentCount > 0:
		return fmt.Errorf("%d segments lack shares, with %d of %d servers up %q", r.DegradedSegmentCount, r.ServersUp, r.ServersTotal, r.Repair.Stalls)
	case !r.Repair.IsSurveyComplete:
		return errors.New("a group has not finished its survey")
	default:
		return nil
	}
}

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
		return errors.Join(wait.Sleep(ctx, stragglerDelay), probeSegments(ctx, cluster, placement, request))
	})
}

// VisitIndexPages calls visit with each page of a placement's segments, and with the request that probes for them.
func VisitIndexPages(ctx context.Context, cluster *session.Session, placement topology.PlacementID,
	visit func([]catalog.IndexEntry, *shareapi.ProbeRequest) error) error {
	for sequence := uint64(0); ; {
		listContext, cancel := context.WithTimeout(ctx, catalogTimeout)
		page, err := cluster.Catalog.ListPlacementSegments(listContext, placement, sequence, 0)
		cancel()
		if err != nil || len(page.Entries) == 0 {
			return err
		}
		request := &shareapi.ProbeRequest{}
		for _, entry := range page.Entries {
			request.Segments, sequence = append(request.Segments, entry.ID), entry.Sequence
		}
		if err := visit(page.Entries, request); err != nil || !page.IsTruncated {
			return err
		}
	}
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
