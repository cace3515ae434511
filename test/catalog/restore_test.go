package catalog_test

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func (f *fixture) writeBackup() []byte {
	var file bytes.Buffer
	_, err := backup.Write(f.Context(), f.Session, &file, time.Minute)
	require.NoError(f, err)
	return file.Bytes()
}

// restoreBackup kills all servers, wipes wipedTargets, and starts all with the catalog of file.
func (f *fixture) restoreBackup(file []byte, wipedTargets ...string) {
	var restoreFile bytes.Buffer
	restore, err := backup.WriteRestoreFile(f.Context(), f.Session, &restoreFile, bytes.NewReader(file), nil)
	require.NoError(f, err)
	f.Kill(clustertest.AllServers)
	for _, target := range wipedTargets {
		f.Wipe(target)
	}
	for _, server := range f.GetConfig().ListServers() {
		require.NoError(f, f.GetDisk(server).CreateDirectory(clustertest.DataDirectory))
		require.NoError(f, f.GetDisk(server).GetFiles().RemoveAll(path.Join(clustertest.DataDirectory, consensus.DatabaseDirectoryName)))
	}
	installRestoreFile(f.T, f.Cluster, restore.Voters, restoreFile.Bytes())
	f.Start(clustertest.AllServers)
}

func (f *fixture) countHeldShares(targets ...string) (count int64) {
	for _, server := range f.ResolveTargets(targets...) {
		usage := f.GetServer(server).Store.GetUsage()
		count += usage.ShareCount + usage.QuarantinedCount + usage.IncompleteCount
	}
	return count
}

func TestRestoreBlocksReadsAndPurgesOfBucketWithLostCommits(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour, SweepInterval: 6 * time.Hour}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "create", "unchanged")
		f.runCommand(0, "put", "-", "unchanged/key")
		f.putObjects("patient")
		file := f.writeBackup()
		f.putObjects("patient")
		f.WaitUntilHealthy()
		samples := f.readShareSamples()
		f.restoreBackup(file)

		for _, command := range [][]string{{"get", bucket + "/patient", "-"}, {"ls", bucket}, {"stat", bucket + "/absent"}} {
			output := f.runCommand(4, append(command, "--timeout", "3s")...)
			require.Contains(t, output, "accept-lost-commits")
			require.NotContains(t, output, "did not answer")
		}
		f.runCommand(0, "get", "unchanged/key", "-")
		require.Equal(t, []string{bucket}, f.FetchReport().BlockedBuckets)
		f.WaitUntilHealthy()
		require.Contains(t, f.runCommand(4, "status", "--check"), "accept-lost-commits")
		require.Contains(t, f.runCommand(0, "admin", "retired-disks"), "before the catalog was restored")
		f.putObjects("patient")
		f.requireContents()

		f.runCommand(0, "rm", "--purge", "unchanged/key")
		require.Contains(t, f.runCommand(4, "rm", "--purge", "--timeout", "3s", bucket+"/patient"), "release-lost-shares")
		require.Equal(t, len(f.GetConfig().ListServers()), f.countSamplesOnDisks(samples))
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		require.Contains(t, f.runCommand(0, "rm", "--purge", bucket+"/patient"), "before the catalog was restored")
		require.Zero(t, f.countSamplesOnDisks(samples))
		require.Zero(t, f.countHeldShares(clustertest.AllServers))
	})
}

func TestRestoreBlocksBucketsWithLostDeletes(t *testing.T) {
	test := func(t *testing.T, f *fixture) {
		f.putObjects("key", "deleted-before-the-backup")
		for _, name := range []string{"purged", "unchanged"} {
			f.runCommand(0, "bucket", "create", name)
			f.runCommand(0, "put", "-", name+"/key")
		}
		f.writeBackup()
		f.deleteObject("deleted-before-the-backup")
		f.runCommand(0, "rm", "unchanged/key")
		file := f.writeBackup()
		time.Sleep(time.Millisecond)
		f.runCommand(0, "put", "-", "unchanged/temporary")
		f.runCommand(0, "rm", "--purge", "unchanged/temporary")
		f.runCommand(0, "put", "-", "purged/key")
		f.runCommand(0, "rm", "--purge", "purged/key")
		f.deleteObject("key")
		f.restoreBackup(file, "g01")
		f.runCommand(0, "ls", "unchanged")
		require.Contains(t, f.runCommand(4, "get", "--timeout", "1s", bucket+"/key", "-"), "accept-lost-commits")
		require.Contains(t, f.runCommand(4, "ls", "--timeout", "1s", "purged"), "accept-lost-commits")
	}
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour}, test)
}

