// Package readlog keeps the audit records of the reads that a voter has answered, until the catalog has committed them.
//
// A lookup needs no leader, so its record cannot be committed before the answer. Instead each voter of its quorum syncs the record
// to its spool. The voter that disclosed the version then commits it. The others hold copies, which they drop when they apply that
// commit, and otherwise commit themselves. The records of one request are matched by its catalog.CallID.
//
// A repetition discloses to a caller what a recently committed record already shows. It is committed too, but waits for no sync.
package readlog

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// commitDelay is the longest that a voter collects records before it commits them, and copyDelay how long it waits for another to do so.
	commitDelay = 250 * time.Millisecond
	copyDelay   = 2 * time.Second
	// gatherDelay is the time after a multiple of commitDelay until which the leader waits for the batches of distant voters.
	gatherDelay = 40 * time.Millisecond
	// batchSize bounds the time for which one batch delays other commands.
	batchSize = 1024
	// maxPendingCount is the number of uncommitted records at which a voter refuses further reads.
	maxPendingCount = 500_000
	// closeTimeout bounds the last attempt to commit when the server stops.
	closeTimeout = 500 * time.Millisecond
)

// Entry is the record of one request.
type Entry struct {
	Record catalog.AuditRecord `cbor:"1,keyasint"`
	// CallID is zero if the record has no duplicates that can be matched.
	CallID catalog.CallID `cbor:"2,keyasint"`
	// IsCopy means that another voter was asked for the version. Any committed version of the same call then replaces the entry.
	IsCopy bool `cbor:"3,keyasint,omitempty"`
}

type pendingEntry struct {
	Entry
	Sequence uint64 `cbor:"4,keyasint"`

	key   matchKey
	dueAt time.Time
	// isDone means that the catalog has committed the record, or will never accept it.
	isDone bool
	// isRepetition means that the entry needs no sync.
	isRepetition bool
	// safe is closed once the entry is synced or done. It is then set to nil.
	safe chan struct{}
}

func (e *pendingEntry) releaseWaiter() {
	if e.safe != nil {
		close(e.safe)
		e.safe = nil
	}
}

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// Commit retries until its context ends or the catalog refuses.
	Commit func(context.Context, []catalog.AuditRecord, []catalog.CallID) error
	// IsMember reports whether the server is a member of the catalog, which accepts its records once it is a voter.
	IsMember func() bool
}

// Log is safe for concurrent use.
type Log struct {
	options                   Options
	spool                     *spool
	spoolSignal, commitSignal chan struct{}

	mutex sync.Mutex
	// pending is in order of Sequence, and its first entry is not done. unwritten holds the entries that the spool lacks.
	pending, unwritten []*pendingEntry
	pendingByKey       map[matchKey][]*pendingEntry
	lastSequence       uint64
	committed          committedSet
	// proposals holds, on the leader, the records that are being committed. Each channel is closed when that has ended.
	proposals map[matchKey]chan struct{}
}

// Open loads the entries that an earlier process has left. The caller runs Run.
func Open(options Options) *Log {
	l := &Log{options: options, spoolSignal: make(chan struct{}, 1), commitSignal: make(chan struct{}, 1), pendingByKey: map[matchKey][]*pendingEntry{},
		proposals: map[matchKey]chan struct{}{}}
	var loaded []*pendingEntry
	l.spool, loaded = loadSpool(options.FS, options.Directory)
	// The clock keeps the sequences of frames that a power loss has cut off from being used again.
	l.lastSequence = max(l.spool.getLastSequence(), uint64(max(0, time.Now().UnixNano())))
	for _, entry := range loaded {
		// The replay of the catalog's log may show that the entry is committed.
		entry.key, entry.dueAt = newMatchKey(&entry.Record, entry.CallID), time.Now().Add(copyDelay)
		l.queueLocked(entry)
	}
	for _, record := range l.spool.loadLegacyRecords() {
		l.appendLocked(&pendingEntry{Entry: Entry{Record: record}})
	}
	return l
}

