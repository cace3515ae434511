package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

func TestConcurrentReadsKeepTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const memoryLimit = 16 << 20
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{Delay: 10 * time.Millisecond}})
		client := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: memoryLimit})
		clienttest.PutData(t, client, "key", make([]byte, 300<<10))
		var reads errgroup.Group
		for range 150 {
			reads.Go(func() error { _, err := clienttest.ReadData(t.Context(), client, "key"); return err })
		}
		require.NoError(t, reads.Wait())
		require.LessOrEqual(t, client.GetStatistics().PeakBufferedBytes, int64(memoryLimit*3/2))
	})
}
