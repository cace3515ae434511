package catalog_test

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/consensus/recoveryplan"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// confirmationDuration is the time after a start within which the leader confirms a server.
const confirmationDuration = 15 * time.Second

// addGroups applies a configuration with groupCount groups, and returns the new servers. It starts none.
func addGroups(t *testing.T, cluster *clustertest.Cluster, groupCount int) []topology.ServerID {
	extendedConfig := identitytest.NewConfig(groupCount)
	added := extendedConfig.ListServers()[75:]
	for _, id := range added {
		extendedConfig.FindGroup(id.Group).Addresses[id.Slot] = "new-" + id.String() + ":7000"
	}
	require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), cluster.Identity.UpdateConfig(func(config *topology.Config) {
		config.Groups = slices.Concat(config.Groups, extendedConfig.Groups[5:])
	})))
	time.Sleep(3 * time.Second) // The servers store the configuration.
	return added
}

// partitionWithUnreportedGroups adds two groups, cuts off a lab and serverCount servers that include voterCount voters, and then starts
// those groups. It returns the lab's client.
func partitionWithUnreportedGroups(t *testing.T, cluster *clustertest.Cluster, voterCount, serverCount int) *catalogclient.Client {
	voters, added := listVoters(t, cluster), addGroups(t, cluster, 7)
	lab := cluster.NewLab(clustertest.LabOptions{})
	client := lab.OpenSession().Catalog
	nonVoters := slices.DeleteFunc(cluster.ResolveTargets("all"), func(server topology.ServerID) bool { return slices.Contains(voters, server) })
	slices.SortStableFunc(nonVoters, func(a, b topology.ServerID) int { return cmp.Compare(a.Slot, b.Slot) })
	cluster.Partition(append(clustertest.FormatTargets(slices.Concat(voters[:voterCount], nonVoters[:serverCount-voterCount])...), lab.Name)...)
	startAtConfiguredAddresses(t, cluster, added)
	return client
}

func TestRecoveryRefusesWhileMissingServersCanHoldALease(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		oldCatalog := partitionWithUnreportedGroups(t, cluster, 6, 30)
		_, err := recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, "45 of 75 servers answer, and 46 must")
		require.NoError(t, oldCatalog.CreateBucket(t.Context(), "other", false))
	})
}

func TestRecoveryWithUnreportedGroupsFollowsTheEndOfTheLease(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		oldCatalog := partitionWithUnreportedGroups(t, cluster, 6, 29)
		output, err := recoverCatalog(t, cluster, true)
		require.NoError(t, err, output)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err = oldCatalog.Lookup(ctx, bucket, "key")
		require.ErrorIs(t, err, errcode.ErrUnavailable)
	})
}

// The restore file is written before the partition, so that the restored voters' own census must refuse too.
func TestRestoreWithUnreportedGroupsMakesNoSecondCatalog(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		f, backupPath := &fixture{T: t, Cluster: cluster}, filepath.Join(t.TempDir(), "backup")
		f.runCommand(0, "admin", "backup-catalog", backupPath)
		newVoters := listVoters(t, cluster)
		for index := range newVoters {
			newVoters[index].Slot -= 2
		}
		targets := clustertest.FormatTargets(newVoters...)
		backupFile, err := os.ReadFile(backupPath)
		require.NoError(t, err)
		var restoreFile bytes.Buffer
		_, err = backup.WriteRestoreFile(t.Context(), cluster.Session, &restoreFile, bytes.NewReader(backupFile), newVoters)
		require.NoError(t, err)
		oldCatalog := partitionWithUnreportedGroups(t, cluster, 10, 38)
		output := f.runCommand(2, "admin", "restore-catalog", "--confirm", "--voters", strings.Join(targets, ","), backupPath, backupPath+".restore")
		require.Contains(t, output, "37 of 75 servers answer, and 46 must")
		cluster.Kill(targets...)
		installRestoreFile(t, cluster, newVoters, restoreFile.Bytes())
		cluster.Launch(targets...)
		requireOneCatalog(t, cluster, oldCatalog)
	})
}

func TestUninstalledGroupsBlockNeitherAColdStartNorARecovery(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		addGroups(t, cluster, 15)
		cluster.Kill("all")
		cluster.Launch("all")
		requireKey(t, cluster, "old")
		cluster.Wipe(voters[:7]...)
		requireRecovery(t, cluster, true)
	})
}

func TestArbitersFollowInstalledAndDrainedGroups(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		waitForArbiters := func(expected ...topology.GroupID) {
			cluster.WaitUntil(time.Minute, "the arbiters change", func() bool {
				clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
				return err == nil && clusterMap.Arbiters.OutgoingGroups == nil && slices.Equal(clusterMap.Arbiters.Groups, expected)
			})
		}
		startAtConfiguredAddresses(t, cluster, addGroups(t, cluster, 7)[:15+2])
		waitForArbiters(0, 1, 2, 3, 4, 5)
		startTime := time.Now()
		require.NoError(t, cluster.Session.Catalog.SetGroupState(t.Context(), 0, topology.GroupDraining))
		waitForArbiters(1, 2, 3, 4, 5)
		require.Greater(t, time.Since(startTime), recoveryplan.LeaseExpiryDelay, "the leases under the previous arbiters must end first")
	})
}

// The recovery is stored by exactly 46 servers, so the old side lacks one server for a lease.
func TestServersWithEmptyDisksDoNotReviveAReplacedCatalog(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		time.Sleep(confirmationDuration)
		lab := cluster.NewLab(clustertest.LabOptions{})
		oldCatalog, oldSide := lab.OpenSession().Catalog, append(voters[:6:6], lab.Name)
		for _, server := range cluster.ResolveTargets("g00", "g01") {
			if len(oldSide) < 1+29 && !slices.Contains(voters, server.String()) {
				oldSide = append(oldSide, server.String())
			}
		}
		cluster.Partition(oldSide...)
		requireRecovery(t, cluster, true)
		wiped := []string{"g04s00", "g04s01", "g04s02"}
		cluster.Wipe(wiped...)
		cluster.Partition(append(oldSide, wiped...)...)
		cluster.Launch(wiped...)
		ctx, cancel := context.WithTimeout(t.Context(), 2*confirmationDuration)
		defer cancel()
		_, err := oldCatalog.Lookup(ctx, bucket, "key")
		require.ErrorIs(t, err, errcode.ErrUnavailable)
	})
}

func TestDeadGroupLeavesTheArbitersBeforeItCanBeRemoved(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Kill("g05")
		var clusterMap *topology.Map
		cluster.WaitUntil(2*time.Minute, "the group is no arbiter", func() bool {
			var err error
			clusterMap, err = cluster.Session.Catalog.RefreshMap(t.Context())
			return err == nil && !clusterMap.Arbiters.HasGroup(5) && !slices.ContainsFunc(clusterMap.Voters, func(voter topology.ServerID) bool { return voter.Group == 5 })
		})
		current, next, outdated := cluster.Identity.GetConfig(), cluster.Identity.GetConfig(), *clusterMap
		next.Serial, next.Groups = next.Serial+1, next.Groups[:5]
		require.NoError(t, clusterMap.CheckConfigChange(current, next, false))
		outdated.Arbiters = &topology.Arbiters{Groups: next.ListGroupIDs(), OutgoingGroups: current.ListGroupIDs()}
		require.ErrorContains(t, outdated.CheckConfigChange(current, next, false), "still counts for a cold start")
	})
}
