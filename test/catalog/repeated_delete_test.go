package catalog_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRestoreBlocksBucketsWithRepeatedDeleteOrPurgedUpload(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.runCommand(0, "bucket", "create", "uploads")
		_, err := f.client.CreateUpload(t.Context(), "uploads", "key", coset.Metadata{})
		require.NoError(t, err)
		file := f.writeBackup()

		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Writes, PathContains: "delete-marks", Err: syscall.ENOSPC}, clustertest.AllServers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.client.Delete(ctx, bucket, "key"), coset.ErrOutcomeUnknown)
		f.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
		require.ErrorIs(t, f.client.Delete(t.Context(), bucket, "key"), coset.ErrNotFound)
		f.runCommand(0, "rm", "--purge", "uploads/key")

		f.restoreBackup(file)
		f.runCommand(3, "ls", "absent") // This waits for the survey.
		status, err := f.Session.Catalog.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{bucket, "uploads"}, status.BlockedBuckets)
	})
}

func TestRestoreBlocksBucketWithUnacknowledgedDelete(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		file := f.writeBackup()

		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Writes, PathContains: "delete-marks", Err: syscall.ENOSPC}, clustertest.AllServers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.client.Delete(ctx, bucket, "key"), coset.ErrOutcomeUnknown)
		f.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
		time.Sleep(5 * time.Second)

		f.restoreBackup(file)
		f.runCommand(3, "ls", "absent") // This waits for the survey.
		status, err := f.Session.Catalog.GetStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, []string{bucket}, status.BlockedBuckets)
	})
}
