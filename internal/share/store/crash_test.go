package store

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
)

// workload writes, deletes, compacts, seals and replaces, and tracks what the store has acknowledged.
type workload struct {
	// mutex guards the maps against the index's background operations, before which a test checks too.
	mutex sync.Mutex
	// written holds the contents that each share may have.
	written map[segment.ID][][]byte
	// acknowledged holds the shares that were reported stored and whose deletion has not begun.
	acknowledged map[segment.ID]bool
}

func newWorkload() *workload {
	return &workload{written: map[segment.ID][][]byte{}, acknowledged: map[segment.ID]bool{}}
}

func (w *workload) updateState(update func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	update()
}

func (w *workload) writeShare(store *Store, share testShare, mode RepairMode) {
	w.updateState(func() { w.written[share.id] = append(w.written[share.id], share.data) })
	if isStored, _ := store.WriteRepaired(share.descriptor, 0, share.data, int64(len(share.data)), mode); isStored {
		w.updateState(func() { w.acknowledged[share.id], w.written[share.id] = true, [][]byte{share.data} })
	}
}

func (w *workload) deleteShare(store *Store, share testShare) error {
	w.updateState(func() { delete(w.acknowledged, share.id) })
	return store.Delete(share.id)
}

func (w *workload) run(store *Store) {
	const deletedLength = segment.KeyBlockSize + 150*segment.BlockSize
	for index, length := range []int{smallLength, deletedLength, largeLength, deletedLength, smallLength, largeLength} {
		share := newShare(index, length)
		mode := Verified
		if index == 5 {
			mode = Unverified
		}
		w.writeShare(store, share, mode)
		if length == deletedLength {
			_ = w.deleteShare(store, share)
			_ = store.Compact()
		}
		if index == 4 {
			_ = sealLogs(store)
			// An entry that outlived this erasure would make Open prefer the zeroed record to the new one.
			if w.deleteShare(store, share) == nil {
				w.writeShare(store, share, Unverified)
			}
			_ = sealLogs(store)
		}
	}
	// The replaced shares are in a sealed and in the active log.
	w.writeShare(store, newShare(4, smallLength).scramble(), Replacement)
	w.writeShare(store, newShare(5, smallLength).scramble(), Replacement)
	for _, log := range store.selectLogs(func(log *logFile) bool { return log.isSealed }) {
		_ = store.compactLog(log)
	}
}

// checkCrash loses power, keeping a random part of the unsynced writes, and checks the reopened store.
func (w *workload) checkCrash(t *testing.T, fs *vfs.MemFS, random *rand.Rand) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, percent := range []int{0, 50} {
		store, err := Open(newOptions(fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), testDirectory))
		require.NoError(t, err)
		ids := store.ListIDs()
		require.Len(t, ids, int(store.GetUsage().ShareCount))
		for id := range w.acknowledged {
			require.Contains(t, ids, id)
		}
		for _, id := range ids {
			info, _ := store.Stat(id)
			actual := make([]byte, info.Length)
			if err := store.ReadAt(id, actual, 0); err == nil || w.acknowledged[id] {
				require.NoError(t, err)
				require.Contains(t, w.written[id], actual)
			}
		}
		require.NoError(t, store.Close())
	}
}

func TestPowerLossBeforeEachOperation(t *testing.T) {
	t.Parallel()
	fs, work, random := vfs.NewCrashableMem(), newWorkload(), rand.New(rand.NewPCG(1, 2))
	var operationCount atomic.Int64
	store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		operationCount.Add(1)
		work.checkCrash(t, fs, random)
		return nil
	})))
	work.run(store)
	work.checkCrash(t, fs, random)
	require.Len(t, work.acknowledged, 4)
	require.EqualValues(t, 4, store.lastLogNumber, "the workload must compact one log and seal two")
	require.Len(t, store.logs, 1, "the workload must compact the sealed logs")
	require.Greater(t, operationCount.Load(), int64(100))
	require.NoError(t, store.Close())
}

func TestErrorAtEachOperation(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	for failingIndex := int64(1); ; failingIndex++ {
		fs, work := vfs.NewCrashableMem(), newWorkload()
		var operationCount atomic.Int64
		var isOpen atomic.Bool
		store, err := Open(newOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if isOpen.Load() && operationCount.Add(1) == failingIndex {
				return syscall.ENOSPC
			}
			return nil
		})), testDirectory))
		require.NoError(t, err)
		isOpen.Store(true)
		work.run(store)
		isOpen.Store(false)
		require.GreaterOrEqual(t, len(work.acknowledged), 3, "one failed operation may cost one write")
		work.checkCrash(t, fs, random)
		_ = store.Close()
		if operationCount.Load() < failingIndex {
			return
		}
	}
}

func TestOpenRejectsATornShareInTheNewestLog(t *testing.T) {
	fs := vfs.NewMem()
	store, torn := openStore(t, fs), newShare(1, mediumLength)
	torn.requireWritten(t, store)
	require.NoError(t, writeZeros(store.activeLog.file, byterange.New(mediumLength/2, mediumLength/2+4096)))
	require.NoError(t, store.Close())
	require.Empty(t, openStore(t, fs).ListIDs())
}
