package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

func (h *harness) isRecentlyReplaced(key string) bool {
	return h.HasRecentReplacement(&catalog.KeyReference{Bucket: testBucket, Key: key}, testRetention)
}

func TestReplacementIsRecentUntilRetentionAfterLastReader(t *testing.T) {
	for _, isVersioned := range []bool{false, true} {
		h := newHarness(t)
		if isVersioned {
			h.configureBucket(catalog.ConfigureBucketRequest{Versioning: new(catalog.VersioningEnabled)})
		}
		pinned := h.commitKey("pinned", 1)
		h.commitKey("deleted", 1)
		require.False(t, h.isRecentlyReplaced("pinned"))
		h.requireCode(errcode.OK, makeDelete("deleted"))
		h.commitKey("pinned", 1)
		h.commitKey("deleted", 1)
		h.advanceClock(testRetention - time.Second)
		require.True(t, h.isRecentlyReplaced("deleted"))
		require.False(t, h.isRecentlyReplaced("delete"))

		h.requireCode(errcode.OK, catalog.Mutation{ExtendRetention: &catalog.VersionReference{Head: pinned}})
		h.advanceClock(testRetention - time.Second)
		require.False(t, h.isRecentlyReplaced("deleted"))
		require.True(t, h.isRecentlyReplaced("pinned"))
		h.advanceClock(2 * time.Second)
		require.False(t, h.isRecentlyReplaced("pinned"))
	}
}

func TestWriteAfterPurgeIsRecentReplacement(t *testing.T) {
	h := newHarness(t)
	h.commitKey("key", 1)
	h.requireCode(errcode.OK, makePurge("key", false))
	h.advanceClock(time.Second)
	h.commitKey("key", 1)
	require.True(t, h.isRecentlyReplaced("key"))
	h.advanceClock(testRetention)
	require.False(t, h.isRecentlyReplaced("key"))
}
