package reads

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

// The dials of many labs would keep an overloaded machine unreachable.
func TestClientDialsAFailedServerAgainOnlyOnceTheMapListsIt(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const target = "g02s05"
		server := cluster.ResolveTargets(target)[0]
		failedAddress := cluster.GetConfig().FindGroup(server.Group).Addresses[server.Slot]
		lab := cluster.NewLab(clustertest.LabOptions{})
		var dialCount atomic.Int64
		client, err := coset.Open(t.Context(), lab.ConfigPath, coset.Options{
			DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == failedAddress {
					dialCount.Add(1)
				}
				return lab.DialContext(ctx, network, address)
			},
		})
		require.NoError(t, err)
		defer client.Close()
		data := clienttest.GenerateData("key", 5000)
		countDials := func() int64 {
			dialCount.Store(0)
			for range 5 {
				clienttest.PutData(t, client, "key", data)
				actual, err := clienttest.ReadData(t.Context(), client, "key")
				require.NoError(t, err)
				require.Equal(t, data, actual)
				time.Sleep(2 * time.Second)
			}
			return dialCount.Load()
		}
		cluster.Kill(target)
		require.Positive(t, countDials())
		require.Zero(t, countDials())
		cluster.Start(target)
		require.Positive(t, countDials())
	})
}
