// Package expiry is the catalog leader's search for the keys that expiry rules delete. It reads outside the state machine, so a long
// prefix delays no commit, and a write adds no record for it.
package expiry

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	pollInterval = time.Second
	// A step reads at most maxReadCount records, and expires at most maxExpiredCount keys, behind which clients' commits wait.
	maxReadCount    = 2000
	maxExpiredCount = 128
	stepInterval    = 10 * time.Millisecond
	// Two scans of a rule are at least its age divided by scansPerAge apart, or maxScanDelay if that is less. A key may be that late.
	scansPerAge  = 24
	maxScanDelay = time.Hour
)

// Leader is configured by its exported fields, of which none is optional.
type Leader struct {
	Logger *slog.Logger
	// GetSummary is that of the server's state.Machine, and ReadState runs query on that state.
	GetSummary       func() *state.Summary
	ReadState        func(query func(*queries.View)) error
	Propose          func(context.Context, *commands.Command) (*commands.Result, error)
	GetConfirmedTime func() objectlock.Time

	// dueTimes holds the monotonic time of each rule's next scan, for the rules as of rulesPosition.
	dueTimes      map[bucketRule]time.Duration
	rulesPosition catalog.Position
}

type bucketRule struct {
	bucket string
	catalog.ExpiryRule
}

// Run returns when ctx, which must end with the leadership, ends.
func (l *Leader) Run(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval) == nil {
		if err := l.scanDueRules(ctx); err != nil && ctx.Err() == nil {
			l.Logger.Warn("delete the keys that lifecycle rules expire", "error", err)
		}
	}
}

// getTime returns 0 while nothing may expire.
func (l *Leader) getTime() objectlock.Time {
	if summary := l.GetSummary(); summary == nil || summary.Map.HasProtectedShares {
		return 0
	}
	return l.GetConfirmedTime()
}

func (l *Leader) scanDueRules(ctx context.Context) error {
	if l.getTime() == 0 {
		return nil
	}
	if err := l.loadRules(); err != nil {
		return err
	}
	for rule, dueTime := range l.dueTimes {
		if startTime := wait.GetMonotonicTime(); dueTime <= startTime {
			delay, err := l.scanRule(ctx, rule)
			if err != nil {
				return err
			}
			l.dueTimes[rule] = startTime + max(delay, min(rule.Age/scansPerAge, maxScanDelay))
		}
	}
	return nil
}

// loadRules makes the new rules due.
func (l *Leader) loadRules() error {
	dueTimes, position := l.dueTimes, l.rulesPosition
	err := l.ReadState(func(view *queries.View) {
		if position = view.GetCounters().ExpiryRulesPosition; position == l.rulesPosition {
			return
		}
		dueTimes = map[bucketRule]time.Duration{}
		table := schema.MakeKey(schema.TableExpiryRules)
		for key, stored := range queries.ScanRecords[catalog.ExpiryRules](view, table, schema.MakePrefixEnd(table)) {
			for _, rule := range stored.Rules {
				loaded := bucketRule{string(key[len(table):]), rule}
				dueTimes[loaded] = l.dueTimes[loaded]
			}
		}
	})
	if err == nil {
		l.dueTimes, l.rulesPosition = dueTimes, position
	}
	return err
}

// scanRule expires the due keys of rule, and returns the least time from its call until another can be due.
func (l *Leader) scanRule(ctx context.Context, rule bucketRule) (delay time.Duration, err error) {
	start := schema.MakeObjectKey(rule.bucket, rule.Prefix)
	end := schema.MakePrefixEnd(start)
	for delay = rule.Age; start != nil && err == nil; err = cmp.Or(err, wait.Sleep(ctx, stepInterval)) {
		now, expired := l.getTime(), &commands.ExpiredObjects{Bucket: rule.bucket}
		if now == 0 {
			return 0, nil
		}
		err = l.ReadState(func(view *queries.View) {
			position, readCount, lower := view.GetCounters().Position, 0, start
			start = nil
			for key, object := range queries.ScanRecords[schema.ObjectRecord](view, lower, end) {
				if readCount++; readCount > maxReadCount || len(expired.Keys) == maxExpiredCount {
					start = slices.Clone(key)
					break
				}
				if remaining := rule.Age - max(0, object.ComputeAge(now, position)); remaining > 0 {
					delay = min(delay, remaining)
				} else {
					expired.Keys = append(expired.Keys, schema.GetObjectName(rule.bucket, key))
				}
			}
		})
		if err == nil && len(expired.Keys) > 0 {
			// The command keeps a key if the confirmed time has fallen meanwhile, so the next scan comes early.
			_, err = l.Propose(ctx, commands.NewExpireCommand(expired))
			delay = 0
		}
	}
	return delay, err
}
