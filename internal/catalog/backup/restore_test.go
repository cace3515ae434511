package backup_test

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	timeout       = time.Minute
	sweepInterval = 4 * time.Second
)

// fixture is a cluster with two groups in zones 0 and 1, objects, and a backup that has them all.
type fixture struct {
	*clustertest.Cluster
	t       *testing.T
	client  *coset.Client
	objects map[string][]byte
	backup  bytes.Buffer
}

func runFixture(t *testing.T, test func(f *fixture)) {
	t.Parallel()
	timing := topology.Timing{GracePeriod: time.Minute, Retention: time.Second, SweepInterval: sweepInterval}
	clustertest.Run(t, clustertest.Options{GroupCount: 7, Timing: timing}, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{Cluster: cluster, t: t, client: clienttest.Open(t, cluster, coset.Options{})}
		f.objects = clienttest.PutObjects(t, f.client, "key", 24, 2000)
		f.writeBackup()
		test(f)
	})
}

func (f *fixture) writeBackup() {
	f.backup.Reset()
	_, err := backup.Write(f.t.Context(), f.Session, &f.backup, timeout)
	require.NoError(f.t, err)
}

// setGroups applies a configuration with groups, and gives the servers time to fetch it.
func (f *fixture) setGroups(groups []topology.Group) {
	signed := f.Identity.UpdateConfig(func(config *topology.Config) { config.Groups = groups })
	require.NoError(f.t, f.Session.Catalog.ApplyConfig(f.t.Context(), signed))
	time.Sleep(3 * time.Second)
}

// drainGroups returns when the groups hold no placement, voter or share and are no arbiters, as coset admin drain does.
func (f *fixture) drainGroups(groups ...topology.GroupID) {
	for _, group := range groups {
		require.NoError(f.t, f.Session.Catalog.SetGroupState(f.t.Context(), group, topology.GroupDraining))
	}
	f.WaitUntil(5*time.Minute, "the groups are empty", func() bool {
		clusterMap, err := f.Session.Catalog.RefreshMap(f.t.Context())
		return err == nil && !slices.ContainsFunc(groups, func(group topology.GroupID) bool {
			return f.GetServer(topology.ServerID{Group: group, Slot: 3}).Store.GetUsage().ShareCount > 0 || clusterMap.Arbiters.HasGroup(group) ||
				slices.ContainsFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.HasGroup(group) }) ||
				slices.ContainsFunc(clusterMap.Voters, func(voter topology.ServerID) bool { return voter.Group == group })
		})
	})
}

// restoreCatalog erases the catalog on all servers, starts only targets, and restores the backup with the session of lab.
func (f *fixture) restoreCatalog(lab *clustertest.Lab, targets ...string) *backup.Restore {
	f.Kill(clustertest.AllServers)
	for _, server := range f.GetConfig().ListServers() {
		require.NoError(f.t, f.GetDisk(server).GetFiles().RemoveAll(path.Join(clustertest.DataDirectory, consensus.DatabaseDirectoryName)))
	}
	f.Launch(targets...)
	var restoreFile bytes.Buffer
	restore, err := backup.WriteRestoreFile(f.t.Context(), lab.OpenSession(), &restoreFile, &f.backup, nil)
	require.NoError(f.t, err)
	f.Kill(clustertest.FormatTargets(restore.Voters...)...)
	restorePath := path.Join(clustertest.DataDirectory, consensus.RestoreFileName)
	for _, voter := range restore.Voters {
		file, err := f.GetDisk(voter).GetFiles().Create(restorePath, vfs.WriteCategoryUnspecified)
		require.NoError(f.t, err)
		_, err = file.Write(slices.Clone(restoreFile.Bytes()))
		require.NoError(f.t, err)
		require.NoError(f.t, file.Close())
	}
	f.Start(targets...)
	return restore
}

// listUnreadableKeys returns, for each unreadable key, whether it is lost.
func (f *fixture) listUnreadableKeys() map[string]bool {
	keys := map[string]bool{}
	for key, err := range filecheck.ListUnreadableKeys(f.t.Context(), f.Session, timeout) {
		require.NoError(f.t, err)
		keys[key.Key] = key.IsLost()
	}
	return keys
}

func (f *fixture) releaseLostShares() {
	require.NoError(f.t, f.Session.Catalog.ReleaseLostShares(f.t.Context()))
	time.Sleep(2 * sweepInterval)
}

func TestRestoreFindsSharesAfterMovesAndRemovalOfGroup(t *testing.T) {
	if testing.Short() {
		t.Skip("drains two groups, which takes minutes under the race detector")
	}
	runFixture(t, func(f *fixture) {
		outdatedLab := f.NewLab(clustertest.LabOptions{})
		clienttest.PutData(f.t, f.client, "key3", []byte("overwritten after the backup"))
		f.drainGroups(0, 1)
		f.setGroups(f.GetConfig().Groups[1:])

		// g06s14 is a first choice for a voter, and stays down.
		targets := clustertest.FormatTargets(f.GetConfig().ListServers()[15:]...)
		targets = slices.DeleteFunc(targets, func(name string) bool { return name == "g06s14" })
		restore := f.restoreCatalog(outdatedLab, targets...)
		require.Equal(f.t, len(restore.Voters), restore.LiveVoterCount)
		require.Equal(f.t, map[string]bool{"key3": false}, f.listUnreadableKeys())
		f.Start("g06s14")
		f.Session = f.Administrator.OpenSession() // Like a new command, it has no dial backoff for that server.
		require.Equal(f.t, map[string]bool{"key3": true}, f.listUnreadableKeys())
		f.releaseLostShares()
		require.NoError(f.t, f.client.Delete(f.t.Context(), clustertest.Bucket, "key3"))
		delete(f.objects, "key3")
		clienttest.RequireObjects(f.t, f.client, f.objects)
		f.WaitUntilHealthy()
	})
}

