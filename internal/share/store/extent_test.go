package store

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/attributes"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

func newExtentShare(seed int, rowCount int64) testShare {
	share := newShare(seed, int(segment.GetRowOffset(rowCount)))
	share.descriptor.IsSigned, share.descriptor.IsExtent = true, true
	share.id = share.descriptor.ComputeID()
	if err := segment.WriteFingerprints(getTestCode(), share.id, testShareIndex, 0, share.data); err != nil {
		panic(err)
	}
	return share
}

// getRows returns the rows from first up to end. The first row includes the key block.
func (s testShare) getRows(first, end int64) (offset int64, data []byte) {
	if first > 0 {
		offset = segment.GetRowOffset(first)
	}
	return offset, s.data[offset:segment.GetRowOffset(end)]
}

func (s testShare) getPrefix(rowCount int64) testShare {
	_, s.data = s.getRows(0, rowCount)
	return s
}

func (s testShare) appendRows(store *Store, first, end int64, request AppendRequest) (int64, error) {
	request.Descriptor = &s.descriptor
	request.Offset, request.Data = s.getRows(first, end)
	return store.Append(context.Background(), request)
}

func (s testShare) requireAppended(test testing.TB, store *Store, first, end int64) {
	length, err := s.appendRows(store, first, end, AppendRequest{NeedsSync: true})
	require.NoError(test, err)
	require.Equal(test, segment.GetRowOffset(end), length)
}

func (s testShare) repairRows(store *Store, first, end, rowCount int64, mode RepairMode) (bool, error) {
	ranges := []RepairedRange{{Descriptor: s.descriptor, ShareLength: segment.GetRowOffset(rowCount), Mode: mode}}
	ranges[0].Offset, ranges[0].Data = s.getRows(first, end)
	store.WriteRepairedBatch(context.Background(), 0, ranges)
	return ranges[0].IsStored, ranges[0].Err
}

func (s testShare) requireRowsRepaired(test testing.TB, store *Store, first, end int64, mode RepairMode) {
	isStored, err := s.repairRows(store, first, end, end, mode)
	require.NoError(test, err)
	require.True(test, isStored)
}

func requireVerifiedRows(test testing.TB, store *Store, id segment.ID, rowCount int64) Info {
	info, _ := store.Stat(id)
	require.Equal(test, segment.GetRowOffset(rowCount), info.VerifiedLength)
	require.Equal(test, info.Length == info.VerifiedLength, info.UnverifiedSince.IsZero())
	return info
}

// countSyncs wraps files, and counts the syncs of its files and directories.
func countSyncs(files vfs.FS, count *atomic.Int64) vfs.FS {
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData || operation.Kind == errorfs.OpFileSync {
			count.Add(1)
		}
		return nil
	}))
}

func TestAppendsInAnyOrderShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncCount atomic.Int64
		store, share := openStore(t, countSyncs(vfs.NewMem(), &syncCount)), newExtentShare(1, 100)
		share.requireAppended(t, store, 0, 10)
		syncCount.Store(0)
		var appends sync.WaitGroup
		appends.Go(func() {
			length, err := share.appendRows(store, 100, 100, AppendRequest{NeedsSync: true})
			assert.NoError(t, err)
			assert.Equal(t, segment.GetRowOffset(100), length)
		})
		for first := int64(90); first >= 10; first -= 10 {
			synctest.Wait()
			share.getPrefix(10).requireReadable(t, store)
			_, err := share.appendRows(store, first, first+10, AppendRequest{})
			require.NoError(t, err)
		}
		appends.Wait()
		require.EqualValues(t, 1, syncCount.Load())
		share.requireReadable(t, store)
		require.True(t, requireVerifiedRows(t, store, share.id, 100).IsOpen)
		require.Equal(t, Usage{ShareCount: 1, ShareBytes: int64(len(share.data))}, store.GetUsage())
		require.NoError(t, store.CheckErased(nil))
	})
}

func TestAppendNeverChangesARow(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newExtentShare(1, 20)
	other := share.scramble()
	_, err := share.appendRows(store, 0, 10, AppendRequest{})
	require.NoError(t, err)
	_, err = share.appendRows(store, 13, 16, AppendRequest{})
	require.NoError(t, err)
	other.requireAppended(t, store, 0, 20)
	copy(other.data, share.getPrefix(10).data)
	offset, rows := share.getRows(13, 16)
	copy(other.data[offset:], rows)
	other.requireReadable(t, store)
}