func TestRestoreBlocksBucketWhoseFirstAnswersAreFromNewDisks(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour, GracePeriod: time.Hour}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		file := f.writeBackup()
		// Only g00, g01 and the first 9 slots of g02 store the mark.
		unmarked := slices.Concat(listSlots("g02", 15)[9:], []string{"g03", "g04"})
		f.SetDiskFault(memdisk.Fault{Operations: memdisk.Writes, PathContains: "delete-marks", Err: syscall.ENOSPC}, unmarked...)
		f.deleteObject("key")
		f.SetDiskFault(memdisk.Fault{}, unmarked...)
		silent := slices.Concat([]string{"g01"}, listSlots("g02", 9))
		f.restoreBackup(file, "g00")
		f.Kill(silent...)
		time.Sleep(30 * time.Second)
		f.Start(silent...)
		require.Contains(t, f.runCommand(4, "get", "--timeout", "20s", bucket+"/key", "-"), "accept-lost-commits")
	})
}

func listSlots(group string, count int) (targets []string) {
	for slot := range count {
		targets = append(targets, fmt.Sprintf("%ss%02d", group, slot))
	}
	return targets
}

// putObjectInGroup writes new keys until one has its shares in group, and deletes the others.
func (f *fixture) putObjectInGroup(group topology.GroupID) (key string) {
	f.waitUntil("the key is in the group", func() bool {
		if key != "" {
			f.deleteObject(key)
		}
		key += "k"
		f.putObjects(key)
		return len(f.listLiveSegments()[group]) > 0
	})
	f.WaitUntilHealthy()
	f.waitUntilOnlyLiveSharesRemain()
	return key
}

func TestRestoreRebuildsSegmentThatIsSplitBetweenTwoGroups(t *testing.T) {
	runWithFixture(t, 6, topology.Timing{GracePeriod: time.Hour}, func(t *testing.T, f *fixture) {
		key := f.putObjectInGroup(0)
		file := f.writeBackup()
		f.Stop(listSlots("g00", 7)...)
		require.NoError(t, f.Session.Catalog.SetGroupState(f.Context(), 0, topology.GroupDraining))
		f.waitUntil("the running servers of g00 are empty", func() bool { return f.countHeldShares(listSlots("g00", 15)[7:]...) == 0 })
		f.restoreBackup(file, slices.Concat([]string{"g01"}, listSlots("g05", 7))...)
		f.waitUntil("the key is readable", func() bool {
			_, err := clienttest.ReadData(f.Context(), f.client, key)
			return err == nil
		})
		f.WaitUntilHealthy()
		f.requireContents()
	})
}

func TestRestoreRebuildsSegmentThatIsSplitBetweenTwoDrainingGroups(t *testing.T) {
	if testing.Short() {
		t.Skip("it restores 165 servers")
	}
	runWithFixture(t, 11, topology.Timing{GracePeriod: time.Hour}, func(t *testing.T, f *fixture) {
		setState := func(group topology.GroupID, state topology.GroupState) {
			require.NoError(t, f.Session.Catalog.SetGroupState(f.Context(), group, state))
		}
		key := f.putObjectInGroup(0)
		otherGroup := topology.GroupID(1)
		if len(f.listLiveSegments()[otherGroup]) == 0 {
			otherGroup = 6
		}
		// The backup has the key in g00 and both drains. The move to g05 follows it.
		f.runCommand(0, "admin", "repair", "pause")
		setState(0, topology.GroupDraining)
		setState(5, topology.GroupDraining)
		file := f.writeBackup()
		setState(5, topology.GroupActive)
		setState(10, topology.GroupDraining)
		f.Stop(listSlots("g00", 7)...)
		f.runCommand(0, "admin", "repair", "resume")
		f.waitUntil("the running servers of g00 are empty", func() bool { return f.countHeldShares(listSlots("g00", 15)[7:]...) == 0 })
		require.Positive(t, f.countHeldShares("g05"))
		f.restoreBackup(file, slices.Concat([]string{otherGroup.String()}, listSlots("g05", 7))...)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.runCommand(0, "admin", "repair", "resume")
		f.waitUntil("the key is readable", func() bool {
			_, err := clienttest.ReadData(f.Context(), f.client, key)
			return err == nil
		})
		f.waitUntil("the key has left the draining groups", func() bool { return len(f.listLiveSegments()[10]) > 0 })
	})
}

func TestDrainAfterRestoreEndsWithTheRelease(t *testing.T) {
	runWithFixture(t, 6, topology.Timing{SweepInterval: 6 * time.Hour}, func(t *testing.T, f *fixture) {
		file := f.writeBackup()
		f.putObjectInGroup(0)
		f.restoreBackup(file)
		f.WaitUntilHealthy()
		require.NoError(t, f.Session.Catalog.SetGroupState(f.Context(), 0, topology.GroupDraining))
		f.waitUntil("g00 has no voter", func() bool {
			return !slices.ContainsFunc(listVoters(t, f.Cluster), func(voter topology.ServerID) bool { return voter.Group == 0 })
		})
		require.Contains(t, f.runCommand(4, "admin", "drain", "--timeout", "10s", "g00"), "release-lost-shares")
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		f.runCommand(0, "admin", "drain", "g00")
	})
}

