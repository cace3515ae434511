package catalog_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
)

func TestPutAfterASilentVoterLossSurvivesAGroupPlusTwoVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		client, leaderGroup := clienttest.Open(t, cluster, coset.Options{}), cluster.WaitForLeader().Group.String()
		clienttest.PutData(t, client, "other", []byte("data"))
		others := slices.DeleteFunc(voters, func(voter string) bool { return strings.HasPrefix(voter, leaderGroup) })
		cluster.CutPower(others[0])
		clienttest.PutData(t, client, "key", []byte("new"))
		cluster.Kill(others[2][:len(leaderGroup)], others[4], others[6])
		requireKey(t, cluster, "new")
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
