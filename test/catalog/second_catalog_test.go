package catalog_test

import (
	"bytes"
	"context"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestMinorityOfServersCanNeitherRecoverNorRestore(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		f, backupPath := &fixture{T: t, Cluster: cluster}, filepath.Join(t.TempDir(), "backup")
		f.runCommand(0, "admin", "backup-catalog", backupPath)
		cluster.Partition("z3", "z4", "g02s05", cluster.Administrator.Name)
		time.Sleep(5 * time.Second)
		require.True(t, cluster.FetchReport().IsCallerCutOff)
		require.Contains(t, f.runCommand(2, "admin", "recover-catalog", "--confirm"), "31 of 75 servers answer, and 46 must")
		require.Contains(t, f.runCommand(2, "admin", "restore-catalog", "--confirm", backupPath, backupPath+".restore"), "46 must")
		client := cluster.NewLab(clustertest.LabOptions{}).OpenSession().Catalog
		require.NoError(t, client.CreateBucket(t.Context(), "other", false))
		cluster.Heal()
		time.Sleep(5 * time.Second)
		_, err := client.GetBucket(t.Context(), "other")
		require.NoError(t, err)
	})
}

func TestServersWithEmptyDisksCountForARecovery(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		cluster.Wipe("g00", "g01", "g02", "g03")
		_, err := recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, "with empty disks")
		cluster.Launch("all")
		requireRecovery(t, cluster, true)
		_, err = cluster.Session.Catalog.Lookup(t.Context(), bucket, "key")
		require.NoError(t, err)
	})
}

// Seven voters and one lab are behind a partition that never heals, so no server can tell them of the new catalog.
func TestPartitionedQuorumStopsBeforeItsSuccessorServes(t *testing.T) {
	for _, procedure := range []string{"recovery", "restore"} {
		t.Run(procedure, func(t *testing.T) {
			runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
				var backupFile, restoreFile bytes.Buffer
				_, err := backup.Write(t.Context(), cluster.Session, &backupFile, time.Minute)
				require.NoError(t, err)
				newVoters := cluster.ResolveTargets(voters...)
				for index := range newVoters {
					newVoters[index].Slot -= 5
				}
				_, err = backup.WriteRestoreFile(t.Context(), cluster.Session, &restoreFile, &backupFile, newVoters)
				require.NoError(t, err)
				lab := cluster.NewLab(clustertest.LabOptions{})
				client := lab.OpenSession().Catalog
				cluster.Partition(append(slices.Clone(voters[:7]), lab.Name)...)
				_, err = client.List(t.Context(), catalog.ListRequest{Bucket: bucket})
				require.NoError(t, err)

				if procedure == "recovery" {
					requireRecovery(t, cluster, true)
				} else {
					cluster.Kill(clustertest.FormatTargets(newVoters...)...)
					installRestoreFile(t, cluster, newVoters, restoreFile.Bytes())
					cluster.Launch("all")
					waitForAllVoters(t, cluster)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				_, err = client.Lookup(ctx, bucket, "key")
				require.ErrorIs(t, err, errcode.ErrUnavailable)
				ctx, cancel = context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				require.ErrorContains(t, client.CreateBucket(ctx, "other", false), "the catalog did not answer")
			})
		})
	}
}

func TestAddedGroupsThatHaveNotStartedDoNotEndTheLease(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		require.NoError(t, cluster.Session.Catalog.ApplyConfig(t.Context(), cluster.Identity.UpdateConfig(func(config *topology.Config) {
			config.Groups = slices.Concat(config.Groups, identitytest.NewConfig(15).Groups[5:])
		})))
		time.Sleep(15 * time.Second)
		requireKey(t, cluster, "old")
	})
}

func TestRecoveryRefusesWhileAVoterHearsFromALeader(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		leader := cluster.WaitForLeader().String()
		followers := slices.DeleteFunc(voters, func(voter string) bool { return voter == leader })
		cluster.DropTraffic([]string{cluster.Administrator.Name}, append(followers[:4], leader))
		_, err := recoverCatalog(t, cluster, true)
		require.ErrorContains(t, err, leader+" leads the catalog")
	})
}

// The two survivors of a recovery are a quorum in one group, until they have added voters.
func TestRolledBackSurvivorsOfARecoveryRunNoSecondCatalog(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.Kill("all")
		cluster.Launch(voters[8:]...)
		recoverWithoutLineageQuorum(t, cluster.Session)
		time.Sleep(5 * time.Second)
		images := cluster.CopyDisks("g04")
		cluster.Start("all")
		putKey(t, cluster, "new")
		laterVoters := clustertest.FormatTargets(listVoters(t, cluster)...)
		cluster.Kill(append(laterVoters, "g04")...)
		cluster.RollBackDisks(images)
		cluster.Launch("g04")
		require.False(t, clustertest.PollUntil(20*time.Second, func() bool { _, hasLeader := cluster.FindLeader(); return hasLeader }))
		cluster.Start("all")
		requireKey(t, cluster, "new")
	})
}

