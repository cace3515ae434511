package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

// shareState is what the store has promised about a segment.
type shareState uint8

const (
	// stateOpen promises nothing: a write or the erasure of a moved share has begun, and has not been acknowledged.
	stateOpen shareState = iota
	stateStored
	// stateKept promises that the share is stored or quarantined.
	stateKept
	// stateDying means that the catalog has a deletion that the store has not acknowledged.
	stateDying
	stateErased
)

type expectedShare struct {
	testShare
	state shareState
	// variants holds every contents that was ever written. Of these, the last currentCount may be current.
	variants     [][]byte
	currentCount int
}

type expectations map[segment.ID]expectedShare

// searchWorkload drives a store through every phase, and records what it acknowledges.
type searchWorkload struct {
	files vfs.FS
	store *Store
	// mutex guards the next fields against the background operations of the index.
	mutex    sync.Mutex
	expected expectations
	phase    string
}

type workloadStep struct {
	phase string
	run   func(*searchWorkload)
}

func newSearchOptions(files vfs.FS) Options {
	options := newOptions(files, testDirectory)
	options.InlineLength = fixtureInlineLength
	return options
}

// openSearchStore first converts the directory, as an operator would.
func openSearchStore(files vfs.FS) (*Store, error) {
	_ = ConvertFormat(files, testDirectory) // Open refuses a directory that is not converted.
	return Open(newSearchOptions(files))
}

// newSearchShare returns a large share for an odd seed.
func newSearchShare(seed int) testShare {
	return newShare(100+seed, segment.KeyBlockSize+[]int{1, 7, 6, 8}[seed%4]*segment.BlockSize)
}

func (w *searchWorkload) getState() (phase string, expected expectations) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.phase, maps.Clone(w.expected)
}

func (w *searchWorkload) updateShare(id segment.ID, update func(*expectedShare)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	share := w.expected[id]
	update(&share)
	w.expected[id] = share
}

// changeState gives shares the state during while run is in progress or has failed, and then the state after.
func (w *searchWorkload) changeState(shares []testShare, during, after shareState, run func(ids []segment.ID) error) {
	var ids []segment.ID
	setState := func(state shareState) {
		for _, id := range ids {
			w.updateShare(id, func(share *expectedShare) {
				if share.state != stateOpen || during == stateDying {
					share.state = state
				}
			})
		}
	}
	for _, share := range shares {
		ids = append(ids, share.id)
	}
	if setState(during); run(ids) == nil {
		setState(after)
	}
}

func (w *searchWorkload) writeShares(mode RepairMode, shares ...testShare) {
	for _, share := range shares {
		w.updateShare(share.id, func(expected *expectedShare) {
			expected.testShare, expected.variants = share, append(slices.Clone(expected.variants), share.data)
			expected.currentCount++
		})
		if isStored, _ := w.store.WriteRepaired(share.descriptor, 0, share.data, int64(len(share.data)), mode); isStored {
			w.updateShare(share.id, func(expected *expectedShare) { expected.state, expected.currentCount = stateStored, 1 })
		}
	}
}

