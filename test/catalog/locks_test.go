package catalog_test

import (
	"bytes"
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/catalog/service/locks"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

const lockDate = "2100-01-01"

func (f *fixture) lockKeys(keys ...string) {
	for _, key := range keys {
		f.runCommand(0, "retention", "set", bucket+"/"+key, "--until", lockDate)
	}
}

func (f *fixture) requireLocked(bucket, key string) {
	f.Helper()
	info, err := f.client.Stat(f.Context(), bucket, key)
	require.NoError(f, err)
	require.Contains(f, f.runCommand(base.ExitPermission, "rm", bucket+"/"+key, "--version", info.Version.String()), "is locked")
}

func TestLocksOutlastRestoresOfAnOlderBackup(t *testing.T) {
	if testing.Short() {
		t.Skip("it restores 90 servers twice")
	}
	runWithFixture(t, 6, topology.Timing{GracePeriod: time.Hour}, func(t *testing.T, f *fixture) {
		reader := clienttest.OpenOnLab(t, f.NewLab(clustertest.LabOptions{Name: "lab", Grants: bucket + ":read"}), coset.Options{})
		f.putObjects("old", "withdrawn")
		upload, err := f.client.CreateUpload(f.Context(), bucket, "parts", nil)
		require.NoError(t, err)
		var parts []coset.PartInfo
		putPart := func() {
			contents := makeContents()
			part, err := f.client.PutPart(f.Context(), upload, len(parts)+1, bytes.NewReader(contents), coset.PartOptions{})
			require.NoError(t, err)
			parts, f.contents["parts"] = append(parts, part), append(f.contents["parts"], contents...)
		}
		putPart()
		file := f.writeBackup()

		f.runCommand(0, "bucket", "versioning", bucket, "on")
		putPart()
		_, err = f.client.CompleteUpload(f.Context(), upload, parts, coset.CompleteOptions{})
		require.NoError(t, err)
		f.putObjects("new", "original")
		f.runCommand(0, "mv", bucket+"/original", bucket+"/copy")
		f.contents["copy"] = f.contents["original"]
		delete(f.contents, "original")
		lockedKeys := []string{"old", "withdrawn", "parts", "new", "copy"}
		f.lockKeys(lockedKeys...)
		f.runCommand(base.ExitPermission, "rm", "--purge", bucket+"/withdrawn")
		require.NoError(t, f.client.CreateBucket(f.Context(), "archive", coset.BucketOptions{HasLocks: true}))
		f.runCommand(0, "bucket", "retention", "archive", "--days", "7")
		f.runCommand(0, "put", "-", "archive/key")
		f.runCommand(0, "admin", "drain", "g00")

		for _, laterKey := range []string{"after-first-restore", "after-second-restore"} {
			f.restoreBackup(file, "g00") // The drain has left it only its copies of the lock log.
			f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
			f.runCommand(0, "admin", "release-lost-shares", "--confirm")
			f.runCommand(0, "admin", "list-unreadable")
			time.Sleep(3 * time.Second) // Several sweeps erase what the catalog does not know.
			f.requireContents()
			for _, key := range lockedKeys {
				f.requireLocked(bucket, key)
			}
			f.requireLocked("archive", "key")
			require.Equal(t, "compliance:7d\n", f.runCommand(0, "bucket", "retention", "archive"))
			_, err = clienttest.ReadData(f.Context(), reader, "withdrawn")
			require.ErrorIs(t, err, coset.ErrPermission)

			lockedKeys = append(lockedKeys, laterKey)
			f.putObjects(laterKey)
			f.lockKeys(laterKey)
		}
	})
}

// The later backup has completed an upload with its last part. The first restored catalog completes it with both, and locks it.
func TestRestoreRefusesABackupThatWouldEraseALockedVersion(t *testing.T) {
	if testing.Short() {
		t.Skip("it restores the catalog three times")
	}
	runWithOptions(t, clustertest.Options{ConfigureCluster: repairtest.SelectSmallCode, Timing: topology.Timing{Retention: 15 * time.Second}}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		upload, err := f.client.CreateUpload(f.Context(), bucket, "key", nil)
		require.NoError(t, err)
		var parts []coset.PartInfo
		for number := range 2 {
			// A new client appends to an extent of its own.
			contents := makeContents()
			part, err := clienttest.Open(t, f.Cluster, coset.Options{}).PutPart(f.Context(), upload, number+1, bytes.NewReader(contents), coset.PartOptions{})
			require.NoError(t, err)
			parts, f.contents["key"] = append(parts, part), append(f.contents["key"], contents...)
		}
		earlierFile := f.writeBackup()
		_, err = f.client.CompleteUpload(f.Context(), upload, parts[1:], coset.CompleteOptions{})
		require.NoError(t, err)
		laterFile := f.writeBackup()

		f.restoreBackup(earlierFile)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		_, err = f.client.CompleteUpload(f.Context(), upload, parts, coset.CompleteOptions{})
		require.NoError(t, err)
		f.lockKeys("key")

		f.restoreBackup(laterFile)
		time.Sleep(30 * time.Second) // The retention of the dropped part ends.
		for _, command := range []string{"accept-lost-commits", "release-lost-shares"} {
			require.Contains(t, f.runCommand(base.ExitUsage, "admin", command, "--confirm"), `of "key" in bucket`)
		}

		f.restoreBackup(earlierFile)
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		f.requireContents()
		f.requireLocked(bucket, "key")
	})
}

