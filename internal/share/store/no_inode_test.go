package store

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/segment"
)

func TestErasureIsConfirmedAlthoughNoLogCanBeCreated(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE} {
		isArmed, dead := false, newShare(2, mediumLength)
		store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isArmed && operation.Kind == errorfs.OpCreate {
				return errno
			}
			return nil
		})))
		newShare(1, smallLength).requireWritten(t, store)
		dead.requireWritten(t, store)
		require.NoError(t, store.Erase(Erasure{Dead: []segment.ID{dead.id}}))
		isArmed = true
		require.ErrorIs(t, store.Compact(), errno)
		require.NoError(t, store.CheckErased([]segment.ID{dead.id}))
	}
}
