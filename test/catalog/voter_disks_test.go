package catalog_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/topology"
)

func TestLeaderWithASlowDiskHandsOverAndDoctorNamesIt(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, leader := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader()
		fault := memdisk.Fault{Operations: memdisk.Syncs, PathContains: consensus.DatabaseDirectoryName, Delay: 200 * time.Millisecond}
		cluster.SetDiskFault(fault, leader.String())
		time.Sleep(10 * time.Second)
		require.NotEqual(t, leader, cluster.WaitForLeader())
		startTime := time.Now()
		clienttest.PutData(t, client, "key", []byte("data"))
		require.Less(t, time.Since(startTime), fault.Delay)
		findings := health.Diagnose(cluster.FetchReport(), cluster.Session.Credentials, time.Now())
		require.Contains(t, fmt.Sprint(findings), "slow catalog voter: "+leader.String())
	})
}

func TestLeaderWithABlockedDiskIsReplaced(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, leader := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader()
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, IsBlocked: true}, leader.String())
		startTime := time.Now()
		clienttest.PutData(t, client, "key", []byte("data"))
		require.Less(t, time.Since(startTime), 6*time.Second)
		cluster.WaitUntil(10*time.Second, "the voter is replaced", func() bool { return !slices.Contains(listVoters(t, cluster), leader) })
	})
}

func TestNoVoterDelaysPutsForLong(t *testing.T) {
	for name, impair := range map[string]func(*testing.T, *clustertest.Cluster, string){
		"slow disk": func(_ *testing.T, cluster *clustertest.Cluster, voter string) {
			cluster.SetDiskFault(memdisk.Fault{PathContains: consensus.DatabaseDirectoryName, Delay: 350 * time.Millisecond}, voter)
		},
		"crash loop": func(t *testing.T, cluster *clustertest.Cluster, voter string) {
			for range 10 {
				cluster.Kill(voter)
				time.Sleep(1200 * time.Millisecond)
				cluster.Launch(voter)
				time.Sleep(300 * time.Millisecond)
			}
			require.NotContains(t, fmt.Sprint(listVoters(t, cluster)), voter)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
				client, leader := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader()
				impair(t, cluster, topology.ServerID{Group: (leader.Group + 1) % 5, Slot: 14}.String())
				for range 20 {
					time.Sleep(250 * time.Millisecond)
					startTime := time.Now()
					clienttest.PutData(t, client, "key", []byte("data"))
					require.Less(t, time.Since(startTime), 200*time.Millisecond)
				}
			})
		})
	}
}

func TestVotersOnFullDisksKeepTheirServersAndResume(t *testing.T) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 2, 5000)
		cluster.SetFreeBytes(0, "all")
		time.Sleep(20 * time.Second)
		cluster.SetFreeBytes(memdisk.DefaultCapacity, "all")
		clienttest.RequireObjects(t, client, objects)
		cluster.WaitUntilHealthy()
		for _, voter := range cluster.GetConfig().InitialVoters {
			require.NoError(t, cluster.GetFailure(voter))
		}
	})
}

func TestStatusCountsTheCatalogInItsMargin(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.WaitUntilHealthy()
		require.Equal(t, 4, cluster.FetchReport().SurvivableLosses)
		followers := slices.DeleteFunc(listVoters(t, cluster), func(voter topology.ServerID) bool { return voter == cluster.WaitForLeader() })
		cluster.Kill(clustertest.FormatTargets(followers[:3]...)...)
		report := cluster.FetchReport()
		require.Equal(t, 1, report.SurvivableLosses)
		require.Equal(t, followers[:3], report.MissingVoters)
		require.Greater(t, report.FileSurvivableLosses, 10)
	})
}