func TestTryAppendTakesOnlyNewRangesThatStayInMemory(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newExtentShare(1, 3000)
	tryAppend := func(first, end int64) bool {
		offset, data := share.getRows(first, end)
		_, isExecuted := store.TryAppend(AppendRequest{
			Descriptor: &share.descriptor, Offset: offset, Data: data, TakeData: func() *buffer.Buffer { return buffer.Wrap(data) },
		})
		return isExecuted
	}
	require.False(t, tryAppend(0, 10), "the share may be closed or in the index on disk")
	share.requireAppended(t, store, 0, 10)
	require.True(t, tryAppend(20, 30))
	require.False(t, tryAppend(10, 21))
	require.True(t, tryAppend(10, 20))
	require.False(t, tryAppend(30, 3000))
	store.ExpireIncomplete(StagingTimeouts{OpenExtent: time.Hour})
	require.Zero(t, store.stagings.GetMemory())
	require.True(t, tryAppend(30, 40))
	share.requireAppended(t, store, 40, 40)
	share.getPrefix(40).requireReadable(t, store)
}

func TestAppendRefusesBadRequests(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newExtentShare(1, 4)
	for name, request := range map[string]AppendRequest{
		"negative offset": {Descriptor: &share.descriptor, Offset: -1},
		"partial row":     {Descriptor: &share.descriptor, Data: share.data[:segment.KeyBlockSize+64]},
		"no extent":       {Descriptor: new(newShare(1, smallLength).descriptor)},
	} {
		_, err := store.Append(t.Context(), request)
		require.ErrorIs(t, err, errcode.ErrInvalid, name)
	}
	_, err := store.Append(t.Context(), AppendRequest{Descriptor: &share.descriptor, Data: make([]byte, len(share.data))})
	require.ErrorIs(t, err, errcode.ErrCorrupt)
	_, err = share.appendRows(store, 0, 2, AppendRequest{CreationError: errcode.ErrStale})
	require.ErrorIs(t, err, errcode.ErrStale)
	require.Zero(t, store.GetUsage())

	share.requireAppended(t, store, 0, 2)
	_, err = share.appendRows(store, 2, 4, AppendRequest{CreationError: errcode.ErrStale})
	require.NoError(t, err)
}

func TestClosingIsFinal(t *testing.T) {
	share := newExtentShare(1, 30)
	for name, closeShare := range map[string]func(*testing.T, *Store) *Store{
		"last append": func(t *testing.T, store *Store) *Store {
			_, err := share.appendRows(store, 10, 10, AppendRequest{NeedsSync: true, IsLast: true})
			require.NoError(t, err)
			return store
		},
		"idle": func(t *testing.T, store *Store) *Store {
			timeouts := StagingTimeouts{OpenExtent: time.Minute}
			store.ExpireIncomplete(timeouts)
			require.True(t, requireVerifiedRows(t, store, share.id, 10).IsOpen)
			time.Sleep(time.Minute)
			store.ExpireIncomplete(timeouts)
			return store
		},
		"gap": func(t *testing.T, store *Store) *Store {
			_, err := share.appendRows(store, 20, 30, AppendRequest{NeedsSync: true})
			require.ErrorIs(t, err, errcode.ErrStale)
			return store
		},
		"repair": func(t *testing.T, store *Store) *Store {
			isStored, err := share.repairRows(store, 20, 30, 30, Verified)
			require.NoError(t, err)
			require.False(t, isStored)
			store.Abort(share.id, FromRepair)
			return store
		},
		"restart": func(t *testing.T, store *Store) *Store {
			require.NoError(t, store.Close())
			return openStore(t, store.options.FS)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := openStore(t, vfs.NewMem())
				share.requireAppended(t, store, 0, 10)
				store = closeShare(t, store)
				require.False(t, requireVerifiedRows(t, store, share.id, 10).IsOpen)
				share.requireAppended(t, store, 5, 10)
				_, err := share.appendRows(store, 10, 20, AppendRequest{})
				require.ErrorIs(t, err, errcode.ErrStale)

				time.Sleep(maxUnrecordedAge)
				require.NoError(t, store.Checkpoint())
				require.True(t, new(getEntry(t, store, share.id)).hasRecord())
				share.getPrefix(10).requireReadable(t, store)
				require.Equal(t, Usage{ShareCount: 1, ShareBytes: segment.GetRowOffset(10)}, store.GetUsage())
			})
		})
	}
}

