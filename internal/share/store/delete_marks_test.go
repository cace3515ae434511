package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
)

func TestEvictedDeleteMarksFailTheListing(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	for sequence := range uint64(maxDeleteMarkCount + 1) {
		require.NoError(t, store.MarkDelete(fmt.Sprint(sequence), sequence))
	}
	require.NoError(t, store.MarkDelete("2", 1))
	_, err := store.ListMarkedBuckets(0)
	require.ErrorIs(t, err, errcode.ErrUnavailable)
	buckets, err := store.ListMarkedBuckets(2)
	require.NoError(t, err)
	require.Len(t, buckets, maxDeleteMarkCount-1)
}
