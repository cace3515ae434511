package catalog_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestUncommittedShareOfRestartedServerBlocksNoPurge(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Second}, func(t *testing.T, f *fixture) {
		f.putObjects("patient")
		f.writeUnregisteredShare("g01s01")
		f.Stop("g01s01")
		f.Start("g01s01")
		time.Sleep(f.GetConfig().Timing.GetAbandonTimeout() + 5*time.Second)
		_, err := f.client.Purge(t.Context(), bucket, "patient", coset.PurgeOptions{})
		require.NoError(t, err)
		require.Zero(t, f.countHeldShares(clustertest.AllServers))
	})
}

func TestShorterRetentionEndsNoOpenRead(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 5 * time.Minute}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.readAcrossRetentionReduction())
	})
}

// readAcrossRetentionReduction opens a version, reduces the retention, overwrites the key, and reads the version.
func (f *fixture) readAcrossRetentionReduction() error {
	f.putObjects("key")
	object, err := clienttest.Open(f.T, f.Cluster, coset.Options{}).OpenObject(f.Context(), bucket, "key")
	require.NoError(f, err)
	defer object.Close()
	signed := f.Identity.UpdateConfig(func(config *topology.Config) { config.Timing.Retention = 4 * time.Second })
	require.NoError(f, f.Session.Catalog.ApplyConfig(f.Context(), signed))
	f.putObjects("key")
	time.Sleep(15 * time.Second)
	_, err = object.ReadAt(make([]byte, 1), 0)
	return err
}

func TestShorterRetentionFailsNoStalledUpload(t *testing.T) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	runWithFixture(t, 5, topology.Timing{Retention: 20 * time.Minute}, func(t *testing.T, f *fixture) {
		require.NoError(t, f.putAcrossAction(func() {
			signed := f.Identity.UpdateConfig(func(config *topology.Config) { config.Timing.Retention = 4 * time.Second })
			require.NoError(f, f.Session.Catalog.ApplyConfig(f.Context(), signed))
			time.Sleep(time.Minute)
		}))
	})
}

// putAcrossAction returns the result of a put whose input stalls during action, after g01s01 has stored a part of its share.
func (f *fixture) putAcrossAction(action func()) error {
	reader, writer := io.Pipe()
	defer reader.Close()
	putResult := make(chan error, 1)
	go func() {
		_, err := f.client.Put(f.Context(), bucket, "key", reader, coset.PutOptions{})
		putResult <- err
	}()
	_, err := writer.Write(make([]byte, 20_000_000))
	require.NoError(f, err)
	f.waitUntil("the disk has a part of its share", func() bool { return f.countHeldShares("g01s01") > 0 })
	action()
	require.NoError(f, writer.Close())
	return <-putResult
}

func TestDiskRetiredDuringAPutIsCounted(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		require.Equal(t, 1, f.replaceDiskDuringPut())
	})
}

// replaceDiskDuringPut retires a disk that has a part of its share, and returns ExposedIndexCount after the commit.
func (f *fixture) replaceDiskDuringPut() (exposedCount int) {
	require.NoError(f, f.putAcrossAction(func() {
		f.Wipe("g01s01")
		f.Start("g01s01")
		time.Sleep(2 * time.Second)
	}))
	retired, err := f.Session.Catalog.ListRetiredDisks(f.Context())
	require.NoError(f, err)
	require.Len(f, retired.Disks, 1)
	return retired.ExposedIndexCount
}
