package store

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/coding/segment"
)

func TestRepeatedErasureSucceedsOnlyOnceTheBytesAreGone(t *testing.T) {
	device, share := memdisk.New(), newShare(1, smallLength)
	store, erasure := openStore(t, device.GetFS()), Erasure{Dead: []segment.ID{share.id}}
	share.requireWritten(t, store)
	sealAllLogs(t, store)
	device.SetFault(memdisk.Fault{Operations: memdisk.Writes, Err: syscall.EIO})
	require.Error(t, store.Erase(erasure))
	device.SetFault(memdisk.Fault{})
	require.NoError(t, store.Erase(erasure))

	device.Crash(0, 0)
	_, isStored := openStore(t, device.GetFS()).Stat(share.id)
	require.False(t, isStored)
	require.False(t, bytes.Contains(readAllFiles(t, device.GetFS()), share.data[:32]))
}
