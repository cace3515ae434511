package renewal

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	progressPollInterval = 500 * time.Millisecond
	// maxBatchDuration is the further time for which a batch counts as progress.
	maxBatchDuration = 30 * time.Minute
)

func hasBatch(status *catalog.Status) bool {
	return slices.ContainsFunc(status.Map.Placements, func(placement topology.Placement) bool { return status.Placements[placement.ID].HasBatch })
}

// RenewAll starts a round and waits for its end. It calls reportProgress with each new number of due segments, and fails with
// errcode.ErrUnavailable if timeout passes without one. The round continues in any case.
func RenewAll(ctx context.Context, client *catalogclient.Client, request keyrenewal.RoundRequest, timeout time.Duration, reportProgress func(dueCount int64)) error {
	requestContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	before, err := client.RefreshMap(requestContext)
	if err == nil {
		err = client.RequestRenewal(requestContext, request)
	}
	for dueCount, deadline := int64(-1), time.Now().Add(timeout); err == nil; err = wait.Sleep(ctx, progressPollInterval) {
		status, err := getStatus(ctx, client, timeout)
		switch {
		case err != nil:
			return err
		case status.Map.RestoreEpoch != before.RestoreEpoch:
			return errcode.New(errcode.Unavailable, "the catalog was restored during the renewal; repeat the command")
		case status.Map.RenewalRound > before.RenewalRound && !status.Renewal.Round.IsRunning:
			return nil
		case status.CountDueSegments() != dueCount:
			dueCount, deadline = status.CountDueSegments(), time.Now().Add(timeout)
			reportProgress(dueCount)
		case time.Now().After(deadline) && (!hasBatch(status) || time.Since(deadline) > maxBatchDuration):
			return errcode.New(errcode.Unavailable, "the renewal has made no progress for %s, with %d segments left, and continues in the background; "+
				"it waits for uploads, moves, a paused repair and release-lost-shares, and while there are too few servers or too few verified shares for a write, "+
				"so check coset status", timeout, dueCount)
		}
	}
	return err
}

func getStatus(ctx context.Context, client *catalogclient.Client, timeout time.Duration) (*catalog.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return client.GetStatus(ctx)
}
