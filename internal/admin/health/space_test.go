package health_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

func TestStatusIsCriticalWhileOrdinaryFilesDoNotFit(t *testing.T) {
	t.Parallel()
	const reservedBytes = 10_000_000
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.ReservedSpace = reservedBytes
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		for _, group := range []string{"g01", "g02"} {
			cluster.SetFreeBytes(reservedBytes+150_000, clustertest.FormatTargets(cluster.ResolveTargets(group)[:12]...)...)
		}
		time.Sleep(3 * time.Second)
		_, err := clienttest.Open(t, cluster, coset.Options{}).Put(t.Context(), clustertest.Bucket, "key", bytes.NewReader(make([]byte, 10_000_000)), coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrNoSpace)
		time.Sleep(15 * time.Second)
		verdict := cluster.FetchReport().GetVerdict()
		require.Equal(t, health.Critical, verdict.Level)
		require.Contains(t, verdict.Cause, "only small files fit")
		cluster.SetFreeBytes(1e9, "g01", "g02")
		cluster.WaitUntil(time.Minute, "the status is healthy", func() bool { return cluster.FetchReport().Healthy })
	})
}
