package store

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func (s testShare) newBatchRead() BatchRead {
	data := make([]byte, len(s.data))
	return BatchRead{ID: s.id, KeyBlock: data[:segment.KeyBlockSize], Data: data[segment.KeyBlockSize:], Offset: segment.KeyBlockSize}
}

func (s testShare) newRepairedRange() RepairedRange {
	return RepairedRange{
		Descriptor: s.descriptor, ShareLength: int64(len(s.data)),
		KeyBlock: s.data[:segment.KeyBlockSize], Data: s.data[segment.KeyBlockSize:], Offset: segment.KeyBlockSize,
	}
}

func TestReadBatchFollowsTheDiskAndIsolatesFailures(t *testing.T) {
	var logOffsets []int64
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && getFileKind(operation.Path) == "log" {
			logOffsets = append(logOffsets, operation.Offset)
		}
		return nil
	})))
	shares := []testShare{newExtentShare(100, 2500), newShare(101, largeLength)}
	for seed := range 12 {
		shares = append(shares, newShare(seed, []int{smallLength, mediumLength}[seed%2]))
	}
	for _, share := range shares {
		share.requireRepaired(t, store, Verified)
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(shares), func(a, b int) { shares[a], shares[b] = shares[b], shares[a] })
	readAll := func(ctx context.Context) (reads []BatchRead) {
		for _, share := range shares {
			reads = append(reads, share.newBatchRead())
		}
		store.ReadBatch(ctx, 0, reads)
		return reads
	}
	for index, read := range readAll(t.Context()) {
		require.NoError(t, read.Err)
		require.Equal(t, shares[index].data, slices.Concat(read.KeyBlock, read.Data))
		require.Equal(t, shares[index].descriptor, read.Info.Descriptor)
	}
	require.Len(t, logOffsets, 24)
	require.True(t, slices.IsSorted(logOffsets))

	corrupt := getEntry(t, store, shares[0].id)
	flipBit(t, store.fs, store.getFilePath(corrupt.getFileKey()), corrupt.getShareOffset()+100)
	require.NoError(t, store.Delete(shares[1].id))
	for index, read := range readAll(t.Context()) {
		require.Equal(t, map[int]errcode.Code{0: errcode.Corrupt, 1: errcode.NotFound}[index], errcode.GetCode(read.Err))
	}
	require.EqualValues(t, 1, store.GetUsage().DamageCount)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, readAll(ctx)[2].Err, context.Canceled)
}

func TestConcurrentRepairedBatchesShareOneCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 4
		var syncCount atomic.Int64
		files := vfs.NewCrashableMem()
		store := openStore(t, countSyncs(files, &syncCount))
		newExtentShare(1000, 1).requireRepaired(t, store, Verified)
		releaseTurn, err := store.queue.AcquireTurn(t.Context(), 0)
		require.NoError(t, err)
		var shares []testShare
		var jobs sync.WaitGroup
		for job := range jobCount {
			jobShares := []testShare{newExtentShare(10*job, 30), newShare(10*job+1, smallLength), newShare(10*job+2, mediumLength), newShare(10*job+3, smallLength)}
			var ranges []RepairedRange
			for _, share := range jobShares {
				ranges = append(ranges, share.newRepairedRange())
			}
			ranges[3].KeyBlock = make([]byte, segment.KeyBlockSize)
			shares = append(shares, jobShares[:3]...)
			jobs.Go(func() {
				store.WriteRepairedBatch(t.Context(), int64(job), ranges)
				for index, written := range ranges {
					assert.Equal(t, index < 3, written.IsStored)
				}
				assert.ErrorIs(t, ranges[3].Err, errcode.ErrCorrupt)
			})
		}
		synctest.Wait()
		syncCount.Store(0)
		releaseTurn()
		jobs.Wait()
		require.EqualValues(t, jobCount+2, syncCount.Load(), "one sync of each file, of the directory and of the log")
		store = openStore(t, files.CrashClone(vfs.CrashCloneCfg{}))
		require.Len(t, store.ListIDs(), len(shares)+1)
		for _, share := range shares {
			share.requireReadable(t, store)
		}
	})
}

func TestKeyBlockOfAnExtentIsCachedUntilItsErasure(t *testing.T) {
	var readCount atomic.Int64
	store, share := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))), newExtentShare(1, 1000)
	share.requireAppended(t, store, 0, 1000)
	offset, expected := share.getRows(900, 902)
	for _, expectedCount := range []int64{2, 1} {
		keyBlock, rows := make([]byte, segment.KeyBlockSize), make([]byte, len(expected))
		require.NoError(t, store.ReadRanges(share.id, ReadRange{0, keyBlock}, ReadRange{offset, rows}))
		require.Equal(t, slices.Concat(share.data[:segment.KeyBlockSize], expected), slices.Concat(keyBlock, rows))
		require.Equal(t, expectedCount, readCount.Swap(0))
	}
	fileNumber := getEntry(t, store, share.id).fileNumber
	require.NoError(t, store.Delete(share.id))
	require.False(t, store.keyBlocks.Copy(fileNumber, make([]byte, segment.KeyBlockSize)))
}
