package scheduler

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

const (
	// DefaultDeadline is the default of Options.Deadline.
	DefaultDeadline = 72 * time.Hour
	// Each step of margin below fullDeadlineMargin shortens the deadline by the same part, to a quarter at margin 0.
	fullDeadlineMargin = 3
	// A rebuild may lag by its deadline over slackDivisor, which covers its survey and its connections.
	slackDivisor = 50
	// A rebuild ends when its bytes over completionDivisor remain, because missed writes may never let them reach 0.
	completionDivisor = 100
)

// deadlineTracker compares a group's remaining bytes with a straight line from the start of its rebuild to the deadline.
type deadlineTracker struct {
	startTime  time.Time
	totalBytes int64
	isLate     bool
	// isResumed is set once this coordinator has its predecessor's start.
	isResumed bool
	// isSurveyIncomplete means that more bytes may remain than observeProgress gets.
	isSurveyIncomplete bool
}

// resumeRebuild continues the rebuild of the previous coordinator. Only its first call has an effect.
func (t *deadlineTracker) resumeRebuild(rebuild catalog.Rebuild) {
	if !t.isResumed {
		*t = deadlineTracker{startTime: min(rebuild.StartedAt, catalog.NewTimestamp(time.Now())).ToTime(), totalBytes: rebuild.TotalBytes, isResumed: true}
	}
}

// getRebuild returns catalog.RepairProgress.Rebuild.
func (t *deadlineTracker) getRebuild() *catalog.Rebuild {
	switch {
	case !t.isResumed:
		return nil
	case t.totalBytes == 0:
		return new(catalog.Rebuild)
	default:
		return &catalog.Rebuild{StartedAt: catalog.NewTimestamp(t.startTime), TotalBytes: t.totalBytes}
	}
}

func (t *deadlineTracker) observeProgress(now time.Time, remainingBytes int64, margin int, fullDeadline time.Duration) {
	if t.totalBytes <= remainingBytes/completionDivisor || !t.isSurveyIncomplete && remainingBytes <= t.totalBytes/completionDivisor {
		t.startTime, t.totalBytes = now, 0
	}
	t.totalBytes = max(t.totalBytes, remainingBytes)
	deadline := fullDeadline / (fullDeadlineMargin + 1) * time.Duration(min(fullDeadlineMargin, max(0, margin))+1)
	expectedFraction := float64(now.Sub(t.startTime)-deadline/slackDivisor) / float64(deadline)
	t.isLate = remainingBytes > 0 && float64(t.totalBytes-remainingBytes) < expectedFraction*float64(t.totalBytes)
}
