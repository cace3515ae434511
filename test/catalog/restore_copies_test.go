package catalog_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/topology"
)

func TestRestoreKeepsTheReferencesOfCopies(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 20 * time.Second}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "put", "-", bucket+"/first")
		contents := f.runCommand(0, "get", bucket+"/first", "-")
		f.runCommand(0, "mv", bucket+"/first", bucket+"/second")
		file := f.writeBackup()
		f.runCommand(0, "mv", bucket+"/second", bucket+"/third")
		f.restoreBackup(file)
		require.Contains(t, f.runCommand(4, "get", "--timeout", "3s", bucket+"/second", "-"), "accept-lost-commits")
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		time.Sleep(time.Minute)
		require.Equal(t, contents, f.runCommand(0, "get", bucket+"/second", "-"))
		require.Contains(t, f.runCommand(1, "rm", "--purge", bucket+"/first"), "not erased: the bytes of genomes/first, which genomes/second shares")
		f.runCommand(0, "rm", "--purge", bucket+"/second")
		f.runCommand(0, "rm", "--purge", bucket+"/first")
		require.Zero(t, f.countHeldShares(clustertest.AllServers))
	})
}

func TestDeleteAfterRestoreErasesNothingUntilTheRelease(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{SweepInterval: 6 * time.Hour}, func(t *testing.T, f *fixture) {
		f.putObjects("key")
		older := f.writeBackup()
		newer := f.writeBackup()
		restoreAndDelete := func(file []byte) {
			f.restoreBackup(file)
			f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
			f.requireContents()
			f.runCommand(0, "rm", bucket+"/key")
			time.Sleep(10 * time.Second)
		}
		restoreAndDelete(older)
		restoreAndDelete(newer)
		f.WaitUntilHealthy()
		require.Contains(t, f.runCommand(4, "rm", "--purge", "--timeout", "3s", bucket+"/key"), "release-lost-shares")
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		f.waitUntil("the servers have erased the shares", func() bool { return f.countHeldShares(clustertest.AllServers) == 0 })
	})
}

func TestRestoreKeepsEveryRenamedFileUnderOneOfItsNames(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{}, func(t *testing.T, f *fixture) {
		f.putObjects("encoded", "copied")
		// The head of a copy is no source, so nothing else keeps it.
		f.runCommand(0, "mv", bucket+"/copied", bucket+"/first")
		file := f.writeBackup()
		f.runCommand(0, "bucket", "create", "archive")
		f.runCommand(0, "mv", bucket+"/encoded", "archive/second")
		f.runCommand(0, "mv", "archive/second", "archive/third")
		f.runCommand(0, "cp", bucket+"/first", bucket+"/second")
		f.runCommand(0, "rm", bucket+"/first")
		time.Sleep(15 * time.Second)
		f.restoreBackup(file)
		f.runCommand(0, "admin", "release-lost-shares", "--confirm")
		time.Sleep(15 * time.Second)
		require.Equal(t, string(f.contents["encoded"]), f.runCommand(0, "get", "archive/third", "-"))
		require.NotContains(t, f.runCommand(0, "ls", "archive"), "second")
		require.Equal(t, string(f.contents["copied"]), f.runCommand(0, "get", bucket+"/first", "-"))
		require.Contains(t, f.runCommand(1, "rm", "--purge", bucket+"/encoded"), "archive/third")
	})
}

func TestLostKeptVersionDoesNotPreventAGrant(t *testing.T) {
	runWithFixture(t, 5, topology.Timing{Retention: 5 * time.Second}, func(t *testing.T, f *fixture) {
		f.runCommand(0, "put", "-", bucket+"/inbox/file")
		f.runCommand(0, "mv", bucket+"/inbox/file", bucket+"/shared/file")
		f.runCommand(0, "bucket", "versioning", bucket, "on")
		f.runCommand(0, "rm", bucket+"/shared/file")
		file := f.writeBackup()
		// The oldest version comes last, and is destroyed before its delete marker.
		versions := regexp.MustCompile(`\b[0-9a-f]{32}\b`).FindAllString(f.runCommand(0, "ls", "--versions", bucket+"/shared/file"), -1)
		require.Len(t, versions, 2)
		f.runCommand(0, "rm", "--version", versions[1], bucket+"/shared/file")
		time.Sleep(20 * time.Second)
		f.restoreBackup(file)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.runCommand(4, "get", "--timeout", "3s", "--version", versions[1], bucket+"/shared/file", "-")
		f.NewLab(clustertest.LabOptions{Name: "guest", Grants: "other:read"})
		f.runCommand(0, "grant", "create", bucket+"/shared", "--to", "guest", "--actions", "read", "--expires", "1h", "--timeout", "5s")
	})
}