// Any server can coordinate a valid job for rows that its target already has.
func TestRepairOfStoredRowsLeavesTheShareOpen(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newExtentShare(1, 20)
	share.requireAppended(t, store, 0, 10)
	for _, mode := range []RepairMode{Verified, Unverified} {
		share.requireRowsRepaired(t, store, 0, 5, mode)
		share.requireRowsRepaired(t, store, 5, 10, mode)
	}
	require.True(t, requireVerifiedRows(t, store, share.id, 10).IsOpen)
	share.requireAppended(t, store, 10, 20)
	share.requireReadable(t, store)
}

func TestIdleExtentReopensItsFile(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newExtentShare(1, 20)
	share.requireAppended(t, store, 0, 10)
	store.ExpireIncomplete(StagingTimeouts{OpenExtent: time.Hour})
	require.Nil(t, store.stagings.FindShare(makeStagingKey(share.id, fromAppend)).File.Handle)
	share.requireAppended(t, store, 10, 20)
	share.requireReadable(t, store)
}

func TestClientCannotCreateAShareThatRepairWrites(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newExtentShare(1, 20)
	_, err := share.repairRows(store, 10, 15, 15, Unverified)
	require.NoError(t, err)
	_, err = share.appendRows(store, 0, 10, AppendRequest{NeedsSync: true})
	require.ErrorIs(t, err, errcode.ErrStale)

	// A later plan has a higher length.
	isStored, err := share.repairRows(store, 0, 10, 20, Unverified)
	require.NoError(t, err)
	require.False(t, isStored)
	share.requireRowsRepaired(t, store, 15, 20, Unverified)
	share.requireReadable(t, store)
	_, err = share.appendRows(store, 0, 10, AppendRequest{NeedsSync: true})
	require.ErrorIs(t, err, errcode.ErrStale, "unverified rows acknowledge no append")
}

func TestFailedSyncClosesTheShare(t *testing.T) {
	var isFailing atomic.Bool
	store, share := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && isFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	}))), newExtentShare(1, 30)
	share.requireAppended(t, store, 0, 10)
	isFailing.Store(true)
	_, err := share.appendRows(store, 10, 20, AppendRequest{NeedsSync: true})
	require.ErrorIs(t, err, errcode.ErrUnavailable)
	_, err = share.appendRows(store, 20, 30, AppendRequest{NeedsSync: true})
	require.ErrorIs(t, err, errcode.ErrStale)
	share.getPrefix(10).requireReadable(t, store)
}

func TestRepairKeepsTheVerifiedPrefix(t *testing.T) {
	files, share := vfs.NewMem(), newExtentShare(1, 400)
	store, wrong := openStore(t, files), share.scramble()
	share.requireAppended(t, store, 0, 300)
	wrong.requireRowsRepaired(t, store, 0, 400, Unverified)
	info := requireVerifiedRows(t, store, share.id, 300)
	require.Equal(t, segment.GetRowOffset(400), info.Length)

	mixed := share
	mixed.data = slices.Concat(wrong.getPrefix(300).data, share.data[segment.GetRowOffset(300):])
	mixed.requireRowsRepaired(t, store, 0, 400, UnverifiedReplacement)
	share.requireReadable(t, store)
	require.True(t, store.IsQuarantined(share.id))
	require.NoError(t, store.RaiseVerifiedLength(share.id, info.Generation, segment.GetRowOffset(350)))
	info = requireVerifiedRows(t, store, share.id, 300)
	require.NoError(t, store.RaiseVerifiedLength(share.id, info.Generation, segment.GetRowOffset(350)))

	sealAllLogs(t, store)
	require.NoError(t, store.Close())
	store = openStore(t, files)
	info = requireVerifiedRows(t, store, share.id, 350)
	_, err := wrong.repairRows(store, 0, 350, 350, Replacement)
	require.ErrorIs(t, err, errcode.ErrExists)
	require.NoError(t, store.RaiseVerifiedLength(share.id, info.Generation, info.Length))
	requireVerifiedRows(t, store, share.id, 400)
	share.requireReadable(t, store)
}

