package store

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/tombstone"
)

func TestOnlyADeadSegmentCannotBeWrittenAgain(t *testing.T) {
	fs, dead, moved := vfs.NewCrashableMem(), newShare(1, smallLength), newShare(2, smallLength)
	store := openStore(t, fs)
	moved.requireWritten(t, store)
	require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{dead.id}, Moved: []segment.ID{moved.id}}))

	store = openStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Empty(t, store.ListIDs())
	moved.requireWritten(t, store)
	_, err := store.WriteRepaired(dead.descriptor, 0, dead.data, smallLength, Replacement)
	require.ErrorIs(t, err, ErrDead)
	require.ErrorIs(t, err, errcode.ErrStale)
	writes := []RangeWrite{{Descriptor: &dead.descriptor, ShareLength: smallLength, Data: dead.data}}
	store.WriteRanges(writes, WaitForOneCommit)
	require.ErrorIs(t, writes[0].Err, ErrDead)
	require.False(t, dead.tryDefer(t, store, 0, 1))

	require.NoError(t, store.ClearTombstones())
	dead.requireWritten(t, store)
	require.NoError(t, store.Close())
	dead.requireReadable(t, openStore(t, store.options.FS))
}

func TestNoConcurrentWriteOutlastsAnErasure(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	for seed := range 500 {
		share, ids := newShare(seed, smallLength), []segment.ID{newShare(seed, smallLength).id}
		var tasks sync.WaitGroup
		tasks.Go(func() { _, _ = store.Write(share.descriptor, FromRepair, 0, share.data[:segment.KeyBlockSize], -1) })
		tasks.Go(func() { _, _ = share.write(store) })
		tasks.Go(func() { assert.NoError(t, store.Erase(Erasure{Dead: ids})) })
		tasks.Wait()
		require.NoError(t, store.CheckErased(ids))
	}
}

func TestOnlyTheNewestTombstonesAreKept(t *testing.T) {
	const batchLength, slotSize = tombstone.MaxCount/2 + 10, 44
	fs, ids := vfs.NewMem(), make([]segment.ID, 2*batchLength)
	for index := range ids {
		binary.LittleEndian.PutUint64(ids[index][:], uint64(index+1))
	}
	for _, batch := range [][]segment.ID{ids[:batchLength], ids[batchLength:]} {
		store := openStore(t, fs)
		store.tombstones.AddIDs(batch)
		require.NoError(t, store.Checkpoint())
		require.NoError(t, store.Close())
	}
	store := openStore(t, fs)
	require.Equal(t, ids[:20], slices.DeleteFunc(slices.Clone(ids), store.IsDead))
	require.Len(t, readAllFiles(t, fs), tombstone.MaxCount*slotSize)
}
