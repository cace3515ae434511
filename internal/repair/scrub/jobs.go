package scrub

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// The data bytes of one job, per share index. A check sends no pads, so its jobs can be the largest.
	checkJobBytes       = repair.MaxJobBytes - segment.BlockSize
	replacementJobBytes = 1 << 20
	// replacementPadCount is the number of pads that the dealers of a replacement yield.
	replacementPadCount = 4
	// concurrentJobCount is the number of a batch's jobs that run at once.
	concurrentJobCount = 4
	// maxAttemptCount is the number of plans for one job. It lets a replacement avoid a lying helper by chance.
	maxAttemptCount = 16
	// maxUnlocatedCount is the number of mismatches that name no holder after which a check stops drawing other dealers.
	maxUnlocatedCount = 4
)

func (b *batch) listShares() *repair.Ranges {
	shares := &repair.Ranges{}
	for _, entry := range b.entries {
		shares.AddShare(entry.ID, entry.Descriptor, entry.ShareLength)
	}
	return shares
}

// runJobs checks all ranges of the batch or, with targets, replaces their shares. It returns the first failure.
func (r *checkRun) runJobs(ctx context.Context, b *batch, targets []topology.ServerID) error {
	shares, jobBytes := b.listShares(), int64(checkJobBytes)
	if len(targets) > 0 {
		jobBytes = replacementJobBytes
	}
	if shares.ByteCount <= jobBytes {
		return r.runJob(ctx, b, targets, shares)
	}
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(concurrentJobCount)
	for ranges := range shares.SplitShares(jobBytes) {
		jobs.Go(func() error { return r.runJob(ctx, b, targets, ranges) })
	}
	return jobs.Wait()
}

// runJob repeats a job with other dealers until it succeeds or its mismatch is reproducible. The mismatch of a check then
// names only the holders that two attempts named.
func (r *checkRun) runJob(ctx context.Context, b *batch, targets []topology.ServerID, ranges *repair.Ranges) (err error) {
	var suspects repair.FailureCounts
	variation, unlocatedCount := r.variation.Load(), 0
	for range maxAttemptCount {
		err = r.runAttempt(ctx, b, targets, ranges, variation)
		mismatch, isMismatch := errors.AsType[*repair.MismatchError](err)
		switch {
		case err == nil:
			r.variation.Store(variation)
			return nil
		case errors.Is(err, errcode.ErrOverloaded) && wait.Sleep(ctx, retryDelay) == nil:
			continue
		case !isMismatch:
			r.variation.Store(rand.Uint64())
			return err
		case len(targets) == 0:
			if suspects.AddServers(mismatch.WrongHolders...); len(mismatch.WrongHolders) == 0 {
				unlocatedCount++
			}
			mismatch.WrongHolders = slices.DeleteFunc(mismatch.WrongHolders, func(holder topology.ServerID) bool {
				return !suspects.IsExcluded(holder)
			})
			if len(mismatch.WrongHolders) > 0 || unlocatedCount == maxUnlocatedCount {
				return err
			}
		}
		variation = rand.Uint64()
	}
	return err
}

func (r *checkRun) runAttempt(ctx context.Context, b *batch, targets []topology.ServerID, ranges *repair.Ranges, variation uint64) error {
	random := rand.New(rand.NewPCG(variation, uint64(r.placement)))
	job := repair.NewJob(r.selectMembers(b, targets, random), ranges.Items, ranges.Descriptors)
	if job.Plan.DataBytes > 0 {
		candidates, padCount := shuffleServers(r.config.ListServers(), random), 1
		clusterMap := r.options.Catalog.GetCachedMap()
		candidates = slices.DeleteFunc(candidates, func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
		if len(targets) > 0 {
			padCount = replacementPadCount
		}
		job.Plan.Dealers = repair.SelectDealers(r.config, &job.Plan, removeServers(candidates, b.suspects), padCount)
		if job.Plan.Dealers == nil {
			return errcode.New(errcode.Unavailable, "the %d servers that are up are too few, or in too few groups, to deal masks", len(candidates))
		}
	}
	return r.options.RunJob(ctx, job)
}

// selectMembers returns a plan in which all of the batch's holders take part, k of them as helpers.
func (r *checkRun) selectMembers(b *batch, targets []topology.ServerID, random *rand.Rand) repair.Plan {
	plan := repair.Plan{Dimension: b.code.GetDimension(), Targets: targets, IsReplacement: len(targets) > 0, IsForwarded: len(targets) > 0}
	targetIndexes := r.config.GetShareIndexes(targets)
	var helperIndexes mrlrc.ShareSet
	for _, holder := range shuffleServers(slices.Clone(b.holders), random) {
		index, _ := r.config.GetShareIndex(holder)
		extended := helperIndexes
		if extended.Add(index); !targetIndexes.Has(index) && b.code.GetColumnRank(extended) > len(plan.Helpers) {
			plan.Helpers, helperIndexes = append(plan.Helpers, holder), extended
		} else {
			plan.Witnesses = append(plan.Witnesses, holder)
		}
	}
	if len(targets) > 0 {
		plan.Processors = repair.SelectProcessors(plan.Helpers, 0)
	} else {
		plan.Verifiers = intersectServers(b.unverified, b.holders)
	}
	return plan
}

func shuffleServers(servers []topology.ServerID, random *rand.Rand) []topology.ServerID {
	random.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	return servers
}
