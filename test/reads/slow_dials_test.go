package reads

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/wait"
)

// On an overloaded link, dials time out and the connections open one by one.
func TestReadContinuesWhileNewSharesArrive(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		data := clienttest.GenerateData("key", 5000)
		clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", data)
		cluster.WaitUntilHealthy()
		// readSlowly reaches rank 50 at once, and one more server after each dialInterval.
		readSlowly := func(dialInterval time.Duration) ([]byte, error) {
			lab, startTime, delays := cluster.NewLab(clustertest.LabOptions{}), time.Now(), map[string]time.Duration{}
			for position, id := range cluster.ResolveTargets("g03", "g04")[8:] {
				delays[cluster.GetConfig().FindGroup(id.Group).Addresses[id.Slot]] = time.Duration(position+1) * dialInterval
			}
			var failureTimes sync.Map
			client, err := coset.Open(t.Context(), lab.ConfigPath, coset.Options{
				DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
					// A server that is not dialed again promptly may answer only after the read's timeout.
					if failureTime, hasFailed := failureTimes.LoadAndDelete(address); hasFailed {
						assert.Less(t, time.Since(failureTime.(time.Time)), 5*time.Second, "interval between dials of %s", address)
					}
					if err := wait.Sleep(ctx, delays[address]-time.Since(startTime)); err != nil {
						failureTimes.Store(address, time.Now())
						return nil, err
					}
					return lab.DialContext(ctx, network, address)
				},
			})
			require.NoError(t, err)
			defer client.Close()
			return clienttest.ReadData(t.Context(), client, "key")
		}
		actual, err := readSlowly(25 * time.Second)
		require.NoError(t, err)
		require.Equal(t, data, actual)

		// A share that arrives again is no progress.
		startTime := time.Now()
		_, err = readSlowly(time.Hour)
		require.ErrorContains(t, err, "no progress for 30s: too few shares")
		require.Less(t, time.Since(startTime), 45*time.Second)
	})
}
