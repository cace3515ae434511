// Package filecheck verifies every share of one file.
package filecheck

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// checkMemoryLimit is the buffer budget of a check.
	checkMemoryLimit = 64 << 20
	// probeRetryDelay outlasts the transport's backoff, during which a call fails with the error of an earlier dial.
	probeRetryDelay = time.Second
)

// Report is the result of CheckFile.
type Report struct {
	Size int64 `json:"size"`
	// IsComplete means that every segment has all its shares, and all are right.
	IsComplete bool `json:"complete"`
	// NeedsRewrite means that the file is readable only with shares that servers outside its placement have kept, or has
	// wrong shares that cannot be identified.
	NeedsRewrite bool `json:"needs_rewrite,omitempty"`
	// SurvivableLosses is how many more servers, chosen in the worst way, the file can lose.
	SurvivableLosses int             `json:"survivable_losses"`
	Segments         []SegmentReport `json:"segments"`
}

// SegmentReport is the state of one segment's shares.
type SegmentReport struct {
	ID         string `json:"id"`
	Dimension  int    `json:"dimension"`
	ShareCount int    `json:"share_count"`
	// Lacking lists the servers that are down, or whose share is missing or was wrong.
	Lacking []topology.ServerID `json:"lacking"`
}

// CheckFile authenticates every byte of a file and compares every share with it. Servers quarantine wrong shares, which
// repair then rebuilds. It fails if the file is unreadable, or after timeout without progress.
func CheckFile(ctx context.Context, cluster *session.Session, bucket, key string, timeout time.Duration) (*Report, error) {
	return checkVersion(ctx, cluster, catalog.LookupRequest{Bucket: bucket, Key: key}, timeout)
}

func checkVersion(ctx context.Context, cluster *session.Session, request catalog.LookupRequest, timeout time.Duration) (*Report, error) {
	if err := cluster.Credentials.GetSelf().RequireAdministrator(); err != nil {
		return nil, err
	}
	lookupContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	record, err := cluster.Catalog.LookupVersion(lookupContext, request)
	if err != nil {
		return nil, err
	}
	engine := transfer.NewEngine(transfer.Options{Transport: cluster.Transport, Timeout: timeout, MemoryLimit: checkMemoryLimit})
	defer engine.Drain(cluster)
	version, err := download.NewDownloader(engine, cluster, -1).OpenVersion(request.Bucket, request.Key, record)
	if err != nil {
		return nil, err
	}
	checks, err := version.CheckShares(ctx)
	if err != nil {
		return nil, err
	}
	config := cluster.Credentials.GetConfig()
	report := &Report{Size: version.GetSize(), IsComplete: true, SurvivableLosses: config.CountShares()}
	var intact []segment.ID
	isUnreachable := map[topology.ServerID]bool{}
	for _, check := range checks {
		// The fetches may have passed over a slow server, so each server also verifies its own share.
		holders := verifyShares(ctx, cluster, &check, timeout, isUnreachable).Subtract(check.Failed)
		segmentReport := SegmentReport{ID: check.ID.String(), Dimension: check.Dimension, ShareCount: holders.Count(), Lacking: []topology.ServerID{}}
		for index := range config.Shape.GetAllShares().Subtract(holders).All() {
			segmentReport.Lacking, report.IsComplete = append(segmentReport.Lacking, check.Servers[index]), false
		}
		report.SurvivableLosses = min(report.SurvivableLosses, config.CountSurvivableLosses(holders, check.Dimension))
		if check.IsDisputed {
			report.SurvivableLosses = min(report.SurvivableLosses, 0)
		}
		report.Segments = append(report.Segments, segmentReport)
		if check.HasFormerHolders || check.IsDisputed {
			report.NeedsRewrite, report.IsComplete = true, false
		} else if len(segmentReport.Lacking) == 0 && check.Unconfirmed.IsEmpty() {
			// The source of a move drops its share on this word, so no job may be able to replace one of these.
			intact = append(intact, check.ID)
		}
	}
	// The servers have acted on the reports of wrong shares once the engine is idle. A finding that these calls miss is checked
	// again later.
	engine.Drain(cluster)
	if clusterMap := cluster.Catalog.GetCachedMap(); clusterMap != nil {
		scrub.ClearFindings(ctx, cluster.Transport, clusterMap, intact)
		// Intact segments need this too: a check that is running can record their findings again.
		_ = scrub.RecheckFindings(ctx, cluster.Transport, clusterMap)
	}
	return report, nil
}

// verifyShares returns the shares of check that their servers have verified. It repeats a failed probe once, unless the map lists
// the server as down. isUnreachable collects the servers that fail twice, so that each delays only one segment.
func verifyShares(ctx context.Context, cluster *session.Session, check *download.SegmentCheck, timeout time.Duration,
	isUnreachable map[topology.ServerID]bool) mrlrc.ShareSet {
	config, request := cluster.Credentials.GetConfig(), &shareapi.ProbeRequest{Verify: true}
	request.AddSegment(check.ID, check.ExtentLength)
	first := survey.ProbeServers(ctx, cluster.Transport, config, check.Servers, request, timeout)
	clusterMap := cluster.Catalog.GetCachedMap()
	var failedServers []topology.ServerID
	for server, err := range first.Failures {
		if errcode.IsRetryable(err) && !isUnreachable[server] && clusterMap != nil && clusterMap.GetServer(server).Up {
			failedServers = append(failedServers, server)
		}
	}
	if len(failedServers) == 0 || wait.Sleep(ctx, probeRetryDelay) != nil {
		return first.Holders[0]
	}
	second := survey.ProbeServers(ctx, cluster.Transport, config, failedServers, request, timeout)
	for server := range second.Failures {
		isUnreachable[server] = true
	}
	return first.Holders[0].Union(second.Holders[0])
}