func TestReleaseKeepsSharesThatAreNotYetLocated(t *testing.T) {
	if testing.Short() {
		t.Skip("drains two groups, which takes minutes under the race detector")
	}
	runFixture(t, func(f *fixture) {
		f.drainGroups(0, 1)
		// The drained groups are no arbiters, so the restore needs 46 of the other 75 servers. These 46 have rank 44, so no object is
		// readable. They leave servers of both g05 and g06 unasked, and without zone 2 no placement satisfies the write rule.
		targets := []string{"g00", "g01", "z3", "z4", "g02s00", "g05s07"}
		for slot := range 7 {
			targets = append(targets, fmt.Sprintf("g05s%02d", slot), fmt.Sprintf("g06s%02d", slot))
		}
		f.restoreCatalog(f.NewLab(clustertest.LabOptions{}), targets...)
		unreadable := f.listUnreadableKeys()
		require.Len(f.t, unreadable, len(f.objects))
		require.NotContains(f.t, slices.Collect(maps.Values(unreadable)), true, "a key whose servers are down counts as lost")
		f.releaseLostShares()

		f.Start("g05", "g06")
		f.WaitUntil(timeout, "every key is readable", func() bool { return len(f.listUnreadableKeys()) == 0 })
		time.Sleep(2 * sweepInterval)
		clienttest.RequireObjects(f.t, f.client, f.objects)

		f.Start("z2")
		f.WaitUntilHealthy()
		f.WaitUntil(timeout, "every segment is confirmed", func() bool {
			status, err := f.Session.Catalog.GetStatus(f.t.Context())
			require.NoError(f.t, err)
			for _, totals := range status.Placements {
				if totals.UnconfirmedCount > 0 {
					return false
				}
			}
			return true
		})
	})
}

func TestRestoreFindsSharesInGroupThatWasAddedLater(t *testing.T) {
	if testing.Short() {
		t.Skip("drains two groups, which takes minutes under the race detector")
	}
	runFixture(t, func(f *fixture) {
		groups := f.GetConfig().Groups
		f.drainGroups(6)
		f.Wipe("g06")
		f.setGroups(groups[:6])
		f.writeBackup()
		f.setGroups(groups)
		f.Start("g06")
		f.drainGroups(0, 1)
		f.restoreCatalog(f.NewLab(clustertest.LabOptions{}), clustertest.AllServers)
		require.Empty(f.t, f.listUnreadableKeys())
		f.releaseLostShares()
		clienttest.RequireObjects(f.t, f.client, f.objects)
	})
}

func TestKeptVersionsSurviveRestore(t *testing.T) {
	runFixture(t, func(f *fixture) {
		ctx, expiry := f.t.Context(), time.Hour
		settings := coset.BucketSettings{Versioning: new(coset.VersioningEnabled), VersionExpiry: &expiry}
		require.NoError(f.t, f.client.ConfigureBucket(ctx, clustertest.Bucket, settings))
		clienttest.PutData(f.t, f.client, "key1", []byte("overwritten before the backup"))
		require.NoError(f.t, f.client.Delete(ctx, clustertest.Bucket, "key2"))
		f.writeBackup()
		clienttest.PutData(f.t, f.client, "key3", []byte("overwritten after the backup"))
		time.Sleep(2 * sweepInterval)
		f.restoreCatalog(f.Administrator, clustertest.AllServers)
		require.Empty(f.t, f.listUnreadableKeys())
		f.releaseLostShares()
		for _, key := range []string{"key1", "key2"} {
			_, err := f.client.Undelete(ctx, clustertest.Bucket, key, coset.NullVersion, coset.Conditions{})
			require.NoError(f.t, err)
		}
		clienttest.RequireObjects(f.t, f.client, f.objects)
		bucket, err := f.client.StatBucket(ctx, clustertest.Bucket)
		require.NoError(f.t, err)
		require.True(f.t, bucket.Versioning == coset.VersioningEnabled && bucket.VersionExpiry == expiry && bucket.KeptCount == 4)
	})
}

// The upload epoch of the deleted version was open at the backup, so no sweep may erase its share before the release.
func TestServerThatReturnsAfterRestoreErasesWhatDiedBeforeTheBackup(t *testing.T) {
	runFixture(t, func(f *fixture) {
		version, err := f.Session.Catalog.Lookup(f.t.Context(), clustertest.Bucket, "key1")
		require.NoError(f.t, err)
		ids, holder := []segment.ID{version.Head.Descriptor.ComputeID()}, topology.ServerID{Group: 2, Slot: 5}
		f.WaitUntilHealthy()
		require.Error(f.t, f.GetServer(holder).Store.CheckErased(ids))
		f.Kill(holder.String())
		require.NoError(f.t, f.client.Delete(f.t.Context(), clustertest.Bucket, "key1"))
		time.Sleep(2 * sweepInterval)
		others := slices.DeleteFunc(slices.Clone(f.GetConfig().ListServers()), func(server topology.ServerID) bool { return server == holder })
		f.writeBackup()
		f.restoreCatalog(f.Administrator, clustertest.FormatTargets(others...)...)
		f.Start(holder.String())
		_, err = f.client.Purge(f.t.Context(), clustertest.Bucket, "key1", coset.PurgeOptions{})
		require.ErrorIs(f.t, err, coset.ErrNotFound)
		require.NoError(f.t, f.GetServer(holder).Store.CheckErased(ids))
	})
}