func TestOpenExtentIsErasedQuarantinedAndDropped(t *testing.T) {
	share := newExtentShare(1, 30)
	for name, remove := range map[string]func(*testing.T, *Store){
		"dead": func(t *testing.T, store *Store) {
			require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{share.id}}))
			_, err := share.appendRows(store, 0, 10, AppendRequest{})
			require.ErrorIs(t, err, ErrDead)
		},
		"moved": func(t *testing.T, store *Store) { require.NoError(t, store.Delete(share.id)) },
		"quarantined": func(t *testing.T, store *Store) {
			require.NoError(t, store.Quarantine(quarantine.Unknown, share.id))
			_, err := share.appendRows(store, 0, 10, AppendRequest{})
			require.ErrorIs(t, err, errcode.ErrStale)
			require.Equal(t, share.descriptor.Bucket, store.ReadQuarantinedBucket(&store.ListQuarantined()[0]))
			require.NoError(t, store.Restore(store.ListQuarantined()[0]))
			share.getPrefix(10).requireReadable(t, store)
			requireVerifiedRows(t, store, share.id, 10)
			require.NoError(t, store.Delete(share.id))
		},
		"corrupt": func(t *testing.T, store *Store) {
			flipBit(t, store.fs, store.getFilePath(new(getEntry(t, store, share.id)).getFileKey()), fileHeaderSize+2000)
			require.ErrorIs(t, store.Verify(share.id, func(int) error { return nil }), errcode.ErrCorrupt)
		},
	} {
		t.Run(name, func(t *testing.T) {
			files := vfs.NewCrashableMem()
			store := openStore(t, files)
			share.requireAppended(t, store, 0, 10)
			_, err := share.appendRows(store, 10, 20, AppendRequest{})
			require.NoError(t, err)
			require.Error(t, store.CheckErased([]segment.ID{share.id}))
			remove(t, store)
			require.NoError(t, store.CheckErased([]segment.ID{share.id}))
			require.Zero(t, store.GetUsage().ShareBytes+store.GetUsage().IncompleteCount)
			remaining := readAllFiles(t, files.CrashClone(vfs.CrashCloneCfg{}))
			for block := range slices.Chunk(share.data, segment.BlockSize) {
				require.False(t, bytes.Contains(remaining, block[:16]))
			}
		})
	}
}

// extentWorkload takes extents through every state, and tracks what the store has acknowledged.
type extentWorkload struct {
	mutex  sync.Mutex
	shares []testShare
	// acknowledged holds the least length of each share. Its verified length is from appended to writerLengths.
	acknowledged, appended, writerLengths map[segment.ID]int64
}

func newExtentWorkload(shares ...testShare) *extentWorkload {
	return &extentWorkload{
		shares: shares, acknowledged: map[segment.ID]int64{}, appended: map[segment.ID]int64{}, writerLengths: map[segment.ID]int64{},
	}
}

func listWorkloadExtents() []testShare {
	return []testShare{newExtentShare(1, 60), newExtentShare(2, 40), newExtentShare(3, 20)}
}

func (w *extentWorkload) setLength(lengths map[segment.ID]int64, share testShare, length int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lengths[share.id] = length
}

func (w *extentWorkload) run(store *Store) {
	appendRows := func(share testShare, first, end int64, request AppendRequest) {
		w.setLength(w.writerLengths, share, max(w.writerLengths[share.id], segment.GetRowOffset(end)))
		ctx, cancel := context.WithCancel(context.Background())
		cancel() // After an injected error, a range must not wait for the earlier ones.
		request.Descriptor = &share.descriptor
		request.Offset, request.Data = share.getRows(first, end)
		if length, err := store.Append(ctx, request); err == nil {
			w.setLength(w.acknowledged, share, length)
			w.setLength(w.appended, share, length)
		}
	}
	repairRows := func(share testShare, first, end, rowCount int64, mode RepairMode) {
		if isStored, _ := share.repairRows(store, first, end, rowCount, mode); isStored {
			w.setLength(w.acknowledged, share, segment.GetRowOffset(rowCount))
		}
	}
	first, second, erased := w.shares[0], w.shares[1], w.shares[2]
	appendRows(first, 0, 7, AppendRequest{})
	appendRows(second, 0, 9, AppendRequest{NeedsSync: true})
	appendRows(first, 7, 18, AppendRequest{NeedsSync: true})
	appendRows(erased, 0, 10, AppendRequest{NeedsSync: true})
	appendRows(first, 25, 31, AppendRequest{})
	appendRows(first, 18, 25, AppendRequest{})
	appendRows(first, 31, 31, AppendRequest{NeedsSync: true, IsLast: true})
	w.setLength(w.acknowledged, erased, 0)
	w.setLength(w.appended, erased, 0)
	_ = store.Erase(Erasure{Dead: []segment.ID{erased.id}})

	// The second is extended while it is open, and the first once its record is sealed.
	repairRows(second, 20, 30, 30, Unverified)
	repairRows(second, 9, 20, 30, Unverified)
	_ = store.recordClosedExtents(0)
	_ = sealLogs(store)
	repairRows(first, 45, 60, 60, Unverified)
	repairRows(first, 31, 45, 60, Unverified)
	repairRows(second, 9, 40, 40, UnverifiedReplacement)
	_ = store.Compact()
}

