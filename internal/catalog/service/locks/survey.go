package locks

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// surveyTimeout covers a page from every keeper on the leader's link. A keeper's first answer follows a scan of its file.
	surveyTimeout = 30 * time.Second
	// surveyGracePeriod is how long a survey that has its quorum waits for the other servers.
	surveyGracePeriod = 200 * time.Millisecond
	// sequenceGap exceeds the entries of a lost history that too few servers have copied.
	sequenceGap = 1 << 32
)

// runSurvey returns once the state has the entries of the lock log that a restore has lost. It fails if too few keepers answer.
func (l *Leader) runSurvey(ctx context.Context) error {
	for {
		var logState schema.LockLogState
		if err := l.ReadState(func(view *queries.View) { logState = view.GetLockLogState() }); err != nil || !logState.NeedsSurvey {
			return err
		}
		config := l.Credentials.GetConfig()
		pages, through, err := l.fetchCopies(ctx, config, logState.MergedSequence)
		if err != nil {
			return err
		}
		survey, err := mergeCopies(pages, objectlock.LogRange{After: logState.MergedSequence, Through: through})
		if err != nil {
			return err
		}
		// Without the time, every lock would count as active.
		summary := l.GetSummary()
		for ; summary == nil || l.GetConfirmedTime() == 0; summary = l.GetSummary() {
			if err := wait.Sleep(ctx, surveyGracePeriod); err != nil {
				return err
			}
		}
		survey.RestoreEpoch = summary.Map.RestoreEpoch
		result, err := l.Propose(ctx, &commands.Command{MergeLocks: survey})
		if err != nil {
			return err
		}
		if conflict := result.GetError(); conflict != nil {
			return l.reportConflict(ctx, conflict)
		}
	}
}

// reportConflict makes CheckBackup return conflict until ctx ends. Another attempt would have the same result.
func (l *Leader) reportConflict(ctx context.Context, conflict error) error {
	l.Logger.Error("the restored catalog cannot serve", "error", conflict)
	l.conflict.Store(&conflict)
	defer l.conflict.Store(nil)
	<-ctx.Done()
	return ctx.Err()
}

// CheckBackup returns errcode.ErrInvalid if this server leads a restored catalog that cannot keep a locked version.
func (l *Leader) CheckBackup() error {
	if conflict := l.conflict.Load(); conflict != nil {
		return errcode.New(errcode.Invalid, "%v", *conflict)
	}
	return nil
}

// fetchCopies asks every server, because one may have been a keeper in a smaller cluster. A quorum of keepers has answered for all
// sequences above after up to through.
func (l *Leader) fetchCopies(ctx context.Context, config *topology.Config, after uint64) (pages []*copiedPage, through uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	type answer struct {
		server topology.ServerID
		copied *copiedPage
	}
	servers, keepers := config.ListServers(), listKeepers(config)
	answers, quorum := make(chan answer, len(servers)), countSurveyQuorum(len(keepers))
	for _, server := range servers {
		go func() {
			copied, err := readLogCopy.Call(ctx, l.Client, server, &after)
			if err != nil || copied.Page.Through <= after {
				copied = nil
			}
			answers <- answer{server, copied}
		}()
	}
	var ends []uint64
	for range servers {
		received := <-answers
		if received.copied == nil {
			continue
		}
		if pages = append(pages, received.copied); slices.Contains(keepers, received.server) {
			if ends = append(ends, received.copied.Page.Through); len(ends) == quorum {
				defer time.AfterFunc(surveyGracePeriod, cancel).Stop()
			}
		}
	}
	if len(ends) < quorum {
		return nil, 0, errcode.New(errcode.Unavailable, "%d of %d keepers have answered; expected at least %d", len(ends), len(keepers), quorum)
	}
	return pages, selectHighest(ends, quorum), nil
}

// selectHighest returns the highest number that count of values reach.
func selectHighest(values []uint64, count int) uint64 {
	return slices.Sorted(slices.Values(values))[len(values)-count]
}

// mergeCopies returns the first entries of covered that minCopyCount of pages have, each of which is from another server.
func mergeCopies(pages []*copiedPage, covered objectlock.LogRange) (*commands.LockSurvey, error) {
	type entryKey struct {
		sequence uint64
		record   string
	}
	var confirmed []objectlock.LogEntry
	var lastSequences []uint64
	copyCounts := map[entryKey]int{}
	for _, copied := range pages {
		lastSequences = append(lastSequences, copied.LastSequence)
		previous := covered.After
		for _, entry := range copied.Page.Entries {
			if entry.Sequence <= previous || entry.Sequence > covered.Through {
				break
			}
			key := entryKey{entry.Sequence, string(entry.Record)}
			if previous, copyCounts[key] = entry.Sequence, copyCounts[key]+1; copyCounts[key] == minCopyCount {
				confirmed = append(confirmed, entry)
			}
		}
	}
	slices.SortStableFunc(confirmed, func(a, b objectlock.LogEntry) int { return cmp.Compare(a.Sequence, b.Sequence) })
	lastSequence := max(covered.After, selectHighest(lastSequences, minCopyCount))
	survey, size := &commands.LockSurvey{LogRange: covered, SkippedSequence: lastSequence + sequenceGap}, 0
	survey.Through = min(covered.Through, lastSequence)
	for _, entry := range confirmed {
		if size += len(entry.Record); size > objectlock.MaxPageSize && len(survey.Records) > 0 {
			survey.Through = entry.Sequence - 1
			break
		}
		var record schema.LockRecord
		if err := codec.Unmarshal(entry.Record, &record); err != nil {
			return nil, err
		}
		survey.Records = append(survey.Records, record)
	}
	survey.IsComplete = survey.Through == lastSequence
	return survey, nil
}