// Add returns once entry is synced or committed. It also returns nil if the write fails, because voters with full disks must answer.
func (l *Log) Add(ctx context.Context, entry Entry) error {
	safe := make(chan struct{})
	added := newPendingEntry(entry)
	added.safe = safe
	if err := l.appendUnlessCommitted(added); err != nil {
		return err
	}
	select {
	case <-safe:
		return nil
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "the audit record is not stored yet: %w", ctx.Err())
	}
}

// AddRepetition adds entry if a record of the last matchWindow, which is equal but for its time, is committed. It does not block.
func (l *Log) AddRepetition(entry Entry) (isRepetition bool, err error) {
	l.mutex.Lock()
	isRepetition = l.committed.hasDisclosure(&entry.Record)
	l.mutex.Unlock()
	if !isRepetition {
		return false, nil
	}
	added := newPendingEntry(entry)
	added.isRepetition = true
	return true, l.appendUnlessCommitted(added)
}

func newPendingEntry(entry Entry) *pendingEntry {
	added := &pendingEntry{Entry: entry, key: newMatchKey(&entry.Record, entry.CallID)}
	if entry.IsCopy {
		added.dueAt = time.Now().Add(copyDelay)
	}
	return added
}

func (l *Log) appendUnlessCommitted(entry *pendingEntry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.committed.covers(entry.key, &entry.Entry):
		entry.releaseWaiter()
	case len(l.pending) >= maxPendingCount:
		return errcode.New(errcode.Overloaded, "%d reads wait for the audit log", len(l.pending))
	default:
		l.appendLocked(entry)
	}
	return nil
}

func (l *Log) appendLocked(entry *pendingEntry) {
	l.lastSequence++
	entry.Sequence = l.lastSequence
	if l.queueLocked(entry); !entry.isRepetition || !entry.IsCopy {
		l.unwritten = append(l.unwritten, entry)
		wait.SendSignal(l.spoolSignal)
	}
}

func (l *Log) queueLocked(entry *pendingEntry) {
	if l.pending = append(l.pending, entry); entry.key != (matchKey{}) {
		l.pendingByKey[entry.key] = append(l.pendingByKey[entry.key], entry)
	}
	wait.SendSignal(l.commitSignal)
}

// finishLocked marks entries as done.
func (l *Log) finishLocked(entries []*pendingEntry) {
	for _, entry := range entries {
		entry.isDone = true
		entry.releaseWaiter()
		if remaining := slices.DeleteFunc(l.pendingByKey[entry.key], func(other *pendingEntry) bool { return other.isDone }); len(remaining) > 0 {
			l.pendingByKey[entry.key] = remaining
		} else {
			delete(l.pendingByKey, entry.key)
		}
	}
	for len(l.pending) > 0 && l.pending[0].isDone {
		if first := l.pending[0]; !first.isRepetition || !first.IsCopy || len(l.pending) == 1 {
			wait.SendSignal(l.spoolSignal)
		}
		l.pending[0], l.pending = nil, l.pending[1:]
	}
}

// ObserveCommit takes each reported record that the state machine stores. It does not block.
func (l *Log) ObserveCommit(record *catalog.AuditRecord, id catalog.CallID) {
	key := newMatchKey(record, id)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.committed.addRecord(key, record)
	l.finishLocked(slices.DeleteFunc(slices.Clone(l.pendingByKey[key]), func(entry *pendingEntry) bool { return !l.committed.covers(key, &entry.Entry) }))
}

// StartProposal returns a batch without the records that this voter has recently seen committed. It first waits for the proposals
// that have one of the records. ids may be shorter than records. The caller must call finish when its proposal has ended.
func (l *Log) StartProposal(ctx context.Context, records []catalog.AuditRecord, ids []catalog.CallID) (
	newRecords []catalog.AuditRecord, newIDs []catalog.CallID, finish func(), err error,
) {
	if delay := gatherDelay - getCommitPhase(); delay > 0 {
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, nil, nil, err
		}
	}
	ids, keys := append(slices.Clone(ids), make([]catalog.CallID, len(records)-len(ids))...), make([]matchKey, len(records))
	for index := range records {
		keys[index] = newMatchKey(&records[index], ids[index])
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		index := slices.IndexFunc(keys, func(key matchKey) bool { return l.proposals[key] != nil })
		if index < 0 {
			break
		}
		earlier := l.proposals[keys[index]]
		l.mutex.Unlock()
		select {
		case <-earlier:
		case <-ctx.Done():
		}
		if l.mutex.Lock(); ctx.Err() != nil {
			return nil, nil, nil, ctx.Err()
		}
	}
	newRecords, done := make([]catalog.AuditRecord, 0, len(records)), make(chan struct{})
	for index, key := range keys {
		if !l.committed.covers(key, &Entry{Record: records[index]}) {
			newRecords, newIDs = append(newRecords, records[index]), append(newIDs, ids[index])
		}
		if key != (matchKey{}) {
			l.proposals[key] = done
		}
	}
	return newRecords, newIDs, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		for _, key := range keys {
			delete(l.proposals, key)
		}
		close(done)
	}, nil
}