// checkCrash loses power, keeping none or a random part of the unsynced blocks, and checks the reopened store.
func (w *extentWorkload) checkCrash(t *testing.T, files *vfs.MemFS, random *rand.Rand) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, percent := range []int{0, 60, 95} {
		store, err := Open(newOptions(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), testDirectory))
		require.NoError(t, err)
		require.Len(t, store.ListIDs(), int(store.GetUsage().ShareCount))
		require.Zero(t, store.GetUsage().DamageCount)
		for _, share := range w.shares {
			info, isStored := store.Stat(share.id)
			require.GreaterOrEqual(t, info.Length, w.acknowledged[share.id])
			require.LessOrEqual(t, info.VerifiedLength, w.writerLengths[share.id])
			require.GreaterOrEqual(t, info.VerifiedLength, w.appended[share.id])
			if isStored {
				require.False(t, info.IsOpen)
				require.Equal(t, uint64(FormatVersion), store.formatVersion)
				actual := make([]byte, info.Length)
				require.NoError(t, store.ReadAt(share.id, actual, 0))
				require.True(t, bytes.HasPrefix(share.data, actual))
			}
		}
		require.NoError(t, store.Compact())
		require.NoError(t, store.CheckErased(nil))
		require.NoError(t, store.Close())
	}
}

func TestPowerLossAtEachPointOfAnExtentsLife(t *testing.T) {
	t.Parallel()
	files, work, random := vfs.NewCrashableMem(), newExtentWorkload(listWorkloadExtents()...), rand.New(rand.NewPCG(1, 2))
	var crashCount atomic.Int64
	store := openStore(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashCount.Add(1)
			work.checkCrash(t, files, random)
		}
		return nil
	})))
	work.run(store)
	work.checkCrash(t, files, random)
	for index, rowCount := range map[int]int64{0: 60, 1: 40} {
		require.Equal(t, segment.GetRowOffset(rowCount), work.acknowledged[work.shares[index].id])
	}
	require.Greater(t, crashCount.Load(), int64(80))
	require.NoError(t, store.Close())
}

// A start checks only the last maxUnsyncedLength bytes, so the store must sync by itself.
func TestPowerLossLeavesNoHoleInALongUnsyncedExtent(t *testing.T) {
	const rowCount = maxUnsyncedLength/segment.BlockSize + 300
	files, share := vfs.NewCrashableMem(), newExtentShare(1, rowCount)
	work := newExtentWorkload(share)
	work.writerLengths[share.id] = int64(len(share.data))
	length, err := share.appendRows(openStore(t, files), 0, rowCount, AppendRequest{})
	require.NoError(t, err)
	work.appended[share.id] = length
	work.checkCrash(t, files, rand.New(rand.NewPCG(1, 2)))
}

func TestErrorAtEachPointOfAnExtentsLife(t *testing.T) {
	t.Parallel()
	random, shares := rand.New(rand.NewPCG(3, 4)), listWorkloadExtents()
	for failingIndex := int64(1); ; failingIndex++ {
		files, work := vfs.NewCrashableMem(), newExtentWorkload(shares...)
		var operationCount atomic.Int64
		var isRunning atomic.Bool
		store, err := Open(newOptions(errorfs.Wrap(files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isRunning.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(operation.Path, indexName) &&
				operationCount.Add(1) == failingIndex {
				return syscall.EIO
			}
			return nil
		})), testDirectory))
		require.NoError(t, err)
		isRunning.Store(true)
		work.run(store)
		isRunning.Store(false)
		work.checkCrash(t, files, random)
		_ = store.Close()
		if operationCount.Load() < failingIndex {
			return
		}
	}
}

