package locks

import (
	"cmp"
	"context"
	"maps"
	"math"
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
	// surveyPollInterval is the time between two reads of a state for which the survey waits.
	surveyPollInterval = 200 * time.Millisecond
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
		arbiters, err := l.waitForArbiters(ctx)
		if err != nil {
			return err
		}
		pages, through, err := l.fetchCopies(ctx, listKeeperSets(l.Credentials.GetConfig(), arbiters), logState.MergedSequence)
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
			if err := wait.Sleep(ctx, surveyPollInterval); err != nil {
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

// waitForArbiters returns the catalog's own arbiter record. That of the backup may name keepers that have since been replaced.
func (l *Leader) waitForArbiters(ctx context.Context) (*topology.Arbiters, error) {
	for {
		if summary := l.GetSummary(); summary != nil && !l.IsInherited(summary.Map.Arbiters) {
			return summary.Map.Arbiters, nil
		}
		if err := wait.Sleep(ctx, surveyPollInterval); err != nil {
			return nil, err
		}
	}
}

// fetchCopies asks every server, because a former keeper may have what a keeper has lost with its disk. It returns once a quorum of each
// of sets has answered, and every server that is up has answered or failed. The pages cover the sequences above after up to through.
func (l *Leader) fetchCopies(ctx context.Context, sets [][]topology.ServerID, after uint64) (pages []*copiedPage, through uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	type answer struct {
		server topology.ServerID
		copied *copiedPage
	}
	pending := slices.Clone(l.Credentials.GetConfig().ListServers())
	answers := make(chan answer, len(pending))
	for _, server := range pending {
		go func() {
			copied, err := readLogCopy.Call(ctx, l.Client, server, &after)
			if err != nil || copied.Page.Through <= after {
				copied = nil
			}
			answers <- answer{server, copied}
		}()
	}
	copies := map[topology.ServerID]*copiedPage{}
	for {
		select {
		case received := <-answers:
			pending = slices.DeleteFunc(pending, func(server topology.ServerID) bool { return server == received.server })
			if received.copied != nil {
				copies[received.server] = received.copied
			}
		case <-time.After(surveyPollInterval): // The map may now say that a pending server is down.
		}
		if slices.ContainsFunc(pending, l.isServerUp) {
			continue
		}
		through, err = findCoveredEnd(copies, sets)
		if err == nil || len(pending) == 0 {
			return slices.Collect(maps.Values(copies)), through, err
		}
	}
}

func (l *Leader) isServerUp(server topology.ServerID) bool {
	summary := l.GetSummary()
	return summary != nil && summary.Map.GetServer(server).Up
}

// findCoveredEnd returns the highest sequence that the pages of a quorum of each of sets reach, and all other pages but those of 6 liars.
func findCoveredEnd(copies map[topology.ServerID]*copiedPage, sets [][]topology.ServerID) (uint64, error) {
	through := uint64(math.MaxUint64)
	for _, keepers := range sets {
		var ends []uint64
		for _, server := range keepers {
			if copies[server] != nil {
				ends = append(ends, copies[server].Page.Through)
			}
		}
		quorum := countSurveyQuorum(len(keepers))
		if len(ends) < quorum {
			return 0, errcode.New(errcode.Unavailable, "%d of %d keepers have answered; expected at least %d", len(ends), len(keepers), quorum)
		}
		through = min(through, selectHighest(ends, quorum))
	}
	var allEnds []uint64
	for _, copied := range copies {
		allEnds = append(allEnds, copied.Page.Through)
	}
	return min(through, selectHighest(allEnds, len(allEnds)-minCopyCount+1)), nil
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