// getCommitPhase returns the time since the last multiple of commitDelay on the wall clock.
func getCommitPhase() time.Duration { return time.Duration(time.Now().UnixNano()) % commitDelay }

// Run writes the spool and commits the entries until ctx ends. It then tries to commit all that remain.
func (l *Log) Run(ctx context.Context) {
	var writer sync.WaitGroup
	defer writer.Wait()
	stopWriter := make(chan struct{})
	defer close(stopWriter)
	writer.Go(func() { l.runSpool(stopWriter) })
	for ctx.Err() == nil {
		select {
		case <-l.commitSignal:
			// All voters commit at the same instants, so that their batches share the syncs of the catalog's log.
			if wait.Sleep(ctx, commitDelay-getCommitPhase()) == nil && l.commitEntries(ctx, time.Now()) > 0 {
				wait.SendSignal(l.commitSignal)
			}
		case <-ctx.Done():
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	l.commitEntries(ctx, time.Now().Add(copyDelay))
}

// commitEntries commits the entries that are due at dueAt, up to the first short batch or failure. It returns how many remain.
func (l *Log) commitEntries(ctx context.Context, dueAt time.Time) (pendingCount int) {
	for {
		batch, pendingCount := l.selectBatch(dueAt)
		if len(batch) == 0 {
			return pendingCount
		}
		records, ids := make([]catalog.AuditRecord, len(batch)), make([]catalog.CallID, len(batch))
		for index, entry := range batch {
			records[index], ids[index] = entry.Record, entry.CallID
		}
		if err := l.options.Commit(ctx, records, ids); err != nil {
			l.options.Logger.Warn("cannot add reads to the audit log", "count", len(batch), "error", err)
			if errcode.GetCode(err) != errcode.Permission || l.options.IsMember() {
				return pendingCount
			}
		}
		l.mutex.Lock()
		l.finishLocked(batch)
		pendingCount = len(l.pending)
		l.mutex.Unlock()
		if len(batch) < batchSize {
			return pendingCount
		}
	}
}

func (l *Log) selectBatch(dueAt time.Time) (batch []*pendingEntry, pendingCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range l.pending {
		if !entry.isDone && !entry.dueAt.After(dueAt) {
			if batch = append(batch, entry); len(batch) == batchSize {
				break
			}
		}
	}
	return batch, len(l.pending)
}

// runSpool writes the entries that have arrived during one sync with the next.
func (l *Log) runSpool(stop <-chan struct{}) {
	defer l.spool.closeFiles()
	for hasFailed := false; ; {
		select {
		case <-l.spoolSignal:
			err := l.updateSpool()
			if err != nil && !hasFailed {
				l.options.Logger.Warn("cannot write the audit spool; a crash would lose this voter's newest read records", "error", err)
			}
			hasFailed = err != nil
		case <-stop:
			if len(l.spoolSignal) > 0 {
				_ = l.updateSpool() // The process ends in any case.
			}
			return
		}
	}
}

func (l *Log) updateSpool() error {
	l.mutex.Lock()
	frame := spoolFrame{DoneSequence: l.lastSequence, Entries: slices.DeleteFunc(l.unwritten, func(entry *pendingEntry) bool { return entry.isDone })}
	if l.unwritten = nil; len(l.pending) > 0 {
		frame.DoneSequence = l.pending[0].Sequence - 1
	}
	l.mutex.Unlock()
	err := l.spool.writeFrame(&frame)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range frame.Entries {
		entry.releaseWaiter()
	}
	return err
}
