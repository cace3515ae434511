package scheduler

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

// rateWindow is the time constant of the reported rate.
const rateWindow = 3 * time.Second

// counters holds the totals since the server started.
type counters struct {
	rebuiltShares, rebuiltBytes int64
	bytesPerSecond              float64
	sampledBytes                int64
	sampledAt, lastJobAt        time.Time
}

func (c *counters) sampleRate(now time.Time) {
	if elapsed := now.Sub(c.sampledAt).Seconds(); elapsed > 0 {
		weight := 1 - math.Exp(-elapsed/rateWindow.Seconds())
		c.bytesPerSecond += weight * (float64(c.rebuiltBytes-c.sampledBytes)/elapsed - c.bytesPerSecond)
		c.sampledBytes, c.sampledAt = c.rebuiltBytes, now
	}
}

func (s *Scheduler) recordJob(r *round, rebuiltBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters.rebuiltBytes += rebuiltBytes
	s.counters.lastJobAt = time.Now()
	r.claim.remainingBytes = max(0, r.claim.remainingBytes-rebuiltBytes)
}

func (s *Scheduler) recordBatch(r *round, batch *planner.Batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !r.task.isMove() {
		r.claim.segmentCount -= int64(len(batch.Segments))
	}
}

func (s *Scheduler) recordShares(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters.rebuiltShares += int64(count)
}

// GetProgress returns the state of the group's repair, for its report to the catalog.
func (s *Scheduler) GetProgress() catalog.RepairProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := catalog.RepairProgress{
		IsSurveyComplete: s.tasks != nil, RebuiltShares: s.counters.rebuiltShares, RebuiltBytes: s.counters.rebuiltBytes,
		IsConnecting: s.connectingCount.Load() > 0,
	}
	var downMembers []topology.ServerID
	progress.Surveys = s.listSurveys((*surveyState).isComplete)
	for slot, member := range s.members {
		progress.Generations = append(progress.Generations, member.GetGeneration())
		if !member.Up {
			downMembers = append(downMembers, topology.ServerID{Group: s.group, Slot: uint8(slot)})
		}
	}
	margin := math.MaxInt
	for _, task := range s.tasks {
		if task.isSuspended {
			continue
		}
		total := task.summarizeSpans()
		if total.segmentCount > 0 {
			margin = min(margin, total.margin)
		}
		if total.failure != nil {
			progress.StallReason = total.failure.Error()
		}
		if totals := s.totals[task.Source.ID]; len(downMembers) > 0 && totals.SegmentCount > 0 {
			total.segmentCount = totals.SegmentCount
			margin = min(margin, s.estimateMargin(task, totals))
		}
		progress.IsSurveyComplete = progress.IsSurveyComplete && task.survey.isComplete()
		progress.DegradedSegmentCount += total.segmentCount
		progress.RemainingBytes += total.remainingBytes
	}
	if !progress.IsSurveyComplete {
		progress.PartialSurveys = s.listSurveys(func(survey *surveyState) bool { return survey.hasEndedPass })
		if !s.areSurveysComplete() {
			progress.UnsurveyedSlots = slices.Clone(s.unsurveyedSlots)
		}
	}
	s.deadline.isSurveyIncomplete = !progress.IsSurveyComplete
	s.deadline.observeProgress(time.Now(), progress.RemainingBytes, margin, s.options.Deadline)
	progress.Rebuild = s.deadline.getRebuild()
	if progress.DegradedSegmentCount == 0 {
		progress.StallReason = ""
		return progress
	}
	if progress.IsLate = s.deadline.isLate; progress.RemainingBytes > 0 {
		progress.Bottleneck = s.bottlenecks.getLargest()
	}
	progress.MinimumMargin, progress.BytesPerSecond = margin, int64(s.counters.bytesPerSecond)
	if s.getLimits().Paused {
		progress.StallReason = errPaused.Error()
	} else if s.countQueuedTasks() == 0 {
		progress.StallReason = fmt.Sprintf("waiting for %v, down or excluded as slow", downMembers)
	}
	return progress
}

// listSurveys returns the selected surveys of the placements that contain the group.
func (s *Scheduler) listSurveys(isSelected func(*surveyState) bool) map[topology.PlacementID]catalog.PlacementSurvey {
	surveys := map[topology.PlacementID]catalog.PlacementSurvey{}
	for _, task := range s.tasks {
		if task.isMove() || !isSelected(&task.survey) {
			continue
		}
		survey := catalog.PlacementSurvey{Sequence: task.survey.followedSequence}
		for _, queued := range slices.Concat(task.claims, task.spans) {
			survey.MaxMissingCount = max(survey.MaxMissingCount, queued.maxMissingCount)
		}
		surveys[task.Source.ID] = survey
	}
	return surveys
}

// summarizeSpans sums the task's claimed and queued spans. A queued span that repeats a claimed one counts once.
func (t *task) summarizeSpans() span {
	total := span{margin: math.MaxInt}
	addSpan := func(added *span) {
		total.addCounts(added)
		// A round that ends with a mismatch has already tried maxFailureCount plans, which can take minutes.
		if added.failureCount >= stuckFailureCount || errors.Is(added.failure, repair.ErrMismatch) {
			total.failure = added.failure
		}
	}
	for _, claim := range t.claims {
		addSpan(claim)
	}
	for _, queued := range t.spans {
		if !t.isClaimed(queued) {
			addSpan(queued)
		}
	}
	return total
}

// estimateMargin returns the lowest margin of the task's segments if every live server holds its share.
func (s *Scheduler) estimateMargin(task *task, totals catalog.PlacementTotals) int {
	config, dimension := s.options.Credentials.GetConfig(), 0
	for candidate, count := range totals.SegmentCounts {
		if count > 0 {
			dimension = max(dimension, candidate)
		}
	}
	return config.Shape.GetRank(s.options.Catalog.GetCachedMap().GetLiveShares(config, &task.Source)) - dimension
}
