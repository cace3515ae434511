package store

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
)

// prefetchObserver calls observe before each prefetch.
type prefetchObserver struct {
	vfs.File
	observe func(byterange.Range)
}

func (p prefetchObserver) Prefetch(offset, length int64) error {
	p.observe(byterange.New(offset, offset+length))
	return p.File.Prefetch(offset, length)
}

// countCachedPages returns the pages of file in the page cache, after a pause in which the reads that have started can end.
func countCachedPages(t *testing.T, file vfs.File, length int) (pageCount int) {
	time.Sleep(20 * time.Millisecond)
	mapping, err := unix.Mmap(int(file.Fd()), 0, length, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	flags := make([]byte, length/os.Getpagesize()+1)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(length), uintptr(unsafe.Pointer(&flags[0])))
	require.Zero(t, errno)
	for _, flag := range flags {
		pageCount += int(flag & 1)
	}
	return pageCount
}

func TestColdRegionIsOneRequest(t *testing.T) {
	store, err := Open(newOptions(vfs.Default, t.TempDir()))
	require.NoError(t, err)
	defer store.Close()
	const rowCount = 2000
	share := newExtentShare(1, rowCount)
	share.requireAppended(t, store, 0, rowCount)
	stored := getEntry(t, store, share.id)
	file, err := store.acquireFile(stored.getFileKey())
	require.NoError(t, err)
	defer store.files.releaseFile(file)
	var requests []byterange.Range
	file.File = prefetchObserver{file.File, func(request byterange.Range) {
		require.Zero(t, countCachedPages(t, file, len(share.data)), "an earlier request has read pages")
		requests = append(requests, request)
	}}
	// The first read also needs the key block.
	for _, firstRow := range []int64{100, 1000, 1500} {
		disk.EvictCached(file.Fd())
		if countCachedPages(t, file, len(share.data)) > 0 {
			t.Skip("the file system of the temporary directory keeps its pages")
		}
		store.recordCacheResult(false)
		requests = nil
		offset, expected := share.getRows(firstRow, firstRow+4)
		ranges := []ReadRange{{0, make([]byte, segment.KeyBlockSize)}, {offset, make([]byte, len(expected))}}
		require.False(t, store.TryReadRanges(share.id, ranges...))
		require.NoError(t, store.ReadRanges(share.id, ranges...))
		require.Equal(t, share.data[:segment.KeyBlockSize], ranges[0].Destination)
		require.Equal(t, expected, ranges[1].Destination)
		require.Len(t, requests, 1)
		require.Equal(t, stored.getShareOffset()+ranges[1].getEnd()+regionReadahead, requests[0].End)
	}
}
