package transfer

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
)

func TestCommitReportsSharesResentAfterLinkFailure(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{})
		engine := NewEngine(Options{Session: lab.OpenSession(), Entropy: entropy.New(nil), Zone: -1, Timeout: time.Minute, MemoryLimit: 64 << 20})
		writeSegment := func(beforeSend func()) (committed catalog.WrittenSegment) {
			attemptCount := 0
			require.NoError(t, engine.WriteSegment(t.Context(), WriteRequest{
				Bucket: clustertest.Bucket, Input: strings.NewReader("data"),
				GetTrailer: func() (Trailer, error) {
					attemptCount++
					beforeSend()
					return Trailer{}, nil
				},
				Commit: func(_ context.Context, written catalog.WrittenSegment) error {
					committed = written
					return nil
				},
			}))
			engine.Drain()
			require.Equal(t, 1, attemptCount)
			return committed
		}
		require.False(t, writeSegment(func() {}).HasResentShares)
		require.True(t, writeSegment(lab.DropConnections).HasResentShares)
		require.False(t, writeSegment(func() {}).HasResentShares, "HasResentShares applies to one segment")
	})
}
