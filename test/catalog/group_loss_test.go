package catalog_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
)

// putBetweenLosses silences a voter and writes "new". It then kills a group plus 2 more of voters, but not the leader.
func putBetweenLosses(t *testing.T, cluster *clustertest.Cluster, voters []string) {
	client, leaderGroup := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader().Group.String()
	clienttest.PutData(t, client, "other", []byte("data"))
	others := slices.DeleteFunc(voters, func(voter string) bool { return strings.HasPrefix(voter, leaderGroup) })
	cluster.CutPower(others[0])
	clienttest.PutData(t, client, "key", []byte("new"))
	cluster.Kill(others[2][:len(leaderGroup)], others[4], others[6])
}

// requireCatalogOutage requires that the lookup of "key" is refused.
func requireCatalogOutage(t *testing.T, cluster *clustertest.Cluster) {
	_, err := clienttest.Open(t, cluster, coset.Options{Timeout: 15 * time.Second}).Stat(t.Context(), bucket, "key")
	require.ErrorIs(t, err, coset.ErrUnavailable)
}

func TestPutAfterASilentVoterLossSurvivesAGroupPlusTwoVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		putBetweenLosses(t, cluster, voters)
		requireKey(t, cluster, "new")
	})
}

func TestRecoveryAfterFailedVoterReplacementsLosesNoPut(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		spares := slices.DeleteFunc(clustertest.FormatTargets(cluster.GetConfig().ListServers()...), func(name string) bool { return slices.Contains(voters, name) })
		cluster.SetDiskFault(memdisk.Fault{PathContains: "/catalog/", Err: syscall.EACCES}, spares...)
		putBetweenLosses(t, cluster, voters)
		requireCatalogOutage(t, cluster)
		output, err := recoverCatalog(t, cluster, false)
		require.NoError(t, err, output)
		requireKey(t, cluster, "new")
	})
}

func TestColdStartWithoutAGroupPlusTwoVotersNeedsAConfirmation(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.CutPower("all")
		lost := cluster.ResolveTargets("g00", voters[2], voters[4])
		for _, server := range cluster.GetConfig().ListServers() {
			if !slices.Contains(lost, server) {
				cluster.Launch(server.String())
			}
		}
		requireCatalogOutage(t, cluster)
		_, err := recoverCatalog(t, cluster, false)
		require.ErrorContains(t, err, "--confirm")
		requireRecovery(t, cluster, true)
		require.NoError(t, cluster.Session.Catalog.AcceptLostCommits(t.Context()))
		_, err = cluster.Session.Catalog.Lookup(t.Context(), bucket, "key")
		require.NoError(t, err)
	})
}

func TestColdStartAfterAGroupPlusTwoVotersHaveLostTheirDisks(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.CutPower("all")
		cluster.Wipe("g00", voters[2], voters[4])
		cluster.Launch("g01", "g02", "g03", "g04")
		requireNoOpenGate(t, cluster, 10*time.Second) // The silent voters may hold a commit that a rolled-back group has lost.
		cluster.Start("all")
		requireKey(t, cluster, "old")
	})
}

func TestPutWaitsAboutFiveSecondsWhenTheLostGroupHeldTheLeader(t *testing.T) {
	for name, stopServers := range map[string]func(*clustertest.Cluster, ...string){
		"kill": (*clustertest.Cluster).Kill, "power loss": (*clustertest.Cluster).CutPower,
	} {
		t.Run(name, func(t *testing.T) {
			runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
				client, leader := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader()
				clienttest.PutData(t, client, "other", []byte("data"))
				stopServers(cluster, leader.Group.String(), ((leader.Group+1)%5).String()+"s05", ((leader.Group+2)%5).String()+"s05")
				cluster.WaitForLeader() // A split vote can prolong the election.
				startTime := time.Now()
				clienttest.PutData(t, client, "key", []byte("new"))
				assert.Less(t, time.Since(startTime), 5*time.Second)
			})
		})
	}
}

// Every server that could succeed the lost voter in its own zone is lost too, and the map shows that only after the first plan.
func TestPutDoesNotWaitForTheJoinOfALostServer(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutData(t, client, "other", []byte("data"))
		servers := cluster.GetConfig().ListGroupServers((cluster.WaitForLeader().Group + 1) % 5)
		cluster.CutPower(servers[14].String())
		time.Sleep(1500 * time.Millisecond)
		cluster.CutPower(clustertest.FormatTargets(servers[1:13]...)...)
		startTime := time.Now()
		clienttest.PutData(t, client, "key", []byte("new"))
		assert.Less(t, time.Since(startTime), 5500*time.Millisecond)
	})
}
