package library

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestLargestTimeoutDoesNotOverflow(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.OpenOnLab(t, newLimitedLab(cluster, 2e6), coset.Options{Timeout: math.MaxInt64})
		data := generateData(300_000, 1)
		require.NoError(t, putStream(t, client, "key", newStream(data)))
		require.NoError(t, compareData(t, client, "key", data))
	})
}

func TestDestroyedVersionQueryAcceptsDistantTimes(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		require.NoError(t, client.ConfigureBucket(t.Context(), bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
		destroyed := putData(t, client, "key", []byte("first"))
		time.Sleep(time.Minute)
		putData(t, client, "key", []byte("second"))
		_, err := client.DeleteVersions(t.Context(), bucket, []coset.Deletion{{Key: "key", Version: destroyed.Version}})
		require.NoError(t, err)

		isDestroyed, err := client.HasDestroyedVersionBetween(t.Context(), bucket, "key", time.Now().AddDate(-500, 0, 0), time.Now().AddDate(500, 0, 0))
		require.NoError(t, err)
		require.True(t, isDestroyed)
		// This time is 2^64 ns after one at which the destroyed version was the latest.
		wrapped := destroyed.ModifiedAt.Add(time.Second).Add(math.MaxInt64).Add(math.MaxInt64).Add(2)
		isDestroyed, err = client.HasDestroyedVersion(t.Context(), bucket, "key", wrapped, false)
		require.NoError(t, err)
		require.False(t, isDestroyed)
	})
}
