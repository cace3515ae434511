package upload

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
)

func TestCommitReportsSharesResentAfterLinkFailure(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{})
		connections := lab.OpenSession()
		engine := transfer.NewEngine(transfer.Options{Transport: connections.Transport, Timeout: time.Minute, MemoryLimit: 64 << 20})
		uploader := NewUploader(engine, connections, entropy.New(nil))
		writeSegment := func(beforeSend func()) (committed catalog.WrittenSegment) {
			attemptCount := 0
			require.NoError(t, uploader.WriteSegment(t.Context(), WriteRequest{
				Bucket: clustertest.Bucket, Input: strings.NewReader("data"),
				GetTrailer: func() (transfer.Trailer, error) {
					attemptCount++
					beforeSend()
					return transfer.Trailer{}, nil
				},
				Commit: func(_ context.Context, written catalog.WrittenSegment) error {
					committed = written
					return nil
				},
			}))
			engine.Drain(connections)
			require.Equal(t, 1, attemptCount)
			return committed
		}
		require.False(t, writeSegment(func() {}).HasResentShares)
		require.True(t, writeSegment(lab.DropConnections).HasResentShares)
		require.False(t, writeSegment(func() {}).HasResentShares, "HasResentShares applies to one segment")
	})
}
