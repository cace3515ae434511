package integrity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

// With 10 groups a write still gets the full dimension while one is down, so only the verification stops the rewrite.
func TestRewriteRefusesUnverifiedRead(t *testing.T) {
	runWithoutRepair(t, 10, func(t *testing.T, cluster *clustertest.Cluster) {
		expected := clienttest.GenerateData("unsigned", 5000)
		file := storeFile(t, cluster, "unsigned", expected, false)
		file.forgeRow(0, 12, 14, 57, 58, 59)
		stoppedGroup := file.servers[74].Group.String()
		cluster.Kill(stoppedGroup)
		time.Sleep(30 * time.Second)

		// An ordinary read leaves its unverified key and trailer in the client's cache.
		client := clienttest.Open(t, cluster, coset.Options{})
		_, err := clienttest.ReadData(t.Context(), client, file.key)
		require.NoError(t, err)
		require.NotZero(t, client.GetStatistics().UnverifiedCount)
		_, _, err = client.Rewrite(t.Context(), clustertest.Bucket, file.key, coset.RewriteOptions{})
		require.ErrorIs(t, err, coset.ErrUnavailable)
		require.ErrorContains(t, err, "no signature")

		cluster.Start(stoppedGroup)
		_, isRewritten, err := client.Rewrite(t.Context(), clustertest.Bucket, file.key, coset.RewriteOptions{})
		require.True(t, isRewritten, "%v", err)
		clienttest.RequireData(t, client, file.key, expected)
	})
}
