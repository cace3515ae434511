package store

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/segment"
)

// workload writes, deletes, compacts and summarizes, and tracks what the store has acknowledged.
type workload struct {
	written map[segment.ID]testShare
	// acknowledged holds the shares that were reported stored and whose deletion has not begun.
	acknowledged map[segment.ID]bool
}

func newWorkload() *workload {
	return &workload{written: map[segment.ID]testShare{}, acknowledged: map[segment.ID]bool{}}
}

func (w *workload) run(store *Store) {
	const deletedLength = segment.KeyBlockSize + 150*segment.BlockSize
	for index, length := range []int{smallLength, deletedLength, largeLength, deletedLength, smallLength, largeLength} {
		share := newShare(index, length)
		w.written[share.id] = share
		if isStored, _ := share.write(store); isStored {
			w.acknowledged[share.id] = true
		}
		if length == deletedLength {
			delete(w.acknowledged, share.id)
			_ = store.Delete(share.id)
			_ = store.Compact()
		}
		if index == 4 {
			store.activeLog = nil
			_ = store.WriteSummaries()
			// A summary that outlived this erasure would make Open prefer the zeroed record to the new one.
			delete(w.acknowledged, share.id)
			if store.Delete(share.id) == nil {
				if isStored, _ := share.write(store); isStored {
					w.acknowledged[share.id] = true
				}
			}
			_ = store.WriteSummaries()
		}
	}
}

// checkCrash loses power, keeping a random part of the unsynced writes, and checks the reopened store.
func (w *workload) checkCrash(t *testing.T, fs *vfs.MemFS, random *rand.Rand) {
	for _, percent := range []int{0, 50} {
		store := openStore(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		for id := range w.acknowledged {
			w.written[id].requireReadable(t, store)
		}
		for _, id := range store.ListIDs() {
			actual := make([]byte, len(w.written[id].data))
			if store.ReadAt(id, actual, 0) == nil {
				require.Equal(t, w.written[id].data, actual)
			}
		}
	}
}

func TestPowerLossBeforeEachOperation(t *testing.T) {
	fs, work, random := vfs.NewCrashableMem(), newWorkload(), rand.New(rand.NewPCG(1, 2))
	operationCount := 0
	store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
		operationCount++
		work.checkCrash(t, fs, random)
		return nil
	})))
	work.run(store)
	work.checkCrash(t, fs, random)
	require.Len(t, work.acknowledged, 4)
	require.EqualValues(t, 3, store.lastLogNumber, "the workload must compact one log and summarize another")
	require.Greater(t, operationCount, 40)
}

func TestErrorAtEachOperation(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for failingIndex := 1; ; failingIndex++ {
		fs, work := vfs.NewCrashableMem(), newWorkload()
		operationCount, isOpen := 0, false
		store := openStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if isOpen {
				if operationCount++; operationCount == failingIndex {
					return syscall.ENOSPC
				}
			}
			return nil
		})))
		isOpen = true
		work.run(store)
		require.GreaterOrEqual(t, len(work.acknowledged), 3, "one failed operation may cost one write")
		work.checkCrash(t, fs, random)
		if operationCount < failingIndex {
			return
		}
	}
}

func TestOpenRejectsATornShareInTheNewestLog(t *testing.T) {
	fs := vfs.NewMem()
	store, torn := openStore(t, fs), newShare(1, mediumLength)
	torn.requireWritten(t, store)
	require.NoError(t, store.activeLog.erase(mediumLength/2, 4096))
	require.NoError(t, store.Close())
	require.Empty(t, openStore(t, fs).ListIDs())
}
