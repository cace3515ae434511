// Package changefeed serves the buckets' change logs. Followers hold the requests of watchers, and answer from their own state,
// so the leader's work does not depend on their number.
package changefeed

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/grantaccess"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A request that gets no waiter slot is only read. These bound such requests.
	pollSlotCount      = 32
	maxPollWaiterCount = 224
	maxPollWait        = time.Second
	// auditedWatchCount is the number of watches whose last audit record a voter remembers.
	auditedWatchCount = 65_536
	// maxScannedCount bounds the work for a page of a prefix with few changes.
	maxScannedCount = 10_000
	// maxRereadCount is the number of skipped changes at which a request without a waiter slot gets a new cursor instead of a refusal.
	maxRereadCount = 16
	// busyRequestRate is the requests per second that a voter with saturated cores serves. It suffices for 6,000 idle watches.
	busyRequestRate = 100
	// auditInterval is how often a voter records a watch that goes on.
	auditInterval = time.Hour
	// signalCount is the number of signals that the directories of all buckets share, by hash.
	signalCount = 65_536
	// endSignalCount is that number for the ends of the buckets' logs.
	endSignalCount = 256
)

var seed = maphash.MakeSeed()

// errGap makes grantaccess.Voter.Check repeat a read linearizably, because a cursor may be ahead of this voter's state.
var errGap = errors.New("the log lacks the cursor")

// Options connects a Feed to its voter.
type Options struct {
	// RequestCapacity is the number of requests that the voter's request memory holds.
	RequestCapacity int
	// Check is grantaccess.Voter.Check.
	Check func(context.Context, func(*grantaccess.Decision) error) error
	// Admit waits for a slot of the voter's queries.
	Admit func(context.Context) (release func(), err error)
	// RecordListing adds to the audit log.
	RecordListing func(context.Context, *identity.Peer, *changelog.Request) error
}

// Feed is safe for concurrent use.
type Feed struct {
	Options
	signals     [signalCount]wait.Broadcast
	endSignals  [endSignalCount]wait.Broadcast
	waiters     waiterSlots
	polls       *fairqueue.Queue
	auditTimes  *lru.Cache[watch, time.Time]
	busyLimiter *rate.Limiter
}

// watch is what an audit record says.
type watch struct{ caller, bucket, prefix string }

// New returns a Feed.
func New(options Options) *Feed {
	auditTimes, _ := lru.New[watch, time.Time](auditedWatchCount) // Fails only for a size below 1.
	return &Feed{
		Options: options, auditTimes: auditTimes,
		busyLimiter: rate.NewLimiter(busyRequestRate, busyRequestRate),
		waiters:     waiterSlots{slotCount: options.RequestCapacity / waiterMemoryDivisor, labCounts: map[string]int{}},
		polls:       fairqueue.NewBounded("the catalog", "watches", pollSlotCount, maxPollWaiterCount),
	}
}

// signalKey names the changes below a directory, which is empty or ends in a slash, or the end of the bucket's log.
type signalKey struct {
	bucket, directory string
	isEnd             bool
}

func (f *Feed) findSignal(key signalKey) *wait.Broadcast {
	if key.isEnd {
		return &f.endSignals[maphash.String(seed, key.bucket)%endSignalCount]
	}
	return &f.signals[maphash.Comparable(seed, key)%signalCount]
}

// WakeWaiters is state.Machine.OnChanges. It wakes only the watches of each key's directories, because each one then reads the database.
func (f *Feed) WakeWaiters(changedKeys []catalog.KeyReference) {
	for _, changed := range changedKeys {
		f.findSignal(signalKey{bucket: changed.Bucket, isEnd: changed.Key == ""}).Wake()
		for index := range len(changed.Key) {
			if changed.Key[index] == '/' {
				f.findSignal(signalKey{bucket: changed.Bucket, directory: changed.Key[:index+1]}).Wake()
			}
		}
	}
}

// watchSignals returns channels that a change under the request's prefix closes, and the end of its log.
func (f *Feed) watchSignals(request *changelog.Request) (changed, ended <-chan struct{}) {
	directory := request.Prefix[:strings.LastIndexByte(request.Prefix, '/')+1]
	changed = f.findSignal(signalKey{bucket: request.Bucket, directory: directory}).Watch()
	ended = f.findSignal(signalKey{bucket: request.Bucket, isEnd: true}).Watch()
	return changed, ended
}

// AllowWhileBusy reports whether a voter with saturated cores serves one more request of a watch.
func (f *Feed) AllowWhileBusy() bool { return f.busyLimiter.Allow() }

type withoutWaitingKey struct{}

// WithoutWaiting returns the context of a request that must get no waiter slot, because its connection needs the memory.
func WithoutWaiting(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutWaitingKey{}, true)
}

