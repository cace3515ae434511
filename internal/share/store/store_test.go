package store

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

func TestRangesInAnyOrderCompleteAShare(t *testing.T) {
	for _, length := range []int{smallLength, mediumLength, largeLength} {
		store, share := openStore(t, vfs.NewMem()), newShare(1, length)
		const split = segment.KeyBlockSize + segment.BlockSize
		for _, step := range []struct {
			start, end, shareLength int
			isStored                bool
		}{{split, length, length, false}, {0, segment.KeyBlockSize, -1, false}, {0, segment.KeyBlockSize, -1, false}, {segment.KeyBlockSize, split, -1, true}} {
			_, isVisible := store.Stat(share.id)
			require.False(t, isVisible)
			isStored, err := store.Write(share.descriptor, FromRepair, int64(step.start), share.data[step.start:step.end], int64(step.shareLength))
			require.NoError(t, err)
			require.Equal(t, step.isStored, isStored)
		}
		share.requireReadable(t, store)
		require.Empty(t, store.stagings.ListShares())
		require.Zero(t, store.stagings.GetMemory())
	}
}

func TestInvalidRequestsChangeNothing(t *testing.T) {
	store, share := openStore(t, vfs.NewMem()), newShare(1, smallLength)
	_, err := store.Write(share.descriptor, FromClient, 0, newShare(2, smallLength).data, smallLength)
	require.ErrorIs(t, err, errcode.ErrCorrupt)
	for _, offset := range []int64{-8, 8, 1 << 62} {
		_, err = store.Write(share.descriptor, FromClient, offset, share.data, smallLength)
		require.ErrorIs(t, err, errcode.ErrInvalid)
	}
	require.ErrorIs(t, store.ReadAt(share.id, make([]byte, smallLength), 0), errcode.ErrNotFound)

	share.requireWritten(t, store)
	// A read that ends inside a block must not be mistaken for corruption.
	for _, length := range []int{8, segment.KeyBlockSize + 512, smallLength + 8} {
		require.ErrorIs(t, store.ReadAt(share.id, make([]byte, length), 0), errcode.ErrInvalid)
	}
	replacement := newShare(1, largeLength)
	replacement.requireWritten(t, store)
	share.requireReadable(t, store)
}

func TestDeletionErasesBytes(t *testing.T) {
	fs := vfs.NewCrashableMem()
	store := openStore(t, fs)
	kept, small, large := newShare(1, smallLength), newShare(2, smallLength), newShare(3, largeLength)
	for _, share := range []testShare{small, large, kept} {
		share.requireWritten(t, store)
	}
	require.True(t, bytes.Contains(readAllFiles(t, fs), small.data[100:132]))
	require.NoError(t, store.Delete(small.id, large.id))

	crashed := fs.CrashClone(vfs.CrashCloneCfg{})
	reopened := openStore(t, crashed)
	require.Equal(t, []segment.ID{kept.id}, reopened.ListIDs())
	require.Equal(t, store.GetDiskID(), reopened.GetDiskID())
	for _, contents := range [][]byte{readAllFiles(t, fs), readAllFiles(t, crashed)} {
		require.False(t, bytes.Contains(contents, small.data[100:132]))
		require.False(t, bytes.Contains(contents, large.data[100:132]))
	}
}

func TestCorruptShareIsDropped(t *testing.T) {
	fs := vfs.NewMem()
	store := openStore(t, fs)
	shares := []testShare{newShare(0, smallLength), newShare(1, largeLength), newShare(2, smallLength), newShare(3, smallLength), newShare(4, smallLength)}
	for _, share := range shares {
		share.requireWritten(t, store)
	}
	entries := make([]entry, len(shares))
	for index, share := range shares {
		entries[index] = getEntry(t, store, share.id)
	}
	flipBit(t, fs, entries[0].log.path, entries[0].getInlineOffset()+2000)
	flipBit(t, fs, store.getPath(shareNameFormat, entries[1].fileNumber), largeLength-1)
	flipBit(t, fs, entries[2].log.path, int64(entries[2].recordOffset)+9)
	for _, share := range shares[:3] {
		require.ErrorIs(t, store.Verify(share.id, func(int) error { return nil }), errcode.ErrCorrupt)
	}
	require.Equal(t, Usage{ShareCount: 2, ShareBytes: 2 * smallLength, DamageCount: 3}, store.GetUsage())

	// The scan passes a corrupt header and finds the next record.
	flipBit(t, fs, entries[3].log.path, int64(entries[3].recordOffset)+9)
	require.NoError(t, store.Close())
	store = openStore(t, fs)
	require.Equal(t, []segment.ID{shares[4].id}, store.ListIDs())
	require.False(t, bytes.Contains(readAllFiles(t, fs), shares[3].data[100:132]))
}

func TestCompactionOverlapsReadsAndWrites(t *testing.T) {
	fs := vfs.NewMem()
	store, kept := openStore(t, fs), newShare(0, smallLength)
	kept.requireWritten(t, store)
	var tasks sync.WaitGroup
	for worker := range 4 {
		tasks.Go(func() {
			for round := range 200 {
				share := newShare(1+worker/2*1000+round, smallLength) // Two workers write each share.
				_, err := share.write(store)
				assert.NoError(t, err)
				assert.NoError(t, store.ReadAt(kept.id, make([]byte, smallLength), 0))
				assert.NoError(t, store.Delete(share.id))
				assert.NoError(t, store.Compact())
			}
		})
	}
	tasks.Wait()
	require.Equal(t, Usage{ShareCount: 1, ShareBytes: smallLength}, store.GetUsage())
	require.Less(t, len(readAllFiles(t, fs)), 3*minCompactionGain)
	require.NoError(t, store.Close())
	store = openStore(t, fs)
	require.Equal(t, []segment.ID{kept.id}, store.ListIDs())
	kept.requireReadable(t, store)
}

func TestUnknownFormatIsRefused(t *testing.T) {
	for _, version := range []int{oldestFormatVersion - 1, FormatVersion + 1} {
		fs := vfs.NewMem()
		require.NoError(t, fs.MkdirAll(testDirectory, 0o700))
		_, err := fs.Create(fs.PathJoin(testDirectory, fmt.Sprintf(markerNameFormat, version, 5)), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = Open(newOptions(fs, testDirectory))
		require.ErrorIs(t, err, errcode.ErrConfig)
	}
}

func TestDirectoryOfAnotherServerIsRefused(t *testing.T) {
	fs, share := vfs.NewMem(), newShare(1, smallLength)
	store := openStore(t, fs)
	share.requireWritten(t, store)
	require.NoError(t, store.Close())
	options := newOptions(fs, testDirectory)
	options.Server.Slot++
	_, err := Open(options)
	require.ErrorIs(t, err, errcode.ErrConfig)
	share.requireReadable(t, openStore(t, fs))
}

func FuzzDecodeRecord(f *testing.F) {
	share := newShare(1, smallLength)
	seed := newRecord(share.id, &share.descriptor, smallLength, 0)
	encoded := appendRecordHeader(nil, &seed.entry)
	setRecordChecksum(encoded, 1)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, isValid := decodeRecord(encoded, 1); isValid {
			require.LessOrEqual(t, int(decoded.entry.recordLength), maxHeaderLength+maxInlineLength)
			require.Zero(t, decoded.entry.recordLength%recordAlignment)
		}
	})
}