func TestLostVersionCannotBeLocked(t *testing.T) {
	if testing.Short() {
		t.Skip("the restore takes over a minute under the race detector")
	}
	runWithOptions(t, clustertest.Options{ConfigureCluster: repairtest.SelectSmallCode, Timing: topology.Timing{Retention: 5 * time.Second}}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		f.putObjects("lost", "intact")
		info, err := f.client.Stat(f.Context(), bucket, "lost")
		require.NoError(t, err)
		file := f.writeBackup()
		f.runCommand(0, "rm", "--purge", bucket+"/lost")
		time.Sleep(15 * time.Second) // The retention ends, and the shares are erased.
		f.restoreBackup(file)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		output := f.runCommand(base.ExitRefused, "admin", "list-unreadable")
		require.Contains(t, output, "lost keys: 1;")
		require.Contains(t, output, "a locked version can be deleted only after its retention date")

		f.lockKeys("intact")
		require.Contains(t, f.runCommand(base.ExitRefused, "retention", "set", bucket+"/lost", "--until", lockDate, "--timeout", "2s"), "cannot be read")
		require.Contains(t, f.runCommand(base.ExitRefused, "legal-hold", "on", bucket+"/lost", "--timeout", "2s"), "cannot be read")
		f.runCommand(0, "legal-hold", "off", bucket+"/lost")
		results, err := f.client.DeleteVersions(f.Context(), bucket, []coset.Deletion{{Key: "lost", Version: info.Version}})
		require.NoError(t, err)
		require.NoError(t, results[0].Err)
	})
}

func TestLockIsAcknowledgedOnlyWithEnoughCopies(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{GracePeriod: time.Hour}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		f.putObjects("key")
		f.Kill("g00", "g01")
		f.WaitForLeader()
		require.Contains(t, f.runCommand(base.ExitRefused, "legal-hold", "on", bucket+"/key", "--timeout", "20s"), "two thirds of the servers")
		f.Start("g00")
		f.runCommand(0, "legal-hold", "on", bucket+"/key")

		f.Wipe("g01")
		f.Start("g01")
		f.waitUntil("a keeper with a new disk has the log", func() bool {
			_, err := f.GetDisk(topology.ServerID{Group: 1, Slot: 14}).GetFiles().Stat(path.Join(clustertest.DataDirectory, locks.LogFileName))
			return err == nil
		})
	})
}

func TestUninstalledGroupsBlockNeitherLocksNorARestore(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		f.runCommand(0, "bucket", "create", "unchanged")
		f.putObjects("key")
		addGroups(t, f.Cluster, 10)
		file := f.writeBackup()
		f.lockKeys("key")
		f.restoreBackup(file)
		f.runCommand(0, "ls", "unchanged") // This waits for the survey of the lost commits.
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.requireLocked(bucket, "key")
	})
}

// The second lock is only on the new groups, which the backup's arbiter record lacks.
func TestRestoreAsksTheKeepersOfTheNewestArbiters(t *testing.T) {
	if testing.Short() {
		t.Skip("it restores ten groups")
	}
	runWithOptions(t, clustertest.Options{ConfigureCluster: repairtest.SelectSmallCode}, func(t *testing.T, f *fixture) {
		oldGroups := []string{"g00", "g01", "g02", "g03", "g04"}
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		f.putObjects("first", "second")
		file := f.writeBackup()
		f.lockKeys("first")
		f.AddGroups(5)
		for group := range topology.GroupID(len(oldGroups)) {
			f.runCommand(0, "admin", "drain", "--timeout", "2m", group.String())
		}
		f.lockKeys("second")

		var restoreFile bytes.Buffer
		restore, err := backup.WriteRestoreFile(f.Context(), f.Session, &restoreFile, bytes.NewReader(file), nil)
		require.NoError(t, err)
		for _, voter := range restore.Voters {
			require.NotContains(t, oldGroups, voter.Group.String(), "a drained group is no arbiter")
		}
		f.restoreBackup(file, oldGroups...)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.requireLocked(bucket, "first")
		f.requireLocked(bucket, "second")
	})
}

func TestWrongClockOfTheLeaderEndsNoLock(t *testing.T) {
	const clockError = 20 * 365 * 24 * time.Hour
	t.Parallel()
	var wrongServer atomic.Pointer[topology.ServerID]
	options := clustertest.Options{ConfigureServer: func(id topology.ServerID, _ *config.Server, options *server.Options) {
		options.GetClockError = func() time.Duration {
			if wrong := wrongServer.Load(); wrong != nil && *wrong == id {
				return clockError
			}
			return 0
		}
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{t, cluster, clienttest.OpenOnLab(t, cluster.Administrator, coset.Options{}), map[string][]byte{}}
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		f.runCommand(0, "bucket", "retention", bucket, "--days", "1")
		f.putObjects("locked", "withdrawn")
		f.runCommand(base.ExitPermission, "rm", "--purge", bucket+"/withdrawn")

		wrongServer.Store(new(f.WaitForLeader()))
		time.Sleep(15 * time.Second) // The leader samples the clocks again.
		f.putObjects("later")
		f.requireContents()
		f.requireLocked(bucket, "locked")
		info, err := f.client.Stat(f.Context(), bucket, "later")
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(clockError), info.ModifiedAt, time.Minute, "the leader has the wrong clock")
		require.WithinDuration(t, time.Now().Add(24*time.Hour), info.Lock.Until, time.Minute)
	})
}
