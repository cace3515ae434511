package service_test

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// BenchmarkReadDuringElection reports the longest read in the 3 s after the leader stops.
func BenchmarkReadDuringElection(b *testing.B) {
	for name, read := range map[string]func(*testCluster){
		"leaderless": func(c *testCluster) { c.requireSize(c.admin, "key", 1) },
		"ReadIndex": func(c *testCluster) {
			_, err := c.admin.GetBucket(c.ctx, testBucket)
			require.NoError(c, err)
		},
	} {
		b.Run(name, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				c := startCluster(b, 5, nil)
				c.commitKey("key", 1)
				read(c)
				c.setDown(true, c.getStatus().Leader)
				for endTime := time.Now().Add(3 * time.Second); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
					startTime := time.Now()
					read(c)
					longest = max(longest, time.Since(startTime))
				}
			}
			b.ReportMetric(longest.Seconds()*1000, "longest-ms")
		})
	}
}

// BenchmarkLookupDuringVoterReplacement reports the longest lookup until a voter that died silently is replaced.
func BenchmarkLookupDuringVoterReplacement(b *testing.B) {
	var longest time.Duration
	for b.Loop() {
		c := startCluster(b, 5, setShortGracePeriod)
		c.startSpares(0)
		c.commitKey("key", 1)
		dead := c.config.InitialVoters[0]
		if dead == c.getStatus().Leader {
			dead = c.config.InitialVoters[1]
		}
		credentials := c.identities.NewAdministratorCredentials()
		client := catalogclient.NewClient(c.network.NewClient(transport.ClientOptions{Credentials: credentials,
			Dial: func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
				if server == dead {
					<-ctx.Done()
				}
				return c.network.Dial(ctx, server, address)
			}}), credentials)
		_, err := client.GetMap(c.ctx)
		require.NoError(b, err)
		c.requireSize(client, "key", 1)
		c.setDown(true, dead)
		for slices.Contains(client.GetCachedMap().Voters, dead) {
			startTime := time.Now()
			c.requireSize(client, "key", 1)
			longest = max(longest, time.Since(startTime))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}