func TestReplacedCatalogStaysStoppedWithAGroupOnItsFirstDiskImage(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		cluster.Partition(voters[:5]...)
		requireRecovery(t, cluster, false)
		cluster.Kill(clustertest.FormatTargets(listVoters(t, cluster)...)...)
		cluster.Wipe("g04")
		for _, voter := range cluster.ResolveTargets(voters[8:]...) {
			require.NoError(t, cluster.GetDisk(voter).CreateDirectory(clustertest.DataDirectory, consensus.BootstrapFileName))
		}
		cluster.Partition(append(slices.Clone(voters[:5]), "g04")...)
		cluster.Launch("g04")
		require.False(t, clustertest.PollUntil(20*time.Second, func() bool { _, hasLeader := cluster.FindLeader(); return hasLeader }))
	})
}

func TestDeleteAfterARecoveryFromOneGroupWaitsForOtherVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		time.Sleep(time.Second)
		cluster.Kill(voters[:8]...)
		cluster.Kill("g00") // The new leader waits 2 s for this group's report before it adds voters.
		output, err := recoverCatalog(t, cluster, true)
		require.NoError(t, err, output)
		_, err = cluster.Session.Catalog.Delete(t.Context(), catalog.DeleteRequest{Bucket: bucket, Targets: []catalog.DeleteTarget{{Key: "key"}}})
		require.NoError(t, err)
		require.Len(t, cluster.GetServer(cluster.WaitForLeader()).CatalogService.GetConsensusStatus().Membership.Voters, 12)
	})
}

func TestPartitionedQuorumAcknowledgesNoDeleteThatARecoveryLoses(t *testing.T) {
	for _, voterCount := range []int{6, 7, 9} {
		t.Run(strconv.Itoa(voterCount), func(t *testing.T) {
			runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
				lab, leader := cluster.NewLab(clustertest.LabOptions{}), cluster.WaitForLeader().String()
				followers := slices.DeleteFunc(voters, func(voter string) bool { return voter == leader })
				cluster.Partition(append(followers[:voterCount-1], leader, lab.Name)...)
				ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
				defer cancel()
				_, err := lab.OpenSession().Catalog.Delete(ctx, catalog.DeleteRequest{Bucket: bucket, Targets: []catalog.DeleteTarget{{Key: "key"}}})
				require.ErrorIs(t, err, errcode.ErrOutcomeUnknown)
				requireRecovery(t, cluster, true)
			})
		})
	}
}

func TestMessagesFromBeforeAPartitionConfirmNoDelete(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Millisecond, 10 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
				lab, leaderGroup := cluster.NewLab(clustertest.LabOptions{}), cluster.WaitForLeader().Group
				client, distantGroup := lab.OpenSession().Catalog, (leaderGroup+1)%5
				cluster.Network.SetZoneLink(int(leaderGroup), int(distantGroup), memnet.Link{Delay: 15 * time.Millisecond})
				deleteKey := func(key string) error {
					ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
					defer cancel()
					_, err := client.Delete(ctx, catalog.DeleteRequest{Bucket: bucket, Targets: []catalog.DeleteTarget{{Key: key}}})
					return err
				}
				require.NoError(t, deleteKey("other"))
				var deletes sync.WaitGroup
				defer deletes.Wait()
				for index := range 20 { // These keep responses of the distant voters in transit.
					deletes.Go(func() { _ = deleteKey(strconv.Itoa(index)) })
					time.Sleep(3 * time.Millisecond)
				}
				nearVoters := slices.DeleteFunc(voters, func(voter string) bool { return strings.HasPrefix(voter, distantGroup.String()) })
				cluster.Partition(append(nearVoters, lab.Name)...)
				time.Sleep(delay)
				require.ErrorIs(t, deleteKey("key"), errcode.ErrOutcomeUnknown)
				requireRecovery(t, cluster, true)
			})
		})
	}
}

func TestDeleteDoesNotWaitForALostGroupPlusTwoVoters(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		leaderGroup := cluster.WaitForLeader().Group.String()
		others := slices.DeleteFunc(voters, func(voter string) bool { return strings.HasPrefix(voter, leaderGroup) })
		cluster.CutPower(others[0][:len(leaderGroup)], others[2], others[4])
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_, err := cluster.Session.Catalog.Delete(ctx, catalog.DeleteRequest{Bucket: bucket, Targets: []catalog.DeleteTarget{{Key: "key"}}})
		require.NoError(t, err)
	})
}