func TestRequestForAnotherOriginIsNotRepeated(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		request := &catalog.DeadLogRequest{Origin: 2}
		var err error
		f.waitUntil("the voter serves", func() bool {
			var reply *catalog.Reply[catalog.DeadLogPage]
			reply, err = catalog.DeadLogEndpoint.Call(t.Context(), f.GetServer(topology.ServerID{}).TransportClient, listVoters(t, f.Cluster)[0], request)
			return err == nil && reply.Value != nil || err != nil && !errcode.IsRetryable(err)
		})
		require.ErrorIs(t, err, errcode.ErrInvalid, "catalogclient.Client repeats a request after any code that is no refusal")
		require.ErrorContains(t, err, "the shares belong to the catalog")
	})
}

func TestNewerBackupBlocksBucketWithDeleteAfterEarlierRestore(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Hour}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		older, newer := f.writeBackup(), f.writeBackup()
		f.restoreBackup(older)
		f.deleteObject("key")
		f.restoreBackup(newer)
		f.runCommand(3, "ls", "absent") // This waits for the survey.
		require.Contains(t, f.runCommand(4, "get", "--timeout", "1s", bucket+"/key", "-"), "accept-lost-commits")
	})
}

func TestNewerBackupBlocksBucketWithDeleteOfKeyThatEarlierRestoreLacked(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: time.Second}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "bucket", "create", "not-rewritten")
		f.runCommand(0, "bucket", "create", "deleted")
		buckets := []string{bucket, "not-rewritten", "deleted"}
		older := f.writeBackup()
		for _, name := range buckets {
			f.runCommand(0, "put", "-", name+"/key")
		}
		newer := f.writeBackup()
		f.restoreBackup(older)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.putObjects("key")
		f.deleteObject("key")
		require.ErrorIs(t, f.client.Delete(t.Context(), "not-rewritten", "key"), errcode.ErrNotFound)
		require.NoError(t, f.client.DeleteBucket(t.Context(), "deleted"))
		time.Sleep(10 * time.Second)
		f.restoreBackup(newer)
		f.runCommand(3, "ls", "absent") // This waits for the survey.
		require.ElementsMatch(t, buckets, f.FetchReport().BlockedBuckets)
	})
}

func TestDeleteIsNotAcknowledgedWhileNoDiskHasSpaceForItsMark(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		f.writeBackup()
		for _, server := range f.GetConfig().ListServers() {
			f.GetDisk(server).SetFault(memdisk.Fault{Operations: memdisk.Writes, PathContains: "delete-marks", Err: syscall.ENOSPC})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.ErrorIs(t, f.client.Delete(ctx, bucket, "key"), errcode.ErrOutcomeUnknown)
	})
}

func TestReadOfBlockedBucketFailsBeforeItsTimeout(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		file := f.writeBackup()
		f.putObjects("key")
		f.restoreBackup(file)
		f.runCommand(3, "ls", "absent") // This waits for the survey.
		for _, command := range [][]string{{"get", bucket + "/key", "-"}, {"ls", bucket}, {"stat", bucket + "/key"}} {
			start := time.Now()
			require.Contains(t, f.runCommand(4, append(command, "--timeout", "20s")...), "accept-lost-commits")
			require.Less(t, time.Since(start), 5*time.Second, command)
		}
	})
}

func TestMutationOfBlockedBucketFailsBeforeItsTimeout(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		file := f.writeBackup()
		f.runCommand(0, "put", "-", bucket+"/key")
		f.restoreBackup(file)
		f.runCommand(3, "ls", "absent") // This waits for the survey.
		client := clienttest.OpenOnLab(t, f.Administrator, coset.Options{Timeout: 20 * time.Second})
		putIfAbsent := func() error {
			_, err := client.Put(t.Context(), bucket, "key", strings.NewReader("ACGT"), coset.PutOptions{Conditions: coset.Conditions{IfNoneMatch: true}})
			return err
		}
		checkRefusals := func() {
			start := time.Now()
			for _, err := range []error{putIfAbsent(), client.Delete(t.Context(), bucket, "key"), client.DeleteBucket(t.Context(), bucket)} {
				require.ErrorIs(t, err, coset.ErrUnavailable)
				require.ErrorContains(t, err, "accept-lost-commits")
			}
			require.Less(t, time.Since(start), 10*time.Second)
		}
		checkRefusals()
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		require.NoError(t, putIfAbsent())
	})
}
