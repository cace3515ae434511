package catalog_test

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// partitionWithUnreportedGroups adds two groups, cuts off a lab and serverCount servers that include voterCount voters, and then starts
// those groups. It returns the lab's client. A lease needs 38 of the 75 servers that have reported, and a lineage quorum is 61 of 105.
func partitionWithUnreportedGroups(t *testing.T, cluster *clustertest.Cluster, voterCount, serverCount int) *catalogclient.Client {
	extendedConfig, voters := identitytest.NewConfig(7), listVoters(t, cluster)
	require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), cluster.Identity.UpdateConfig(func(config *topology.Config) {
		config.Groups = slices.Concat(config.Groups, extendedConfig.Groups[5:])
	})))
	time.Sleep(3 * time.Second) // The servers store the configuration.
	lab := cluster.NewLab(clustertest.LabOptions{})
	client := lab.OpenSession().Catalog
	nonVoters := slices.DeleteFunc(cluster.ResolveTargets("all"), func(server topology.ServerID) bool { return slices.Contains(voters, server) })
	slices.SortStableFunc(nonVoters, func(a, b topology.ServerID) int { return cmp.Compare(a.Slot, b.Slot) })
	cluster.Partition(append(clustertest.FormatTargets(slices.Concat(voters[:voterCount], nonVoters[:serverCount-voterCount])...), lab.Name)...)
	startReplacements(t, cluster, extendedConfig.ListServers()[75:])
	return client
}

func TestRecoveryRefusesWhileMissingServersCanHoldALease(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		oldCatalog := partitionWithUnreportedGroups(t, cluster, 6, 38)
		_, err := recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, "67 of 105 servers answer, and 68 must")
		require.NoError(t, oldCatalog.CreateBucket(t.Context(), "other", false))
	})
}

func TestRecoveryWithUnreportedGroupsFollowsTheEndOfTheLease(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		oldCatalog := partitionWithUnreportedGroups(t, cluster, 6, 37)
		output, err := recoverCatalog(t, cluster, true)
		require.NoError(t, err, output)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err = oldCatalog.Lookup(ctx, bucket, "key")
		require.ErrorIs(t, err, errcode.ErrUnavailable)
	})
}

// No voter is reachable that could report the number of servers that a lease needs.
func TestKnownBugRestoreWithUnreportedGroupsMakesTwoCatalogs(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		f, backupPath := &fixture{T: t, Cluster: cluster}, filepath.Join(t.TempDir(), "backup")
		f.runCommand(0, "admin", "backup-catalog", backupPath)
		newVoters := listVoters(t, cluster)
		for index := range newVoters {
			newVoters[index].Slot -= 2
		}
		targets := clustertest.FormatTargets(newVoters...)
		oldCatalog := partitionWithUnreportedGroups(t, cluster, 10, 38)
		f.runCommand(0, "admin", "restore-catalog", "--confirm", "--voters", strings.Join(targets, ","), backupPath, backupPath+".restore")
		restoreFile, err := os.ReadFile(backupPath + ".restore")
		require.NoError(t, err)
		cluster.Kill(targets...)
		installRestoreFile(t, cluster, newVoters, restoreFile)
		cluster.Launch(targets...)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, cluster.Session.Catalog.CreateBucket(ctx, "other", false))
		err = oldCatalog.CreateBucket(ctx, "other", false)
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Error(t, err) })
	})
}
