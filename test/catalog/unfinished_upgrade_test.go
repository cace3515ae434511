package catalog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func runBeforeFormat4(t *testing.T, timing topology.Timing, test func(*testing.T, *fixture)) {
	t.Parallel()
	options := clustertest.Options{Timing: timing, ConfigureCluster: func(config *topology.Config) { config.CatalogFormat = 0 }}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		test(t, &fixture{t, cluster, clienttest.OpenOnLab(t, cluster.Administrator, coset.Options{Timeout: 5 * time.Second}), map[string][]byte{}})
	})
}

func (f *fixture) endUpgrade() {
	require.NoError(f, f.Session.Catalog.ApplyConfig(f.Context(), f.Identity.UpdateConfig(func(config *topology.Config) {
		config.CatalogFormat = topology.LatestCatalogFormat
	})))
	time.Sleep(5 * time.Second)
}

func TestUncommittedShareBlocksNoPurgeAfterUpgrade(t *testing.T) {
	runBeforeFormat4(t, topology.Timing{Retention: time.Second}, func(t *testing.T, f *fixture) {
		f.putObjects("patient")
		f.writeUnregisteredShare("g01s01")
		f.Stop("g01s01")
		f.Start("g01s01")
		time.Sleep(2 * time.Second)
		f.endUpgrade()
		time.Sleep(f.GetConfig().Timing.GetAbandonTimeout())
		_, err := f.client.Purge(t.Context(), bucket, "patient", coset.PurgeOptions{})
		require.NoError(t, err)
		require.Zero(t, f.countHeldShares(clustertest.AllServers))
	})
}

func TestRestoreBeforeFormat4BlocksBucketsWithLostCommits(t *testing.T) {
	for name, endsUpgrade := range map[string]bool{"accepted before the upgrade ends": false, "accepted afterwards": true} {
		t.Run(name, func(t *testing.T) {
			runBeforeFormat4(t, topology.Timing{Retention: time.Hour, UploadExpiry: 5 * time.Second}, func(t *testing.T, f *fixture) {
				f.runCommand(0, "bucket", "create", "unchanged")
				f.runCommand(0, "put", "-", "unchanged/key")
				f.putObjects("patient")
				_, err := f.client.CreateUpload(t.Context(), bucket, "upload", coset.Metadata{})
				require.NoError(t, err)
				file := f.writeBackup()
				f.runCommand(0, "put", "-", bucket+"/patient")
				f.runCommand(0, "put", "-", bucket+"/lost")
				f.restoreBackup(file)

				f.runCommand(0, "get", "unchanged/key", "-")
				require.Contains(t, f.runCommand(4, "rm", "--timeout", "1s", bucket+"/lost"), "accept-lost-commits")
				_, err = f.client.Put(t.Context(), bucket, "lost", strings.NewReader("ACGT"), coset.PutOptions{Conditions: coset.Conditions{IfNoneMatch: true}})
				require.ErrorContains(t, err, "accept-lost-commits")
				require.NotContains(t, f.runCommand(0, "admin", "usage"), "blocked")
				if endsUpgrade {
					f.endUpgrade()
				}
				require.Contains(t, f.runCommand(4, "get", "--timeout", "1s", bucket+"/patient", "-"), "accept-lost-commits")
				status, err := f.Session.Catalog.GetStatus(t.Context())
				require.NoError(t, err)
				require.Equal(t, []string{bucket}, status.BlockedBuckets)
				require.EqualValues(t, 1, status.Totals.UploadCount)
				f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
				f.requireContents()
				f.endUpgrade()
				f.requireContents()
			})
		})
	}
}

func TestUndeleteRefusesVersionDestroyedBeforeFormat4(t *testing.T) {
	runBeforeFormat4(t, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		putVersion := func() coset.ObjectInfo {
			time.Sleep(time.Millisecond)
			info, err := f.client.Put(t.Context(), bucket, "run/key", strings.NewReader("ACGT"), coset.PutOptions{})
			require.NoError(t, err)
			time.Sleep(time.Millisecond)
			return info
		}
		kept, destroyed := putVersion(), putVersion()
		f.runCommand(0, "rm", "--version", fmt.Sprint(destroyed.Version), bucket+"/run/key")
		putVersion()
		checkUndeletes := func() {
			for expectedCode, version := range map[int]coset.ObjectInfo{0: kept, 3: destroyed} {
				asOf := version.ModifiedAt.Format(time.RFC3339Nano)
				f.runCommand(expectedCode, "undelete", "--dry-run", "--as-of", asOf, bucket+"/run/key")
				f.runCommand(expectedCode, "undelete", "--dry-run", "--as-of", asOf, "-r", bucket+"/run")
			}
		}
		checkUndeletes()
		f.endUpgrade()
		checkUndeletes()
	})
}

func TestRecoveryFromOneVoterBeforeFormat4(t *testing.T) {
	runBeforeFormat4(t, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.WaitUntilHealthy()
		f.Kill(clustertest.FormatTargets(listVoters(t, f.Cluster)[1:]...)...)
		time.Sleep(3 * time.Second)
		f.runCommand(0, "admin", "recover-catalog", "--confirm")
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.requireContents()
	})
}
