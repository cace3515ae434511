package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
)

func TestWriteStartsAfterPreviousVersionAndIsHiddenFromEarlierClients(t *testing.T) {
	h := newHarness(t)
	for index, expected := range []time.Duration{time.Minute, 9 * time.Second} {
		commit := makeCommit("key", h.newSegment(1))
		commit.Commit.WriteDuration = time.Minute
		command := h.newCommand(commit)
		command.Time = catalog.Timestamp(time.Hour + time.Duration(index)*10*time.Second)
		require.NoError(t, h.applyBatch(codec.Marshal(command)).GetError())
		for purpose, duration := range map[catalog.LookupPurpose]time.Duration{catalog.LookupForData: 0, catalog.WithWriteDuration: expected} {
			version, err := h.LookupVersion(&catalog.LookupRequest{Bucket: testBucket, Key: "key", Purpose: purpose})
			require.NoError(t, err)
			require.Equal(t, duration, version.WriteDuration)
			require.False(t, version.IsVersioned)
		}
	}
}
