package service

import (
	"context"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/errcode"
)

// Before format 4, the leader does for blocked buckets what the state machine does afterwards.

// setBucketsBlocked proposes a state.NewBlockCommand for each of buckets. An empty caller is the catalog.
func (s *Service) setBucketsBlocked(ctx context.Context, caller string, isBlocked bool, buckets ...string) error {
	for _, bucket := range buckets {
		summary := s.machine.GetSummary()
		if summary == nil {
			return errNotServing
		}
		result, err := s.proposeCommand(ctx, state.NewBlockCommand(summary.Map, caller, bucket, isBlocked))
		if err != nil {
			return err
		}
		if err := result.GetError(); err != nil {
			return err
		}
	}
	return nil
}

// blockRestoredState precedes the Initialization, because no voter serves a restored state until then.
func (c *controller) blockRestoredState(ctx context.Context) error {
	s := c.service
	needsBlock := func() bool {
		summary := s.machine.GetSummary()
		return summary != nil && !summary.HasFormat4 && c.formatVersion < 4 && summary.ClusterID != c.initial.ClusterID
	}
	if !needsBlock() {
		return nil
	}
	// The Initialization of an earlier term may not be applied yet.
	if err := s.host.ReadLinearizable(ctx, func(pebble.Reader) error { return nil }); err != nil || !needsBlock() {
		return err
	}
	return s.setBucketsBlocked(ctx, "", true, state.AllBuckets)
}

// listUpgradeBlocks returns up to limit blocked buckets, and none in format 4.
func (s *Service) listUpgradeBlocks(limit int) ([]string, error) {
	if summary := s.machine.GetSummary(); summary == nil || summary.HasFormat4 || summary.ProtectedEpochEnd == 0 {
		return nil, nil
	}
	return readLocal(s, func(view *state.View) []string { return view.ListBlockedBuckets(limit) })
}

// limitTick stops the catalog time while a bucket is blocked, so that nothing expires. A purge needs 1 ns to take effect.
func (s *Service) limitTick(elapsed time.Duration) time.Duration {
	if buckets, err := s.listUpgradeBlocks(1); err != nil || len(buckets) > 0 {
		return time.Nanosecond
	}
	return elapsed
}

// checkUpgradeBlocks returns the provisional refusal of a mutation that depends on lost commits, or nil.
func (s *Service) checkUpgradeBlocks(mutation *catalog.Mutation) (*catalog.MutationResult, error) {
	if buckets, err := s.listUpgradeBlocks(1); len(buckets) == 0 {
		return nil, err
	}
	refusal, err := readLocal(s, func(view *state.View) error { return view.CheckMutationNotBlocked(mutation) })
	if refusal == nil {
		return nil, err
	}
	return &catalog.MutationResult{Code: errcode.Unavailable, Message: refusal.Error(), IsProvisional: true}, nil
}

// translateAcceptance unblocks the buckets, and replaces the AcceptLostCommits of request by an operation that every release knows.
func (s *Service) translateAcceptance(ctx context.Context, request *state.Request) error {
	summary := s.machine.GetSummary()
	if summary == nil || s.controller.Load() == nil {
		return errNotServing
	} else if summary.HasFormat4 {
		return nil
	}
	s.upgradeBlockMutex.Lock()
	defer s.upgradeBlockMutex.Unlock()
	buckets, err := s.listUpgradeBlocks(math.MaxInt)
	if err != nil || s.setBucketsBlocked(ctx, request.Caller, false, buckets...) != nil {
		return errNotServing
	}
	// The end of the upgrade may have converted some records meanwhile.
	if summary = s.machine.GetSummary(); summary == nil || summary.HasFormat4 {
		return errNotServing
	}
	request.Mutation.AcceptLostCommits = nil
	request.Mutation.SetQuota = state.NewBlockCommand(summary.Map, request.Caller, state.AllBuckets, false).Request.Mutation.SetQuota
	return nil
}

// recordUpgradeSurvey is the command RecordLostCommits for a complete survey.
func (s *Service) recordUpgradeSurvey(ctx context.Context, buckets []string) error {
	s.upgradeBlockMutex.Lock()
	defer s.upgradeBlockMutex.Unlock()
	if needsSurvey, err := readLocal(s, (*state.View).NeedsLostCommitSurvey); !needsSurvey {
		return err
	}
	versioned, err := readLocal(s, (*state.View).ListBucketsWithVersions)
	if err == nil {
		err = s.setBucketsBlocked(ctx, "", true, append(versioned, buckets...)...)
	}
	if err != nil {
		return err
	}
	return s.setBucketsBlocked(ctx, "", false, state.AllBuckets)
}
