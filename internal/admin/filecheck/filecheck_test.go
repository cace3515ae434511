package filecheck_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestCheckRepeatsAFailedProbe(t *testing.T) {
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", []byte("ACGT"))
		cluster.WaitUntilHealthy()
		server := topology.ServerID{Group: 1, Slot: 7}
		var remainingFailureCount atomic.Int64
		cluster.GetServer(server).TransportServer.WrapHandlers(func(method transport.Method, handler transport.Handler) transport.Handler {
			return func(ctx context.Context, request *transport.Request) (transport.Response, error) {
				if method == shareapi.Probe.Method && !request.Peer.IsServer() && remainingFailureCount.Add(-1) >= 0 {
					return transport.Response{}, errcode.ErrUnavailable
				}
				return handler(ctx, request)
			}
		})
		for failureCount, expected := range map[int64][]topology.ServerID{1: {}, 100: {server}} {
			remainingFailureCount.Store(failureCount)
			startTime := time.Now()
			report, err := filecheck.CheckFile(t.Context(), cluster.Session, clustertest.Bucket, "key", time.Minute)
			require.NoError(t, err)
			require.Equal(t, expected, report.Segments[0].Lacking)
			require.Equal(t, len(expected) == 0, report.IsComplete)
			require.Less(t, time.Since(startTime), 2*time.Second)
		}
	})
}
