package catalog_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/topology"
)

// editDataDirectory calls edit for each stopped server among targets.
func (f *fixture) editDataDirectory(edit func(disk vfs.FS, directory string), targets ...string) {
	for _, id := range f.ResolveTargets(targets...) {
		edit(f.GetDisk(id).GetFiles(), clustertest.DataDirectory)
	}
}

func TestRestoreAfterTheLossOfEveryVoter(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{UploadWindow: 3 * time.Second}, func(t *testing.T, f *fixture) {
		backupPath, restorePath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "restore")
		f.putObjects("before", "deleted later")
		require.Contains(t, f.runCommand(0, "admin", "backup-catalog", backupPath), "2 objects")
		f.putObjects("after")
		f.WaitUntilHealthy()
		server := f.ResolveTargets("g03s02")[0]
		sharesBeforeLoss := f.listStoredShares(server)
		require.Contains(t, f.runCommand(1, "admin", "restore-catalog", "--confirm", backupPath, restorePath), "the catalog is running")

		// The new voters are other servers, which every running server and client must find.
		var oldVoters, newVoters []string
		for _, voter := range f.Session.Credentials.GetConfig().InitialVoters {
			oldVoters = append(oldVoters, voter.String())
			voter.Slot -= 5
			newVoters = append(newVoters, voter.String())
		}
		f.Stop(append(oldVoters, newVoters...)...)
		f.editDataDirectory(func(disk vfs.FS, directory string) {
			require.NoError(t, disk.RemoveAll(disk.PathJoin(directory, consensus.DatabaseDirectoryName)))
		}, oldVoters...)
		f.Launch(oldVoters...)

		intact, err := os.ReadFile(backupPath)
		require.NoError(t, err)
		flipped := slices.Clone(intact)
		flipped[len(flipped)/2] ^= 1
		for _, damaged := range [][]byte{nil, []byte("text\n"), intact[:len(intact)-1], flipped} {
			require.NoError(t, os.WriteFile(backupPath+".damaged", damaged, 0o600))
			require.NotContains(t, f.runCommand(2, "admin", "restore-catalog", backupPath+".damaged", restorePath), "backup is intact")
		}
		require.Contains(t, f.runCommand(2, "admin", "restore-catalog", backupPath, restorePath), "with every commit up to "+time.Now().UTC().Format("2006"))
		require.NoFileExists(t, restorePath)
		require.Contains(t, f.runCommand(2, "admin", "restore-catalog", "--confirm", backupPath, backupPath), "is the backup itself")
		steps := f.runCommand(0, "admin", "restore-catalog", "--confirm", "--voters", strings.Join(newVoters, ","), backupPath, restorePath)
		require.Contains(t, steps, "publish-certificates")
		restoreFile, err := os.ReadFile(restorePath)
		require.NoError(t, err)
		f.editDataDirectory(func(disk vfs.FS, directory string) {
			file, err := disk.Create(disk.PathJoin(directory, consensus.RestoreFileName), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(slices.Clone(restoreFile))
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}, newVoters...)
		f.Launch(newVoters...)
		f.WaitUntilHealthy()

		_, err = f.client.Stat(f.Context(), bucket, "after")
		require.ErrorIs(t, err, coset.ErrUnavailable)
		f.runCommand(2, "admin", "accept-lost-commits")
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		_, err = f.client.Stat(f.Context(), bucket, "after")
		require.ErrorIs(t, err, coset.ErrNotFound)
		delete(f.contents, "after")
		f.requireContents()
		restored, err := f.Session.Catalog.RefreshMap(f.Context())
		require.NoError(t, err)
		f.waitUntil("the first epoch after the restore closes", func() bool {
			clusterMap, err := f.Session.Catalog.RefreshMap(f.Context())
			return err == nil && clusterMap.FirstOpenEpoch > restored.UploadEpoch
		})
		f.waitForSweeps()
		require.True(t, maps.Equal(sharesBeforeLoss, f.listStoredShares(server)), "the shares of the lost commit are kept")

		f.putObjects("new")
		f.deleteObject("deleted later")
		f.runCommand(2, "admin", "release-lost-shares")
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		f.waitUntilOnlyLiveSharesRemain()
		require.Contains(t, f.runCommand(0, "admin", "audit-log", "--action", "restore"), "object_count=2")
	})
}

func TestQuotaUsageAndAuditLogCommands(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.runCommand(2, "admin", "quota", "admin", "lots")
		f.runCommand(0, "admin", "quota", "Admin", "16 KiB")
		f.putObjects("a", "line\nbreak")
		f.putPart(f.createUpload("upload"), 1, makeContents())
		_, err := f.client.Put(f.Context(), bucket, "b", bytes.NewReader(makeContents()), coset.PutOptions{})
		require.ErrorIs(t, err, coset.ErrQuota)
		require.JSONEq(t, `[{"lab":"admin","quota_bytes":16384,"object_count":2,"object_bytes":10400,"upload_count":1,"upload_bytes":5200}]`,
			f.runCommand(0, "admin", "usage", "--json"))
		require.Contains(t, f.runCommand(0, "admin", "usage"), "95% used")
		f.deleteObject("a")
		f.putObjects("b")
		f.runCommand(0, "admin", "quota", "admin", "none")
		f.putObjects("c")

		f.requireContents()
		f.waitUntil("the read is in the audit log", func() bool {
			return strings.Contains(f.runCommand(0, "admin", "audit-log", "--since", "1h", "--action", "read", bucket+"/line"), `"genomes/line\nbreak"`)
		})
		var records []struct{ Caller, Action, Key string }
		require.NoError(t, json.Unmarshal([]byte(f.runCommand(0, "admin", "audit-log", "--json", bucket+"/a")), &records))
		require.Equal(t, []struct{ Caller, Action, Key string }{{"admin", "write", "a"}, {"admin", "delete", "a"}}, records)
		require.Empty(t, f.runCommand(0, "admin", "audit-log", "--lab", "nobody"))
		f.runCommand(2, "admin", "audit-log", "--action", "reed")
	})
}