func TestFormatRisesWithTheFirstExtent(t *testing.T) {
	directory := copyFixture(t, previousFormatVersion)
	store, err := Open(newOptions(vfs.Default, directory))
	require.NoError(t, err)
	defer store.Close()
	newShare(50, largeLength).requireRepaired(t, store, Unverified)
	findFile(t, directory, "format-3-*")
	newExtentShare(1, 4).requireAppended(t, store, 0, 4)
	require.Equal(t, store.getMarkerPath(FormatVersion), findFile(t, directory, "format-*"))
	require.NoError(t, store.CheckDirectory())
}

// The fixture has a sealed extent that repair has extended, a rebuilt one with every attribute, and an open one.
func TestFormat4Opens(t *testing.T) {
	const fixtureDirectory = "testdata/format4"
	extended, rebuilt, open := newExtentShare(1, 6), newExtentShare(2, 3), newExtentShare(3, 5)
	expected := attributes.Attributes{RetainedUntil: 7, HasLegalHold: true}
	if _, err := os.Stat(fixtureDirectory); *writesFixture && err != nil {
		store, err := Open(newOptions(vfs.Default, fixtureDirectory))
		require.NoError(t, err)
		extended.requireAppended(t, store, 0, 2)
		extended.requireRowsRepaired(t, store, 2, 6, Unverified)
		rebuilt.requireRowsRepaired(t, store, 0, 3, Verified)
		previous := record{rebuilt.id, getEntry(t, store, rebuilt.id)}
		changed := previous
		changed.entry.setAttributes(expected)
		require.NoError(t, store.supersedeRecords([]record{previous}, []record{changed}))
		sealAllLogs(t, store)
		open.requireAppended(t, store, 0, 5)
		require.NoError(t, store.closeIndex())
	}
	for _, removedPatterns := range [][]string{nil, {indexName}, {indexName, "log-*"}} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
		removeFiles(t, directory, removedPatterns...)
		for range 2 {
			store, err := Open(newOptions(vfs.Default, directory))
			require.NoError(t, err)
			for _, share := range []testShare{extended, rebuilt, open} {
				share.requireReadable(t, store)
			}
			requireVerifiedRows(t, store, extended.id, 2)
			requireVerifiedRows(t, store, open.id, 5)
			if info, _ := store.Stat(rebuilt.id); len(removedPatterns) < 2 {
				require.Equal(t, expected, new(getEntry(t, store, rebuilt.id)).getAttributes())
			} else {
				require.Zero(t, info.VerifiedLength)
			}
			require.NoError(t, store.Compact())
			sealAllLogs(t, store)
			require.NoError(t, store.Close())
		}
	}
}

func TestKeyBlocksAreCachedBeforeTheFirstRead(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	intact, corrupt := newExtentShare(1, 4), newExtentShare(2, 4)
	for _, share := range []testShare{intact, corrupt} {
		share.requireAppended(t, store, 0, 4)
		store.CloseExtent(share.id)
	}
	flipBit(t, fs, store.getPath(shareNameFormat, getEntry(t, store, corrupt.id).fileNumber), getFileShareOffset(true))
	cacheAndCheck := func(ids []segment.ID) {
		store.CacheKeyBlocks(t.Context(), ids)
		keyBlock := make([]byte, segment.KeyBlockSize)
		require.False(t, store.keyBlocks.HasBlock(getEntry(t, store, corrupt.id).fileNumber))
		require.True(t, store.keyBlocks.Copy(getEntry(t, store, intact.id).fileNumber, keyBlock))
		require.Equal(t, intact.data[:segment.KeyBlockSize], keyBlock)
	}
	cacheAndCheck(store.TakeAddedExtentIDs())

	require.NoError(t, store.Close())
	store = openStore(t, fs)
	cacheAndCheck(store.TakeAddedExtentIDs())

	sealAllLogs(t, store)
	require.NoError(t, store.Close())
	store = openStore(t, fs)
	cacheAndCheck(store.ListIndexedFileIDs())

	fileNumber := getEntry(t, store, intact.id).fileNumber
	require.NoError(t, store.Delete(intact.id))
	store.CacheKeyBlocks(t.Context(), []segment.ID{intact.id})
	require.False(t, store.keyBlocks.HasBlock(fileNumber))
}
