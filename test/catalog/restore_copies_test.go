package catalog_test

import (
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