// AwaitChanges serves changelog.AwaitEndpoint. It checks the caller's grants again for every read.
func (f *Feed) AwaitChanges(ctx context.Context, peer *identity.Peer, request changelog.Request) (*changelog.Page, error) {
	if ctx.Value(withoutWaitingKey{}) != nil || !f.waiters.tryAcquire(peer.Name) {
		return f.pollChanges(ctx, peer, &request)
	}
	defer f.waiters.release(peer.Name)
	timer := time.NewTimer(changelog.MaxWait)
	defer timer.Stop()
	for {
		changed, ended := f.watchSignals(&request)
		page, err := f.readAuditedPage(ctx, peer, &request)
		if err != nil || !page.IsEmpty() {
			return page, err
		}
		request.After = &page.Next
		select {
		case <-changed:
		case <-ended:
		case <-timer.C:
			return f.readAuditedPage(ctx, peer, &request) // The cursor passes the changes of other directories.
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// pollChanges serves a request for which the voter has no waiter slot. It refuses if the request would have to wait, so such a
// watcher still gets every change, after the pause that its client then makes.
func (f *Feed) pollChanges(ctx context.Context, peer *identity.Peer, request *changelog.Request) (*changelog.Page, error) {
	release, err := f.polls.Acquire(ctx, peer.Name, maxPollWait)
	if err != nil {
		return nil, err
	}
	defer release()
	page, err := f.readAuditedPage(ctx, peer, request)
	// A refusal leaves the watcher's cursor, so each of its requests would read the same changes of other prefixes again.
	if err == nil && page.IsEmpty() && request.After != nil && page.Next.Sequence >= request.After.Sequence+maxRereadCount {
		page.IsTruncated = true
	}
	if err == nil && page.IsEmpty() {
		return nil, errcode.New(errcode.Overloaded, "the %d slots for watches at this voter, or this connection's part of them, are taken; raise its memory_limit", f.waiters.slotCount)
	}
	return page, err
}

func (f *Feed) readAuditedPage(ctx context.Context, peer *identity.Peer, request *changelog.Request) (*changelog.Page, error) {
	page, err := f.readOwnState(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	return page, f.recordWatch(ctx, peer, request)
}

func (f *Feed) readOwnState(ctx context.Context, peer *identity.Peer, request *changelog.Request) (page *changelog.Page, err error) {
	err = f.Check(ctx, func(decision *grantaccess.Decision) error {
		release, err := f.Admit(ctx)
		if err != nil {
			return err
		}
		defer release()
		if page, err = ReadPage(decision, peer, request); err == nil && page.HasGap {
			return errGap
		}
		return err
	})
	if errors.Is(err, errGap) {
		return page, nil
	}
	return page, err
}

func (f *Feed) recordWatch(ctx context.Context, peer *identity.Peer, request *changelog.Request) error {
	current := watch{catalog.FormatCaller(peer.Name, catalog.GetPerson(ctx)), request.Bucket, request.Prefix}
	if recordedAt, isKnown := f.auditTimes.Get(current); isKnown && time.Since(recordedAt) < auditInterval {
		return nil
	}
	err := f.RecordListing(ctx, peer, request)
	if err == nil {
		f.auditTimes.Add(current, time.Now())
	}
	return err
}

// ReadPage validates and authorizes request, and answers it from the state of decision.
func ReadPage(decision *grantaccess.Decision, peer *identity.Peer, request *changelog.Request) (*changelog.Page, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	startTime, err := decision.FindWatchStart(peer, request.Bucket, request.Prefix)
	if err != nil {
		return nil, err
	}
	counters := decision.GetCounters()
	if counters.Position == 0 {
		return nil, errcode.New(errcode.Invalid, "the change log needs catalog format 5")
	}
	if err := decision.CheckNotBlocked(request.Bucket); err != nil {
		return nil, err
	}
	bucket, err := decision.GetBucketRecord(request.Bucket)
	if err != nil {
		return nil, err
	}
	origin := schema.HashName(bucket.Name, fmt.Sprint(max(bucket.Changes.CreatedAt, counters.RestorePosition)))
	end := changelog.Cursor{Origin: binary.BigEndian.Uint64(origin[:]), Sequence: bucket.Changes.End}
	page, after := &changelog.Page{Next: end}, request.After
	if after == nil || *after == end {
		return page, nil
	}
	if page.HasGap = after.Origin != end.Origin || after.Sequence < bucket.Changes.Start || after.Sequence > end.Sequence; page.HasGap {
		return page, nil
	}
	lower, upper := schema.MakeChangeKey(bucket.Name, after.Sequence+1), schema.MakeChangeKey(bucket.Name, end.Sequence+1)
	for _, change := range queries.ScanRecords[changelog.Change](decision.View, lower, upper) {
		if len(page.Changes) == catalog.MaxListLimit || change.Sequence > after.Sequence+maxScannedCount {
			page.Next.Sequence, page.IsTruncated = change.Sequence-1, true
			break
		}
		if !strings.HasPrefix(change.Key, request.Prefix) {
			continue
		}
		if change.Time < startTime {
			return &changelog.Page{Next: end, HasGap: true}, nil
		}
		page.Changes = append(page.Changes, *change)
	}
	return page, nil
}
