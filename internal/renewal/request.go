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
// errcode.ErrUnavailable if timeout passes without one. The round continues in any case. It then waits for the running standbys to erase
// their old shares, and fails with errcode.ErrPrecondition if the shares that nobody can erase still decode a file.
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
			return waitForErasure(ctx, client, status, timeout)
		case status.CountDueSegments() != dueCount:
			dueCount, deadline = status.CountDueSegments(), time.Now().Add(timeout)
			reportProgress(dueCount)
		case time.Now().After(deadline) && (!hasBatch(status) || time.Since(deadline) > maxBatchDuration):
			return errcode.New(errcode.Unavailable, "the renewal has made no progress for %s, with %d segments left, and continues in the background; "+
				"it waits for uploads, moves, a paused repair, release-lost-shares and the correction of wrong shares, and while there are too few servers or too few verified shares for a write, "+
				"so check coset status; shares from a repair without redundancy are verified once every server is up, or after a scrub interval", timeout, dueCount)
		}
	}
	return err
}

// waitForErasure follows the end of a round, which status shows.
func waitForErasure(ctx context.Context, client *catalogclient.Client, status *catalog.Status, timeout time.Duration) (err error) {
	round := status.Map.EndedRenewalRound
	config := client.GetConfig()
	// A standby notices the end of the round with one report, and states its result in another.
	idleTimeout := timeout + catalog.GetStandbyTimeout(&config.Timing)
	deadline := time.Now().Add(idleTimeout)
	var previousErasedCount int64
	for {
		var pending []topology.ServerID
		var erasedCount int64
		for _, standby := range status.Standbys {
			if standby.Disk != 0 && standby.Details.ErasedRound < round {
				pending = append(pending, standby.Machine)
			}
			erasedCount += standby.Details.ErasedCount
		}
		if erasedCount > previousErasedCount {
			previousErasedCount = erasedCount
			deadline = time.Now().Add(idleTimeout)
		}
		if len(pending) == 0 && status.HasAllStandbys(config) {
			break
		}
		if len(pending) > 0 && time.Now().After(deadline) {
			return errcode.New(errcode.Unavailable, "the shares are renewed, but the standbys %v still store old ones, and have erased none for %s; "+
				"they keep trying, and coset admin retired-disks counts their disks", pending, timeout)
		}
		if err := wait.Sleep(ctx, progressPollInterval); err != nil {
			return err
		}
		if status, err = getStatus(ctx, client, timeout); err != nil {
			return err
		}
	}
	if groups := status.Renewal.DecodingGroups; len(groups) > 0 {
		return errcode.New(errcode.Precondition, "the shares are renewed, but the retired disks and the servers that are down in the groups %v keep enough "+
			"old shares to decode files; start those servers, and destroy the disks that coset admin retired-disks lists", groups)
	}
	return nil
}

func getStatus(ctx context.Context, client *catalogclient.Client, timeout time.Duration) (*catalog.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return client.GetStatus(ctx)
}
