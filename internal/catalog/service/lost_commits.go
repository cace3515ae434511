package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	lostCommitPollInterval = 250 * time.Millisecond
	lostCommitCallTimeout  = 2 * time.Second
)

// checkNotBlocked is that of view. It reads no record unless a restore awaits its release.
func (s *Service) checkNotBlocked(view *queries.View, bucket string) error {
	if summary := s.machine.GetSummary(); summary != nil && summary.ProtectedEpochEnd == 0 {
		return nil
	}
	return view.CheckNotBlocked(bucket)
}

// checkLookupNotBlocked exempts a version that was written after the restore, because no lost commit follows it. version may be nil.
func (s *Service) checkLookupNotBlocked(view *queries.View, bucket string, version *catalog.Version) error {
	if summary := s.machine.GetSummary(); summary != nil && version != nil && version.Head.Descriptor.UploadEpoch >= summary.ProtectedEpochEnd {
		return nil
	}
	return s.checkNotBlocked(view, bucket)
}

// runLostCommitSurvey returns once the state needs no survey, or ctx ends. Only the leader runs it.
func (s *Service) runLostCommitSurvey(ctx context.Context) {
	answers := map[topology.ServerID][]string{}
	for {
		needsSurvey, err := readLocal(s, (*queries.View).NeedsLostCommitSurvey)
		if err == nil && !needsSurvey || wait.Sleep(ctx, lostCommitPollInterval) != nil {
			return
		}
		// A lost withdrawal changes no share, so only the survey of the locks can block its bucket.
		lockLog, err := readLocal(s, (*queries.View).GetLockLogState)
		if summary := s.machine.GetSummary(); summary != nil && needsSurvey && err == nil && !lockLog.NeedsSurvey {
			if err := s.surveyLostCommits(ctx, summary, answers); err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("record the buckets with lost commits", "error", err)
			}
		}
	}
}

// surveyLostCommits adds to answers, and proposes them once the other servers cannot hold all shares of a commit.
func (s *Service) surveyLostCommits(ctx context.Context, summary *state.Summary, answers map[topology.ServerID][]string) error {
	restoreEpoch := summary.ProtectedEpochEnd
	backupSequence, err := readLocal(s, (*queries.View).GetRestoredBackupSequence)
	if err != nil {
		return err
	}
	if s.host.FollowsLossyRecovery() {
		backupSequence = 0
	}
	s.fetchProtectedBuckets(ctx, &shareapi.ListProtectedBucketsRequest{RestoreEpoch: restoreEpoch, BackupSequence: backupSequence}, answers)
	config := s.options.Credentials.GetConfig()
	// A group plus 2 of those that have answered may have lost their shares and delete marks with their disks.
	lostDiskCount := config.Shape.GroupSize + topology.ExtraLossCount
	if countUnsurveyedIndexes(config, summary.Map, answers)+lostDiskCount >= slices.Min(config.ListDimensions()) {
		return nil
	}
	buckets := slices.DeleteFunc(slices.Concat(slices.Collect(maps.Values(answers))...), func(name string) bool {
		return catalog.ValidateBucketName(name) != nil
	})
	slices.Sort(buckets)
	for buckets = slices.Compact(buckets); ; buckets = buckets[catalog.MaxListLimit:] {
		count := min(len(buckets), catalog.MaxListLimit)
		survey := &commands.LostCommitSurvey{RestoreEpoch: restoreEpoch, Buckets: buckets[:count], IsComplete: count == len(buckets)}
		if _, err := s.proposeCommand(ctx, &commands.Command{RecordLostCommits: survey}); err != nil || survey.IsComplete {
			return err
		}
	}
}

// fetchProtectedBuckets asks each server that answers lacks.
func (s *Service) fetchProtectedBuckets(ctx context.Context, request *shareapi.ListProtectedBucketsRequest, answers map[topology.ServerID][]string) {
	ctx, cancel := context.WithTimeout(ctx, lostCommitCallTimeout)
	defer cancel()
	config := s.options.Credentials.GetConfig()
	servers := slices.DeleteFunc(slices.Clone(config.ListServers()), func(server topology.ServerID) bool {
		_, hasAnswered := answers[server]
		return hasAnswered
	})
	request.ConfigSerial = config.Serial
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, server := range servers {
		calls.Go(func() {
			if buckets, err := shareapi.ListProtectedBuckets.Call(ctx, s.options.Client, server, request); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[server] = *buckets
			}
		})
	}
	calls.Wait()
}

// countUnsurveyedIndexes returns the most servers that answers lacks in any placement, including those of the lost history.
func countUnsurveyedIndexes(config *topology.Config, clusterMap *topology.Map, answers map[topology.ServerID][]string) int {
	answerCounts := map[topology.GroupID]int{}
	for _, server := range config.ListServers() {
		if _, hasAnswered := answers[server]; hasAnswered || !clusterMap.IsInstalled(server.Group) {
			answerCounts[server.Group]++
		}
	}
	return config.Shape.ZoneCount*config.Shape.GroupSize - sumZoneCounts(config, answerCounts, slices.Min)
}

// sumZoneCounts adds, for each zone, what selectCount picks among the counts of its groups.
func sumZoneCounts(config *topology.Config, counts map[topology.GroupID]int, selectCount func([]int) int) (sum int) {
	for zone := range config.Shape.ZoneCount {
		var zoneCounts []int
		for _, group := range config.ListZoneGroups(zone) {
			zoneCounts = append(zoneCounts, counts[group])
		}
		sum += selectCount(zoneCounts)
	}
	return sum
}

// runRevocationSurvey returns once a restored state has the revocations that servers have stored, or ctx ends. Only the leader runs it.
func (s *Service) runRevocationSurvey(ctx context.Context) {
	for {
		needsSurvey, err := readLocal(s, (*queries.View).NeedsRevocationSurvey)
		if err == nil && !needsSurvey {
			return
		}
		if summary := s.machine.GetSummary(); summary != nil && needsSurvey {
			err = s.grants.SurveyRevocations(ctx, s.options.Client, summary.Map.RestoreEpoch, func(survey *commands.RevocationSurvey) error {
				_, err := s.proposeCommand(ctx, &commands.Command{MergeRevocations: survey})
				return err
			})
		}
		if err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("collect the revocations of grants", "error", err)
		}
		if wait.Sleep(ctx, lostCommitCallTimeout) != nil {
			return
		}
	}
}