// appendRows expects the acknowledged rows as the share's data, and all of them as its only variant.
func (w *searchWorkload) appendRows(share testShare, first, end int64, isLast bool) {
	w.updateShare(share.id, func(expected *expectedShare) {
		if expected.variants == nil {
			expected.testShare, expected.variants, expected.currentCount = share.getPrefix(end), [][]byte{share.data}, 1
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	cancel() // After an injected error, a sync must not wait for the earlier rows.
	request := AppendRequest{Descriptor: &share.descriptor, NeedsSync: true, IsLast: isLast}
	request.Offset, request.Data = share.getRows(first, end)
	if _, err := w.store.Append(ctx, request); err == nil {
		w.updateShare(share.id, func(expected *expectedShare) { expected.testShare, expected.state = share.getPrefix(end), stateStored })
	}
}

func (w *searchWorkload) eraseShares(shares ...testShare) {
	w.changeState(shares, stateDying, stateErased, func(ids []segment.ID) error { return w.store.Erase(Erasure{Dead: ids}) })
}

func (w *searchWorkload) compactLogs() {
	for _, log := range w.store.selectLogs(func(*logFile) bool { return true }) {
		_ = w.store.compactLog(log)
	}
}

func (w *searchWorkload) flushIndex() {
	if database := w.store.index.Load(); database != nil && database.GetFailure() == nil {
		flushed := database.StartFlush()
		select {
		case <-flushed:
		case <-time.After(100 * time.Millisecond): // A flush that fails is repeated without end.
		}
	}
}

// restartStore leaves no store if Open fails.
func (w *searchWorkload) restartStore() {
	if w.store != nil {
		_ = w.store.Close()
	}
	w.store, _ = openSearchStore(w.files)
}

func listSearchShares(seeds ...int) (shares []testShare) {
	for _, seed := range seeds {
		shares = append(shares, newSearchShare(seed))
	}
	return shares
}

func listWorkloadSteps() []workloadStep {
	write := func(mode RepairMode, seeds ...int) workloadStep {
		return workloadStep{"write", func(w *searchWorkload) { w.writeShares(mode, listSearchShares(seeds...)...) }}
	}
	erase := func(seeds ...int) workloadStep {
		return workloadStep{"deletion", func(w *searchWorkload) { w.eraseShares(listSearchShares(seeds...)...) }}
	}
	seal := workloadStep{"flush", func(w *searchWorkload) { _ = sealLogs(w.store) }}
	flush, restart := workloadStep{"flush", (*searchWorkload).flushIndex}, workloadStep{"start", (*searchWorkload).restartStore}
	return []workloadStep{
		restart, write(Verified, 0, 1, 2, 3, 4, 5, 6, 7, 8), erase(0), seal, flush,
		write(Unverified, 9, 10, 11, 12, 13, 14), seal, flush, erase(2, 1), flush, erase(10), flush, erase(12), restart, write(Verified, 15, 16), erase(4),
		{"deletion", func(w *searchWorkload) {
			w.changeState(listSearchShares(5, 6), stateOpen, stateOpen, func(ids []segment.ID) error { return w.store.Erase(Erasure{Moved: ids}) })
		}},
		write(Verified, 5, 6),
		{"quarantine", func(w *searchWorkload) {
			w.writeShares(Replacement, newSearchShare(13).scramble(), newSearchShare(14).scramble())
			w.changeState(listSearchShares(7, 8, 15, 16), stateKept, stateKept, func(ids []segment.ID) error { return w.store.Quarantine(quarantine.Unknown, ids...) })
			for _, share := range w.store.ListQuarantined() {
				if share.ID == newSearchShare(7).id || share.ID == newSearchShare(8).id {
					_ = w.store.Restore(share)
				}
			}
		}},
		seal, {"compaction", (*searchWorkload).compactLogs}, erase(3, 14, 15), seal,
	}
}

// listExtentSteps leaves extents open, closed without a record, recorded, sealed and quarantined, and erases one in each of those states.
func listExtentSteps() []workloadStep {
	var shares []testShare
	for seed := range 6 {
		shares = append(shares, newExtentShare(seed, 9))
	}
	erase := func(index int) workloadStep {
		return workloadStep{"deletion of an extent", func(w *searchWorkload) { w.eraseShares(shares[index]) }}
	}
	return []workloadStep{
		{"append", func(w *searchWorkload) {
			for index, share := range shares {
				w.appendRows(share, 0, 3, false)
				w.appendRows(share, 3, 9, index%2 == 1)
			}
		}},
		erase(0), erase(1),
		{"record of an extent", func(w *searchWorkload) { _, _ = w.store.recordClosedExtents(0), sealLogs(w.store) }},
		erase(3),
		{"quarantine of an extent", func(w *searchWorkload) {
			w.changeState(shares[2:3], stateKept, stateKept, func(ids []segment.ID) error { return w.store.Quarantine(quarantine.Unknown, ids...) })
		}},
		{"start with extents", (*searchWorkload).restartStore}, erase(2),
	}
}

// loadFixture returns the files of a released format, their shares, and the steps that convert them.
func loadFixture(test testing.TB, version int) (snapshot, expectations, []workloadStep) {
	expected, shares := expectations{}, listFixtureShares()
	for seed, share := range shares {
		state := stateStored
		if seed == deletedFixtureSeed {
			state = stateErased
		}
		expected[share.id] = expectedShare{share, state, [][]byte{share.data}, 1}
	}
	phase := fmt.Sprintf("migration from %d", version)
	return takeSnapshot(test, vfs.Default, fmt.Sprintf("testdata/format%d", version)), expected, []workloadStep{
		{phase, (*searchWorkload).restartStore},
		{phase, func(w *searchWorkload) { _ = w.store.Verify(shares[3].id, func(int) error { return nil }) }},
		{phase, func(w *searchWorkload) { w.eraseShares(shares[2], shares[5]) }},
		{phase, func(w *searchWorkload) { _ = sealLogs(w.store) }},
		{phase, (*searchWorkload).compactLogs},
	}
}

// runSteps calls afterStep after each of steps. It first opens the store if there is none, and skips the step if that fails.
func (w *searchWorkload) runSteps(steps []workloadStep, afterStep func()) {
	for _, step := range steps {
		w.mutex.Lock()
		w.phase = step.phase
		w.mutex.Unlock()
		if w.store == nil {
			w.restartStore()
		}
		if w.store != nil {
			step.run(w)
		}
		afterStep()
	}
}
