package store

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
)

func TestMappedReadRefusesCorruptAndTruncatedShares(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "coset-test-")
	if err != nil {
		t.Skipf("no tmpfs: %v", err)
	}
	defer os.RemoveAll(directory)
	store, err := Open(newOptions(vfs.Default, directory))
	require.NoError(t, err)
	defer store.Close()
	share := newShare(1, largeLength)
	share.requireWritten(t, store)
	if !store.TryReadAt(share.id, make([]byte, segment.KeyBlockSize), 0) {
		t.Skip("cached reads of share files need Linux 5.12")
	}
	offset := segment.GetRowOffset(5)
	data := make([]byte, largeLength-offset)
	require.GreaterOrEqual(t, len(data), minMappedReadSize)
	require.True(t, store.TryReadAt(share.id, data, offset))
	require.Equal(t, share.data[offset:], data)

	entry, _ := store.findEntry(share.id)
	path := store.getPath(shareNameFormat, entry.fileNumber)
	flipBit(t, vfs.Default, path, largeLength-1)
	require.False(t, store.TryReadAt(share.id, data, offset), "corrupt share")

	// data holds the right bytes, so only the fault can fail this read.
	copy(data, share.data[offset:])
	require.NoError(t, os.Truncate(path, segment.KeyBlockSize))
	require.False(t, store.TryReadAt(share.id, data, offset), "truncated share")
	require.ErrorIs(t, store.ReadAt(share.id, data, offset), errcode.ErrCorrupt)
}
