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

func TestRecoveryBlocksBucketWithLostDeleteOfVersionInNoBackup(t *testing.T) {
	for name, hasBackup := range map[string]bool{"older backup": true, "no backup": false} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 5, topology.Timing{Retention: time.Hour}, func(t *testing.T, f *fixture) {
				if hasBackup {
					f.writeBackup()
				}
				f.runCommand(0, "bucket", "create", "unchanged")
				f.runCommand(0, "put", "-", "unchanged/key")
				f.putObjects("key")
				time.Sleep(10 * time.Second)
				voters := clustertest.FormatTargets(listVoters(t, f.Cluster)...)
				f.Stop(voters[:2]...)
				f.deleteObject("key")
				f.Kill(voters[2:]...)
				f.Launch(voters[:2]...)
				time.Sleep(3 * time.Second)
				f.runCommand(0, "admin", "recover-catalog", "--confirm")
				f.runCommand(0, "get", "unchanged/key", "-")
				require.Contains(t, f.runCommand(4, "get", bucket+"/key", "-"), "accept-lost-commits")
				f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
				f.runCommand(0, "get", bucket+"/key", "-")
			})
		})
	}
}

func TestRestoreOfAnOlderBackupBlocksBucketWithUnacknowledgedDelete(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		olderBackup := f.writeBackup()

		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Writes, PathContains: "delete-marks", Err: syscall.ENOSPC}, clustertest.AllServers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.client.Delete(ctx, bucket, "key"), coset.ErrOutcomeUnknown)
		f.writeBackup()
		time.Sleep(5 * time.Second)
		f.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
		time.Sleep(5 * time.Second)

		f.restoreBackup(olderBackup)
		f.runCommand(3, "ls", "absent") // This waits for the survey.
		require.Contains(t, f.runCommand(4, "get", bucket+"/key", "-"), "accept-lost-commits")
	})
}
