package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	probeTimeout = 5 * time.Second
	// lateShareDelay is how long the last shares of a new segment get to arrive before they count as missing.
	lateShareDelay   = 200 * time.Millisecond
	waitInterval     = 500 * time.Millisecond
	probeConcurrency = 4
)

// WaitUntilHealthy returns nil once a probe of every live segment, begun after the call, has found all its shares.
// It fails with errcode.ErrUnavailable when repair has made no progress for timeout. It passes each report to observe.
func WaitUntilHealthy(ctx context.Context, cluster *session.Session, timeout time.Duration, observe func(*Report)) error {
	var progress progressTracker
	for deadline := time.Now().Add(timeout); ; {
		// The groups' reports are cheap and say when a probe is worth its cost. They may be stale, so only the probe decides.
		report, err := fetchReport(ctx, cluster, fetchOptions{})
		if err == nil {
			observe(report)
			if progress.recordReport(report) {
				deadline = time.Now().Add(timeout)
			}
			if err = report.explainDegradation(); err == nil {
				err = probeAllSegments(ctx, cluster)
			}
		}
		if err == nil {
			err = checkReplacedPrimaries(ctx, cluster, report)
		}
		if err == nil {
			waitForLiveness(ctx, cluster, report)
			return nil
		}
		if errors.Is(err, errcode.ErrPermission) {
			return err
		}
		if time.Now().After(deadline) {
			return errcode.New(errcode.Unavailable, "repair made no progress for %s: %v; coset doctor gives the next step", timeout, err)
		}
		if err := wait.Sleep(ctx, waitInterval); err != nil {
			return err
		}
	}
}

// checkReplacedPrimaries fails if a primary runs while a spare serves its slot, and so is about to get that back, perhaps without its shares.
// It asks the primaries themselves, because one that has just started has not reported to the catalog yet.
func checkReplacedPrimaries(ctx context.Context, cluster *session.Session, report *Report) error {
	var servers []topology.ServerID
	for _, spare := range report.Spares {
		if spare.State == SpareServing {
			servers = append(servers, *spare.Server)
		}
	}
	if len(servers) == 0 {
		return nil
	}
	client := cluster.Transport.NewPrimaryClient()
	defer client.Close()
	for _, inspection := range membership.InspectServers(ctx, client, servers, inspectionTimeout) {
		if inspection.Err == nil && inspection.Status.DiskFailure == "" {
			report.FindServer(inspection.Server).IsPrimaryReturning = true
		}
	}
	return report.explainDegradation()
}

// waitForLiveness gives the catalog a bounded time to learn that the live servers of report are up. Until it
// has, as just after a start, writers count them as down and choose a degraded dimension.
func waitForLiveness(ctx context.Context, cluster *session.Session, report *Report) {
	ctx, cancel := context.WithTimeout(ctx, catalog.GroupReportTimeout)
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

// progressTracker recognizes progress: the opening of a rebuild's connections, more repair traffic, or fewer degraded
// segments or more live servers than ever. Traffic counts only while shares are being rebuilt,
// so that failing jobs do not extend the wait.
type progressTracker struct {
	isStarted         bool
	fewestDegraded    int64
	mostServersUp     int
	lastSentByteCount int64
}

func (t *progressTracker) recordReport(report *Report) (hasProgressed bool) {
	if report.CatalogError != "" {
		return false
	}
	if !t.isStarted {
		*t = progressTracker{true, report.DegradedSegmentCount, report.ServersUp, report.Repair.SentBytes}
	}
	hasProgressed = report.DegradedSegmentCount < t.fewestDegraded || report.ServersUp > t.mostServersUp || report.Repair.IsConnecting ||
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
	case r.Scrub.InconsistentSegmentCount > 0:
		return fmt.Errorf("%d segments have wrong shares", r.Scrub.InconsistentSegmentCount)
	case slices.ContainsFunc(r.Groups, func(group GroupReport) bool { return group.PlacementCount > 0 && group.ServersUp < len(group.Servers) }):
		return fmt.Errorf("a placement lacks servers, with %d of %d servers up", r.ServersUp, r.ServersTotal)
	case r.WriteRefusal != "" && r.LargestFileBytes == nil:
		return errors.New("writes are refused: " + r.WriteRefusal)
	case r.findReturningPrimary() != nil:
		return fmt.Errorf("%s is returning to its own machine", r.findReturningPrimary().ID)
	case !r.Repair.IsSurveyComplete:
		return errors.New("a group has not finished its survey")
	default:
		return nil
	}
}
