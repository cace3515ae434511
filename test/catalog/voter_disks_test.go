package catalog_test

import (
	"fmt"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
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

func findFollower(t *testing.T, cluster *clustertest.Cluster) topology.ServerID {
	return slices.DeleteFunc(listVoters(t, cluster), func(voter topology.ServerID) bool { return voter == cluster.WaitForLeader() })[0]
}

func TestUnreadableCatalogFileIsSetAside(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 2, 5000)
		cluster.WaitUntilHealthy()
		for _, pattern := range []string{"*.log", "MANIFEST-*", "OPTIONS-*", "*.sst"} {
			voter := findFollower(t, cluster)
			cluster.Stop(voter.String())
			files, damagedPath := cluster.GetDisk(voter).GetFiles(), path.Join(clustertest.DataDirectory, "catalog-damaged")
			require.NoError(t, files.RemoveAll(damagedPath))
			names, err := files.List(path.Join(clustertest.DataDirectory, consensus.DatabaseDirectoryName))
			require.NoError(t, err)
			name := slices.Max(slices.DeleteFunc(names, func(name string) bool { isMatch, _ := path.Match(pattern, name); return !isMatch }))
			cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Reads, PathContains: "/catalog/" + name, Err: syscall.EIO}, voter.String())
			cluster.Launch(voter.String())
			cluster.WaitUntil(10*time.Second, name+" is set aside", func() bool { _, err := files.Stat(path.Join(damagedPath, name)); return err == nil })
			cluster.SetDiskFault(memdisk.Fault{}, voter.String())
			time.Sleep(10 * time.Second)
			require.NoError(t, cluster.GetFailure(voter), name)
			require.EqualValues(t, len(objects), cluster.GetServer(voter).Store.GetUsage().ShareCount)
			cluster.WaitUntilHealthy()
		}
		clienttest.RequireObjects(t, client, objects)
	})
}

// A hard disk with time-limited error recovery stalls all commands for 7 s.
func TestDiskStallOfSevenSecondsReplacesNoVoter(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, voters := clienttest.Open(t, cluster, coset.Options{}), listVoters(t, cluster)
		for _, voter := range []topology.ServerID{findFollower(t, cluster), cluster.WaitForLeader()} {
			cluster.SetDiskFault(memdisk.Fault{IsBlocked: true}, voter.String())
			time.AfterFunc(7*time.Second, func() { cluster.SetDiskFault(memdisk.Fault{}, voter.String()) })
			for range 12 {
				clienttest.PutData(t, client, "key", []byte("data"))
				time.Sleep(time.Second)
			}
			require.Equal(t, voters, listVoters(t, cluster))
		}
	})
}

func TestVoterOfADistantZoneIsSlowOnlyWithAFault(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		distantZone := int(cluster.WaitForLeader().Group)
		cluster.SetZoneLinks(memnet.Link{Delay: time.Millisecond})
		for offset := 1; offset < 5; offset++ {
			cluster.Network.SetZoneLink(distantZone, (distantZone+offset)%5, memnet.Link{Delay: 15 * time.Millisecond})
		}
		time.Sleep(15 * time.Second)
		require.Empty(t, cluster.FetchReport().SlowVoters)
		require.NotEqualValues(t, distantZone, cluster.WaitForLeader().Group)

		voter := topology.ServerID{Group: topology.GroupID(distantZone), Slot: 14}
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: consensus.DatabaseDirectoryName, Delay: 100 * time.Millisecond}, voter.String())
		time.Sleep(10 * time.Second)
		require.Equal(t, []topology.ServerID{voter}, cluster.FetchReport().SlowVoters)
	})
}

func TestVotersResumeAfterTheSystemHadNoFreeFile(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.SetDiskFault(memdisk.Fault{PathContains: "/catalog", Err: syscall.ENFILE}, clustertest.AllServers)
		time.Sleep(20 * time.Second)
		_, hasLeader := cluster.FindLeader()
		require.False(t, hasLeader)
		cluster.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
		requireKey(t, cluster, "old")
		putKey(t, cluster, "new")
		for _, voter := range cluster.ResolveTargets(voters...) {
			require.NoError(t, cluster.GetFailure(voter))
		}
	})
}

func TestStatusOmitsAVoterWhoseDiskHasJustBlocked(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.WaitUntilHealthy()
		blocked := findFollower(t, f.Cluster)
		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, IsBlocked: true}, blocked.String())
		f.putObjects("key")
		report := f.FetchReport()
		killGroupPlusTwoVoters(t, f.Cluster, blocked)
		client := clienttest.OpenOnLab(t, f.Administrator, coset.Options{Timeout: 12 * time.Second})
		err := client.CreateBucket(t.Context(), "other", coset.BucketOptions{})
		assert.True(t, err == nil || len(report.MissingVoters) > 0, "status showed no missing voter, and a mutation failed: %v", err)
		assert.Equal(t, []topology.ServerID{blocked}, report.MissingVoters)
		f.Kill(blocked.String())
		output, err := recoverCatalog(t, f.Cluster, false)
		require.NoError(t, err)
		require.Contains(t, output, "nothing is lost")
		f.requireContents()
	})
}

func TestStatusStaysHealthyWhileANewLeaderLacksReports(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 2, 5000)
		cluster.WaitUntilHealthy()
		leader := cluster.WaitForLeader()
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, PathContains: consensus.DatabaseDirectoryName, Delay: 200 * time.Millisecond}, leader.String())
		for deadline := time.Now().Add(20 * time.Second); cluster.WaitForLeader() == leader; time.Sleep(10 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline))
		}
		cluster.SetDiskFault(memdisk.Fault{}, leader.String())
		for range 5 {
			require.Equal(t, health.Verdict{Level: health.Healthy}, cluster.FetchReport().GetVerdict())
		}
	})
}
